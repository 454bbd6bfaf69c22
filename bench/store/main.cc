#include <CLI/CLI.hpp>

#include "benchmarks.h"

int main(int argc, char** argv) {
  namespace store = fedpool::store;
  CLI::App app("Benchmarks of one store");
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();

  store::IoUnitsOptions options;
  CLI::App* units = app.add_subcommand("units", "Device I/O units per request, in simulated time");
  units->add_option("--device-mib", options.device_mib)->check(CLI::Range(64, 1 << 20));
  units->add_option("--fill", options.fill_fraction, "Written share of the device")->check(CLI::Range(0.01, 0.97));
  units->add_option("--backfill", options.backfill_fraction, "Share of the device first written in the second phase");
  units->add_option("--read-fraction", options.read_fraction)->check(CLI::Range(0.0, 1.0));
  units->add_option("--zipf-theta", options.zipf_theta);
  units->add_option("--compressible", options.compressible_share, "Share of the writes with 6% zeros in each block")
      ->check(CLI::Range(0.0, 1.0));
  units->add_option("--size-weights", options.size_weights, "Frequencies of 1, 2, 3, ... blocks")->delimiter(',');
  units->add_option("--rate", options.request_rate, "Requests per second")->check(CLI::PositiveNumber);
  units->add_option("--request-count", options.request_count);
  units->add_option("--device-iops", options.device_iops)->check(CLI::PositiveNumber);
  units->add_option("--device-latency-us", options.device_latency_us);
  units->add_option("--alignment-blocks", options.alignment_blocks)->check(CLI::PositiveNumber);
  units->add_flag("--aged", options.starts_aged,
                  "Start with random first writes of 4 KiB, and overwrites of up to 64 KiB");
  units->add_option("--inline-tails", options.store.uses_inline_tails);
  units->add_option("--write-back", options.store.uses_write_back);
  units->add_option("--defragment", options.store.defragments);
  units->add_option("--batch-interval-us", options.batch_interval_us, "Submit writes only at multiples of this time");
  units->add_option("--shaper-p99-ms", options.shaper_p99_ms, "Run the requests through a shaper with this target");
  units->add_flag("--fragmented", options.starts_fragmented, "Start with all data and free space in single blocks");
  units->add_flag_callback(
      "--oversold", [&] { options.store.is_oversold = [] { return true; }; }, "As a server with a write cost of 1");
  units->add_flag("--log-device", options.has_log_device, "Add one of 1% of the size and the same speed");
  units->add_option("--snapshot-share", options.snapshot_share, "Share of the blocks that a snapshot retains")
      ->check(CLI::Range(0.0, 1.0));
  units->add_option("--snapshot-interval-s", options.snapshot_interval_seconds, "Replace the snapshot this often");
  units->add_option("--idle-s", options.idle_seconds, "Time without requests before the second scan");
  units->callback([&] { store::measure_io_units(options); });

  uint64_t data_gib = 20;
  std::string path;
  CLI::App* resources = app.add_subcommand("resources", "CPU time, memory and restart time when fully fragmented");
  resources->add_option("--data-gib", data_gib)->check(CLI::Range(1, 4096));
  resources->add_option("--restart-path", path, "Also time restarts from a temporary file")
      ->check(CLI::NonexistentPath);
  resources->callback([&] { store::measure_resources(data_gib, path); });

  CLI::App* throughput = app.add_subcommand("throughput", "The store against the bare device, on a temporary file");
  throughput->add_option("path", path)->required()->check(CLI::NonexistentPath);
  throughput->callback([&] { store::measure_throughput(path); });

  store::LargeStoreOptions large_options;
  CLI::App* large = app.add_subcommand("large", "A fully fragmented synthetic store in a temporary sparse file");
  large->add_option("path", large_options.path)->required()->check(CLI::NonexistentPath);
  large->add_option("--data-gb", large_options.data_gb)->check(CLI::Range(1, 13000));
  large->add_option("--memory-mib", large_options.memory_mib, "0 selects the default of the store");
  large->add_option("--write-count", large_options.write_count)->check(CLI::PositiveNumber);
  large->add_option("--idle-s", large_options.idle_seconds, "Time for loading pages after the restart");
  large->add_option("--rate", large_options.request_rate, "Requests per second")->check(CLI::Range(1e3, 1e6));
  large->callback([&] { store::measure_large_store(large_options); });

  CLI11_PARSE(app, argc, argv);
}
