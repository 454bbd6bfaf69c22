#include "runtime/tls_record_layer.h"

#include <gtest/gtest.h>

namespace fedpool {
namespace {

constexpr size_t kRecordOverheadBytes = 22;

class TlsRecordLayerTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!sender) GTEST_SKIP() << "libipsec-mb is unavailable";
  }

  std::string encrypt_text(std::string_view text) {
    ByteQueue plaintext;
    plaintext.push_copy(to_bytes(text));
    return std::string(to_text(sender->encrypt_records(plaintext)));
  }

  // Passes `records` to a new receiver, one byte at a time.
  std::string decrypt_text(std::string_view records) {
    receiver = TlsRecordLayer::create(to_bytes("second secret"), to_bytes("first secret"), 2);
    ByteQueue ciphertext;
    std::string text;
    for (size_t index = 0; index < records.size(); ++index) {
      ciphertext.push(Buffer::copy_from(to_bytes(records.substr(index, 1))));
      text += to_text(receiver->decrypt_records(ciphertext));
      EXPECT_LE(ciphertext.get_buffers().size(), 2);
    }
    return text;
  }

  std::unique_ptr<TlsRecordLayer> sender =
      TlsRecordLayer::create(to_bytes("first secret"), to_bytes("second secret"), 2);
  std::unique_ptr<TlsRecordLayer> receiver;
};

TEST_F(TlsRecordLayerTest, UpdatesTheKeyAtTheRecordLimit) {
  constexpr size_t kKeyUpdateBytes = 5 + kRecordOverheadBytes;
  std::string records;
  for (const size_t update_count : {0, 0, 1, 0, 1}) {
    const std::string record = encrypt_text("a");
    EXPECT_EQ(record.size(), 1 + kRecordOverheadBytes + update_count * kKeyUpdateBytes);
    EXPECT_EQ(records.find(record), std::string::npos);
    records += record;
  }
  EXPECT_EQ(decrypt_text(records), "aaaaa");
}

TEST_F(TlsRecordLayerTest, DeliversNothingFromAModifiedRecordOn) {
  const std::string first = encrypt_text("first");
  const std::string second = encrypt_text("second");
  const std::string records = first + second + encrypt_text("third");
  for (size_t bit_index = 0; bit_index < 8 * second.size(); ++bit_index) {
    std::string modified = records;
    modified[first.size() + bit_index / 8] ^= static_cast<char>(1 << bit_index % 8);
    EXPECT_EQ(decrypt_text(modified), "first") << "bit_index=" << bit_index;
  }
}

TEST_F(TlsRecordLayerTest, RefusesRepeatedAndReorderedRecords) {
  const std::string first = encrypt_text("first");
  const std::string second = encrypt_text("second");
  EXPECT_EQ(decrypt_text(first + first + second), "first");
  EXPECT_TRUE(absl::IsDataLoss(receiver->get_input_status()));
  EXPECT_EQ(decrypt_text(second + first), "");
  EXPECT_TRUE(absl::IsDataLoss(receiver->get_input_status()));
}

TEST_F(TlsRecordLayerTest, RefusesAnInvalidHeaderAtOnce) {
  for (const char* header : {"\x17\x03\x03\x00\x10", "\x17\x03\x03\x40\x12", "\x16\x03\x03\x00\x20"}) {
    EXPECT_EQ(decrypt_text({header, 5}), "");
    EXPECT_TRUE(absl::IsInvalidArgument(receiver->get_input_status()));
  }
}

}  // namespace
}  // namespace fedpool
