#pragma once

// A derived table is a copy or an incremental view. The user's object, an index or a materialized
// view, has no rows. Its storage table has those that the sources had in the base snapshot.

#include <string>
#include <vector>

#include "postgres/server.h"
#include "storage/schema.h"
#include "transaction/snapshot.h"

namespace mpp {

enum class DerivedKind : uint8_t { kCopy, kView };

// A source table itself, or one of its leaf partitions.
struct SourceMember {
  Oid table_oid = InvalidOid;
  StorageId storage_id = 0;
  // Its number for each column of the source, or 0 for a dropped one. Empty for the source itself.
  std::vector<ColumnNumber> column_numbers;

  bool operator==(const SourceMember&) const = default;
};

struct DerivedSource {
  Oid table_oid = InvalidOid;
  // At the time of the base, in ascending order of oids. The source of a usable derived table still
  // has all of them. Each further partition has a storage that is empty in the base.
  std::vector<SourceMember> members;
};

// Partitions that enter or leave one source, with the rows that they have in the base.
struct MemberChange {
  DerivedSource source;
  bool is_removal = false;
};

// All column numbers are those of the source table; its partitions may have others.
struct CopyColumns {
  // Column `index + 1` of the storage table holds source_columns[index], with the same name at the
  // time of the build, and the base type of a domain. The key columns are first.
  std::vector<ColumnNumber> source_columns;
  uint32_t key_column_count = 0;
  // Those of `source_columns` that identify a row: a unique key without nulls, or else the
  // partition and distribution columns, which may be null, and kRowIdColumn.
  std::vector<ColumnNumber> identity_columns;

  bool operator==(const CopyColumns&) const = default;
};

struct DerivedTable {
  // The index or the materialized view, with its unqualified name and its owner.
  Oid object_oid = InvalidOid;
  std::string name;
  Oid owner_oid = InvalidOid;
  DerivedKind kind = DerivedKind::kCopy;
  // An ordinary distributed table. Only its owner, BOOTSTRAP_SUPERUSERID, has privileges on it.
  Oid storage_oid = InvalidOid;
  // Without duplicates. A copy has one.
  std::vector<DerivedSource> sources;
  // Empty for a view.
  CopyColumns copy;
  // False before the first build and after an invalidation. There is then no base.
  bool is_valid = false;
  DistributedSnapshot base;
  // A TimestampTz.
  int64_t base_time = 0;
  std::string last_error;
  // False after a build under cluster version 6. Release 0.3.0 can store wrong rows, and no row
  // shows whether it has, so they answer no query.
  bool has_trusted_rows = false;
  // While the storage table of a view is replicated: its distribution key if it stops being so.
  std::vector<ColumnNumber> distribution_columns;
};

}  // namespace mpp
