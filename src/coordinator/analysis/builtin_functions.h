#pragma once

// What pg_proc does not record about PostgreSQL's functions.

#include <string_view>

#include "coordinator/analysis/setting_set.h"

namespace mpp {

struct BuiltinFunction {
  enum Kind : uint8_t {
    kOther,
    // Stable, and reads only forwarded settings if all types involved are portable.
    kShippable,
    kRunsQuery,
    // The other kinds apply to volatile functions.
    kRandomValue,
    kClockValue,
    kSequenceValue,
    // Reads or controls the state of the server itself, and returns no data of a database.
    kServerState,
  };

  // Of C symbols, or of the names of functions that are written in SQL. Separated by spaces.
  std::string_view prefixes;
  Kind kind = kOther;
  // Applies to stable functions.
  SettingGroups read_settings = kAllSettings;
  // The function reads settings only through the output functions of its arguments' types.
  bool prints_arguments = false;
};

// Returns the first entry that has a prefix of `symbol`, or a default-constructed one.
BuiltinFunction find_builtin_function(std::string_view symbol);
// Returns the settings that a function reads although it is declared immutable.
SettingSet find_immutable_reads(std::string_view symbol);

}  // namespace mpp
