#include "nbd/short_name_table.h"

#include <gtest/gtest.h>

#include <array>

namespace fedpool::nbd {
namespace {

using Entry = ShortNameTable::Entry;

constexpr Entry kEarlierVolume{.key = 1, .volume_hash = 1};
constexpr Entry kLaterVolume{.key = 1, .volume_hash = 2};

TEST(ShortNameTable, AnotherClientOfTheHostErasesNoEntryOfAnInterruptedOne) {
  std::array<Entry, 4> entries;
  ShortNameTable(entries).add_connection(kEarlierVolume);
  ShortNameTable table(entries);
  table.add_connection(kEarlierVolume);
  EXPECT_FALSE(table.check_entry(kLaterVolume).ok());
  table.remove_connection(kEarlierVolume, /*has_client_closed=*/true);
  EXPECT_FALSE(table.check_entry(kLaterVolume).ok());
  table.erase_outdated_entry(kLaterVolume);
  EXPECT_TRUE(table.check_entry(kLaterVolume).ok());
}

TEST(ShortNameTable, ProcessThatHasReconnectedErasesItsEntry) {
  std::array<Entry, 4> entries;
  const Entry entry{.key = 1, .volume_hash = 1, .process_id = 7};
  ShortNameTable(entries).add_connection(entry);
  ShortNameTable table(entries);
  table.add_connection(entry);
  table.remove_connection(entry, /*has_client_closed=*/true);
  EXPECT_EQ(entries[0].key, 0);
}

}  // namespace
}  // namespace fedpool::nbd
