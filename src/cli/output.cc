#include "cli/output.h"

#include <absl/strings/ascii.h>
#include <fmt/color.h>
#include <unistd.h>

#include <algorithm>
#include <map>

namespace fedpool::cli {
namespace {

std::string color_state(const std::string& cell) {
  using enum fmt::terminal_color;
  static const std::map<std::string_view, fmt::terminal_color> kColors{
      {"up", green},    {"healthy", green},   {"draining", yellow}, {"maintenance", yellow},
      {"slow", yellow}, {"stalled", red},     {"cloned", red},      {"degraded", yellow},
      {"down", red},    {"unavailable", red}, {"unknown", yellow}};
  const auto color = kColors.find(cell);
  return color == kColors.end() ? cell : fmt::format(fmt::fg(color->second), "{}", cell);
}

}  // namespace

void print_text(std::string_view text) {
  std::fwrite(text.data(), 1, text.size(), stdout);
  std::fflush(stdout);
}

Table::Table(std::vector<std::string> headings) {
  for (std::string& heading : headings) {
    columns_.push_back({.is_right_aligned = heading.starts_with('>')});
    if (columns_.back().is_right_aligned) heading.erase(0, 1);
  }
  if (std::ranges::any_of(headings, [](const std::string& heading) { return !heading.empty(); })) {
    add_row(std::move(headings));
  }
}

void Table::add_row(std::vector<std::string> cells) {
  for (size_t index = 0; index < columns_.size(); ++index) {
    columns_[index].width = std::max(columns_[index].width, cells.at(index).size());
  }
  rows_.push_back(std::move(cells));
}

std::string Table::format_rows() const {
  const bool uses_color = isatty(STDOUT_FILENO) != 0 && std::getenv("NO_COLOR") == nullptr;
  std::string text;
  for (const std::vector<std::string>& row : rows_) {
    std::string line;
    for (size_t index = 0; index < columns_.size(); ++index) {
      const std::string padding(columns_[index].width - row[index].size(), ' ');
      const std::string cell = uses_color ? color_state(row[index]) : row[index];
      line += (columns_[index].is_right_aligned ? padding + cell : cell + padding) + "  ";
    }
    absl::StripTrailingAsciiWhitespace(&line);
    text += line + "\n";
  }
  return text;
}

}  // namespace fedpool::cli
