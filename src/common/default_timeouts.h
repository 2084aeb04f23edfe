#pragma once

// The server's timeouts whose order mppctl checks.

#include <chrono>

namespace mpp {

inline constexpr int kDefaultPeerTimeoutMs = 5000;
inline constexpr int kDefaultDetachmentDelayMs = 2000;
inline constexpr int kDefaultPromotionDelayMs = 11000;
// The duration of one attempt to get a data node's vote in an election.
inline constexpr std::chrono::milliseconds kVoteTimeout{1500};

}  // namespace mpp
