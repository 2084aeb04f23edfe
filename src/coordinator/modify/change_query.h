#pragma once

// The SELECT that computes what a data-modifying statement does with each row. C-style code.

#include "coordinator/modify/change_actions.h"

namespace mpp {

// The query emits, in this order:
// - the row locator of the old version, and the RowAction;
// - as a bigint, the OID of the old version's table or partition;
// - with `has_new_rows`, the columns of the target's schema for the new version;
// - the old values of `assigned_key_columns`, and then of `assigned_reference_columns`;
// - with `is_upsert`, the columns of the schema for the proposed row;
// - the RETURNING list, and the old values of `referenced_columns`.
struct ChangeLayout {
  bool has_old_rows = false;
  bool has_new_rows = false;
  // Also set if an update may move a row to another partition.
  bool has_inserts = false;
  bool is_upsert = false;
  bool is_distribution_key_assigned = false;
  // A second evaluation with the same snapshot gives each old version the same action and values.
  bool is_repeatable = false;
  // A new version may have a foreign key value that its old version did not have.
  bool checks_foreign_keys = false;
  // The statement assigns a column of a unique key, or an input of a generated one.
  bool is_key_input_assigned = false;
  // The attribute numbers in unique keys that an update may change.
  List* assigned_key_columns = NIL;
  // All attribute numbers in unique keys, if an update may change one or move a row to another
  // partition.
  List* key_columns = NIL;
  // The attribute numbers in foreign keys that an update may change.
  List* assigned_reference_columns = NIL;
  // For a DELETE: the attribute numbers that list_referencing_keys() references.
  List* referenced_columns = NIL;

  // For a plan's custom_private list.
  [[nodiscard]] List* encode_fields() const;
  static ChangeLayout decode_fields(List* fields);
};

struct ChangeQuery {
  Query* query;
  ChangeLayout layout;
};

struct ChangeTarget {
  Relation relation = nullptr;
  // See list_change_actions().
  List* arbiter_columns = NIL;
  // The attribute numbers that are in a unique key of the table or of one of its partitions.
  Bitmapset* key_columns = nullptr;
  bool is_partition_key_assigned = false;
};

ChangeQuery make_change_query(const Query& statement, const ChangeTarget& target);

}  // namespace mpp
