#pragma once

// Finds out what has changed in the sources of a view, so that the plan of an advance has only the
// necessary terms, and exact row counts. Functions throw Error or PostgresError.

#include <map>

#include "coordinator/query/view_definition/view_binding.h"

namespace mpp {

class ViewChanges {
 public:
  // `target` is the base of the MaintenanceScope. Both arguments must outlive this object.
  ViewChanges(const DerivedTable& view, const DistributedSnapshot& target, bool may_read_log);

  [[nodiscard]] bool is_empty() const;

  // Returns the change terms. `binder` adds to `query`. Precondition: !is_empty().
  SignedRows bind_rows(BoundQuery& query, ViewBinder& binder) const;

  // Later plans read no copy. Returns whether earlier ones may have.
  bool disable_copies() { return std::exchange(may_read_copies_, false); }

 private:
  void count_changed_rows();
  [[nodiscard]] bool has_changes(Oid source_oid) const;
  void set_row_counts(BoundQuery& query) const;
  void list_changed_keys(const ViewDefinition& definition, size_t source_index);

  const DerivedTable& view_;
  const DistributedSnapshot& target_;
  LoggedViewChanges logged_;
  std::map<Oid, uint64_t> member_row_counts_;
  std::vector<ChangeHandling> handlings_;
  ChangeFilters filters_;
  bool may_read_copies_ = false;
};

}  // namespace mpp
