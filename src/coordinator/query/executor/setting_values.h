#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordinator/analysis/setting_set.h"
#include "postgres/error_boundary.h"

struct config_generic;

namespace mpp {

// The values that a set of settings had at construction. PostgreSQL has no hook or counter for a
// change, so the comparison reads the variables directly, which is fast enough for each row.
class SettingValues {
 public:
  SettingValues() = default;
  explicit SettingValues(const SettingSet& settings);

  // Returns the name of a setting whose value differs now, or null.
  [[nodiscard]] const char* find_changed_setting() const;

 private:
  struct Entry {
    std::string name;
    // Null for a placeholder, which PostgreSQL frees when a library defines the setting.
    const config_generic* record;
    std::optional<std::string> value;
  };

  // If set, `entries_` has the settings that are not at their default, in PostgreSQL's order.
  bool has_all_ = false;
  std::vector<Entry> entries_;
  // Valid if the set has "role". A SECURITY DEFINER function changes the user without that setting.
  Oid user_oid_ = InvalidOid;
};

}  // namespace mpp
