#pragma once

#include <set>
#include <string>
#include <vector>

#include "coordinator/query/analysis/postgres_tree.h"

namespace mpp {

// The settings that stable functions may read, apart from those that the body of a user-defined
// one reads by name. The add_ methods throw PostgresError.
class SettingSet {
 public:
  // Does not examine the children of `node`.
  void add_node_reads(Node* node);
  void add_tree_reads(void* tree);
  void add_all() { has_all_ = true; }

  [[nodiscard]] bool has_all() const { return has_all_; }
  // Precondition: !has_all().
  [[nodiscard]] std::vector<std::string> list_names() const;
  [[nodiscard]] bool has_setting(std::string_view name) const;
  [[nodiscard]] bool is_empty() const {
    return !has_all_ && !has_builtin_inputs_ && names_.empty();
  }

 private:
  bool has_all_ = false;
  // Those on which stable built-in functions depend, such as TimeZone.
  bool has_builtin_inputs_ = false;
  std::set<std::string> names_;
};

// Returns the first argument of a call of current_setting() or set_config(), or null unless it is a
// constant. C-style code.
const char* get_setting_name(const FuncExpr& call);

}  // namespace mpp
