#pragma once

// Writes the rows of an incremental view. Functions throw Error or PostgresError.

#include "coordinator/derived/maintenance/maintenance.h"
#include "coordinator/derived_catalog/derived_table.h"

namespace mpp {

// Inserts the groups that the view has in `base`.
void fill_view(const DerivedTable& view, const DistributedSnapshot& base);

// Applies the changes of the sources between view.base and `new_base`. Returns the number of
// inserted and deleted rows.
uint64_t advance_view(const DerivedTable& view, const DistributedSnapshot& new_base);

// Adds or subtracts the rows of `change`, which view.sources already reflect. Throws
// kFeatureNotSupported if the view joins their source with itself.
uint64_t change_view_members(const DerivedTable& view, const MemberChange& change);

void fold_view(const DerivedTable& view, FoldExtent extent);

}  // namespace mpp
