#include "cli/key_commands.h"

#include <set>

#include "base/log.h"
#include "cli/commands.h"
#include "cli/key_program.h"
#include "cli/output.h"

namespace fedpool::cli {
namespace {

using encryption::KeyInfo;

constexpr Duration kMinPruneInterval = 5s;
// Bounds the load of each gateway on the directory and the managers.
constexpr Duration kPruneIntervalPerPool = 1s;

template <bool kDestroysLeftovers>
Task<Status> audit_keys(Session session) {
  const std::unique_ptr<KeyProgram> program = KeyProgram::create(session.runtime, session.arguments);
  const Result<std::vector<KeyInfo>> keys = co_await session.admin.audit_keys(*program, kDestroysLeftovers);
  FEDPOOL_CO_RETURN_IF_ERROR(session.print_result(keys));
  const size_t open_count = std::ranges::count_if(*keys, [](const KeyInfo& key) {
    return key.state == KeyInfo::State::kLeftover || key.state == KeyInfo::State::kUnknown;
  });
  if (open_count == 0 || !kDestroysLeftovers) co_return absl::OkStatus();
  co_return absl::UnavailableError(fmt::format("{} of {} keys are leftovers or unknown", open_count, keys->size()));
}

Task<Status> adopt_keys(Session session) {
  FEDPOOL_CO_RETURN_IF_ERROR(co_await session.admin.adopt_keys());
  print_line("This cluster now destroys the keys of the volumes that it deletes");
  co_return absl::OkStatus();
}

}  // namespace

Task<> prune_keys_periodically(Session session, encryption::KeyService& keys) {
  std::set<std::string> previous_warnings;
  while (true) {
    const Result<std::vector<KeyInfo>> audit = co_await session.admin.audit_keys(keys, /*destroys_leftovers=*/true);
    std::set<std::string> warnings;
    std::set<std::string> pool_prefixes;
    if (!audit.ok()) warnings.insert("the keys of deleted volumes remain: " + get_message(audit.status()));
    for (const KeyInfo& key : audit.value_or(std::vector<KeyInfo>())) {
      pool_prefixes.insert(key.key_id.substr(0, key.key_id.find('-')));
      if (key.state == KeyInfo::State::kDestroyed) log_info("destroyed key {} of a deleted volume", key.key_id);
      if (key.state == KeyInfo::State::kLeftover)
        warnings.insert(fmt::format("key {} of a deleted volume remains: {}", key.key_id, key.reason));
    }
    for (const std::string& warning : warnings) {
      if (!previous_warnings.contains(warning)) log_warning("{}", warning);
    }
    previous_warnings = std::move(warnings);
    const Duration interval = kMinPruneInterval + kPruneIntervalPerPool * static_cast<int64_t>(pool_prefixes.size());
    co_await sleep_for(session.runtime, session.runtime.get_random().add_jitter(interval));
  }
}

CommandGroup make_key_commands() {
  const std::vector<Parameter> parameters{make_key_command_parameter(/*is_required=*/true), make_json_parameter()};
  return {"key",
          "Check that the keys of deleted volumes are destroyed",
          {{.name = "list",
            .summary = "List the keys of encrypted volumes, and the leftovers of deleted ones",
            .example = "--key-command /usr/libexec/fedpool/fedpool-key-directory",
            .parameters = parameters,
            .run = run_in_session<audit_keys<false>>},
           {.name = "prune",
            .summary = "Destroy the keys of deleted volumes now",
            .details = "Gateways with --key-command also do that by themselves. Exits 1 if a key remains that is not "
                       "known to be in use.",
            .example = "--key-command /usr/libexec/fedpool/fedpool-key-directory",
            .parameters = parameters,
            .run = run_in_session<audit_keys<true>>},
           {.name = "adopt",
            .summary = "Let a restored cluster destroy keys",
            .details = "A cluster that has started without its host records keeps the keys of deleted volumes, because "
                       "its original may need them. Run this once no other cluster uses the key service.",
            .run = run_in_session<adopt_keys>}}};
}

}  // namespace fedpool::cli
