#pragma once

#include <map>

#include "coordinator/advisor/value_distribution.h"
#include "coordinator/advisor/view_proposal.h"

namespace mpp {

struct ViewSize {
  double row_count = 0;
  double byte_count = 0;
};

// Estimates from pg_stats, with the current user's privileges, and from queries that read few rows.
// Results are cached. Methods throw Error or PostgresError.
// Precondition: the search path is restricted to pg_catalog.
class SizeEstimator {
 public:
  double estimate_table_row_count(Oid table_oid);
  static double measure_table_bytes(Oid table_oid);
  ViewSize estimate_view_size(const ViewProposal& view);
  // Returns whether the truncation of `key` may fail for a row, whose date or time is then near or
  // beyond the limits of a timestamp.
  bool may_exceed_time_limits(const ProposedKey& key);

 private:
  // `sql` returns one numeric column. NULLs are omitted.
  const std::vector<double>& query_numbers(const std::string& sql);
  double query_number(const std::string& sql, double fallback);
  // The same as the table's owner. Also returns `fallback` after an error.
  double query_table(Oid table_oid, const std::string& sql, double fallback);
  double estimate_distinct_count(const ProposedColumn& column);
  double estimate_distinct_count(const ProposedKey& key);
  ValueDistribution estimate_distribution(const ProposedKey& key);
  // Of the keys that come from one table.
  ValueDistribution estimate_distribution(const ViewProposal& view, const std::string& alias,
                                          Oid table_oid);

  std::map<std::string, std::vector<double>> query_results_;
  std::map<Oid, double> row_counts_;
};

}  // namespace mpp
