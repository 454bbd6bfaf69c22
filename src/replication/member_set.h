#pragma once

#include <bit>
#include <bitset>
#include <cstdint>

namespace fedpool::replication {

inline constexpr size_t kMaxMembers = 32;

// Bit i stands for ShardQuorum::get_members()[i].
using MemberSet = std::bitset<kMaxMembers>;

// The indices in a copy of a MemberSet, for a range-based for loop.
class MemberIndices {
 public:
  explicit MemberIndices(MemberSet members) : bits_(members.to_ullong()) {}

  [[nodiscard]] MemberIndices begin() const { return *this; }
  [[nodiscard]] MemberIndices end() const { return MemberIndices(MemberSet()); }
  size_t operator*() const { return std::countr_zero(bits_); }
  void operator++() { bits_ &= bits_ - 1; }
  bool operator==(const MemberIndices&) const = default;

 private:
  uint64_t bits_;
};

}  // namespace fedpool::replication
