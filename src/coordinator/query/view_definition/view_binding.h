#pragma once

// Adds the rows of an incremental view to a plan. The caller has locked the view, its storage table
// and its sources. No function checks a privilege. All throw Error or PostgresError.

#include <memory>

#include "coordinator/derived_catalog/derived_table.h"
#include "coordinator/query/binder/bound_query.h"
#include "coordinator/query/view_definition/logged_view_changes.h"
#include "planner/derived/definition/change_terms.h"

namespace mpp {

// Cached: the pointer stays the same until the definition may have changed.
std::shared_ptr<const ViewDefinition> get_view_definition(Oid view_oid);

// Precondition: `source_oid` is a source of `view`.
const std::vector<SourceMember>& get_members(const DerivedTable& view, Oid source_oid);

// Each call adds new columns to `plan`, and one entry per scan to `tables`. The rows are ungrouped;
// see merge_signed_rows(). It scans the members in view.sources, which must be those of the target.
class ViewBinder {
 public:
  // Without a `target`, the sources are read with the statement's snapshot and own writes.
  ViewBinder(QueryPlan& plan, std::vector<BoundTable>& tables, const DerivedTable& view,
             std::optional<DistributedSnapshot> target = std::nullopt);

  // For `change`, which view.sources already reflect: the target is the base, and the changes are
  // the rows of those partitions. Precondition: the view names their source only once.
  ViewBinder(QueryPlan& plan, std::vector<BoundTable>& tables, const DerivedTable& view,
             const MemberChange& change);

  // Makes the later terms scan the change log. `changes` must end at the target.
  void use_logged_changes(LoggedViewChanges changes) { logged_ = std::move(changes); }

  // For a build: the sources' rows in the target.
  SignedRows bind_target_rows();
  // For an advance: the changes from the base to the target; see make_change_terms(). Precondition:
  // not all `handlings` are kOmitted.
  SignedRows bind_changes(std::span<const ChangeHandling> handlings, const ChangeFilters& filters);
  // The columns of one source and the sign, without the changes that cancel in those columns.
  SignedRows bind_net_changes(const ViewSource& source);
  // A plain scan of the storage table.
  SignedRows bind_stored_rows();
  // For a reader: an append of the stored rows and the change terms of the sources that may have
  // been written since the base. The tables `unchanged_oids` get no join; if one of them has
  // changed in a column that the view reads, the plan raises kViewSourceChanged.
  SignedRows bind_current_rows(std::span<const Oid> unchanged_oids = {});
  // The same without the stored rows. Returns nothing if no source may have been written.
  std::vector<SignedRows> bind_pending_terms(std::span<const Oid> unchanged_oids = {});

 private:
  [[nodiscard]] std::vector<ChangeHandling> choose_handlings(
      std::span<const Oid> unchanged_oids) const;
  std::vector<SignedRows> bind_change_terms(std::span<const ChangeHandling> handlings);
  SignedRows scan_storage_table(VersionRange versions);
  SignedRows scan_source(const ViewSource& source, SourceVersions versions);

  QueryPlan& plan_;
  std::vector<BoundTable>& tables_;
  const DerivedTable& view_;
  const std::optional<DistributedSnapshot> target_;
  const std::shared_ptr<const ViewDefinition> definition_;
  const MemberChange* member_change_ = nullptr;
  LoggedViewChanges logged_;
};

}  // namespace mpp
