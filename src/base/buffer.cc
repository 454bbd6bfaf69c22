#include "base/buffer.h"

#include <algorithm>
#include <memory>
#include <new>

#include "base/check.h"
#include "base/memory_cache.h"
#include "base/units.h"

namespace fedpool {

struct Buffer::ExternalStorage : Storage, CacheAllocated {
  absl::AnyInvocable<void()> release;
};

Buffer Buffer::allocate(size_t size) {
  Buffer buffer;
  if (size == 0) return buffer;
  const size_t alignment = size % kBlockBytes == 0 ? kBlockBytes : alignof(Storage);
  size_t capacity = size + alignment - alignof(Storage);
  buffer.storage_ = new (allocate_cached(sizeof(Storage) + capacity)) Storage{sizeof(Storage) + capacity};
  void* start = buffer.storage_.get() + 1;
  buffer.data_ = static_cast<uint8_t*>(std::align(alignment, size, start, capacity));
  buffer.size_ = size;
  return buffer;
}

Buffer Buffer::allocate_zeroed(size_t size) {
  Buffer buffer = allocate(size);
  std::fill_n(buffer.data(), size, 0);
  return buffer;
}

Buffer Buffer::copy_from(ByteSpan bytes) {
  Buffer buffer = allocate(bytes.size());
  std::copy_n(bytes.data(), bytes.size(), buffer.data());
  return buffer;
}

Buffer Buffer::wrap_memory(std::span<uint8_t> bytes, absl::AnyInvocable<void()> release) {
  Buffer buffer;
  buffer.storage_ = new ExternalStorage{{}, {}, std::move(release)};
  buffer.data_ = bytes.data();
  buffer.size_ = bytes.size();
  return buffer;
}

Buffer Buffer::get_slice(size_t offset, size_t size) const {
  FEDPOOL_CHECK(offset <= size_ && size <= size_ - offset, "offset={} size={} buffer_size={}", offset, size, size_);
  Buffer slice = *this;
  slice.data_ += offset;
  slice.size_ = size;
  return slice;
}

void Buffer::remove_prefix(size_t byte_count) {
  FEDPOOL_CHECK(byte_count <= size_, "byte_count={} buffer_size={}", byte_count, size_);
  data_ += byte_count;
  size_ -= byte_count;
}

bool Buffer::try_append(const Buffer& next) {
  if (storage_ != next.storage_ || end() != next.begin()) return false;
  size_ += next.size_;
  return true;
}

void Buffer::free_storage(Storage* storage) {
  if (storage->allocated_bytes > 0) return free_cached(storage, storage->allocated_bytes);
  std::unique_ptr<ExternalStorage>(static_cast<ExternalStorage*>(storage))->release();
}

}  // namespace fedpool
