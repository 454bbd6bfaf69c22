#include <algorithm>

#include "base/test_hooks.h"
#include "pool/reconciler/shard_rules.h"

namespace fedpool::pool {
namespace {

int32_t get_share_count(const proto::GrantRecord* replica) { return replica->grant().read_share_count(); }

bool is_shift_requested(const ShardEditor& editor, const proto::GrantRecord& replica) {
  const Observations& observations = editor.get_observations();
  // A replica that was repaired with too few IOPS needs fewer if it gives reads away itself.
  return observations.read_shift_requests.contains(get_grant_id(replica)) ||
         (observations.find_rejection(replica) != nullptr &&
          replica.grant().iops() < editor.get_own_repair_amounts(replica).iops);
}

const proto::GrantRecord* find_donor(const ShardEditor& editor) {
  if (is_moving(editor.get_shard())) return nullptr;
  for (const proto::GrantRecord* replica : list_replicas(editor.get_shard())) {
    if (is_shift_requested(editor, *replica) && get_share_count(replica) >= 0) return replica;
  }
  return nullptr;
}

GrantAmounts get_receiver_amounts(const ShardEditor& editor, const proto::GrantRecord& replica) {
  return add_read_shares(editor.get_required_amounts(), get_share_count(&replica) + 1);
}

bool holds_further_share(const ShardEditor& editor, const proto::GrantRecord& replica) {
  const Observations& observations = editor.get_observations();
  return !observations.get_member(replica).is_busy &&
         covers_amounts(get_amounts(observations.find_report(replica)->grant()), get_receiver_amounts(editor, replica));
}

// A replica that leaves takes its shares with it.
void restore_share_sum(ShardEditor& editor) {
  if (is_moving(editor.get_shard())) return;
  while (true) {
    const RecordList replicas = list_replicas(editor.get_shard());
    int32_t sum = 0;
    for (const proto::GrantRecord* replica : replicas) sum += get_share_count(replica);
    if (sum == 0) return;
    const auto [lowest, highest] = std::ranges::minmax(replicas, {}, get_share_count);
    editor.add_read_shares(get_grant_id(sum < 0 ? *lowest : *highest), sum < 0 ? 1 : -1);
  }
}

}  // namespace

const proto::GrantRecord* find_read_share_receiver(const ShardEditor& editor) {
  if (find_donor(editor) == nullptr) return nullptr;
  const Observations& observations = editor.get_observations();
  const RecordList candidates = filter_records(list_replicas(editor.get_shard()), [&](const auto& replica) {
    return observations.is_usable(replica) && !is_shift_requested(editor, replica) &&
           holds_amounts(replica, editor.get_required_amounts());
  });
  if (candidates.empty()) return nullptr;
  return std::ranges::min(candidates, {}, [&](const proto::GrantRecord* replica) {
    const Backoff* rejection = observations.find_rejection(*replica);
    return rejection == nullptr ? TimePoint::min() : rejection->retry_time;
  });
}

void update_read_shares(ShardEditor& editor) {
  restore_share_sum(editor);
  const proto::GrantRecord* receiver = find_read_share_receiver(editor);
  if (receiver == nullptr || !holds_further_share(editor, *receiver)) return;
  FEDPOOL_COVER("pool.shift_reads");
  const proto::GrantRecord& donor = *find_donor(editor);
  editor.set_amounts(get_grant_id(*receiver), get_receiver_amounts(editor, *receiver));
  editor.add_read_shares(get_grant_id(*receiver), 1);
  editor.add_read_shares(get_grant_id(donor), -1);
}

}  // namespace fedpool::pool
