#pragma once

// The declarative description of the command line. The parser, the help, the keys of the configuration file, the manual
// page and the shell completion are all derived from it.

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/units.h"

namespace fedpool::cli {

inline constexpr int kExitFailure = 1;
inline constexpr int kExitUsage = 2;

enum class ValueType {
  kSwitch,
  kPath,
  kName,
  kNameList,
  kQualifiedName,  // "POOL/NAME"
  kExportName,     // "POOL/NAME" or "POOL/NAME/ID". The second item is all that follows the pool.
  kPoolOrVolume,   // "POOL" or "POOL/NAME"
  kSnapshotName,   // "POOL/VOLUME@NAME" or "POOL/VOLUME@NAME/ID"
  kSnapshotList,
  kHost,
  kAddress,
  kAddressList,
  kAttachmentList,  // "POOL/VOLUME[/ID]=PATH", separated by commas.
  kLabelList,       // "KEY=VALUE", one per line.
  kChoice,          // One of the alternatives that Parameter::value_name separates with '|'.
  kCount,
  kPercent,
  kSize,
  kByteRate,
  kLinkRate,
  kDuration,
  kWriteCost,  // See market::parse_write_cost().
};

struct Parameter {
  // "--flag", or an upper-case word for a positional argument.
  std::string name;
  ValueType type = ValueType::kSwitch;
  std::string help;
  bool is_required = false;
  std::string default_value;
  std::string environment_variable;
  // Replaces the placeholder of the type in the help.
  std::string value_name;
  // Upper bound of a kCount.
  uint64_t max_count = UINT64_MAX;
  // For a kCount, a kByteRate or a kDuration.
  bool allows_zero = false;

  [[nodiscard]] bool is_flag() const { return name.starts_with("--"); }
};

// A parsed value. Quantities, switches and choices (the index) set `number`; lists and qualified names set `items`.
struct Value {
  std::string text;
  uint64_t number = 0;
  std::vector<std::string> items;
};

// Counts, sizes, rates and durations must be positive, unless the parameter allows zero.
Result<Value> parse_value(const Parameter& parameter, std::string_view text);
// Returns the placeholder for the help, such as "SIZE"; empty for a switch.
std::string get_value_name(const Parameter& parameter);
// Returns the help text with the default value and the environment variable.
std::string describe_parameter(const Parameter& parameter);

// The validated values of one invocation, by Parameter::name. An absent value reads as empty or zero.
class Arguments {
 public:
  void set_value(const std::string& name, Value value) { values_[name] = std::move(value); }
  void set_default(const std::string& name, Value value) { values_.emplace(name, std::move(value)); }
  void erase_value(const std::string& name) { values_.erase(name); }

  [[nodiscard]] bool contains(const std::string& name) const { return values_.contains(name); }
  [[nodiscard]] Value get_value(const std::string& name) const { return contains(name) ? values_.at(name) : Value{}; }
  [[nodiscard]] std::string get_text(const std::string& name) const { return get_value(name).text; }
  [[nodiscard]] std::vector<std::string> get_items(const std::string& name) const { return get_value(name).items; }
  [[nodiscard]] uint64_t get_number(const std::string& name) const { return get_value(name).number; }
  [[nodiscard]] Duration get_duration(const std::string& name) const { return Duration(get_number(name)); }
  [[nodiscard]] bool is_enabled(const std::string& name) const { return get_number(name) != 0; }

 private:
  std::map<std::string, Value> values_;
};

// Returns an error with which the program exits with `exit_code`.
Status make_exit_status(int exit_code, const std::string& message);
// kInvalidArgument is a usage error (exit code 2); any other error is by default a failed operation (exit code 1).
int get_exit_code(const Status& error);

struct Command {
  std::string name;
  std::string summary;
  std::string details;
  // Arguments that follow the command name.
  std::string example;
  std::vector<Parameter> parameters;
  Status (*run)(const Arguments&) = nullptr;
  bool reads_config_file = true;
};

struct CommandGroup {
  std::string name;
  std::string summary;
  std::vector<Command> commands;
};

}  // namespace fedpool::cli
