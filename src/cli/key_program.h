#pragma once

#include "base/pool_quota.h"
#include "cli/command.h"
#include "encryption/key_service.h"
#include "runtime/linux_runtime.h"

namespace fedpool::cli {

// Runs the program of --key-command as "PROGRAM create|get|destroy KEY_ID" or "PROGRAM list", without a shell. Any exit
// code but 0 fails with kUnavailable and the program's standard error. A cancelled call kills the program.
class KeyProgram final : public encryption::KeyService {
 public:
  KeyProgram(LinuxRuntime& runtime, std::string program) : runtime_(runtime), program_(std::move(program)) {}

  // Returns null without --key-command.
  static std::unique_ptr<KeyProgram> create(LinuxRuntime& runtime, const Arguments& arguments);

  Task<Status> create_key(std::string key_id) override;
  Task<Result<std::string>> get_secret(std::string key_id) override;
  Task<Status> destroy_key(std::string key_id) override;
  Task<Result<std::vector<std::string>>> list_key_ids() override;

 private:
  static constexpr uint64_t kMaxThreadCount = 256;

  // Returns the standard output without surrounding white space.
  Task<Result<std::string>> run_program(std::vector<std::string> words);

  LinuxRuntime& runtime_;
  std::string program_;
  // Bounds the threads that wait for a hung file system or key service. Each keeps its charge after a timeout.
  PoolQuota thread_quota_{kMaxThreadCount};
};

Parameter make_key_command_parameter(bool is_required);

}  // namespace fedpool::cli
