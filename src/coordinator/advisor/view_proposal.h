#pragma once

// A possible incremental view, as fragments of SQL. They have quoted identifiers, and resolve under
// any search path. Functions throw PostgresError.

#include <set>
#include <string>
#include <vector>

#include "postgres/server.h"

namespace mpp {

struct ProposedColumn {
  // The alias is not quoted.
  std::string table_alias;
  Oid table_oid = InvalidOid;
  std::string name;

  [[nodiscard]] std::string format_reference() const;
  auto operator<=>(const ProposedColumn&) const = default;
};

struct ProposedKey {
  std::string sql;
  ProposedColumn column;
  // A unit of date_trunc() if the key is a period of `column`, and the period's length.
  std::string unit;
  double period_seconds = 0;
  bool is_temporal = false;
  bool is_filtered = false;
};

struct ProposedAggregate {
  std::string sql;
  // Of the output column; not unique.
  std::string name;

  auto operator<=>(const ProposedAggregate&) const = default;
};

struct ViewProposal {
  // By alias. The first is the largest.
  std::vector<std::pair<std::string, Oid>> tables;
  std::set<std::pair<ProposedColumn, ProposedColumn>> joins;
  // In the sort order of the stored rows.
  std::vector<ProposedKey> keys;
  std::set<ProposedAggregate> aggregates;

  // Ranges of time come first, then the other filtered keys.
  void add_key(ProposedKey key);
  [[nodiscard]] std::string format_select() const;
  // Is not a relation or a type in the search path, nor one of `reserved_names`.
  [[nodiscard]] std::string choose_name(const std::set<std::string>& reserved_names) const;
  [[nodiscard]] std::string format_ddl(const std::string& name) const;
};

std::string quote_name(const std::string& name);
std::string quote_text(const std::string& text);
std::string format_table_name(Oid table_oid);

}  // namespace mpp
