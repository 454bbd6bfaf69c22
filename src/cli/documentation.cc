#include "cli/documentation.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/resources.h"

namespace fedpool::cli {
namespace {

constexpr size_t kLineWidth = 100;
constexpr size_t kDescriptionColumn = 28;

// Wraps `text`, which starts at column `indent`, and appends a line break.
std::string wrap_text(const std::string& text, size_t indent) {
  std::vector<std::string> lines;
  for (const absl::string_view word : absl::StrSplit(text, ' ')) {
    if (lines.empty() || indent + lines.back().size() + word.size() >= kLineWidth) {
      lines.emplace_back(word);
    } else {
      lines.back() += " " + std::string(word);
    }
  }
  return fmt::format("{}\n", fmt::join(lines, "\n" + std::string(indent, ' ')));
}

std::string format_entry(const std::string& term, const std::string& description) {
  const std::string text = wrap_text(description, kDescriptionColumn);
  if (term.size() + 4 <= kDescriptionColumn) return fmt::format("  {:{}}{}", term, kDescriptionColumn - 2, text);
  return fmt::format("  {}\n{:{}}{}", term, "", kDescriptionColumn, text);
}

std::string format_parameter_syntax(const Parameter& parameter) {
  if (!parameter.is_flag()) return parameter.name + (parameter.type == ValueType::kNameList ? "..." : "");
  return parameter.type == ValueType::kSwitch ? parameter.name : parameter.name + " " + get_value_name(parameter);
}

std::string format_synopsis(const CommandGroup& group, const Command& command) {
  std::string synopsis = fmt::format("fedpool {} {}", group.name, command.name);
  for (const Parameter& parameter : command.parameters) {
    if (parameter.is_required) {
      synopsis += " " + format_parameter_syntax(parameter);
    } else if (!parameter.is_flag()) {
      synopsis += " [" + format_parameter_syntax(parameter) + "]";
    }
  }
  return synopsis + " [OPTIONS]";
}

std::string format_description(const Command& command) {
  return command.summary + "." + (command.details.empty() ? "" : " " + command.details);
}

std::string format_example(const CommandGroup& group, const Command& command) {
  return fmt::format("fedpool {} {} {}", group.name, command.name, command.example);
}

std::string format_parameters(const std::vector<Parameter>& parameters,
                              std::string (*format_one)(const std::string& term, const std::string& description)) {
  std::string text;
  for (const Parameter& parameter : parameters) {
    text += format_one(format_parameter_syntax(parameter), describe_parameter(parameter));
  }
  return text;
}

std::string format_command_entries(const CommandGroup& group) {
  std::string text;
  for (const Command& command : group.commands) text += format_entry(group.name + " " + command.name, command.summary);
  return text;
}

std::string escape_roff(const std::string& text) {
  return absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"'", "\\(aq"}, {"~", "\\(ti"}});
}

std::string format_roff_entry(const std::string& term, const std::string& description) {
  return fmt::format(".TP\n\\fB{}\\fR\n{}\n", escape_roff(term), escape_roff(description));
}

std::string join_flag_names(const std::vector<Parameter>& parameters) {
  std::string names;
  for (const Parameter& parameter : parameters) {
    if (parameter.is_flag()) names += parameter.name + " ";
  }
  return names;
}

}  // namespace

std::string format_program_help(const std::vector<CommandGroup>& groups) {
  std::string help =
      "fedpool: self-organizing, replicated block storage with latency targets\n\nUsage: fedpool GROUP COMMAND "
      "[OPTIONS]\n";
  for (const CommandGroup& group : groups) help += "\n" + format_command_entries(group);
  return help + R"(
Try it on this machine:
  fedpool cluster up --dir /tmp/fleet && . /tmp/fleet/env
  fedpool pool create db --capacity 4GiB --iops 6000 --p99 10ms
  disk=$(fedpool volume create db/disk --size 4GiB | sed -n 's/^Export: //p')
  nbdinfo "nbd+unix:///$disk?socket=/tmp/fleet/nbd.sock"

'fedpool GROUP COMMAND --help' describes a command, and 'fedpool --version' prints the version.
)";
}

std::string format_group_help(const CommandGroup& group) {
  return fmt::format("{}.\n\nUsage: fedpool {} COMMAND [OPTIONS]\n\n{}", group.summary, group.name,
                     format_command_entries(group));
}

std::string format_command_help(const CommandGroup& group, const Command& command) {
  std::string help = fmt::format("{}\nUsage: {}", wrap_text(format_description(command), 0),
                                 wrap_text(format_synopsis(group, command), 7));
  if (!command.parameters.empty()) help += "\n" + format_parameters(command.parameters, format_entry);
  help += "\nGlobal options:\n" + format_parameters(make_global_parameters(), format_entry);
  if (!command.example.empty()) help += fmt::format("\nExample:\n  {}\n", format_example(group, command));
  return help;
}

std::string format_man_page(const std::vector<CommandGroup>& groups) {
  std::string sections;
  for (const CommandGroup& group : groups) {
    for (const Command& command : group.commands) {
      sections += fmt::format(".SS \"{} {}\"\n\\fB{}\\fR\n.PP\n{}\n{}", group.name, command.name,
                              escape_roff(format_synopsis(group, command)), escape_roff(format_description(command)),
                              format_parameters(command.parameters, format_roff_entry));
      if (!command.example.empty()) sections += format_roff_entry("Example:", format_example(group, command));
    }
  }
  return absl::StrReplaceAll(std::string(resources::fedpool_1_in),
                             {{"@GLOBAL_OPTIONS@\n", format_parameters(make_global_parameters(), format_roff_entry)},
                              {"@COMMANDS@\n", sections}});
}

std::string format_bash_completion(const std::vector<CommandGroup>& groups) {
  std::string cases;
  const auto add_case = [&](const std::string& pattern, const std::string& words) {
    cases += fmt::format("    '{}') words='{}--help' ;;\n", pattern, words);
  };
  std::string group_names;
  for (const CommandGroup& group : groups) {
    std::string command_names;
    for (const Command& command : group.commands) {
      add_case(group.name + " " + command.name,
               join_flag_names(command.parameters) + join_flag_names(make_global_parameters()));
      command_names += command.name + " ";
    }
    add_case(group.name, command_names);
    group_names += group.name + " ";
  }
  add_case("", group_names + "--version ");
  return absl::StrReplaceAll(std::string(resources::completion_bash_in), {{"@CASES@\n", cases}});
}

}  // namespace fedpool::cli
