#include "base/buffer.h"

#include <gtest/gtest.h>

#include "base/byte_queue.h"
#include "base/checksum.h"
#include "base/random.h"

namespace fedpool {
namespace {

TEST(Buffer, WholeBlocksAreAlignedForDirectIo) {
  for (const size_t block_count : {1, 2, 3, 17, 256, 5000}) {
    EXPECT_EQ(reinterpret_cast<uintptr_t>(Buffer::allocate(block_count * kBlockBytes).data()) % kBlockBytes, 0);
  }
}

TEST(Buffer, SliceKeepsItsAllocationAlive) {
  Buffer buffer = Buffer::copy_from(to_bytes("abcdef"));
  const Buffer slice = buffer.get_slice(2, 3);
  EXPECT_TRUE(slice.is_shared());
  buffer = {};
  EXPECT_FALSE(slice.is_shared());
  EXPECT_EQ(to_text(slice), "cde");
}

TEST(Buffer, SliceOutOfRangeAborts) {
  EXPECT_DEATH(static_cast<void>(Buffer::allocate(4).get_slice(3, 2)), "offset=3 size=2 buffer_size=4");
}

TEST(Checksum, MatchesTheCrc32cCheckValue) { EXPECT_EQ(compute_crc32c(to_bytes("123456789")), 0xE3069283); }

TEST(ByteQueue, TakesAdjacentSlicesWithoutCopying) {
  const Buffer source = Buffer::copy_from(to_bytes("abcdef"));
  ByteQueue queue;
  queue.push(source.get_slice(0, 2));
  queue.push(source.get_slice(2, 4));
  queue.drop_bytes(1);
  EXPECT_EQ(queue.take_bytes(4).data(), source.data() + 1);
  EXPECT_EQ(queue.take_value<char>(), 'f');
  EXPECT_TRUE(queue.empty());
}

TEST(ByteQueue, BehavesLikeAStringUnderRandomOperations) {
  Random random(1);
  ByteQueue queue;
  std::string expected;
  for (int step = 0; step < 5000; ++step) {
    std::string text(random.draw_below(random.draw_bool(0.1) ? 5000 : 20), '\0');
    std::ranges::generate(text, [&] { return static_cast<char>(random()); });
    random.draw_bool(0.5) ? queue.push_copy(to_bytes(text)) : queue.push(Buffer::copy_from(to_bytes(text)));
    expected += text;

    const size_t byte_count = random.draw_below(expected.size() + 1);
    ASSERT_EQ(to_text(queue.take_bytes(byte_count)), expected.substr(0, byte_count));
    expected.erase(0, byte_count);
    ASSERT_EQ(queue.size(), expected.size());
  }
}

}  // namespace
}  // namespace fedpool
