#pragma once

// Writes the rows of a copy. Functions throw Error or PostgresError.

#include "coordinator/derived_catalog/derived_table.h"

namespace mpp {

// Inserts the rows that the source has in `base`.
void fill_copy(const DerivedTable& copy, const DistributedSnapshot& base);

// Applies the changes of the source between copy.base and `new_base`. Returns the number of
// inserted and deleted rows.
uint64_t advance_copy(const DerivedTable& copy, const DistributedSnapshot& new_base,
                      bool may_read_log);

// Inserts or deletes the rows of `change`, which copy.sources already reflect. Throws
// if an inserted row has the identity of another row in the base.
uint64_t change_copy_members(const DerivedTable& copy, const MemberChange& change);

// Returns whether the identity columns identify each row in copy.base. The base lacks the
// transaction's own deletions, on which its SET NOT NULL or ATTACH PARTITION may have relied.
bool are_base_identities_valid(const DerivedTable& copy);

}  // namespace mpp
