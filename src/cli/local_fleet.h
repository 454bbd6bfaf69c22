#pragma once

#include <filesystem>

#include "base/ids.h"
#include "cli/command.h"

namespace fedpool::cli {

// Returns `text` as one word of a POSIX shell.
std::string quote_for_shell(const std::string& text);

// The processes that `cluster up` runs in one directory.
class LocalFleet {
 public:
  struct Process {
    std::string name;
    // The command line, without the program name.
    std::vector<std::string> words;
  };

  // Returns the flags of `cluster up` that describe a fleet.
  static std::vector<Parameter> make_parameters();
  // Returns the fleet that is saved in --dir, or else a new one. Refuses flags that contradict a saved fleet, apart
  // from new addresses and a higher --servers. Writes nothing.
  static Result<LocalFleet> load_or_create(const Arguments& arguments);

  // Writes DIR/env and the settings.
  [[nodiscard]] Status save_settings() const;

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] bool is_new() const { return is_new_; }
  // Whether the servers belong to a cluster that was initialized elsewhere.
  [[nodiscard]] bool is_joining() const { return settings_.contains("--join"); }
  [[nodiscard]] const Arguments& get_settings() const { return settings_; }
  // Returns --join and --secret-file for commands that address this fleet.
  [[nodiscard]] Arguments make_client_arguments() const;
  [[nodiscard]] std::filesystem::path get_socket_path() const { return directory_ / "nbd.sock"; }
  [[nodiscard]] std::string get_server_name(size_t index) const;
  [[nodiscard]] Address get_server_address(size_t index) const;
  [[nodiscard]] std::vector<Process> list_processes() const;

 private:
  Status load_settings(const Arguments& arguments);
  Status create_settings(const Arguments& arguments);
  Status choose_base_port();
  [[nodiscard]] std::vector<std::string> make_common_words(const std::string& group_name) const;
  [[nodiscard]] Process make_server(size_t index) const;
  [[nodiscard]] Process make_gateway() const;

  std::filesystem::path directory_;
  Arguments settings_;
  bool is_new_ = false;
};

}  // namespace fedpool::cli
