#pragma once

#include "replication/member.h"

namespace fedpool::replication {

// Reads every block of `member` once, at the lowest priority and with pauses, so that corrupt blocks become suspect.
Task<> scrub_member(Member& member);

}  // namespace fedpool::replication
