#pragma once

#include <map>

#include "nbd/transfer.h"

namespace fedpool::nbd {

// Assigns exports to destinations in turn. All connections to one export get the same destination, because otherwise
// the servers would hand the volume's shards back and forth. Usable as ServerOptions::route_export.
class ExportRouter {
 public:
  explicit ExportRouter(std::vector<TransferFunction> destinations) : destinations_(std::move(destinations)) {}

  TransferFunction operator()(const std::string& export_name) {
    if (index_by_export_.size() > kMaxRememberedExports) index_by_export_.clear();
    const size_t next_index = index_by_export_.size() % destinations_.size();
    return destinations_[index_by_export_.try_emplace(export_name, next_index).first->second];
  }

 private:
  static constexpr size_t kMaxRememberedExports = 100'000;

  std::vector<TransferFunction> destinations_;
  std::map<std::string, size_t> index_by_export_;
};

}  // namespace fedpool::nbd
