#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <span>
#include <string>

#include "storage/durable_store.h"
#include "storage/table/record_digest.h"

#include "postgres/error_boundary.h"

extern "C" {
#include "storage/itemptr.h"
#include "utils/relcache.h"
}

namespace mpp {

// One copy of a node's records, in a heap table of the schema mpp_internal. Rows are found by their
// TIDs, which are kept in memory; the table has no index to maintain. All methods run inside a
// transaction of the caller, and throw Error.
class RecordTable {
 public:
  using VisitRecord = absl::FunctionRef<void(uint64_t key, std::string_view value)>;

  explicit RecordTable(const char* name) : name_(name) {}

  [[nodiscard]] std::string get_qualified_name() const;
  // Precedes all other calls. Returns true if the table did not exist.
  bool create_if_absent();
  // Fills the table from a file in binary COPY format.
  void load_file(std::string_view file_name);

  // Returns the digest. Throws Error(kDataCorrupted) unless the records match it.
  RecordDigest verify_records();
  // Reads the pages that verify_records() may skip, because they have no live rows.
  void verify_toast_pages() const;
  // Omits the digest record.
  void visit_records(VisitRecord visit);
  // Precondition: verify_records() has succeeded, or replace_records() has been called.
  void apply_changes(std::span<const RecordChange> changes);
  // Discards the table's files, and copies the records of `source` unless that is null. Terminates
  // the sessions that use the table.
  void replace_records(const RecordTable* source);

 private:
  struct StoredRow {
    ItemPointerData location;
    uint64_t hash;
  };

  void use_table(absl::FunctionRef<void(Relation)> function) const;
  // Rebuilds `rows_`, and passes each record to `visit`.
  void scan_table(Relation table, VisitRecord visit);
  void apply_change(Relation table, const RecordChange& change);
  void write_digest(Relation table);

  const char* name_;
  Oid table_oid_ = InvalidOid;
  // The file to which `rows_` refers.
  RelFileNumber file_number_ = InvalidRelFileNumber;
  absl::flat_hash_map<uint64_t, StoredRow> rows_;
  RecordDigest digest_;
};

}  // namespace mpp
