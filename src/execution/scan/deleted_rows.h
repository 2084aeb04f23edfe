#pragma once

#include <roaring/roaring.hh>

#include "storage/encoding/row_selection.h"

namespace mpp {

// Removes from `selection`, which is in row group `group_index`, the rows at `deleted_positions`.
void remove_deleted_rows(const roaring::Roaring& deleted_positions, uint32_t group_index,
                         RowSelection& selection);

}  // namespace mpp
