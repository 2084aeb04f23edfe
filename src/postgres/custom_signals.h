#pragma once

// The signals that PostgreSQL does not use. The postmaster installs their handlers, and all
// processes inherit them, so each purpose needs a signal of its own.

#include <csignal>

namespace mpp {

inline constexpr int kSnapshotRegistrationSignal = SIGWINCH;
inline const int kApplyDelaySuspensionSignal = SIGRTMIN;

}  // namespace mpp
