#include "client/server_task_runner.h"

#include <absl/cleanup/cleanup.h>

#include <optional>

#include "client/cluster_catalog.h"
#include "runtime/scoped_increment.h"

namespace fedpool::client {
namespace {

// The last watermarks are sent meanwhile.
constexpr Duration kIdleTimeout = 5s;
constexpr Duration kLinkReviewInterval = 1s;

class ServerTaskRunner final : public pool::TaskRunner {
 public:
  ServerTaskRunner(Runtime& runtime, const server::ServerOptions& options) : runtime_(runtime), options_(options) {}

  Task<Status> run_task(const proto::SnapshotTask& task) override { return call_runner(&TaskRunner::run_task, task); }
  Task<Result<pool::RollbackGrowth>> measure_rollback(const proto::SnapshotTask& task) override {
    return call_runner(&TaskRunner::measure_rollback, task);
  }
  Task<Result<pool::VolumeInspection>> inspect_volume(const proto::SnapshotTask& task) override {
    return call_runner(&TaskRunner::inspect_volume, task);
  }

 private:
  template <typename Value>
  Task<Value> call_runner(Task<Value> (TaskRunner::*method)(const proto::SnapshotTask&),
                          const proto::SnapshotTask& task) {
    if (!gateway_) {
      // The replicas receive the data frames of the server's own endpoint.
      Result<std::unique_ptr<rpc::Endpoint>> endpoint =
          options_.factories.create_endpoint(runtime_, {.secret = options_.secret,
                                                        .encrypts_local_links = options_.encrypts_local_links,
                                                        .uses_unix_links = options_.uses_unix_links,
                                                        .version = options_.version});
      if (!endpoint.ok()) co_return endpoint.status();
      gateway_.emplace(runtime_, *std::move(endpoint), options_.advertised_address);
      review_timer_.start_after(kLinkReviewInterval);
    }
    const ScopedIncrement running(task_count_);
    const absl::Cleanup start_timer = [this] { idle_timer_.start_after(kIdleTimeout); };
    co_return co_await (*gateway_->runner.*method)(task);
  }

  // A task can outlast a rotation of the secret.
  void review_links() {
    if (!gateway_) return;
    gateway_->endpoint->review_links();
    review_timer_.start_after(kLinkReviewInterval);
  }

  struct Gateway {
    Gateway(Runtime& runtime, std::unique_ptr<rpc::Endpoint> own_endpoint, const Address& server_address)
        : endpoint(std::move(own_endpoint)),
          directory(runtime, *endpoint, {server_address}),
          runner(make_task_runner(runtime, *endpoint, directory)) {}

    std::unique_ptr<rpc::Endpoint> endpoint;
    directory::DirectoryClient directory;
    std::unique_ptr<pool::TaskRunner> runner;
  };

  Runtime& runtime_;
  const server::ServerOptions& options_;
  std::optional<Gateway> gateway_;
  size_t task_count_ = 0;
  Timer review_timer_{runtime_, [this] { review_links(); }};
  Timer idle_timer_{runtime_, [this] {
                      if (task_count_ == 0) gateway_.reset();
                    }};
};

}  // namespace

std::unique_ptr<pool::TaskRunner> make_server_task_runner(Runtime& runtime, const server::ServerOptions& options) {
  return std::make_unique<ServerTaskRunner>(runtime, options);
}

}  // namespace fedpool::client
