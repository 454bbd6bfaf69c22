#include <gmock/gmock.h>

#include "pool/state/replicated_state.h"

namespace fedpool::pool {
namespace {

// As release 0.4.1 stored it in snapshots and commands.
proto::PoolHeader make_legacy_header(const std::vector<std::string>& identities) {
  proto::PoolHeader header;
  for (const std::string& identity : identities) {
    proto::PoolCredential& credential = *header.add_credentials();
    credential.set_identity(identity);
    credential.set_key("key of " + identity);
  }
  return header;
}

void apply_header(ReplicatedState& state, const proto::PoolHeader& header) {
  proto::PoolCommand command;
  command.set_base_revision(state.get_snapshot().revision());
  *command.mutable_header() = header;
  ASSERT_TRUE(state.apply_command(command).ok());
}

TEST(LegacyCredentials, AreKeptByLaterHeadersAndRevokedByLegacyOnes) {
  proto::PoolSnapshot snapshot;
  *snapshot.mutable_header() = make_legacy_header({"db+c", "db+a", "db+b"});
  ReplicatedState state(snapshot);
  EXPECT_EQ(state.make_catalog().credentials_size(), 3);
  apply_header(state, make_legacy_header({"db+c", "db+a"}));
  EXPECT_EQ(state.find_credential("db+b"), nullptr);

  apply_header(state, state.get_header());
  state = ReplicatedState(state.get_snapshot());
  for (const std::string identity : {"db+a", "db+c"}) {
    ASSERT_NE(state.find_credential(identity), nullptr);
    EXPECT_EQ(state.find_credential(identity)->key(), "key of " + identity);
  }

  apply_header(state, make_legacy_header({}));
  EXPECT_EQ(state.make_catalog().credentials_size(), 0);
  EXPECT_EQ(state.get_catalog_bytes(), 0);
}

// A gateway accepts a key only from a layout with at least the revocation_revision that it has seen.
TEST(LegacyCredentials, MayHaveBeenRevokedByTheLastChangeOfTheCatalog) {
  proto::PoolSnapshot snapshot;
  *snapshot.mutable_header() = make_legacy_header({"db+a"});
  snapshot.set_catalog_revision(7);
  snapshot.set_layout_revision(8);
  snapshot.set_revision(9);
  ReplicatedState state(snapshot);
  EXPECT_EQ(state.make_layout().revocation_revision(), 7);
  apply_header(state, make_legacy_header({}));
  EXPECT_EQ(state.make_layout().revocation_revision(), 10);
  apply_header(state, state.get_header());
  EXPECT_EQ(ReplicatedState(state.get_snapshot()).make_layout().revocation_revision(), 10);
}

}  // namespace
}  // namespace fedpool::pool
