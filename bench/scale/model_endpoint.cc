#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "model_server.h"
#include "runtime/condition.h"

namespace fedpool::scale {

// Carries each request and each response in one message.
class ModelEndpoint final : public rpc::Endpoint {
 public:
  explicit ModelEndpoint(ModelServer& server) : server_(server), last_call_id_(server.get_random()()) {
    server.endpoint = this;
  }
  ~ModelEndpoint() override { server_.endpoint = nullptr; }

  rpc::LinkPtr get_link(const Address& /*address*/) override { std::abort(); }
  void set_frame_handler(rpc::FrameHandler* /*handler*/) override { std::abort(); }

 private:
  struct Method final : rpc::MethodRegistration {
    Method(Method*& table_slot, MethodHandler method_handler) : slot(table_slot), handler(std::move(method_handler)) {
      slot = this;
    }
    ~Method() override { slot = nullptr; }

    Method*& slot;
    MethodHandler handler;
    TaskScope tasks;
  };

  struct PendingCall {
    Condition answered;
    std::optional<Result<std::string>> response;
  };

  [[nodiscard]] bool has_link(const Address& address) const override {
    return server_.has_link(Node::parse_index(address));
  }
  Scheduler& get_scheduler() override { return server_; }

  rpc::Registration register_method(uint32_t method_id, MethodHandler handler) override {
    return std::make_unique<Method>(methods_[method_id], std::move(handler));
  }

  Task<Result<Buffer>> call_method(Address address, uint32_t method_id, std::string body, Duration timeout) override {
    PendingCall call{Condition(server_)};
    const uint64_t call_id = ++last_call_id_;
    pending_calls_[call_id] = &call;
    const absl::Cleanup erase_call = [&] { pending_calls_.erase(call_id); };
    const size_t byte_count = body.size();
    const size_t callee_index = Node::parse_index(address);
    send_to_endpoint(callee_index, server_.use_link(callee_index), byte_count,
                     [=, caller_index = server_.get_index(), body = std::move(body)](ModelEndpoint& callee) {
                       Method& method = *callee.methods_.at(method_id);
                       method.tasks.spawn(callee.answer_call(method.handler(Buffer::copy_from(to_bytes(body)), nullptr),
                                                             caller_index, call_id));
                     });
    co_await call.answered.wait_for(timeout);
    if (!call.response) co_return absl::DeadlineExceededError("no response from " + address);
    FEDPOOL_CO_RETURN_IF_ERROR(call.response->status());
    co_return Buffer::copy_from(to_bytes(**call.response));
  }

  Task<> answer_call(Task<Result<rpc::SerializedMessage>> handler, size_t caller_index, uint64_t call_id) {
    Result<rpc::SerializedMessage> message = co_await handler;
    Result<std::string> response =
        message.ok() ? Result<std::string>(std::move(message->prefix.append(to_text(message->attached_data))))
                     : message.status();
    const size_t byte_count = response.ok() ? response->size() : response.status().message().size();
    send_to_endpoint(caller_index, MessageKind::kStream, byte_count,
                     [call_id, response = std::move(response)](ModelEndpoint& caller) mutable {
                       const auto call = caller.pending_calls_.find(call_id);
                       if (call == caller.pending_calls_.end()) return;
                       call->second->response = std::move(response);
                       call->second->answered.notify_all();
                     });
  }

  template <typename Function>
  void send_to_endpoint(size_t node_index, MessageKind kind, size_t byte_count, Function function) {
    server_.send_message(node_index, kind, byte_count, [function = std::move(function)](Node& node) mutable {
      if (ModelEndpoint* endpoint = static_cast<ModelServer&>(node).endpoint) function(*endpoint);
    });
  }

  ModelServer& server_;
  uint64_t last_call_id_;
  absl::node_hash_map<uint32_t, Method*> methods_;
  absl::flat_hash_map<uint64_t, PendingCall*> pending_calls_;
};

std::unique_ptr<rpc::Endpoint> make_model_endpoint(ModelServer& server) {
  return std::make_unique<ModelEndpoint>(server);
}

}  // namespace fedpool::scale
