#pragma once

// Writes the rows of an incremental view. Functions throw Error or PostgresError.

#include "coordinator/derived/maintenance/maintenance.h"
#include "coordinator/derived_catalog/derived_table.h"

namespace mpp {

// Inserts the groups that the view has in `base`, and returns their number.
uint64_t fill_view(const DerivedTable& view, const DistributedSnapshot& base);
// Inserts the stored rows of `view`, with one row per group, into the storage table of `target`.
void copy_view_rows(const DerivedTable& view, const DerivedTable& target);

// Applies the changes of the sources between view.base and `new_base`. Returns the number of
// inserted and deleted rows. This and the next function can throw kReplicatedViewTooLarge.
uint64_t advance_view(const DerivedTable& view, const DistributedSnapshot& new_base,
                      bool may_read_log);

// Adds or subtracts the rows of `change`, which view.sources already reflect. Throws
// kFeatureNotSupported if the view joins their source with itself.
uint64_t change_view_members(const DerivedTable& view, const MemberChange& change);

void fold_view(const DerivedTable& view, FoldExtent extent);

}  // namespace mpp
