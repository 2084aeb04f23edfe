#include "mppctl/timeouts.h"

#include <absl/strings/str_replace.h>
#include <absl/time/time.h>

#include "common/default_timeouts.h"

namespace mppctl {
namespace {

// In milliseconds. A value is 0 if it is disabled or not recognized; the server checks the syntax.
struct Timeouts {
  int64_t peer_timeout = 0;
  int64_t detachment_delay = 0;
  int64_t promotion_delay = 0;

  bool operator==(const Timeouts&) const = default;
};

Timeouts read_timeouts(const ClusterConfig& config, bool is_standby) {
  Settings settings =
      (is_standby && config.has_standby() ? config.nodes.back() : config.nodes.front()).settings;
  settings.insert(config.settings.begin(), config.settings.end());
  const auto read_milliseconds = [&](const char* name, int64_t default_value) -> int64_t {
    if (!settings.contains(name)) return default_value;
    const std::string text = absl::StrReplaceAll(settings[name], {{" ", ""}, {"min", "m"}});
    absl::Duration duration;
    return absl::ParseDuration(text, &duration) || absl::ParseDuration(text + "ms", &duration)
               ? absl::ToInt64Milliseconds(duration)
               : 0;
  };
  return {read_milliseconds("mpp.peer_timeout", mpp::kDefaultPeerTimeoutMs),
          read_milliseconds("mpp.detachment_delay", mpp::kDefaultDetachmentDelayMs),
          read_milliseconds("mpp.promotion_delay", mpp::kDefaultPromotionDelayMs)};
}

// Returns an empty string if the order is valid.
std::string describe_invalid_order(const Timeouts& timeouts) {
  const auto [peer_timeout, detachment_delay, promotion_delay] = timeouts;
  if (detachment_delay <= 0) return {};
  if (peer_timeout > 0 && peer_timeout <= detachment_delay) {
    return fmt::format(
        "mpp.peer_timeout ({} ms) must exceed mpp.detachment_delay ({} ms); otherwise a silent "
        "standby fails statements",
        peer_timeout, detachment_delay);
  }
  if (promotion_delay > 0 && promotion_delay - mpp::kVoteTimeout.count() < detachment_delay) {
    return fmt::format(
        "mpp.promotion_delay ({} ms) must exceed mpp.detachment_delay ({} ms) by at least {} ms; "
        "otherwise a silent standby ends all sessions",
        promotion_delay, detachment_delay, mpp::kVoteTimeout.count());
  }
  return {};
}

}  // namespace

void validate_timeout_order(const ClusterConfig& config, const ClusterConfig* accepted_config) {
  if (!config.has_standby()) return;
  std::string warning;
  for (const bool is_standby : {false, true}) {
    const Timeouts timeouts = read_timeouts(config, is_standby);
    const std::string message = describe_invalid_order(timeouts);
    if (message.empty()) continue;
    if (accepted_config == nullptr || read_timeouts(*accepted_config, is_standby) != timeouts)
      throw_error("{}", message);
    warning = message;
  }
  if (!warning.empty()) fmt::print(stderr, "mppctl: warning: {}\n", warning);
}

}  // namespace mppctl
