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
  if (!config.has_standby()) return {};
  Settings settings = (is_standby ? config.nodes.back() : config.nodes.front()).settings;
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

}  // namespace

void validate_timeout_order(const ClusterConfig& config,
                            const std::optional<ClusterConfig>& stored) {
  for (const bool is_standby : {false, true}) {
    const Timeouts timeouts = read_timeouts(config, is_standby);
    const auto [peer_timeout, detachment_delay, promotion_delay] = timeouts;
    if (detachment_delay <= 0 || (stored && read_timeouts(*stored, is_standby) == timeouts))
      continue;
    if (peer_timeout > 0 && peer_timeout <= detachment_delay) {
      throw_error(
          "mpp.peer_timeout ({} ms) must exceed mpp.detachment_delay ({} ms); otherwise a silent "
          "standby fails statements",
          peer_timeout, detachment_delay);
    }
    if (promotion_delay > 0 && promotion_delay - mpp::kVoteTimeout.count() < detachment_delay) {
      throw_error(
          "mpp.promotion_delay ({} ms) must exceed mpp.detachment_delay ({} ms) by at least {} ms; "
          "otherwise a silent standby ends all sessions",
          promotion_delay, detachment_delay, mpp::kVoteTimeout.count());
    }
  }
}

}  // namespace mppctl
