#include "runtime/aes_gcm.h"

#include <gtest/gtest.h>

#include "unit/runtime/stream_recorder.h"

namespace fedpool {
namespace {

TEST(AesGcm, EachLibraryDecryptsTheOtherAndRefusesAChange) {
  const AesGcm::Key key{1, 2, 3};
  const AesGcm::Nonce nonce{4, 5, 6};
  const std::array ciphers = {AesGcm::create(key), AesGcm::create_with_openssl(key)};
  const Buffer header = make_random_buffer(5);
  for (const size_t size : {1, 15, 16, 17, 255, 4096, 4161, 16385}) {
    for (size_t index = 0; index < ciphers.size(); ++index) {
      const Buffer plaintext = make_random_buffer(size + AesGcm::kTagBytes, size);
      std::vector<uint8_t> message(plaintext.begin(), plaintext.end());
      ciphers[index]->encrypt_message(nonce, header, message);
      AesGcm& receiver = *ciphers[1 - index];
      Buffer output = Buffer::allocate(size);
      ASSERT_TRUE(receiver.decrypt_message(nonce, header, message, output.data())) << "size=" << size;
      EXPECT_TRUE(std::ranges::equal(output, plaintext.get_slice(0, size)));
      EXPECT_FALSE(receiver.decrypt_message(nonce, header.get_slice(0, 4), message, output.data()));
      message[size - 1] ^= 1;
      EXPECT_FALSE(receiver.decrypt_message(nonce, header, message, output.data()));
    }
  }
}

}  // namespace
}  // namespace fedpool
