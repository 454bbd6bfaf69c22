#include "simulation/history/history_file.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace fedpool::simulation {
namespace {

Status parse_operation(const std::string& line, HistoryByVolume& histories) try {
  using Kind = HistoryOperation::Kind;
  constexpr auto& kNames = HistoryOperation::kKindNames;
  const auto record = nlohmann::json::parse(line);
  const std::string kind_name = record.at("kind");
  const size_t kind_index = std::ranges::find(kNames, kind_name) - kNames.begin();
  if (kind_index == kNames.size()) {
    return absl::InvalidArgumentError(fmt::format("kind={:?} is not read, write or indeterminate_write", kind_name));
  }
  HistoryOperation operation{.kind = static_cast<Kind>(kind_index),
                             .first_sector = record.at("first_sector"),
                             .values = record.at("values"),
                             .start_time = record.at("start_time"),
                             .client = record.value("client", "")};
  if (operation.kind != Kind::kIndeterminateWrite || record.contains("end_time")) {
    operation.end_time = record.at("end_time");
  }
  if (operation.end_time < operation.start_time) {
    return absl::InvalidArgumentError(
        fmt::format("end_time={} precedes start_time={}", operation.end_time, operation.start_time));
  }
  histories[record.value("volume", "")].push_back(std::move(operation));
  return absl::OkStatus();
} catch (const nlohmann::json::exception& error) {
  return absl::InvalidArgumentError(error.what());
}

}  // namespace

Status read_history(std::istream& input, HistoryByVolume& histories) {
  std::string line;
  for (size_t line_number = 1; std::getline(input, line); ++line_number) {
    if (absl::StripAsciiWhitespace(line).empty()) continue;
    const Status status = parse_operation(line, histories);
    if (!status.ok()) return absl::InvalidArgumentError(fmt::format("line {}: {}", line_number, get_message(status)));
  }
  return input.eof() ? absl::OkStatus() : absl::InvalidArgumentError("the file is not readable");
}

}  // namespace fedpool::simulation
