#include "rpc/cluster_secret.h"

#include <openssl/hmac.h>

#include <fstream>

#include "rpc/datagram_authentication.h"
#include "rpc/secret_file.h"
#include "simulation/runtime/status_matchers.h"
#include "unit/runtime/temporary_directory.h"

namespace fedpool::rpc {
namespace {

using absl::StatusCode;
using simulation::has_error;
using namespace std::string_view_literals;

ClusterSecret::Mac compute_reference_mac(const ClusterSecret::Mac& key, std::string_view message) {
  ClusterSecret::Mac mac{};
  HMAC(EVP_sha256(), key.data(), key.size(), to_bytes(message).data(), message.size(), mac.data(), nullptr);
  return mac;
}

Result<ClusterSecret> read_secret_text(const std::string& content) {
  const TemporaryDirectory directory;
  std::ofstream(directory.get_path("secret")) << content;
  return read_secret_file(directory.get_path("secret"));
}

TEST(ClusterSecret, AgreesWithTheHmacOfOpenSsl) {
  const ClusterSecret::Mac key = compute_reference_mac({}, "cluster secret\0text"sv);
  EXPECT_EQ(ClusterSecret("text").compute_mac("purpose", {to_bytes("x"), to_bytes("y")}),
            compute_reference_mac(key, "purpose\0xy"sv));
}

TEST(SecretFile, IsPrivateAndNeverOverwritten) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path("secret");
  EXPECT_THAT(read_secret_file(path), has_error(StatusCode::kNotFound, path));
  ASSERT_OK(create_secret_file(path));
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms{0600});
  const ClusterSecret::Mac mac = read_secret_file(path).value().compute_mac("test");
  EXPECT_THAT(create_secret_file(path), has_error(StatusCode::kAlreadyExists, path));
  EXPECT_EQ(read_secret_file(path).value().compute_mac("test"), mac);
}

TEST(SecretFile, IgnoresByteOrderMarkAndLineEnding) {
  EXPECT_EQ(read_secret_text("\xEF\xBB\xBF sixteen characters\r\n").value().compute_mac("test"),
            ClusterSecret("sixteen characters").compute_mac("test"));
}

TEST(SecretFile, RefusesShortAndOversizedContent) {
  EXPECT_THAT(read_secret_text("short\n"), has_error(StatusCode::kInvalidArgument, "5 characters"));
  EXPECT_THAT(read_secret_text(std::string(5000, 'x')), has_error(StatusCode::kInvalidArgument, "larger than"));
}

TEST(DatagramAuthentication, AcceptsOnlyTheUnmodifiedDatagramOfTheSameCluster) {
  const ClusterSecret secret("first");
  const std::string datagram = sign_datagram(secret, to_bytes("payload"));
  EXPECT_EQ(to_text(verify_datagram(secret, to_bytes(datagram)).value()), "payload");
  EXPECT_FALSE(verify_datagram(ClusterSecret("second"), to_bytes(datagram)));
  for (size_t index = 0; index < datagram.size(); ++index) {
    std::string modified = datagram;
    modified[index] ^= 1;
    EXPECT_FALSE(verify_datagram(secret, to_bytes(modified)));
    EXPECT_FALSE(verify_datagram(secret, to_bytes(datagram).first(index)));
  }
}

}  // namespace
}  // namespace fedpool::rpc
