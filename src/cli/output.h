#pragma once

#include <fmt/core.h>

#include <string>
#include <vector>

#include "base/status.h"

namespace fedpool::cli {

// Writes to standard output and flushes it.
void print_text(std::string_view text);

template <typename... Values>
void print_line(fmt::format_string<Values...> format, Values&&... values) {
  print_text(fmt::format(format, std::forward<Values>(values)...) + "\n");
}

// Prints a line if `status` is OK, and returns `status`.
template <typename... Values>
Status print_on_success(Status status, fmt::format_string<Values...> format, Values&&... values) {
  if (status.ok()) print_line(format, std::forward<Values>(values)...);
  return status;
}

// Aligned columns of ASCII text. On a terminal, the names of server and pool states are colored unless NO_COLOR is set.
class Table {
 public:
  // A heading that starts with '>' aligns its column to the right. If all headings are empty, they take no line.
  explicit Table(std::vector<std::string> headings);

  // `cells` has one element per heading.
  void add_row(std::vector<std::string> cells);
  [[nodiscard]] std::string format_rows() const;

 private:
  struct Column {
    size_t width = 0;
    bool is_right_aligned = false;
  };

  std::vector<Column> columns_;
  std::vector<std::vector<std::string>> rows_;
};

}  // namespace fedpool::cli
