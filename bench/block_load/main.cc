// A load generator that costs about a tenth of fio's CPU time per request, with one thread per volume.

#include <fmt/core.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <numeric>
#include <thread>

#include "block_load/nbd_client.h"
#include "block_load/vhost_client.h"

namespace fedpool::block_load {
namespace {

constexpr std::string_view kVhostScheme = "vhost-user:";

void print_results(const std::deque<Workload>& workloads) {
  std::vector<float> latencies_us;
  double iops = 0;
  uint64_t verified_byte_count = 0;
  for (const Workload& workload : workloads) {
    const WorkloadResult& result = workload.get_result();
    iops += result.latencies_us.size() / result.elapsed_s;
    verified_byte_count += result.verified_byte_count;
    latencies_us.insert(latencies_us.end(), result.latencies_us.begin(), result.latencies_us.end());
  }
  const auto p99 = latencies_us.begin() + latencies_us.size() * 99 / 100;
  std::ranges::nth_element(latencies_us, p99);
  fmt::print(R"({{"request_count": {}, "iops": {:.0f}, "mean_us": {:.1f}, "p99_us": {:.1f}, "verified_bytes": {}}})"
             "\n",
             latencies_us.size(), iops,
             std::accumulate(latencies_us.begin(), latencies_us.end(), 0.0) / latencies_us.size(), *p99,
             verified_byte_count);
}

void run_workloads(const WorkloadOptions& options, const std::vector<std::string>& uris) {
  // The default slack of 50 us would count as latency of an open loop.
  prctl(PR_SET_TIMERSLACK, 1);
  std::vector<std::unique_ptr<Client>> clients;
  std::deque<Workload> workloads;
  for (const std::string& uri : uris) {
    if (uri.starts_with(kVhostScheme)) {
      clients.push_back(std::make_unique<VhostClient>(uri.substr(kVhostScheme.size()), options));
    } else {
      clients.push_back(std::make_unique<NbdClient>(uri));
    }
    workloads.emplace_back(options, clients.back()->get_volume_bytes(), std::random_device()());
  }
  {
    std::vector<std::jthread> threads;
    threads.reserve(uris.size());
    for (size_t index = 0; index < uris.size(); ++index) {
      threads.emplace_back([&, index] { clients[index]->run_workload(workloads[index], options.queue_depth); });
    }
  }
  print_results(workloads);
}

}  // namespace
}  // namespace fedpool::block_load

int main(int argc, char** argv) {
  using fedpool::block_load::Operation;
  const std::map<std::string, Operation> operations{{"read", Operation::kRead},
                                                    {"write", Operation::kWrite},
                                                    {"trim", Operation::kTrim},
                                                    {"zero", Operation::kWriteZeroes}};
  fedpool::block_load::WorkloadOptions options;
  std::vector<std::string> uris;
  CLI::App app("Runs one workload on each volume, and prints the total as JSON.");
  app.add_option("uris", uris, "NBD URIs, or vhost-user:PATH")->required();
  app.add_option("--operation", options.operation)->transform(CLI::CheckedTransformer(operations));
  app.add_option("--request-bytes", options.request_bytes)->check(CLI::PositiveNumber);
  app.add_option("--alignment-bytes", options.alignment_bytes, "Of random offsets [default: --request-bytes]");
  app.add_option("--queue-depth", options.queue_depth, "Per export")->check(CLI::PositiveNumber);
  app.add_option("--rate", options.request_rate, "Requests a second per export, open loop [default: closed loop]")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--duration", options.duration_s, "Seconds")->check(CLI::PositiveNumber);
  app.add_flag("--sequential", options.is_sequential);
  app.add_flag("--single-pass", options.is_single_pass, "Addresses each part of an export at most once");
  app.add_flag("--verify", options.is_verified, "Fills each export, compares every read, and reads all data back");
  CLI11_PARSE(app, argc, argv);
  fedpool::block_load::run_workloads(options, uris);
}
