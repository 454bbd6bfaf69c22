#include "cli/config_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <filesystem>
#include <sstream>

#include "base/names.h"
#include "cli/commands.h"
#include "cli/files.h"

namespace fedpool::cli {
namespace {

// Returns the ASCII value at `region`, which lies within one line. Its columns count UTF-8 characters from 1.
std::string get_source_text(const toml::source_region& region, const std::vector<std::string>& lines) {
  std::string line = lines[region.begin.line - 1];
  std::erase_if(line, [](char byte) { return (byte & 0xC0) == 0x80; });
  return line.substr(region.begin.column - 1, region.end.column - region.begin.column);
}

// Returns `node` as it would be typed on the command line.
std::string format_node(const toml::node& node, const std::vector<std::string>& lines) {
  // The racks 3.1 and 3.10 are the same number.
  if (node.is_floating_point()) return get_source_text(node.source(), lines);
  if (node.is_string()) return node.as_string()->get();
  if (!node.is_array()) return (std::ostringstream() << toml::node_view(node)).str();
  std::vector<std::string> items;
  for (const toml::node& item : *node.as_array()) items.push_back(format_node(item, lines));
  return fmt::to_string(fmt::join(items, ","));
}

class ConfigReader {
 public:
  ConfigReader(std::string path, const std::string& text, const std::vector<CommandGroup>& groups)
      : path_(std::move(path)), lines_(absl::StrSplit(absl::StripPrefix(text, "\xEF\xBB\xBF"), '\n')) {
    parameters_by_group_[""] = make_global_parameters();
    for (const CommandGroup& group : groups) {
      const auto command = std::ranges::find(group.commands, "run", &Command::name);
      if (command != group.commands.end()) parameters_by_group_[group.name] = command->parameters;
    }
  }

  Status read_table(const toml::table& table, const std::string& group_name, const std::string& instance) {
    Settings& settings = settings_by_table_[instance.empty() ? group_name : group_name + "." + instance];
    for (const auto& [key, node] : table) {
      const std::string name = absl::StrReplaceAll(absl::AsciiStrToLower(std::string(key.str())), {{"_", "-"}});
      const std::string origin = fmt::format("{}:{}: {}", path_, node.source().begin.line, quote_text(key.str()));
      if (!node.is_table()) {
        // The racks 1_10 and 11_0 are the same number.
        const bool is_label = node.is_integer() && (name == "rack" || name == "name");
        const std::string text = is_label ? get_source_text(node.source(), lines_) : format_node(node, lines_);
        FEDPOOL_RETURN_IF_ERROR(add_setting(settings, group_name, "--" + name, {text, origin}));
      } else if (group_name.empty() && parameters_by_group_.contains(name)) {
        FEDPOOL_RETURN_IF_ERROR(read_table(*node.as_table(), name, ""));
      } else if (instance.empty() &&
                 std::ranges::count(parameters_by_group_.at(group_name), "--instance", &Parameter::name) > 0) {
        FEDPOOL_RETURN_IF_ERROR(read_table(*node.as_table(), group_name, std::string(key.str())));
      } else {
        return absl::InvalidArgumentError(origin + ": unknown table");
      }
    }
    return absl::OkStatus();
  }

  std::map<std::string, Settings> take_settings() { return std::move(settings_by_table_); }

 private:
  Status add_setting(Settings& settings, const std::string& group_name, const std::string& flag, Setting setting) {
    const std::vector<Parameter>& parameters = parameters_by_group_.at(group_name);
    const auto parameter = std::ranges::find(parameters, flag, &Parameter::name);
    if (parameter == parameters.end() || flag == "--config" || flag == "--instance") {
      return absl::InvalidArgumentError(fmt::format(
          "{}: unknown key {}", setting.origin, group_name.empty() ? "at the top level" : "in [" + group_name + "]"));
    }
    if (parameter->type == ValueType::kPath && !setting.text.empty()) {
      setting.text = std::filesystem::path(path_).parent_path() / setting.text;
    }
    if (!settings.emplace(flag, setting).second) return absl::InvalidArgumentError(setting.origin + ": duplicate key");
    return absl::OkStatus();
  }

  std::string path_;
  std::vector<std::string> lines_;
  std::map<std::string, std::vector<Parameter>> parameters_by_group_;
  std::map<std::string, Settings> settings_by_table_;
};

}  // namespace

Result<std::map<std::string, Settings>> read_config_file(const std::string& path,
                                                         const std::vector<CommandGroup>& groups) {
  const Result<std::string> text = read_small_file(path);
  if (!text.ok()) return text.status();
  ConfigReader reader(path, *text, groups);
  try {
    FEDPOOL_RETURN_IF_ERROR(reader.read_table(toml::parse(*text), "", ""));
  } catch (const toml::parse_error& error) {
    return absl::InvalidArgumentError(fmt::format("{}:{}: {}", path, error.source().begin.line, error.description()));
  }
  return reader.take_settings();
}

}  // namespace fedpool::cli
