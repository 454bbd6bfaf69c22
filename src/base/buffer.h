#pragma once

#include <absl/functional/any_invocable.h>

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <cstdint>
#include <span>
#include <string_view>
#include <type_traits>

namespace fedpool {

using ByteSpan = std::span<const uint8_t>;

inline ByteSpan to_bytes(std::string_view text) { return {reinterpret_cast<const uint8_t*>(text.data()), text.size()}; }
inline std::string_view to_text(ByteSpan bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

// Returns the object representation of `value`. Wire and disk structs are little-endian and have no padding.
template <typename Value>
  requires std::has_unique_object_representations_v<Value>
ByteSpan get_object_bytes(const Value& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof(value)};
}

// A reference-counted byte range. Copies and slices share memory, so write to a buffer only before sharing it.
// Not thread-safe: all references to one allocation must stay on one thread.
class Buffer {
 public:
  Buffer() = default;

  // The contents are uninitialized. If `size` is a multiple of kBlockBytes, the memory is aligned for direct I/O.
  static Buffer allocate(size_t size);
  static Buffer allocate_zeroed(size_t size);
  static Buffer copy_from(ByteSpan bytes);
  // Refers to memory that the caller owns. Calls `release` when the last reference is destroyed.
  static Buffer wrap_memory(std::span<uint8_t> bytes, absl::AnyInvocable<void()> release);

  [[nodiscard]] uint8_t* data() { return data_; }
  [[nodiscard]] const uint8_t* data() const { return data_; }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] uint8_t* begin() { return data_; }
  [[nodiscard]] uint8_t* end() { return data_ + size_; }
  [[nodiscard]] const uint8_t* begin() const { return data_; }
  [[nodiscard]] const uint8_t* end() const { return data_ + size_; }

  [[nodiscard]] Buffer get_slice(size_t offset, size_t size) const;
  void remove_prefix(size_t byte_count);
  // Extends this buffer by `next` and returns true, if `next` directly follows it in the same allocation.
  bool try_append(const Buffer& next);
  [[nodiscard]] bool is_shared() const { return storage_ && storage_->reference_count > 1; }

 private:
  struct Storage {
    size_t allocated_bytes;  // Zero in an ExternalStorage.
    size_t reference_count = 0;
  };

  struct ExternalStorage;

  friend void intrusive_ptr_add_ref(Storage* storage) { ++storage->reference_count; }
  friend void intrusive_ptr_release(Storage* storage) {
    if (--storage->reference_count == 0) free_storage(storage);
  }
  static void free_storage(Storage* storage);

  boost::intrusive_ptr<Storage> storage_;
  uint8_t* data_ = nullptr;
  size_t size_ = 0;
};

}  // namespace fedpool
