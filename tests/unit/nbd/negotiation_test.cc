#include "unit/nbd/server_fixture.h"

namespace fedpool::nbd {
namespace {

using testing::ElementsAre;
using NegotiationTest = ServerFixture;

TEST_F(NegotiationTest, UnixSocketListsAllPools) {
  EXPECT_THAT(connect_client().run_option(encode_option(kOptionList)).payloads,
              ElementsAre(encode_string("a/disk"), encode_string("b/disk"), ""));
}

TEST_F(NegotiationTest, ContinuesAfterRefusedOptions) {
  TestClient& client = connect_client();
  EXPECT_EQ(client.run_option(encode_option(99, "payload")).type, kReplyUnsupported);
  EXPECT_EQ(client.run_option(encode_option(kOptionList, "payload")).type, kReplyInvalid);
  EXPECT_EQ(client.run_option(encode_option(kOptionGo, "\xff\xff\xff\xff")).type, kReplyInvalid);
  EXPECT_EQ(client.run_option(encode_set_meta_context("a/disk")).type, kReplyInvalid);
  EXPECT_EQ(client.run_option(encode_option(kOptionStartTls)).type, kReplyPolicy);
  for (const char* name : {"", "a", "a/", "a/other", "../a/disk", "a/disk\n"}) {
    EXPECT_THAT(client.run_option(encode_go(name)).payloads, ElementsAre(testing::HasSubstr("POOL/VOLUME"))) << name;
  }
  EXPECT_EQ(client.run_option(encode_go("a/disk")).type, kReplyAck);
}

TEST_F(NegotiationTest, ExportNameIsPaddedUnlessTheClientDeclines) {
  TestClient& client = connect_client(kUnixAddress, encode_value(Big32(kFixedNewstyle)));
  client.send_bytes(encode_option(kOptionExportName, "a/disk"));
  EXPECT_EQ(client.receive_value<ExportDescription>().size_bytes, kVolumeBytes);
  EXPECT_EQ(client.receive_bytes(124), std::string(124, '\0'));
  EXPECT_EQ(client.run_request(kCommandFlush, 0, 0), kSuccess);
}

TEST_F(NegotiationTest, ClosesOnUnknownClientFlagOrOversizedOption) {
  EXPECT_TRUE(connect_client(kUnixAddress, encode_value(Big32(4))).wait_for_close());
  TestClient& client = connect_client();
  EXPECT_EQ(client.run_option(encode_value(OptionHeader{.option = kOptionGo, .length = UINT32_MAX})).type,
            kReplyTooBig);
  EXPECT_TRUE(client.wait_for_close());
}

TEST_F(NegotiationTest, TimeoutCoversTheWholeHandshakeButNotAnIdleClient) {
  TestClient& attached = attach_client();
  TestClient& slow = connect_client();
  simulation.advance_time(options.handshake_timeout - 1s);
  EXPECT_EQ(slow.run_option(encode_option(kOptionList)).type, kReplyAck);
  EXPECT_TRUE(slow.wait_for_close(2s));
  EXPECT_FALSE(attached.wait_for_close(1h));
}

TEST_F(NegotiationTest, EachDescribedExportRestartsTheTimeout) {
  TestClient& client = connect_client();
  for (int index = 0; index < 3; ++index) {
    simulation.advance_time(options.handshake_timeout - 1s);
    EXPECT_EQ(client.run_option(encode_go("a/disk", kOptionInfo)).type, kReplyAck);
  }
  EXPECT_TRUE(client.wait_for_close(options.handshake_timeout + 1s));
}

struct TlsTest : ServerFixture {
  static constexpr const char* kIdentity = "a+host";
  static constexpr const char* kKey = "0123456789abcdef0123456789abcdef";

  TlsTest() { catalog.keys[{"a", kIdentity}] = kKey; }

  TestClient& authenticate_client() {
    TestClient& client = connect_client(kTcpAddress);
    EXPECT_OK(client.start_tls(kIdentity, kKey));
    return client;
  }
};

TEST_F(TlsTest, PlaintextClientGetsNothing) {
  TestClient& client = connect_client(kTcpAddress);
  EXPECT_EQ(client.run_option(encode_option(kOptionList)).type, kReplyTlsRequired);
  EXPECT_EQ(client.run_option(encode_go("a/disk")).type, kReplyTlsRequired);
  client.send_bytes(encode_option(kOptionExportName, "a/disk"));
  EXPECT_TRUE(client.wait_for_close());
  EXPECT_EQ(client.input, "");
}

TEST_F(TlsTest, RefusesWrongKeyOrIdentity) {
  EXPECT_FALSE(connect_client(kTcpAddress).start_tls(kIdentity, std::string(32, 'k')).ok());
  EXPECT_FALSE(connect_client(kTcpAddress).start_tls("b+host", kKey).ok());
}

TEST_F(TlsTest, CredentialSeesOnlyItsPool) {
  TestClient& client = authenticate_client();
  EXPECT_THAT(client.run_option(encode_option(kOptionList)).payloads, ElementsAre(encode_string("a/disk"), ""));
  EXPECT_EQ(client.run_option(encode_go("b/disk", kOptionInfo)).type, kReplyUnknown);
  EXPECT_EQ(client.run_option(encode_go("b/disk")).type, kReplyUnknown);
  EXPECT_EQ(client.run_option(encode_go("a/disk")).type, kReplyAck);
  EXPECT_EQ(client.run_request(kCommandWrite, 0, kMiB), kSuccess);

  TestClient& old_style_client = authenticate_client();
  old_style_client.send_bytes(encode_option(kOptionExportName, "b/disk"));
  EXPECT_TRUE(old_style_client.wait_for_close());
}

TEST_F(TlsTest, DiscardsPlaintextThatFollowsStartTls) {
  TestClient& client = connect_client(kTcpAddress);
  ASSERT_OK(client.start_tls(kIdentity, kKey, encode_go("a/disk")));
  simulation.advance_time(1s);
  EXPECT_EQ(client.input, "");
}

TEST_F(TlsTest, RevocationClosesConnectionButAnOutageDoesNot) {
  TestClient& client = authenticate_client();
  ASSERT_EQ(client.run_option(encode_go("a/disk")).type, kReplyAck);
  catalog.credential_error = absl::UnavailableError("no server answers");
  EXPECT_FALSE(client.wait_for_close(1min));
  catalog.credential_error = absl::OkStatus();
  catalog.keys.clear();
  EXPECT_TRUE(client.wait_for_close(2 * options.credential_check_interval));
}

TEST_F(TlsTest, ReissuedCredentialClosesConnectionsWithTheOldKey) {
  TestClient& client = authenticate_client();
  catalog.keys[{"a", kIdentity}] = std::string(32, 'k');
  EXPECT_TRUE(client.wait_for_close(2 * options.credential_check_interval));
}

TEST_F(TlsTest, StalledHandshakesDisplaceOnlyEachOther) {
  options.max_unauthenticated_connections = 4;
  TestClient& early_client = authenticate_client();
  for (int index = 0; index < 20; ++index) connect_client(kTcpAddress);
  EXPECT_EQ(server->get_connection_count(), 5);
  EXPECT_EQ(early_client.run_option(encode_go("a/disk")).type, kReplyAck);
  EXPECT_EQ(authenticate_client().run_option(encode_go("a/disk")).type, kReplyAck);
}

TEST_F(TlsTest, CountsTheConnectionsOfOtherThreads) {
  const std::shared_ptr<Usage> usage = options.usage_by_pool.acquire_value("a");
  usage->connection_count = options.max_connections_per_pool;
  EXPECT_EQ(authenticate_client().run_option(encode_go("a/disk")).type, kReplyPolicy);
  --usage->connection_count;
  EXPECT_EQ(authenticate_client().run_option(encode_go("a/disk")).type, kReplyAck);
}

TEST_F(TlsTest, LimitsConnectionsPerPool) {
  options.max_connections_per_pool = 1;
  TestClient& first = authenticate_client();
  EXPECT_EQ(authenticate_client().run_option(encode_go("a/disk")).type, kReplyPolicy);
  first.stream.reset();
  EXPECT_EQ(authenticate_client().run_option(encode_go("a/disk")).type, kReplyAck);
}

TEST_F(TlsTest, UnixConnectionsDoNotCountTowardTheLimit) {
  options.max_connections_per_pool = 1;
  ASSERT_EQ(attach_client().run_request(kCommandFlush, 0, 0), kSuccess);
  EXPECT_EQ(authenticate_client().run_option(encode_go("a/disk")).type, kReplyAck);
}

TEST_F(TlsTest, FloodDisplacesNoHandshakeOfAnotherHost) {
  options.max_unauthenticated_connections = 4;
  TestClient& client = connect_client(kTcpAddress);
  simulation::SimulatedProcess& other_host = simulation.add_process("other");
  for (int index = 0; index < 20; ++index) connect_client(kTcpAddress, encode_client_flags(), &other_host);
  ASSERT_FALSE(client.wait_for_close());
  EXPECT_OK(client.start_tls(kIdentity, kKey));
}

TEST_F(TlsTest, FloodFromMoreHostsThanTheLimitDisplacesNoLaterClient) {
  options.max_unauthenticated_connections = 4;
  std::vector<simulation::SimulatedProcess*> hosts(10);
  for (size_t index = 0; index < hosts.size(); ++index)
    hosts[index] = &simulation.add_process(fmt::format("host-{}", index));
  const auto send_flood = [&] {
    for (size_t index = 0; index < 2 * hosts.size(); ++index) {
      simulation::SimulatedProcess& host = *hosts[index % hosts.size()];
      clients.emplace_back(host).attach_stream(
          simulation.run_task(host.get_network().connect(kTcpAddress, 1s)).value());
    }
  };
  attach_client();
  send_flood();
  TestClient& client = connect_client(kTcpAddress);
  send_flood();
  ASSERT_FALSE(client.wait_for_close());
  EXPECT_OK(client.start_tls(kIdentity, kKey));
}

TEST_F(TlsTest, AllConnectionsOfAPoolShareItsDescriptors) {
  options.descriptor_quota = PoolQuota(4);
  TestClient& first = attach_client();
  EXPECT_EQ(authenticate_client().run_option(encode_go("a/disk")).type, kReplyAck);
  EXPECT_EQ(connect_client().run_option(encode_go("a/disk")).type, kReplyPolicy);
  EXPECT_EQ(authenticate_client().run_option(encode_go("a/disk")).type, kReplyPolicy);
  first.stream.reset();
  EXPECT_EQ(authenticate_client().run_option(encode_go("a/disk")).type, kReplyAck);
}

TEST_F(TlsTest, KeyOpensNoLaterPoolOfTheSameName) {
  TestClient& client = authenticate_client();
  volume.pool_id = PoolId{2};
  EXPECT_THAT(client.run_option(encode_option(kOptionList)).payloads, ElementsAre(""));
  EXPECT_EQ(client.run_option(encode_go("a/disk")).type, kReplyUnknown);
  EXPECT_TRUE(client.wait_for_close(2 * options.credential_check_interval));
}

TEST_F(TlsTest, KeyLookupDoesNotCountTowardTheHandshakeTimeout) {
  options.handshake_timeout = 1s;
  catalog.credential_delay = 5s;
  EXPECT_EQ(authenticate_client().run_option(encode_go("a/disk")).type, kReplyAck);
}

}  // namespace
}  // namespace fedpool::nbd
