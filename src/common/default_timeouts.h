#pragma once

// The server's timeouts whose order mppctl checks.

namespace mpp {

inline constexpr int kDefaultPeerTimeoutMs = 5000;
inline constexpr int kDefaultDetachmentDelayMs = 2000;
inline constexpr int kDefaultPromotionDelayMs = 11000;

}  // namespace mpp
