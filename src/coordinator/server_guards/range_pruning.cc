#include "coordinator/server_guards/range_pruning.h"

#include "coordinator/server_guards/server_version.h"

extern "C" {
#include "access/htup_details.h"
#include "nodes/makefuncs.h"
#include "partitioning/partbounds.h"
}

namespace mpp {
namespace {

// For an inequality on a prefix of the key, PostgreSQL finds any bound with that prefix, and then
// visits the adjacent ones, but not if it has found the first or last bound.
bool can_skip_neighbor(const RelOptInfo& table, int end_index, int neighbor_index) {
  const PartitionSchemeData& key = *table.part_scheme;
  PartitionBoundInfo bounds = table.boundinfo;
  Datum* values = bounds->datums[end_index];
  for (int column_count = 1;
       column_count < key.partnatts &&
       bounds->kind[end_index][column_count - 1] == PARTITION_RANGE_DATUM_VALUE;
       ++column_count) {
    bool is_equal = false;
    if (partition_range_datum_bsearch(key.partsupfunc, key.partcollation, bounds, column_count,
                                      values, &is_equal) == end_index &&
        partition_rbound_datum_cmp(key.partsupfunc, key.partcollation,
                                   bounds->datums[neighbor_index], bounds->kind[neighbor_index],
                                   values, column_count) == 0) {
      return true;
    }
  }
  return false;
}

// PostgreSQL takes MINVALUE or MAXVALUE in a later column to cover the other values of the first
// too.
bool can_skip_default_partition(const RelOptInfo& table) {
  const PartitionBoundInfoData* bounds = table.boundinfo;
  for (int index = 0; partition_bound_has_default(bounds) && index < bounds->ndatums; ++index) {
    if (bounds->kind[index][0] == PARTITION_RANGE_DATUM_VALUE &&
        bounds->kind[index][table.part_scheme->partnatts - 1] != PARTITION_RANGE_DATUM_VALUE) {
      return true;
    }
  }
  return false;
}

}  // namespace

void guard_range_pruning(RelOptInfo* table) {
  const PartitionSchemeData* key = table->part_scheme;
  if (key == nullptr || key->strategy != PARTITION_STRATEGY_RANGE || key->partnatts == 1 ||
      table->boundinfo == nullptr || table->boundinfo->ndatums < 2 || !is_server_before_18_7()) {
    return;
  }
  const int last_index = table->boundinfo->ndatums - 1;
  if (!can_skip_neighbor(*table, 0, 1) && !can_skip_neighbor(*table, last_index, last_index - 1) &&
      !can_skip_default_partition(*table)) {
    return;
  }
  for (int index = 0; index < key->partnatts; ++index) {
    table->partexprs[index] =
        lappend(NIL, makeVar(static_cast<int>(table->relid), MaxHeapAttributeNumber + 1,
                             key->partopcintype[index], -1, key->partcollation[index], 0));
  }
}

}  // namespace mpp
