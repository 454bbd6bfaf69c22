#pragma once

#include <string>

#include "base/status.h"
#include "replication/layout.pb.h"

namespace fedpool::pool {

using LabelList = google::protobuf::RepeatedPtrField<proto::Label>;

// Parses "KEY=VALUE". Fails with kInvalidArgument, as merge_labels() does.
Result<proto::Label> parse_label(std::string_view text);

// Applies `changes`, of which one with an empty value removes its key. Keeps `labels` sorted.
Status merge_labels(LabelList& labels, const LabelList& changes);

// Fails with kAlreadyExists if a key of `requested` has another value in `labels`.
Status check_label_conflicts(const LabelList& labels, const LabelList& requested);

// Returns "KEY=VALUE, KEY=VALUE".
std::string format_labels(const LabelList& labels);

}  // namespace fedpool::pool
