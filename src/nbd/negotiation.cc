#include "nbd/negotiation.h"

#include <fmt/core.h>

#include "base/log.h"
#include "base/names.h"
#include "base/tenant_message.h"
#include "runtime/parallel.h"

namespace fedpool::nbd {
namespace {

constexpr size_t kListConcurrency = 32;

// Reads the fields of an option. A read past the end returns an empty value and makes the payload invalid.
class PayloadReader {
 public:
  explicit PayloadReader(const Buffer& payload) : rest_(to_text(payload)) {}

  std::string_view read_bytes(size_t byte_count) {
    is_valid_ = is_valid_ && byte_count <= rest_.size();
    return is_valid_ ? std::exchange(rest_, rest_.substr(byte_count)).substr(0, byte_count) : "";
  }

  template <typename Number>
  Number read_number() {
    Number number = 0;
    std::ranges::copy(read_bytes(sizeof(Number)), number.data());
    return number;
  }

  std::string_view read_string() {
    const uint32_t length = read_number<Big32>();
    is_valid_ = is_valid_ && length <= kMaxStringBytes;
    return read_bytes(length);
  }

  [[nodiscard]] bool is_valid() const { return is_valid_; }
  [[nodiscard]] bool is_complete() const { return is_valid_ && rest_.empty(); }

 private:
  std::string_view rest_;
  bool is_valid_ = true;
};

ExportDescription describe_export(const Attachment& attachment) {
  uint16_t flags = kHasFlags | kSendFlush | kCanMultiConn;
  flags |= attachment.name.is_snapshot() ? kReadOnly : kSendFua | kSendTrim | kSendWriteZeroes | kSendFastZero;
  if (attachment.has_structured_replies) flags |= kSendDontFragment;
  return {.size_bytes = attachment.size_bytes, .flags = flags};
}

bool is_snapshot_name(std::string_view export_name) { return export_name.find('@') != std::string_view::npos; }

Status make_missing_export_error(std::string_view export_name) {
  if (is_snapshot_name(export_name)) {
    return absl::NotFoundError(
        fmt::format("export {} does not exist, or has expired; `fedpool snapshot list` shows the export names",
                    quote_text(export_name)));
  }
  return absl::NotFoundError(fmt::format("export {} does not exist; an export name is POOL/VOLUME/ID or POOL/VOLUME",
                                         quote_text(export_name)));
}

// Clients report kReplyUnknown as a missing export, and kReplyShutdown as a stopping gateway. kReplyPolicy names no
// cause.
OptionReplyType get_lookup_error(const Status& status) {
  return absl::IsNotFound(status) ? kReplyUnknown : kReplyPolicy;
}

// In a listing, a query that ends with a colon matches every context that starts with it, and so does no query at all.
bool is_context_queried(std::string_view context, const std::vector<std::string>& queries, bool is_list) {
  return (is_list && queries.empty()) || std::ranges::any_of(queries, [&](const std::string& query) {
           return query == context || (is_list && query.ends_with(':') && context.starts_with(query));
         });
}

}  // namespace

Task<Result<std::shared_ptr<client::Volume>>> open_volume_or_snapshot(client::VolumeCatalog& catalog, ExportName name) {
  if (!name.is_snapshot()) co_return co_await catalog.open_volume(std::move(name));
  ExportName volume_name{name.pool_name, name.volume_name, name.unique_id};
  const Result<std::shared_ptr<client::Snapshot>> snapshot =
      co_await catalog.open_snapshot(std::move(volume_name), name.snapshot_name);
  if (!snapshot.ok()) co_return snapshot.status();
  if (name.snapshot_id != 0 && name.snapshot_id != (*snapshot)->get_snapshot_id())
    co_return make_missing_export_error(name.to_string());
  co_return *snapshot;
}

Task<bool> Negotiation::exchange_greeting() {
  channel_.write_value(Greeting());
  const std::optional<Big32> flags = co_await channel_.read_value<Big32>();
  if (!flags || (*flags & ~uint32_t{kFixedNewstyle | kNoZeroes}) != 0) co_return false;
  omits_padding_ = (*flags & kNoZeroes) != 0;
  co_return true;
}

Task<bool> Negotiation::wait_for_start_tls() {
  while (co_await read_option() && option_ != kOptionExportName) {
    if (option_ != kOptionStartTls) {
      send_error(kReplyTlsRequired, "TLS with a pre-shared key of the pool is required");
    } else if (!payload_.empty()) {
      send_error(kReplyInvalid, "STARTTLS takes no payload");
    } else {
      send_reply(kReplyAck);
      uses_tls_ = true;
      co_return !channel_.is_closed();
    }
  }
  co_return false;
}

Task<> Negotiation::refuse_client(std::string reason) {
  if (!co_await read_option() || option_ == kOptionExportName) co_return;
  send_error(kReplyPolicy, reason);
  co_await channel_.flush_output();
}

Task<std::optional<Attachment>> Negotiation::negotiate_export(std::optional<PermittedPool> permitted_pool) {
  permitted_pool_ = std::move(permitted_pool);
  const Duration timeout = channel_.get_deadline() - scheduler_.get_time();
  while (co_await read_option()) {
    switch (option_) {
      case kOptionExportName:
        co_return co_await handle_export_name();
      case kOptionInfo:
      case kOptionGo:
        if (auto attachment = co_await handle_info()) {
          if (option_ == kOptionGo) co_return attachment;
          // A client that lists the exports asks for each of them, and could equally keep its connection with GO.
          channel_.set_deadline(scheduler_.get_time() + timeout);
        }
        break;
      case kOptionList:
        co_await handle_list();
        break;
      case kOptionStartTls:
        send_error(uses_tls_ ? kReplyInvalid : kReplyPolicy,
                   uses_tls_ ? "TLS is already active" : "a Unix socket does not use TLS");
        break;
      case kOptionStructuredReply:
        handle_structured_reply();
        break;
      case kOptionListMetaContext:
      case kOptionSetMetaContext:
        co_await handle_meta_context();
        break;
      default:
        send_error(kReplyUnsupported, fmt::format("option={} is not supported", option_));
    }
  }
  co_return std::nullopt;
}

Task<bool> Negotiation::read_option() {
  if (!co_await channel_.flush_output()) co_return false;
  const std::optional<OptionHeader> header = co_await channel_.read_value<OptionHeader>();
  if (!header || header->magic != kOptionMagic) co_return false;
  option_ = header->option;
  if (header->length <= kMaxOptionBytes) {
    std::optional<Buffer> payload = co_await channel_.read_bytes(header->length);
    if (!payload) co_return false;
    payload_ = *std::move(payload);
    if (option_ != kOptionAbort) co_return true;
    send_reply(kReplyAck);
  } else if (option_ != kOptionExportName) {
    send_error(kReplyTooBig, fmt::format("option length={} exceeds {} bytes", header->length.value(), kMaxOptionBytes));
  }
  co_await channel_.flush_output();
  co_return false;
}

void Negotiation::send_reply(OptionReplyType type, ByteSpan prefix, std::string_view text) {
  channel_.write_value(
      OptionReplyHeader{.option = option_, .type = type, .length = static_cast<uint32_t>(prefix.size() + text.size())});
  channel_.get_stream().write_copy(prefix);
  channel_.get_stream().write_copy(to_bytes(text));
}

void Negotiation::send_error(OptionReplyType type, std::string_view message) {
  send_reply(type, {}, message.substr(0, kMaxStringBytes));
}

template <typename Value>
Task<Value> Negotiation::wait_for_catalog(Task<Value> query) {
  const Duration remaining_time = channel_.get_deadline() - scheduler_.get_time();
  Value result = co_await query;
  channel_.set_deadline(scheduler_.get_time() + remaining_time);
  co_return result;
}

Task<Result<Attachment>> Negotiation::open_export(std::string export_name) {
  if (selected_snapshot_ && selected_snapshot_->first == export_name) co_return selected_snapshot_->second;
  Result<ExportName> name =
      is_snapshot_name(export_name) ? ExportName::parse_snapshot(export_name) : ExportName::parse(export_name);
  if (!name.ok() || (permitted_pool_ && permitted_pool_->name != name->pool_name)) {
    co_return make_missing_export_error(export_name);
  }
  const auto volume = co_await wait_for_catalog(open_volume_or_snapshot(catalog_, *name));
  if (!volume.ok())
    co_return absl::IsNotFound(volume.status()) ? make_missing_export_error(export_name) : volume.status();
  const bool has_short_name = name->unique_id.empty();
  name->unique_id = (*volume)->get_unique_id();
  if (name->is_snapshot()) name->snapshot_id = static_cast<const client::Snapshot&>(**volume).get_snapshot_id();
  if (permitted_pool_ && !is_volume_of_pool(name->unique_id, permitted_pool_->pool_id)) {
    co_return make_missing_export_error(export_name);
  }
  Attachment attachment{.name = *std::move(name),
                        .volume = *volume,
                        .size_bytes = (*volume)->get_size_bytes(),
                        .has_structured_replies = has_structured_replies_,
                        .has_allocation_context = allocation_export_ == export_name};
  FEDPOOL_CO_RETURN_IF_ERROR(admit_client_(attachment, has_short_name));
  co_return attachment;
}

// Omits a pool that is unavailable, unless all are.
Task<Result<std::vector<std::string>>> Negotiation::list_exports() {
  Result<std::vector<std::string>> pools = std::vector{permitted_pool_ ? permitted_pool_->name : ""};
  const auto pool_id = permitted_pool_ ? std::optional(permitted_pool_->pool_id) : std::nullopt;
  if (!permitted_pool_) pools = co_await catalog_.list_pools();
  FEDPOOL_CO_RETURN_IF_ERROR(pools.status());
  std::vector<std::string> export_names;
  Status status;
  co_await run_in_parallel(scheduler_, pools->size(), kListConcurrency, [&](size_t index) -> Task<> {
    const std::string& pool_name = (*pools)[index];
    const Result<std::vector<std::string>> volumes = co_await catalog_.list_volumes(pool_name, pool_id);
    if (!absl::IsNotFound(volumes.status())) status.Update(volumes.status());
    if (!volumes.ok()) co_return;
    for (const std::string& volume_name : *volumes)
      export_names.push_back(fmt::format("{}/{}", pool_name, volume_name));
  });
  if (export_names.empty() && !status.ok()) co_return status;
  std::ranges::sort(export_names);
  co_return export_names;
}

Task<std::optional<Attachment>> Negotiation::handle_export_name() {
  Result<Attachment> attachment = co_await open_export(std::string(to_text(payload_)));
  if (!attachment.ok()) co_return std::nullopt;
  attachment->last_reply = to_text(get_object_bytes(describe_export(*attachment)));
  if (!omits_padding_) attachment->last_reply.append(kExportPaddingBytes, '\0');
  co_return *std::move(attachment);
}

Task<std::optional<Attachment>> Negotiation::handle_info() {
  PayloadReader reader(payload_);
  const std::string_view export_name = reader.read_string();
  reader.read_bytes(reader.read_number<Big16>() * sizeof(Big16));
  if (!reader.is_complete()) {
    send_error(kReplyInvalid, "the export name or the list of information requests has an invalid length");
    co_return std::nullopt;
  }
  Result<Attachment> attachment = co_await open_export(std::string(export_name));
  if (!attachment.ok()) {
    const Status error = permitted_pool_ ? redact_for_tenant(attachment.status()) : attachment.status();
    if (error.message() != attachment.status().message())
      log_warning("refusing an attachment: {}", get_message(attachment.status()));
    send_error(get_lookup_error(error), get_message(error));
    co_return std::nullopt;
  }
  send_reply(kReplyInfo, get_object_bytes(ExportInfo{.description = describe_export(*attachment)}));
  send_reply(kReplyInfo, get_object_bytes(BlockSizeInfo()));
  if (option_ == kOptionGo) {
    attachment->last_reply =
        to_text(get_object_bytes(OptionReplyHeader{.option = option_, .type = kReplyAck, .length = 0}));
  } else {
    send_reply(kReplyAck);
  }
  co_return *std::move(attachment);
}

Task<> Negotiation::handle_list() {
  if (!payload_.empty()) co_return send_error(kReplyInvalid, "LIST takes no payload");
  const Result<std::vector<std::string>> export_names = co_await wait_for_catalog(list_exports());
  if (!export_names.ok())
    co_return send_error(get_lookup_error(export_names.status()), get_message(export_names.status()));
  for (const std::string& name : *export_names) send_reply(kReplyServer, get_object_bytes(Big32(name.size())), name);
  send_reply(kReplyAck);
}

Task<> Negotiation::handle_meta_context() {
  const bool is_list = option_ == kOptionListMetaContext;
  if (!is_list) {
    allocation_export_.reset();
    selected_snapshot_.reset();
    if (!has_structured_replies_) co_return send_error(kReplyInvalid, "SET_META_CONTEXT requires STRUCTURED_REPLY");
  }
  PayloadReader reader(payload_);
  const std::string export_name(reader.read_string());
  const uint32_t query_count = reader.read_number<Big32>();
  std::vector<std::string> queries;
  while (queries.size() < query_count && reader.is_valid()) queries.emplace_back(reader.read_string());
  if (!reader.is_complete()) co_return send_error(kReplyInvalid, "the export name or a query has an invalid length");
  Result<Attachment> snapshot;
  if (is_snapshot_name(export_name)) {
    snapshot = co_await open_export(export_name);
    if (!snapshot.ok())
      co_return send_error(get_lookup_error(snapshot.status()), get_message(redact_for_tenant(snapshot.status())));
  }
  const auto send_context = [&](uint32_t context_id, std::string_view context) {
    send_reply(kReplyMetaContext, get_object_bytes(Big32(is_list ? 0 : context_id)), context);
  };
  if (is_context_queried(kAllocationContext, queries, is_list)) {
    if (!is_list) allocation_export_ = export_name;
    send_context(kAllocationContextId, kAllocationContext);
  }
  if (!snapshot.ok()) co_return send_reply(kReplyAck);
  std::vector<uint64_t>& base_ids = snapshot->base_snapshot_ids;
  for (const client::SnapshotName& base : snapshot->get_snapshot().list_earlier_snapshots()) {
    const std::string context = std::string(kDirtyContextPrefix) + base.name;
    if (!is_context_queried(context, queries, is_list) || (!is_list && base_ids.size() == kMaxDirtyContextCount))
      continue;
    send_context(kFirstDirtyContextId + base_ids.size(), context);
    base_ids.push_back(base.snapshot_id);
  }
  snapshot->has_allocation_context = allocation_export_ == export_name;
  if (!is_list) selected_snapshot_.emplace(export_name, *std::move(snapshot));
  send_reply(kReplyAck);
}

void Negotiation::handle_structured_reply() {
  if (!payload_.empty()) return send_error(kReplyInvalid, "STRUCTURED_REPLY takes no payload");
  has_structured_replies_ = true;
  send_reply(kReplyAck);
}

}  // namespace fedpool::nbd
