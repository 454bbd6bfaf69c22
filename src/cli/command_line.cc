#include "cli/command_line.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/names.h"
#include "cli/commands.h"
#include "cli/config_file.h"
#include "cli/documentation.h"

namespace fedpool::cli {
namespace {

// What the words of the command line select.
struct Selection {
  const CommandGroup* group = nullptr;
  const Command* command = nullptr;
  Settings settings;
  std::vector<std::string> unknown_words;
  std::string syntax_error;
};

void add_parameters(CLI::App& app, const std::vector<Parameter>& parameters, Settings& settings) {
  for (const Parameter& parameter : parameters) {
    const bool takes_many_words = parameter.type == ValueType::kNameList || parameter.type == ValueType::kSnapshotList;
    const auto store_text = [&settings, parameter, takes_many_words](const std::string& text) {
      const auto [setting, is_new] = settings.emplace(parameter.name, Setting{text, parameter.name});
      if (is_new) return;
      if (!takes_many_words && parameter.type != ValueType::kAttachmentList &&
          parameter.type != ValueType::kAddressList && parameter.type != ValueType::kLabelList) {
        throw CLI::ArgumentMismatch(parameter.name + " is given more than once");
      }
      setting->second.text += (parameter.type == ValueType::kLabelList ? "\n" : ",") + text;
    };
    CLI::Option* option =
        parameter.type == ValueType::kSwitch
            ? app.add_flag(parameter.name)
            : app.add_option(parameter.is_flag() ? parameter.name
                                                 : fmt::format("argument{}", app.get_options().size()));
    if (takes_many_words) option->expected(1, -1)->allow_extra_args();
    option->take_all()->each(store_text);
  }
}

Selection select_command(const std::vector<CommandGroup>& groups, std::vector<std::string> words) {
  Selection selection;
  CLI::App root;
  root.set_help_flag();
  root.fallthrough()->allow_extras()->require_subcommand(0, 1);
  add_parameters(root, make_global_parameters(), selection.settings);
  add_parameters(root, {{.name = "--help"}, {.name = "--version"}}, selection.settings);
  for (const CommandGroup& group : groups) {
    CLI::App* group_app = root.add_subcommand(group.name)->preparse_callback([&](size_t) { selection.group = &group; });
    for (const Command& command : group.commands) {
      CLI::App* command_app =
          group_app->add_subcommand(command.name)->preparse_callback([&](size_t) { selection.command = &command; });
      add_parameters(*command_app, command.parameters, selection.settings);
    }
  }
  if (!words.empty() && words[0] == "help") words[0] = "--help";
  std::ranges::replace(words, "-h", "--help");
  std::ranges::reverse(words);
  try {
    root.parse(words);
    selection.unknown_words = root.remaining(true);
    std::erase(selection.unknown_words, "--");
  } catch (const CLI::ParseError& error) {
    selection.syntax_error = CLI::detail::find_and_replace(error.what(), ": 1 required  missing", " requires a value");
  }
  return selection;
}

Status make_usage_error(const Selection& selection, const std::string& cause) {
  return absl::InvalidArgumentError(fmt::format("{} (see 'fedpool {}{}--help')", cause,
                                                selection.group ? selection.group->name + " " : "",
                                                selection.command ? selection.command->name + " " : ""));
}

// Lists the commands of the selected group, unless one of them is selected.
std::string describe_command_choices(const Selection& selection) {
  if (selection.group == nullptr || selection.command != nullptr) return "";
  std::vector<std::string> names;
  std::ranges::transform(selection.group->commands, std::back_inserter(names), &Command::name);
  return fmt::format(": expected one of {}", fmt::join(names, ", "));
}

Status check_syntax(const Selection& selection) {
  if (!selection.syntax_error.empty()) return make_usage_error(selection, selection.syntax_error);
  if (!selection.unknown_words.empty()) {
    const std::string& word = selection.unknown_words.front();
    const char* cause = selection.command ? "unexpected argument " : "unknown command ";
    if (word.starts_with('-')) return make_usage_error(selection, "unknown option " + quote_text(word));
    return make_usage_error(selection, cause + quote_text(word) + describe_command_choices(selection));
  }
  if (selection.command != nullptr) return absl::OkStatus();
  return make_usage_error(selection, "missing command" + describe_command_choices(selection));
}

void add_environment_settings(const std::vector<Parameter>& parameters, Settings& settings) {
  for (const Parameter& parameter : parameters) {
    const char* text = std::getenv(parameter.environment_variable.c_str());
    if (text != nullptr && *text != '\0') {
      settings.emplace(parameter.name, Setting{text, parameter.environment_variable});
    }
  }
}

Status add_file_settings(const std::vector<CommandGroup>& groups, Selection& selection) {
  Settings& settings = selection.settings;
  const bool has_instance = settings.contains("--instance");
  std::error_code error;
  if (!settings.contains("--config") && !has_instance && !std::filesystem::exists(kDefaultConfigPath, error)) {
    return absl::OkStatus();
  }
  const std::string path = settings.contains("--config") ? settings["--config"].text : kDefaultConfigPath;
  Result<std::map<std::string, Settings>> tables = read_config_file(path, groups);
  if (!tables.ok()) return tables.status();
  if (has_instance) {
    const std::string table_name = selection.group->name + "." + settings["--instance"].text;
    if (!tables->contains(table_name)) {
      return absl::InvalidArgumentError(fmt::format("--instance: {} has no table {}", path, quote_text(table_name)));
    }
    settings.merge((*tables)[table_name]);
  }
  if (selection.command->name == "run") settings.merge((*tables)[selection.group->name]);
  settings.merge((*tables)[""]);
  return absl::OkStatus();
}

Result<Arguments> parse_settings(const std::vector<Parameter>& parameters, const Selection& selection) {
  Arguments arguments;
  std::vector<std::string> missing_names;
  for (const Parameter& parameter : parameters) {
    const auto found = selection.settings.find(parameter.name);
    if (found == selection.settings.end() && parameter.default_value.empty()) {
      if (parameter.is_required) missing_names.push_back(parameter.name);
      continue;
    }
    const Setting setting =
        found != selection.settings.end() ? found->second : Setting{parameter.default_value, parameter.name};
    Result<Value> value = parse_value(parameter, setting.text);
    if (!value.ok()) return absl::InvalidArgumentError(setting.origin + ": " + get_message(value.status()));
    arguments.set_value(parameter.name, *std::move(value));
  }
  if (!missing_names.empty()) {
    return make_usage_error(selection, fmt::format("missing {}", fmt::join(missing_names, ", ")));
  }
  return arguments;
}

}  // namespace

Result<Invocation> parse_command_line(std::vector<std::string> words) {
  const std::vector<CommandGroup> groups = make_command_groups();
  if (words.empty()) return absl::InvalidArgumentError("missing command\n\n" + format_program_help(groups));
  Selection selection = select_command(groups, std::move(words));
  if (selection.settings.contains("--version")) return Invocation{.help = "fedpool " FEDPOOL_VERSION "\n"};
  if (selection.settings.contains("--help")) {
    if (selection.command) return Invocation{.help = format_command_help(*selection.group, *selection.command)};
    return Invocation{.help = selection.group ? format_group_help(*selection.group) : format_program_help(groups)};
  }
  FEDPOOL_RETURN_IF_ERROR(check_syntax(selection));

  std::vector<Parameter> parameters = selection.command->parameters;
  std::ranges::move(make_global_parameters(), std::back_inserter(parameters));
  add_environment_settings(parameters, selection.settings);
  if (selection.command->reads_config_file) FEDPOOL_RETURN_IF_ERROR(add_file_settings(groups, selection));
  Result<Arguments> arguments = parse_settings(parameters, selection);
  if (!arguments.ok()) return arguments.status();
  return Invocation{.run = selection.command->run, .arguments = *std::move(arguments)};
}

}  // namespace fedpool::cli
