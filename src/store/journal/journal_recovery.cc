#include "store/journal/journal_recovery.h"

#include <fmt/core.h>

#include <map>

#include "base/test_hooks.h"
#include "store/format/journal_page.h"
#include "store/format/packed_block.h"
#include "store/journal/tail_scan.h"
#include "store/migration.h"

namespace fedpool::store {
namespace {

constexpr uint64_t kReadAheadPages = 256;
constexpr size_t kTypicalPageRecords = 100;
// Keeps positions far from overflow.
constexpr uint64_t kMaxPageNumber = uint64_t{1} << 50;

struct PositionedRecord {
  std::optional<JournalRecord> record;  // nullopt if it is malformed.
  uint64_t end_position;
};

class JournalReplay {
 public:
  JournalReplay(Scheduler& scheduler, Device& device, const Geometry& geometry, const Superblock& superblock,
                StoreState& state)
      : scheduler_(scheduler),
        device_(device),
        geometry_(geometry),
        superblock_(superblock),
        state_(state),
        keyed_checksum_(superblock.checksum_key),
        durable_position_(
            std::max(superblock.checkpoint.end_position, superblock.first_page_number * kPagePayloadBytes)),
        applied_position_(superblock.checkpoint.start_position) {}

  Task<Result<JournalEnd>> replay_records() {
    const uint64_t page_number = std::max(superblock_.first_page_number, applied_position_ / kPagePayloadBytes);
    if (page_number > kMaxPageNumber) {
      co_return absl::DataLossError(fmt::format("the superblock is corrupt: it names page_number={}", page_number));
    }
    Result<JournalTails> tails = co_await scan_tails(scheduler_, device_, geometry_, superblock_.journal_key);
    FEDPOOL_CO_RETURN_IF_ERROR(tails.status());
    durable_position_ = std::max(durable_position_, tails->durable_position);
    tail_by_page_number_ = std::move(tails->payload_by_page_number);
    FEDPOOL_CO_RETURN_IF_ERROR(co_await apply_pages());
    if (applied_position_ < durable_position_) {
      co_return absl::DataLossError(
          fmt::format("the journal is corrupt: it is readable up to position={}, but was durable up to position={}",
                      applied_position_, durable_position_));
    }
    co_return make_journal_end();
  }

 private:
  Task<Status> apply_pages() {
    end_page_number_ = superblock_.first_page_number;
    if (!tail_by_page_number_.empty()) end_page_number_ = tail_by_page_number_.rbegin()->first;
    size_t skipped_bytes = applied_position_ % kPagePayloadBytes;
    for (uint64_t page_number = applied_position_ / kPagePayloadBytes;; ++page_number) {
      const Result<Buffer> payload = co_await read_payload(page_number);
      FEDPOOL_CO_RETURN_IF_ERROR(payload.status());
      if (payload->size() < skipped_bytes) {
        co_return absl::DataLossError(fmt::format("journal page_number={} is corrupt", page_number));
      }
      if (skipped_bytes > 0) last_payload_ = *payload;
      splitter_.append_bytes(ByteSpan(*payload).subspan(std::exchange(skipped_bytes, 0)));
      FEDPOOL_CO_RETURN_IF_ERROR(co_await apply_records(page_number, *payload));
      if (has_torn_data_) break;
      if (payload->size() == kPagePayloadBytes) continue;
      const bool ends_earlier_run =
          page_number < superblock_.first_page_number && !payload->empty() && splitter_.get_buffered_bytes() == 0;
      if (!ends_earlier_run) break;
      applied_position_ = (page_number + 1) * kPagePayloadBytes;
    }
    co_return absl::OkStatus();
  }

  // Returns the longest intact payload of the page, which may be empty. Call it with consecutive numbers.
  Task<Result<Buffer>> read_payload(uint64_t page_number) {
    if (page_number >= end_page_number_) co_return tail_by_page_number_[page_number];
    const uint32_t copy_count = geometry_.page_copy_count;
    const BlockAddress address = geometry_.get_page_address(page_number);
    if (read_ahead_.empty()) {
      const uint32_t page_count = std::min({kReadAheadPages, end_page_number_ - page_number,
                                            geometry_.get_page_count() - page_number % geometry_.get_page_count()});
      Result<Buffer> pages = co_await read_run(device_, {address, page_count * copy_count});
      FEDPOOL_CO_RETURN_IF_ERROR(pages.status());
      read_ahead_ = *std::move(pages);
    }
    const Buffer first = slice_blocks(read_ahead_, 0, 1);
    const Buffer last = slice_blocks(read_ahead_, copy_count - 1, 1);
    read_ahead_.remove_prefix(to_byte_count(copy_count));
    const bool do_copies_differ = to_text(first) != to_text(last);
    const bool is_last_longer =
        do_copies_differ && decode_payload(last, page_number).size() > decode_payload(first, page_number).size();
    const Buffer& intact = is_last_longer ? last : first;
    const Buffer payload = decode_payload(intact, page_number);
    if (payload.empty()) co_return tail_by_page_number_[page_number];
    if (do_copies_differ) FEDPOOL_COVER("store.journal_page_repaired");
    const bool is_unconfirmed = page_number >= durable_position_ / kPagePayloadBytes;
    if (do_copies_differ || is_unconfirmed) page_writes_.push_back({address, repeat_block(intact, copy_count)});
    co_return payload;
  }

  // Returns an empty buffer unless `block` is an intact copy of the page.
  [[nodiscard]] Buffer decode_payload(const Buffer& block, uint64_t page_number) const {
    const std::optional<JournalPage> page = decode_page(block);
    const bool is_intact = page && page->payload && page->header.page_number == page_number &&
                           (page_number < superblock_.first_page_number || page->header.key == superblock_.journal_key);
    return is_intact ? *page->payload : Buffer();
  }

  // Decodes the complete records, up to a malformed one, and prefetches their extents.
  std::vector<PositionedRecord> take_records(uint64_t stream_end_position) {
    std::vector<PositionedRecord> records;
    records.reserve(kTypicalPageRecords);
    while (const std::optional<ByteSpan> bytes = splitter_.take_record()) {
      records.emplace_back(decode_journal_record(*bytes, geometry_),
                           stream_end_position - splitter_.get_buffered_bytes());
      if (!records.back().record) break;
    }
    absl::InlinedVector<const WriteRecord*, kTypicalPageRecords> writes;
    for (const auto& [record, end_position] : records) {
      if (const auto* write = record ? std::get_if<WriteRecord>(&*record) : nullptr) writes.push_back(write);
    }
    state_.index.prefetch_leaves(writes);
    return records;
  }

  // Applies the records that end in this page.
  Task<Status> apply_records(uint64_t page_number, const Buffer& payload) {
    for (auto& [record, end_position] : take_records(page_number * kPagePayloadBytes + payload.size())) {
      if (record && end_position > durable_position_) {
        std::vector<DeviceWrite> blocks;
        FEDPOOL_CO_RETURN_IF_ERROR(co_await detect_torn_blocks(*record, blocks));
        if (has_torn_data_) break;
        std::ranges::move(blocks, std::back_inserter(unconfirmed_blocks_));
      }
      if (!record ||
          !(geometry_.is_legacy() ? apply_legacy_record(*record, state_) : state_.apply_record(*record, freed_runs_))) {
        co_return absl::DataLossError(fmt::format("the journal record at position={} is corrupt", applied_position_));
      }
      freed_runs_.clear();
      state_.recovered_position = applied_position_ = end_position;
      last_payload_ = payload;
    }
    co_return absl::OkStatus();
  }

  // Appends the blocks of `record`, as they were read, to `writes`.
  Task<Status> detect_torn_blocks(const JournalRecord& record, std::vector<DeviceWrite>& writes) {
    const auto* write = std::get_if<WriteRecord>(&record);
    if (write != nullptr && !FEDPOOL_PLANTED_BUG("store.accept_torn_data")) {
      co_return co_await detect_torn_data(*write, writes);
    }
    if (FEDPOOL_PLANTED_BUG("store.paged_accept_torn_page")) co_return absl::OkStatus();
    if (const auto* move = std::get_if<PageMoveRecord>(&record))
      co_return co_await detect_torn_page(move->location, writes);
    if (const auto* flush = std::get_if<FlushRecord>(&record)) {
      for (const FlushRecord::Page& page : flush->pages)
        FEDPOOL_CO_RETURN_IF_ERROR(co_await detect_torn_page(page.location, writes));
    }
    co_return absl::OkStatus();
  }

  Task<Status> detect_torn_page(const PageLocation& location, std::vector<DeviceWrite>& writes) {
    const Result<Buffer> blocks = co_await read_joined_runs(scheduler_, device_, location.runs);
    FEDPOOL_CO_RETURN_IF_ERROR(blocks.status());
    has_torn_data_ |= !are_page_blocks_intact(*blocks, location);
    append_writes(location.runs, *blocks, writes);
    if (has_torn_data_) FEDPOOL_COVER("store.torn_page_dropped");
    co_return absl::OkStatus();
  }

  Task<Status> detect_torn_data(const WriteRecord& write, std::vector<DeviceWrite>& writes) {
    // The data of a link was durable before. Damage to it must not pass for a torn write, which drops later commits.
    if (!write.has_data() || write.is_link) co_return absl::OkStatus();
    const Result<Buffer> blocks = co_await read_joined_runs(scheduler_, device_, write.runs);
    FEDPOOL_CO_RETURN_IF_ERROR(blocks.status());
    for (size_t index = 0; index < write.checksums.size(); ++index) {
      Buffer block = Buffer::copy_from(slice_blocks(*blocks, index, 1));
      has_torn_data_ |= !verify_and_unpack_block(block, write.checksums[index], keyed_checksum_);
    }
    append_writes(write.runs, *blocks, writes);
    if (has_torn_data_) FEDPOOL_COVER("store.torn_data_dropped");
    co_return absl::OkStatus();
  }

  [[nodiscard]] JournalEnd make_journal_end() const {
    JournalEnd end{.next_page_number = divide_rounding_up(applied_position_, kPagePayloadBytes),
                   .unconfirmed_blocks = unconfirmed_blocks_,
                   .pages = page_writes_};
    coalesce_writes(end.unconfirmed_blocks);
    if (const size_t payload_bytes = applied_position_ % kPagePayloadBytes; payload_bytes > 0) {
      // This may replace a longer copy of the page. The remainder of its payload stays, so that only the header sector
      // changes and a torn write leaves one of the two intact.
      PageHeader header{.key = superblock_.journal_key, .page_number = end.next_page_number - 1};
      Buffer block = Buffer::allocate(kBlockBytes);
      encode_page(header, ByteSpan(last_payload_).first(payload_bytes), block.data());
      std::ranges::copy(last_payload_, block.data() + sizeof(PageHeader));
      end.pages.push_back(
          {geometry_.get_page_address(header.page_number), repeat_block(block, geometry_.page_copy_count)});
    }
    return end;
  }

  Scheduler& scheduler_;
  Device& device_;
  const Geometry& geometry_;
  const Superblock& superblock_;
  StoreState& state_;
  const KeyedChecksum keyed_checksum_;

  // Up to here the records and their data are known to have been durable.
  uint64_t durable_position_;
  uint64_t applied_position_;
  std::map<uint64_t, Buffer> tail_by_page_number_;
  // No completed commit wrote this page or a later one to the journal region.
  uint64_t end_page_number_ = 0;
  Buffer read_ahead_;
  std::vector<DeviceWrite> unconfirmed_blocks_;
  std::vector<DeviceWrite> page_writes_;
  RecordSplitter splitter_;
  // Of the page that contains applied_position_.
  Buffer last_payload_;
  bool has_torn_data_ = false;
  std::vector<BlockRun> freed_runs_;
};

}  // namespace

Task<Result<JournalEnd>> replay_journal(Scheduler& scheduler, Device& device, const Geometry& geometry,
                                        const Superblock& superblock, StoreState& state) {
  JournalReplay replay(scheduler, device, geometry, superblock, state);
  co_return co_await replay.replay_records();
}

}  // namespace fedpool::store
