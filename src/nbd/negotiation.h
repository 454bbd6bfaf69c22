#pragma once

#include "client/volume.h"
#include "nbd/channel.h"
#include "nbd/protocol.h"
#include "nbd/short_name_table.h"

namespace fedpool::nbd {

// The outcome of a negotiation.
struct Attachment {
  ExportName name;  // With its unique_id, also if the client gave none.
  std::shared_ptr<client::Volume> volume;
  uint64_t size_bytes = 0;  // As announced to the client.
  bool has_structured_replies = false;
  bool has_allocation_context = false;
  // The earlier snapshots whose changes are selected. Their contexts are numbered from kFirstDirtyContextId.
  std::vector<uint64_t> base_snapshot_ids;
  std::optional<ShortNameTable::Entry> short_name_entry;
  // The end of the handshake, which the thread that serves the volume sends.
  std::string last_reply;
  // When the client was last seen connected. It cannot have sent a request before, because it awaited the last reply.
  TimePoint open_time = TimePoint::min();
  uint64_t open_fence_number = 0;  // The gateway's latest fence then.
  std::string client_name;         // See client::RequestOrigin::get_client_name().

  // Requires name.is_snapshot().
  [[nodiscard]] client::Snapshot& get_snapshot() const { return static_cast<client::Snapshot&>(*volume); }
};

// Opens the volume or the snapshot `name`. Fails with kNotFound if it has another ID than `name` has.
Task<Result<std::shared_ptr<client::Volume>>> open_volume_or_snapshot(client::VolumeCatalog& catalog, ExportName name);

// The only pool that the client of a credential or of a pool's socket may use. A later pool of the same name has
// another ID.
struct PermittedPool {
  std::string name;
  PoolId pool_id{};
};

// The handshake of one connection. After any failure the caller closes the connection. The channel's deadline applies,
// and is extended by the time spent waiting for the catalog.
class Negotiation {
 public:
  // May refuse or complete an attachment.
  using AdmitFunction = std::function<Status(Attachment&, bool has_short_name)>;

  Negotiation(Scheduler& scheduler, Channel& channel, client::VolumeCatalog& catalog, AdmitFunction admit_client)
      : scheduler_(scheduler), channel_(channel), catalog_(catalog), admit_client_(std::move(admit_client)) {}

  Task<bool> exchange_greeting();
  // Refuses every option until it has acknowledged STARTTLS.
  Task<bool> wait_for_start_tls();
  // Answers the next option with a policy error.
  Task<> refuse_client(std::string reason);
  // Answers options until the client selects an export. With `permitted_pool`, no other pool appears to exist.
  Task<std::optional<Attachment>> negotiate_export(std::optional<PermittedPool> permitted_pool);

 private:
  // Sends the previous replies, then sets option_ and payload_. Returns false on ABORT.
  Task<bool> read_option();
  void send_reply(OptionReplyType type, ByteSpan prefix = {}, std::string_view text = {});
  void send_error(OptionReplyType type, std::string_view message);

  template <typename Value>
  Task<Value> wait_for_catalog(Task<Value> query);
  Task<Result<Attachment>> open_export(std::string export_name);
  Task<Result<std::vector<std::string>>> list_exports();

  Task<std::optional<Attachment>> handle_export_name();
  Task<std::optional<Attachment>> handle_info();
  Task<> handle_list();
  Task<> handle_meta_context();
  void handle_structured_reply();

  Scheduler& scheduler_;
  Channel& channel_;
  client::VolumeCatalog& catalog_;
  AdmitFunction admit_client_;
  std::optional<PermittedPool> permitted_pool_;
  uint32_t option_ = 0;
  Buffer payload_;
  bool uses_tls_ = false;
  bool omits_padding_ = false;
  bool has_structured_replies_ = false;
  std::optional<std::string> allocation_export_;  // The export for which base:allocation was selected.
  // The snapshot for which contexts were selected, with the name by which it was. A later snapshot of that name
  // may have other predecessors.
  std::optional<std::pair<std::string, Attachment>> selected_snapshot_;
};

}  // namespace fedpool::nbd
