#pragma once

// A table's placement is stored as security labels of the provider "mpp", which survive renames and
// which pg_dump restores before the data. All functions throw Error or PostgresError.
//
//   table label:   replicated | distributed_by_key; a heap table has `local` (ddl/dump_restore.h)
//   column label:  distributed_by=POSITION, order_by=POSITION, or both separated by a space

#include <string>
#include <vector>

#include "postgres/server.h"
#include "storage/schema.h"

extern "C" {
#include "nodes/parsenodes.h"
#include "utils/rel.h"
}

namespace mpp {

inline constexpr char kLabelProvider[] = "mpp";

struct PlacementLabels {
  bool is_replicated = false;
  // `distribution_columns` were chosen from the unique keys, and may change when one is added.
  bool is_derived_from_keys = false;
  std::vector<ColumnNumber> distribution_columns;
  std::vector<ColumnNumber> order_by;

  bool operator==(const PlacementLabels&) const = default;
};

PlacementLabels read_placement_labels(Oid relation_oid, int attribute_count);
// Does not move any row. Takes effect at the next command counter increment.
void write_placement_labels(Relation relation, const PlacementLabels& labels);

// Splits the value of an option at its commas. `option_name` is for the error message.
std::vector<std::string> parse_column_names(DefElem* definition, std::string_view option_name);

// Throws if `label` is not valid for a column or, with column_number 0, for a table.
void check_label_syntax(int column_number, std::string_view label);

}  // namespace mpp
