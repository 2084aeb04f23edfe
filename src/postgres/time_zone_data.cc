#include "postgres/time_zone_data.h"

#include <absl/base/no_destructor.h>
#include <xxhash.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <span>
#include <sstream>

#include "common/serialization.h"
#include "execution/expression/time_zone.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "common/config_info.h"
#include "parser/scansup.h"
#include "pgtime.h"
#include "utils/datetime.h"
}

namespace mpp {
namespace {

struct ZoneDescription {
  std::optional<std::string> rules;
  uint64_t hash = 0;
};

uint64_t hash_string(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

// PostgreSQL stores at most 2,000 transitions, which end before this instant in the year 3600, and
// repeats their last cycle.
constexpr int64_t kEndOfListedTransitions = 4 * TimeZoneRules::kCycleSeconds;

std::optional<TimeZoneRules> list_transitions(const pg_tz* zone) {
  constexpr size_t kMaxTransitionCount = 20'000;
  TimeZoneRules rules{.offsets = {}};
  for (pg_time_t time = (kMinDate - 400) * kSecondsPerDay + kUnixEpochSeconds;;) {
    long old_offset = 0;
    long new_offset = 0;
    int is_daylight_saving = 0;
    pg_time_t next_time = 0;
    const int status = pg_next_dst_boundary(&time, &old_offset, &is_daylight_saving, &next_time,
                                            &new_offset, &is_daylight_saving, zone);
    if (status < 0 || rules.transitions.size() > kMaxTransitionCount) return std::nullopt;
    rules.offsets.push_back(static_cast<int32_t>(old_offset));
    rules.is_periodic = status > 0;
    if (status == 0 || next_time - kUnixEpochSeconds > kEndOfListedTransitions) return rules;
    rules.transitions.push_back(next_time - kUnixEpochSeconds);
    // PostgreSQL reports no further transition for the very instant of its last stored one.
    time = next_time + 1;
  }
}

// Drops the last transition for as long as it, and the interval before it, repeat an earlier cycle.
void remove_repeated_cycles(TimeZoneRules& rules) {
  auto& [transitions, offsets, is_periodic] = rules;
  if (!is_periodic) return;
  constexpr int64_t kCycle = TimeZoneRules::kCycleSeconds;
  size_t last = transitions.size() - 1;
  size_t earlier =
      std::ranges::lower_bound(transitions, transitions[last] - kCycle) - transitions.begin();
  while (earlier > 0 && transitions[earlier - 1] == transitions[last - 1] - kCycle &&
         offsets[earlier] == offsets[last]) {
    --earlier;
    --last;
  }
  transitions.resize(last + 1);
  offsets.resize(last + 2);
}

const ZoneDescription& describe_zone(pg_tz* zone) {
  static absl::NoDestructor<std::map<const pg_tz*, ZoneDescription>> descriptions;
  if (const auto entry = descriptions->find(zone); entry != descriptions->end())
    return entry->second;
  ZoneDescription description;
  std::optional<TimeZoneRules> rules = list_transitions(zone);
  description.hash = hash_string(serialize(rules), 0);
  int position = 0;
  while (const char* abbreviation = pg_get_next_timezone_abbrev(&position, zone)) {
    description.hash += hash_string(abbreviation, 0);
  }
  // An unacceptable zone has leap seconds.
  if (rules && pg_tz_acceptable(zone)) {
    remove_repeated_cycles(*rules);
    description.rules = encode_time_zone(*rules);
  }
  return (*descriptions)[zone] = std::move(description);
}

// PostgreSQL has no function that returns this, so it is derived from the build configuration.
std::filesystem::path find_time_zone_directory() {
  // A relocated server reads this directory, but its configure options still name the original.
  char share_path[MAXPGPATH];
  get_share_path(my_exec_path, share_path);
  const std::filesystem::path share_directory = share_path;
  if (std::error_code error; is_directory(share_directory / "zoneinfo", error)) {
    return share_directory / "zoneinfo";
  }
  constexpr std::string_view kOption = "--with-system-tzdata=";
  size_t entry_count = 0;
  const ConfigData* entries = get_configdata(my_exec_path, &entry_count);
  for (const ConfigData& entry : std::span(entries, entry_count)) {
    std::string_view setting = entry.setting;
    if (const size_t position = setting.find(kOption);
        std::string_view(entry.name) == "CONFIGURE" && position != std::string_view::npos) {
      setting.remove_prefix(position + kOption.size());
      return setting.substr(0, setting.find('\''));
    }
  }
  return share_directory / "timezone";
}

// Returns the sum over all files of a hash of the relative path and of `describe_file(path)`.
uint64_t hash_files(std::string (*describe_file)(const std::filesystem::path&)) {
  static const absl::NoDestructor<std::filesystem::path> directory(find_time_zone_directory());
  uint64_t hash = 0;
  std::error_code error;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(*directory, error)) {
    if (!entry.is_regular_file(error)) continue;
    const std::string_view path = entry.path().native();
    hash += hash_string(describe_file(entry.path()),
                        hash_string(path.substr(directory->native().size()), 0));
  }
  return hash;
}

std::string read_modification_time(const std::filesystem::path& path) {
  std::error_code error;
  return serialize(last_write_time(path, error).time_since_epoch().count());
}

std::string read_contents(const std::filesystem::path& path) {
  return (std::ostringstream() << std::ifstream(path).rdbuf()).str();
}

}  // namespace

const std::optional<std::string>& describe_session_time_zone() {
  return describe_zone(session_timezone).rules;
}

std::optional<std::string> describe_named_time_zone(const std::string& name) {
  int type = UNKNOWN_FIELD;
  int offset = 0;
  pg_tz* zone = call_postgres([&]() -> pg_tz* {
    const char* abbreviation =
        downcase_truncate_identifier(name.c_str(), static_cast<int>(name.size()), false);
    pg_tz* abbreviated_zone = nullptr;
    DateTimeErrorExtra extra;
    const int error =
        DecodeTimezoneAbbrev(0, abbreviation, &type, &offset, &abbreviated_zone, &extra);
    return error == 0 && type == UNKNOWN_FIELD ? pg_tzset(name.c_str()) : nullptr;
  });
  if (type == TZ || type == DTZ) return encode_time_zone({.offsets = {offset}});
  return zone != nullptr ? describe_zone(zone).rules : std::nullopt;
}

uint64_t hash_session_time_zone() { return describe_zone(session_timezone).hash; }

uint64_t hash_time_zone_files(bool is_refreshed) {
  static uint64_t content_hash = 0;
  static uint64_t modification_time_hash = 0;
  static std::chrono::steady_clock::time_point expiration_time;
  const auto now = std::chrono::steady_clock::now();
  if (!is_refreshed && now < expiration_time) return content_hash;
  if (const uint64_t hash = hash_files(read_modification_time); hash != modification_time_hash) {
    content_hash = hash_files(read_contents);
    modification_time_hash = hash;
  }
  expiration_time = now + std::chrono::seconds(1);
  return content_hash;
}

}  // namespace mpp
