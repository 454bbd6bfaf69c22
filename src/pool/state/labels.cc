#include "pool/state/labels.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/names.h"

namespace fedpool::pool {
namespace {

constexpr size_t kMaxValueBytes = 255;
// Of all keys and values. Every member of a pool stores those of its volumes.
constexpr size_t kMaxTotalBytes = 1024;

Status validate_label(std::string_view key, const std::string& value) {
  if (const Status status = validate_name(key); !status.ok())
    return absl::InvalidArgumentError("a label has an invalid key: " + get_message(status));
  if (value.size() <= kMaxValueBytes && is_printable_text(value)) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "the value of label {} must be at most {} bytes of UTF-8 without control characters", key, kMaxValueBytes));
}

}  // namespace

Result<proto::Label> parse_label(std::string_view text) {
  const size_t separator_index = text.find('=');
  if (separator_index == std::string_view::npos)
    return absl::InvalidArgumentError(quote_text(text) + " does not have the form KEY=VALUE");
  proto::Label label;
  label.set_key(std::string(text.substr(0, separator_index)));
  label.set_value(std::string(text.substr(separator_index + 1)));
  absl::StripAsciiWhitespace(label.mutable_key());
  absl::StripAsciiWhitespace(label.mutable_value());
  FEDPOOL_RETURN_IF_ERROR(validate_label(label.key(), label.value()));
  return label;
}

Status merge_labels(LabelList& labels, const LabelList& changes) {
  std::map<std::string, proto::Label> label_by_key;
  for (const proto::Label& label : labels) label_by_key[label.key()] = label;
  for (const proto::Label& change : changes) {
    FEDPOOL_RETURN_IF_ERROR(validate_label(change.key(), change.value()));
    label_by_key[change.key()] = change;
  }
  labels.Clear();
  size_t byte_count = 0;
  for (const auto& [key, label] : label_by_key) {
    if (label.value().empty()) continue;
    byte_count += key.size() + label.value().size();
    *labels.Add() = label;
  }
  if (byte_count <= kMaxTotalBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "the keys and values of the labels would take {} bytes; the limit is {}", byte_count, kMaxTotalBytes));
}

Status check_label_conflicts(const LabelList& labels, const LabelList& requested) {
  for (const proto::Label& label : requested) {
    const auto stored = std::ranges::find(labels, label.key(), &proto::Label::key);
    if (stored != labels.end() && stored->value() != label.value())
      return absl::AlreadyExistsError(fmt::format("it already exists with the label {}={}", label.key(),
                                                  escape_control_characters(stored->value())));
  }
  return absl::OkStatus();
}

std::string format_labels(const LabelList& labels) {
  std::vector<std::string> items;
  for (const proto::Label& label : labels) items.push_back(label.key() + "=" + label.value());
  // Version 0.5.0 has stored labels with some control characters.
  return escape_control_characters(fmt::to_string(fmt::join(items, ", ")));
}

}  // namespace fedpool::pool
