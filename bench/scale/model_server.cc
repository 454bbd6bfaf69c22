#include "model_server.h"

namespace fedpool::scale {
namespace {

// The model store performs no device operations.
class UnusedDevice final : public Device {
 public:
  [[nodiscard]] uint64_t get_size_bytes() const override { return 0; }
  Task<Result<Buffer>> read(uint64_t /*offset*/, size_t /*length*/) override { std::abort(); }
  Task<Status> write(uint64_t /*offset*/, Buffer /*data*/, Durability /*durability*/) override { std::abort(); }
  Task<Status> sync() override { std::abort(); }
};

Task<> run_startup(ModelServer& server, std::vector<Address> join_addresses) {
  static UnusedDevice device;
  server::ServerOptions options{.name = server.get_name(),
                                .rack = "rack-" + std::to_string(server.rack_index),
                                .listen_address = server.get_address(),
                                .join_addresses = std::move(join_addresses),
                                .secret = rpc::ClusterSecret("secret of the scale simulation"),
                                .profile = server.generation.profile,
                                .write_cost = market::WriteCostSetting{1}};
  options.factories = {.create_endpoint = [&server](auto&&...) { return make_model_endpoint(server); },
                       .open_store = [&server](auto&&...) -> Task<Result<std::unique_ptr<store::Store>>> {
                         co_return make_model_store(server);
                       },
                       .make_replica_host = [&server](auto&&...) { return make_model_replica_host(server); }};
  server.instance = (co_await server::start_server(server, device, std::move(options))).value();
}

}  // namespace

void ModelServer::start_process(const std::vector<Address>& join_addresses) {
  set_state(State::kRunning);
  tasks.spawn(run_startup(*this, join_addresses));
}

void ModelServer::cut_power() {
  set_state(State::kPoweredOff);
  tasks.cancel_all();
  instance.reset();
}

}  // namespace fedpool::scale
