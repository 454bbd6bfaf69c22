#include "simulation/cluster/simulated_gateway.h"

#include "client/cluster_catalog.h"

namespace fedpool::simulation {

SimulatedGateway::SimulatedGateway(Simulation& simulation, std::string name, rpc::ClusterSecret secret,
                                   std::vector<Address> join_addresses, rpc::LinkOptions link,
                                   encryption::KeyService& keys)
    : process_(simulation.add_process(std::move(name))),
      secret_(std::move(secret)),
      link_(std::move(link)),
      keys_(keys),
      join_addresses_(std::move(join_addresses)) {}

void SimulatedGateway::start() {
  FEDPOOL_CHECK(!catalog_, "gateway {} is already running", process_.get_name());
  if (process_.is_crashed()) process_.restart();
  endpoint_ =
      rpc::create_endpoint(
          process_, {.secret = secret_, .identity = {.name = process_.get_name(), .is_gateway = true}, .link = link_})
          .value();
  join_addresses_ = next_join_addresses_;
  directory_.emplace(process_, *endpoint_, join_addresses_);
  catalog_ = client::make_volume_catalog(process_, *endpoint_, *directory_, {.stages = stages_, .key_service = &keys_});
  if (nbd_options_) start_front_ends(*nbd_options_);
  if (start_callback_) start_callback_();
}

void SimulatedGateway::start_front_ends(nbd::ServerOptions options) {
  nbd_server_ = nbd::create_server(process_, *catalog_, options);
  vhost_listener_ = std::make_unique<VhostListener>(process_, *catalog_, *nbd_server_, options,
                                                    get_address(FrontEnd::kVhostUser), vhost_guests_);
  nbd_options_ = std::move(options);
  for (const FrontEnd front_end : {FrontEnd::kNbdUnix, FrontEnd::kNbdTls}) {
    std::ignore = nbd_server_->listen(get_address(front_end)).value();
  }
}

Address SimulatedGateway::get_address(FrontEnd front_end) const {
  if (front_end == FrontEnd::kVhostUser) return "unix:/run/vhost-" + process_.get_name();
  return front_end == FrontEnd::kNbdUnix ? "unix:/run/" + process_.get_name() : process_.get_name() + ":10809";
}

void SimulatedGateway::run_at_each_start(std::function<void()> callback) {
  start_callback_ = std::move(callback);
  start_callback_();
}

void SimulatedGateway::crash(CrashKind kind) {
  process_.crash(kind);
  tasks_.cancel_all();
  vhost_listener_.reset();
  nbd_server_.reset();
  volumes_.clear();
  catalog_.reset();
  directory_.reset();
  endpoint_.reset();
}

Task<Result<client::Volume*>> SimulatedGateway::open_volume(std::string pool_name, std::string volume_name) {
  const Result<std::shared_ptr<client::Volume>> volume = co_await catalog_->open_volume({pool_name, volume_name});
  if (!volume.ok()) co_return volume.status();
  volumes_.insert({{pool_name, volume_name}, *volume});
  co_return volume->get();
}

Task<Result<client::Volume*>> SimulatedGateway::get_open_volume(std::string pool_name, std::string volume_name) {
  const auto [first, last] = volumes_.equal_range({pool_name, volume_name});
  if (first != last) co_return std::prev(last)->second.get();
  co_return co_await open_volume(pool_name, volume_name);
}

Task<Result<Buffer>> SimulatedGateway::read(std::string pool_name, std::string volume_name, uint64_t offset,
                                            uint64_t length) {
  const Result<client::Volume*> volume = co_await get_open_volume(pool_name, volume_name);
  if (!volume.ok()) co_return volume.status();
  co_return co_await (*volume)->read(offset, length);
}

Task<Status> SimulatedGateway::write(std::string pool_name, std::string volume_name, uint64_t offset, Buffer data) {
  const Result<client::Volume*> volume = co_await get_open_volume(pool_name, volume_name);
  if (!volume.ok()) co_return volume.status();
  co_return co_await (*volume)->write(offset, std::move(data), connection_);
}

}  // namespace fedpool::simulation
