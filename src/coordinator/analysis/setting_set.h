#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace mpp {

// Bits for the settings that built-in functions read.
enum SettingGroups : uint8_t {
  kNoSettings = 0,
  kTimeZoneSettings = 1,
  // The text forms of values, as with DateStyle.
  kFormatSettings = 2 | kTimeZoneSettings,
  kRoleSettings = 4,
  // Adds search_path, by which regclass and similar types name objects.
  kBuiltinInputSettings = 8 | kFormatSettings | kRoleSettings,
  kAllSettings = 16 | kBuiltinInputSettings,
};

class SettingSet {
 public:
  SettingSet() = default;
  explicit SettingSet(SettingGroups groups) : groups_(groups) {}

  void add_groups(SettingGroups groups) { groups_ |= groups; }
  // An empty `name` is unknown, and adds all settings.
  void add_name(std::string_view name);
  void add_settings(const SettingSet& other);

  [[nodiscard]] bool is_empty() const { return groups_ == kNoSettings && names_.empty(); }
  [[nodiscard]] bool has_all() const { return groups_ == kAllSettings; }
  [[nodiscard]] bool has_setting(std::string_view name) const;
  // Precondition: !has_all().
  [[nodiscard]] std::vector<std::string> list_names() const;

 private:
  uint8_t groups_ = kNoSettings;
  std::vector<std::string> names_;
};

}  // namespace mpp
