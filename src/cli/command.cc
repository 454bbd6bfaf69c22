#include "cli/command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/export_name.h"
#include "base/names.h"
#include "base/quantity.h"
#include "market/link_share.h"
#include "market/write_cost_setting.h"
#include "pool/state/labels.h"
#include "vhost/attachment.h"

namespace fedpool::cli {
namespace {

constexpr const char* kExitCodeKey = "exit_code";

Status make_value_error(std::string_view text, std::string_view cause) {
  return absl::InvalidArgumentError(fmt::format("{} {}", quote_text(text), cause));
}

Status validate_address(std::string_view address) {
  const size_t colon_index = address.rfind(':');
  const std::string_view host = address.substr(0, colon_index);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  uint32_t port = 0;
  if (colon_index == std::string_view::npos || host.empty() ||
      host.find_first_of(is_bracketed ? "/ " : "/ :") != std::string_view::npos ||
      !absl::SimpleAtoi(std::string(address.substr(colon_index + 1)), &port)) {
    return make_value_error(address, "is not HOST:PORT or [IPV6]:PORT");
  }
  return port >= 1 && port <= UINT16_MAX ? absl::OkStatus()
                                         : make_value_error(address, "has a port outside 1 to 65535");
}

Result<Value> parse_list(const std::string& text, Status (*validate_item)(std::string_view)) {
  const std::vector<std::string> items = absl::StrSplit(text, absl::ByAnyChar(", \t\r\n"), absl::SkipEmpty());
  if (items.empty()) return make_value_error(text, "is an empty list");
  for (const std::string& item : items) FEDPOOL_RETURN_IF_ERROR(validate_item(item));
  return Value{.text = text, .items = items};
}

Result<Value> parse_attachments(const std::string& text) {
  Value value{.text = text, .items = absl::StrSplit(text, ',')};
  for (std::string& item : value.items) {
    absl::StripAsciiWhitespace(&item);
    const Status status = vhost::Attachment::parse(item).status();
    if (!status.ok()) return make_value_error(item, "is invalid: " + get_message(status));
  }
  return value;
}

Result<Value> parse_labels(const std::string& text) {
  Value value{.text = text, .items = absl::StrSplit(text, '\n')};
  for (const std::string& item : value.items) FEDPOOL_RETURN_IF_ERROR(pool::parse_label(item).status());
  return value;
}

Result<Value> parse_qualified_name(const Parameter& parameter, const std::string& text) {
  const std::vector<std::string> items = absl::StrSplit(text, '/');
  if (items.size() != 2) return make_value_error(text, "does not have the form " + parameter.name);
  for (const std::string& item : items) FEDPOOL_RETURN_IF_ERROR(validate_name(item));
  return Value{.text = text, .items = items};
}

Result<Value> parse_export_name(const std::string& text) {
  const Result<ExportName> name = ExportName::parse(text);
  FEDPOOL_RETURN_IF_ERROR(name.status());
  return Value{.text = text, .items = absl::StrSplit(name->to_string(), absl::MaxSplits('/', 1))};
}

Status validate_snapshot_name(std::string_view text) { return ExportName::parse_snapshot(text).status(); }

Result<Value> parse_choice(const Parameter& parameter, const std::string& text) {
  const std::vector<std::string> choices = absl::StrSplit(parameter.value_name, '|');
  const auto choice = std::ranges::find(choices, absl::AsciiStrToLower(text));
  if (choice == choices.end()) return make_value_error(text, fmt::format("is not one of {}", fmt::join(choices, ", ")));
  return Value{.text = *choice, .number = static_cast<uint64_t>(choice - choices.begin())};
}

Result<Value> parse_switch(const std::string& text) {
  bool is_enabled = false;
  if (!absl::SimpleAtob(text, &is_enabled)) return make_value_error(text, "is not true or false");
  return Value{.text = text, .number = is_enabled};
}

Result<Value> make_positive_value(const std::string& text, const Result<uint64_t>& number,
                                  uint64_t maximum = UINT64_MAX) {
  if (!number.ok()) return number.status();
  if (*number == 0) return make_value_error(text, "must be greater than 0");
  if (*number > maximum) return make_value_error(text, fmt::format("exceeds the maximum of {}", maximum));
  return Value{.text = text, .number = *number};
}

}  // namespace

Result<Value> parse_value(const Parameter& parameter, std::string_view text) {
  const std::string stripped(absl::StripAsciiWhitespace({text.data(), text.size()}));
  if (stripped.empty()) return absl::InvalidArgumentError("the value is empty");
  switch (parameter.type) {
    case ValueType::kSwitch:
      return parse_switch(stripped);
    case ValueType::kPath:
      return Value{.text = std::string(text)};
    case ValueType::kName:
      FEDPOOL_RETURN_IF_ERROR(validate_name(stripped));
      return Value{.text = stripped};
    case ValueType::kNameList:
      return parse_list(stripped, validate_name);
    case ValueType::kQualifiedName:
      return parse_qualified_name(parameter, stripped);
    case ValueType::kExportName:
      return parse_export_name(stripped);
    case ValueType::kPoolOrVolume:
      if (stripped.find('/') != std::string::npos) return parse_qualified_name(parameter, stripped);
      FEDPOOL_RETURN_IF_ERROR(validate_name(stripped));
      return Value{.text = stripped, .items = {stripped, ""}};
    case ValueType::kSnapshotName:
      FEDPOOL_RETURN_IF_ERROR(validate_snapshot_name(stripped));
      return Value{.text = stripped};
    case ValueType::kSnapshotList:
      return parse_list(stripped, validate_snapshot_name);
    case ValueType::kHost:
      if (!validate_address(stripped + ":1").ok()) {
        return make_value_error(stripped, "is not a host name, IPV4 or [IPV6]");
      }
      return Value{.text = stripped};
    case ValueType::kAddress:
      FEDPOOL_RETURN_IF_ERROR(validate_address(stripped));
      return Value{.text = stripped};
    case ValueType::kAddressList:
      return parse_list(stripped, validate_address);
    case ValueType::kAttachmentList:
      return parse_attachments(stripped);
    case ValueType::kLabelList:
      return parse_labels(stripped);
    case ValueType::kChoice:
      return parse_choice(parameter, stripped);
    case ValueType::kCount:
      if (parameter.allows_zero && parse_count(stripped).value_or(1) == 0) return Value{.text = stripped};
      return make_positive_value(stripped, parse_count(stripped), parameter.max_count);
    case ValueType::kSize:
      return make_positive_value(stripped, parse_size(stripped));
    case ValueType::kByteRate:
      if (parameter.allows_zero && (stripped == "0" || parse_byte_rate(stripped).value_or(1) == 0))
        return Value{.text = stripped};
      return make_positive_value(stripped, parse_byte_rate(stripped));
    case ValueType::kLinkRate: {
      const Result<uint64_t> rate = parse_link_rate(stripped);
      if (rate.ok() && *rate < market::kMinLinkRate)
        return make_value_error(stripped, "is below " + format_link_rate(market::kMinLinkRate));
      return make_positive_value(stripped, rate);
    }
    case ValueType::kPercent: {
      const Result<uint32_t> percent = parse_percent(stripped);
      if (!percent.ok()) return percent.status();
      return Value{.text = stripped, .number = *percent};
    }
    case ValueType::kWriteCost:
      FEDPOOL_RETURN_IF_ERROR(market::parse_write_cost(stripped).status());
      return Value{.text = stripped};
    case ValueType::kDuration: {
      const Result<Duration> duration = parse_duration(stripped);
      if (!duration.ok()) return duration.status();
      if (parameter.allows_zero && *duration == 0s) return Value{.text = stripped};
      return make_positive_value(stripped, duration->count());
    }
  }
}

Status make_exit_status(int exit_code, const std::string& message) {
  Status status = absl::FailedPreconditionError(message);
  status.SetPayload(kExitCodeKey, absl::Cord(absl::string_view(std::to_string(exit_code))));
  return status;
}

int get_exit_code(const Status& error) {
  if (const auto payload = error.GetPayload(kExitCodeKey)) return std::stoi(std::string(*payload));
  return absl::IsInvalidArgument(error) ? kExitUsage : kExitFailure;
}

std::string get_value_name(const Parameter& parameter) {
  static const std::map<ValueType, std::string> kValueNames{{ValueType::kSwitch, ""},
                                                            {ValueType::kPath, "PATH"},
                                                            {ValueType::kName, "NAME"},
                                                            {ValueType::kNameList, "NAME[,...]"},
                                                            {ValueType::kQualifiedName, "POOL/NAME"},
                                                            {ValueType::kExportName, "POOL/NAME[/ID]"},
                                                            {ValueType::kPoolOrVolume, "POOL[/VOLUME]"},
                                                            {ValueType::kSnapshotName, "POOL/VOLUME@NAME[/ID]"},
                                                            {ValueType::kSnapshotList, "POOL/VOLUME@NAME[,...]"},
                                                            {ValueType::kHost, "HOST"},
                                                            {ValueType::kAddress, "HOST:PORT"},
                                                            {ValueType::kAddressList, "HOST:PORT[,...]"},
                                                            {ValueType::kAttachmentList, "POOL/VOLUME[/ID]=PATH"},
                                                            {ValueType::kLabelList, "KEY=VALUE"},
                                                            {ValueType::kCount, "N"},
                                                            {ValueType::kPercent, "PERCENT"},
                                                            {ValueType::kSize, "SIZE"},
                                                            {ValueType::kByteRate, "RATE"},
                                                            {ValueType::kLinkRate, "RATE"},
                                                            {ValueType::kDuration, "DURATION"},
                                                            {ValueType::kWriteCost, "FACTOR"}};
  return parameter.value_name.empty() ? kValueNames.at(parameter.type) : parameter.value_name;
}

std::string describe_parameter(const Parameter& parameter) {
  std::string description = parameter.help;
  if (!parameter.default_value.empty()) description += fmt::format(" [default: {}]", parameter.default_value);
  if (!parameter.environment_variable.empty()) description += fmt::format(" [env: {}]", parameter.environment_variable);
  return description;
}

}  // namespace fedpool::cli
