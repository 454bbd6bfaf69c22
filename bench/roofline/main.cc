// Measures the roofline of the data path: fedpool's messages, encryption, checksums and tmpfs I/O between processes,
// without failure handling, shaping, a persistent index or a tenant process.

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <array>
#include <csignal>
#include <cstring>
#include <thread>

#include "base/check.h"
#include "base/file_descriptor.h"
#include "base/units.h"
#include "roofline/data_path.h"
#include "roofline/link.h"

namespace fedpool::roofline {
namespace {

constexpr Duration kWarmUpTime = 200ms;
constexpr int kSocketBufferBytes = 4 * kMiB;

// Returns both ends of a TCP connection on loopback.
std::array<int, 2> connect_sockets() {
  const auto open_socket = [] {
    const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
    const int is_enabled = 1;
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
    for (const int name : {SO_SNDBUF, SO_RCVBUF}) {
      setsockopt(descriptor, SOL_SOCKET, name, &kSocketBufferBytes, sizeof(kSocketBufferBytes));
    }
    return descriptor;
  };
  const FileDescriptor listener(open_socket());
  const int client = open_socket();
  sockaddr_in loopback{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* address = reinterpret_cast<sockaddr*>(&loopback);
  socklen_t address_bytes = sizeof(loopback);
  FEDPOOL_CHECK(bind(listener.get(), address, address_bytes) == 0 && listen(listener.get(), 1) == 0 &&
                    getsockname(listener.get(), address, &address_bytes) == 0 &&
                    connect(client, address, address_bytes) == 0,
                "cannot connect on loopback: {}", strerror(errno));
  return {client, accept(listener.get(), nullptr, nullptr)};
}

struct Totals {
  double time_s = get_time_ns() / 1e9;
  double request_count = 0;
  double latency_us = 0;
  double server_cpu_us = 0;
  double gateway_cpu_us = 0;
};

// The servers come first in `process_ids` and `counters`.
Totals read_totals(const Options& options, const std::vector<pid_t>& process_ids, const Counters* counters) {
  Totals totals;
  for (size_t index = 0; index < process_ids.size(); ++index) {
    clockid_t clock = 0;
    timespec time{};
    FEDPOOL_CHECK(clock_getcpuclockid(process_ids[index], &clock) == 0 && clock_gettime(clock, &time) == 0,
                  "cannot read the CPU time of process {}", process_ids[index]);
    (index < options.server_count ? totals.server_cpu_us : totals.gateway_cpu_us) +=
        time.tv_sec * 1e6 + time.tv_nsec / 1e3;
    totals.request_count += counters[index].request_count;
    totals.latency_us += counters[index].latency_ns / 1e3;
  }
  return totals;
}

void check_children() { FEDPOOL_CHECK(waitpid(-1, nullptr, WNOHANG) == 0, "a child process has exited"); }

void measure_roofline(const Options& options) {
  const size_t process_count = options.server_count + options.gateway_count;
  auto* counters = static_cast<Counters*>(
      mmap(nullptr, sizeof(Counters) * process_count, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  std::vector<std::vector<int>> sockets(process_count);
  for (size_t gateway_index = options.server_count; gateway_index < process_count; ++gateway_index) {
    for (size_t server_index = 0; server_index < options.server_count; ++server_index) {
      const auto [gateway_socket, server_socket] = connect_sockets();
      sockets[gateway_index].push_back(gateway_socket);
      sockets[server_index].push_back(server_socket);
    }
  }
  prctl(PR_SET_TIMERSLACK, 1);
  std::vector<pid_t> process_ids;
  for (size_t index = 0; index < process_count; ++index) {
    const pid_t process_id = process_ids.emplace_back(fork());
    FEDPOOL_CHECK(process_id >= 0, "fork failed: {}", strerror(errno));
    if (process_id == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      (index < options.server_count ? run_server : run_gateway)(options, sockets[index], counters[index]);
    }
    for (; !counters[index].is_ready; check_children()) std::this_thread::sleep_for(1ms);
  }

  std::this_thread::sleep_for(kWarmUpTime);
  const Totals first = read_totals(options, process_ids, counters);
  std::this_thread::sleep_for(from_seconds(options.duration_s));
  const Totals last = read_totals(options, process_ids, counters);
  check_children();
  for (const pid_t process_id : process_ids) kill(process_id, SIGKILL);
  for (const pid_t process_id : process_ids) waitpid(process_id, nullptr, 0);

  const double request_count = last.request_count - first.request_count;
  fmt::print(R"({{"iops": {:.0f}, "mean_us": {:.1f}, "gateway_cpu_us": {:.2f}, "server_cpu_us": {:.2f}}})"
             "\n",
             request_count / (last.time_s - first.time_s), (last.latency_us - first.latency_us) / request_count,
             (last.gateway_cpu_us - first.gateway_cpu_us) / request_count,
             (last.server_cpu_us - first.server_cpu_us) / request_count);
}

}  // namespace
}  // namespace fedpool::roofline

int main(int argc, char** argv) {
  fedpool::roofline::Options options;
  CLI::App app("Measures the roofline of the data path, and prints it as JSON.");
  app.add_flag("--write", options.is_write, "Sends writes instead of reads");
  app.add_option("--request-bytes", options.request_bytes)->check(CLI::PositiveNumber);
  app.add_option("--queue-depth", options.queue_depth, "Per gateway")->check(CLI::PositiveNumber);
  app.add_option("--rate", options.request_rate, "Requests a second per gateway, open loop [default: closed loop]")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--gateways", options.gateway_count, "Each is one thread")->check(CLI::PositiveNumber);
  app.add_option("--servers", options.server_count)->check(CLI::PositiveNumber);
  app.add_option("--copies", options.copy_count)->check(CLI::PositiveNumber);
  app.add_option("--duration", options.duration_s, "Seconds")->check(CLI::PositiveNumber);
  app.final_callback([&] {
    const uint64_t queued_bytes = uint64_t{options.gateway_count} * options.queue_depth * options.request_bytes;
    if (options.request_bytes % fedpool::kBlockBytes != 0)
      throw CLI::ValidationError("--request-bytes", "must be a multiple of 4096");
    if (queued_bytes > fedpool::roofline::Link::kBufferBytes / 2)
      throw CLI::ValidationError("--queue-depth", "must keep at most 128 MiB in flight");
    if (options.copy_count > options.server_count) throw CLI::ValidationError("--copies", "must not exceed --servers");
  });
  CLI11_PARSE(app, argc, argv);
  fedpool::roofline::measure_roofline(options);
}
