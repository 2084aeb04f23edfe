#include "coordinator/analysis/setting_set.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace mpp {
namespace {

constexpr std::pair<SettingGroups, std::string_view> kGroupMembers[] = {
    {kTimeZoneSettings, "TimeZone timezone_abbreviations"},
    {kFormatSettings,
     "array_nulls bytea_output client_encoding DateStyle default_text_search_config "
     "extra_float_digits IntervalStyle lc_monetary lc_numeric lc_time quote_all_identifiers "
     "xmlbinary xmloption"},
    {kRoleSettings, "role session_authorization"},
    {kBuiltinInputSettings, "search_path"}};

}  // namespace

void SettingSet::add_name(std::string_view name) {
  if (name.empty()) return add_groups(kAllSettings);
  if (std::ranges::count(names_, name) == 0) names_.emplace_back(name);
}

void SettingSet::add_settings(const SettingSet& other) {
  groups_ |= other.groups_;
  for (const std::string& name : other.names_) add_name(name);
}

bool SettingSet::has_setting(std::string_view name) const {
  const auto is_name = [&](std::string_view other) { return absl::EqualsIgnoreCase(name, other); };
  return has_all() || std::ranges::any_of(list_names(), is_name);
}

std::vector<std::string> SettingSet::list_names() const {
  std::vector<std::string> names = names_;
  for (const auto& [group, members] : kGroupMembers) {
    if ((groups_ & group) != group) continue;
    for (const std::string_view member : absl::StrSplit(members, ' ')) names.emplace_back(member);
  }
  return names;
}

}  // namespace mpp
