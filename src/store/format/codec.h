#pragma once

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <cstring>
#include <string>
#include <vector>

#include "base/buffer.h"

namespace fedpool::store {

// A growable byte string with the primitive encodings of the disk format.
class Encoder {
 public:
  void put_bytes(ByteSpan bytes) {
    std::copy(bytes.begin(), bytes.end(), reserve_bytes(bytes.size()));
    size_ += bytes.size();
  }
  template <typename Value>
  void put_fixed(Value value) {
    put_bytes(get_object_bytes(value));
  }
  void put_varint(uint64_t value) {
    uint8_t* const start = reserve_bytes(kMaxVarintBytes);
    size_ += google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(value, start) - start;
  }
  void put_string(std::string_view text) {
    put_varint(text.size());
    put_bytes(to_bytes(text));
  }
  void overwrite_fixed(size_t offset, uint32_t value) { std::memcpy(&storage_[offset], &value, sizeof(value)); }

  void remove_prefix(size_t byte_count) {
    std::copy(storage_.begin() + byte_count, storage_.begin() + size_, storage_.begin());
    size_ -= byte_count;
  }
  // Also frees a large allocation.
  void clear() {
    size_ = 0;
    if (storage_.size() > kMaxRetainedBytes) storage_ = std::vector<uint8_t>();
  }

  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] ByteSpan get_bytes() const { return {storage_.data(), size_}; }

 private:
  static constexpr size_t kMaxVarintBytes = 10;
  static constexpr size_t kMaxRetainedBytes = 16384;

  uint8_t* reserve_bytes(size_t byte_count) {
    if (storage_.size() - size_ < byte_count) storage_.resize(std::max(2 * size_, size_ + byte_count));
    return storage_.data() + size_;
  }

  std::vector<uint8_t> storage_;
  size_t size_ = 0;
};

// Reads what Encoder wrote. After malformed input, has_failed() is true and the values are arbitrary.
class Decoder {
 public:
  explicit Decoder(ByteSpan bytes) : stream_(bytes.data(), static_cast<int>(bytes.size())), bytes_(bytes) {}

  template <typename Value>
  Value read_fixed() {
    Value value{};
    if constexpr (std::is_same_v<Value, uint32_t>) {
      require(stream_.ReadLittleEndian32(&value));
    } else {
      require(stream_.ReadLittleEndian64(&value));
    }
    return value;
  }
  // Returns 0 if the value is above `max_value`.
  uint64_t read_varint(uint64_t max_value = UINT64_MAX) {
    uint64_t value = 0;
    return require(stream_.ReadVarint64(&value) && value <= max_value) ? value : 0;
  }
  std::string read_string() {
    std::string text;
    require(stream_.ReadString(&text, static_cast<int>(read_varint(bytes_.size()))));
    return text;
  }
  // Returns the start of the skipped bytes.
  const uint8_t* skip_bytes(size_t byte_count) {
    const uint8_t* const start = bytes_.data() + stream_.CurrentPosition();
    require(stream_.Skip(static_cast<int>(byte_count)));
    return start;
  }

  // Fails the decoder unless `condition` holds, and returns `condition`.
  bool require(bool condition) {
    has_failed_ |= !condition;
    return condition;
  }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] bool has_input() const {
    return !has_failed_ && static_cast<size_t>(stream_.CurrentPosition()) < bytes_.size();
  }

 private:
  google::protobuf::io::CodedInputStream stream_;
  ByteSpan bytes_;
  bool has_failed_ = false;
};

}  // namespace fedpool::store
