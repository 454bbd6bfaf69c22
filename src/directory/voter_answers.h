#pragma once

#include <algorithm>
#include <set>
#include <vector>

#include "directory/directory.pb.h"

namespace fedpool::directory {

// The answers of the directory's voters to one request with is_stale_allowed. Performs no I/O.
template <typename Response>
class VoterAnswers {
 public:
  void add_answer(const Response& answer) { answers_.push_back(answer); }
  [[nodiscard]] const std::vector<Response>& get_answers() const { return answers_; }

  // Returns an answer that has every change committed before the request, or nullptr if that is not certain. A
  // committed entry is in a majority of the logs, so it is in one of any half of them.
  [[nodiscard]] const Response* find_current() const {
    if (answers_.empty()) return nullptr;
    const Response& newest = *std::ranges::max_element(
        answers_, {}, [](const Response& answer) { return answer.progress().applied_index(); });
    const auto& voter_ids = newest.progress().voter_ids();
    std::set<uint64_t> server_ids;
    for (const Response& answer : answers_) {
      const proto::DirectoryProgress& progress = answer.progress();
      if (progress.has_applied_whole_log() && std::ranges::count(voter_ids, progress.server_id()) > 0) {
        server_ids.insert(progress.server_id());
      }
    }
    const bool is_current = newest.progress().has_applied_whole_log() && 2 * std::ssize(server_ids) >= voter_ids.size();
    return is_current ? &newest : nullptr;
  }

  // Prefers a voter that has caught up since its start. Returns nullptr if there is no answer.
  [[nodiscard]] const Response* find_newest() const {
    const auto newest = std::ranges::max_element(answers_, {}, [](const Response& answer) {
      return std::pair(!answer.is_catching_up(), answer.progress().applied_index());
    });
    return newest != answers_.end() ? &*newest : nullptr;
  }

  // Whether enough voters run to elect a leader. `known_voter_count` serves if the answers name no voters.
  [[nodiscard]] bool has_majority(size_t known_voter_count) const {
    const size_t voter_count = answers_.empty() ? 0 : find_newest()->progress().voter_ids_size();
    return 2 * answers_.size() > (voter_count > 0 ? voter_count : known_voter_count);
  }

 private:
  std::vector<Response> answers_;
};

}  // namespace fedpool::directory
