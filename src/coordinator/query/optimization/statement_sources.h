#pragma once

#include <map>

#include "coordinator/derived_catalog/derived_table.h"
#include "coordinator/query/binder/bound_query.h"

namespace mpp {

// Gives the derived tables of a statement the partitions that its scans and its snapshot have. The
// statement's locks do not prevent an attachment, so the catalog may have others by now.
class StatementSources {
 public:
  StatementSources(const BoundQuery& bound, Snapshot snapshot)
      : bound_(bound), snapshot_(snapshot) {}

  // Adds the partitions that are newer than its base to table.sources. Returns false if the
  // statement must not read `table`, which find_unusable_reason() has accepted. Throws Error or
  // PostgresError.
  bool try_update_members(DerivedTable& table);

 private:
  [[nodiscard]] std::optional<DerivedSource> inspect_members(Oid table_oid) const;

  const BoundQuery& bound_;
  const Snapshot snapshot_;
  // Each source is inspected once. It is nullopt if the lists differ.
  std::map<Oid, std::optional<DerivedSource>> sources_;
};

}  // namespace mpp
