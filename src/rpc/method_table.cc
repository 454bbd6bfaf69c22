#include "rpc/method_table.h"

#include <absl/cleanup/cleanup.h>

#include "base/check.h"
#include "base/test_hooks.h"

namespace fedpool::rpc {

class MethodTable::Method final : public MethodRegistration {
 public:
  Method(MethodTable& table, uint32_t method_id, Handler handler)
      : table_(table), method_id_(method_id), handler_(std::move(handler)) {
    const bool is_new = table_.methods_.emplace(method_id, this).second;
    FEDPOOL_CHECK(is_new, "method_id={:#x} is already registered", method_id);
  }
  ~Method() override { table_.methods_.erase(method_id_); }

  void start_handler(PeerLinkPtr link, uint64_t call_id, Buffer body) {
    if (running_count_ >= kMaxRunningHandlersPerMethod) {
      return link->send_response(call_id, absl::UnavailableError("the peer has too many requests in progress"));
    }
    tasks_.spawn(run_handler(std::move(link), call_id, std::move(body)));
  }

 private:
  Task<> run_handler(PeerLinkPtr link, uint64_t call_id, Buffer body) {
    std::optional<Result<SerializedMessage>> response;
    ++running_count_;
    const absl::Cleanup send_response = [&] {
      --running_count_;
      if (!response) response = absl::UnavailableError("the peer stopped serving the request");
      link->send_response(call_id, *response);
    };
    response = co_await handler_(std::move(body), link);
  }

  MethodTable& table_;
  uint32_t method_id_;
  Handler handler_;
  size_t running_count_ = 0;
  TaskScope tasks_;
};

Registration MethodTable::register_method(uint32_t method_id, Handler handler) {
  return std::make_unique<Method>(*this, method_id, std::move(handler));
}

void MethodTable::dispatch_request(PeerLinkPtr link, Frame request) {
  const CallHeader header = request.get_call_header();
  const auto position = methods_.find(header.method_id);
  if (position == methods_.end()) {
    return link->send_response(header.call_id, absl::UnimplementedError(fmt::format(
                                                   "the peer does not serve method {:#x}", header.method_id)));
  }
  FEDPOOL_COVER("rpc.call");
  position->second->start_handler(std::move(link), header.call_id, std::move(request.payload));
}

}  // namespace fedpool::rpc
