#include "coordinator/advisor/view_proposal.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "postgres/error_boundary.h"

extern "C" {
#include "catalog/namespace.h"
#include "commands/defrem.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// Truncates `base` to the length of an identifier, and appends a number until `is_free` holds.
std::string make_unique_name(const std::string& base,
                             absl::FunctionRef<bool(const std::string&)> is_free) {
  for (int number = 1;; ++number) {
    const std::string suffix = std::to_string(number);
    std::string name = call_postgres([&] {
      return makeObjectName(base.c_str(), nullptr, number == 1 ? nullptr : suffix.c_str());
    });
    if (is_free(name)) return name;
  }
}

std::string get_key_name(const ProposedKey& key) {
  return key.unit.empty() ? key.column.name : key.column.name + "_" + key.unit;
}

// Returns the quoted names of the keys, of count(*), and of the other aggregates.
std::vector<std::string> list_output_names(const ViewProposal& view) {
  std::set<std::string> used_names;
  std::vector<std::string> names;
  const auto add_name = [&](const std::string& base) {
    names.push_back(quote_name(make_unique_name(
        base, [&](const std::string& name) { return used_names.insert(name).second; })));
  };
  for (const ProposedKey& key : view.keys) add_name(get_key_name(key));
  add_name("row_count");
  for (const ProposedAggregate& aggregate : view.aggregates) add_name(aggregate.name);
  return names;
}

}  // namespace

std::string quote_name(const std::string& name) {
  return call_postgres([&] { return quote_identifier(name.c_str()); });
}

std::string quote_text(const std::string& text) {
  return call_postgres([&] { return quote_literal_cstr(text.c_str()); });
}

std::string format_table_name(Oid table_oid) {
  return call_postgres([&] {
    return quote_qualified_identifier(get_namespace_name(get_rel_namespace(table_oid)),
                                      get_rel_name(table_oid));
  });
}

std::string ProposedColumn::format_reference() const {
  return quote_name(table_alias) + "." + quote_name(name);
}

void ViewProposal::add_key(ProposedKey key) {
  const auto existing = std::ranges::find(keys, key.sql, &ProposedKey::sql);
  if (existing == keys.end()) {
    keys.push_back(std::move(key));
  } else {
    existing->is_filtered |= key.is_filtered;
  }
  std::ranges::sort(keys, {}, [](const ProposedKey& entry) {
    return std::tuple(!entry.is_filtered, !entry.is_temporal, std::string_view(entry.sql));
  });
}

std::string ViewProposal::format_select() const {
  std::vector<std::string> outputs;
  std::vector<size_t> key_positions;
  for (const ProposedKey& key : keys) {
    outputs.push_back(key.sql);
    key_positions.push_back(outputs.size());
  }
  outputs.emplace_back("count(*)");
  for (const ProposedAggregate& aggregate : aggregates) outputs.push_back(aggregate.sql);
  const std::vector<std::string> names = list_output_names(*this);
  for (size_t index = 0; index < outputs.size(); ++index) outputs[index] += " AS " + names[index];

  std::vector<std::string> from_items;
  for (const auto& [alias, table_oid] : tables) {
    from_items.push_back(format_table_name(table_oid));
    if (alias != call_postgres([&] { return get_rel_name(table_oid); }))
      from_items.back() += " AS " + quote_name(alias);
  }
  std::vector<std::string> conditions;
  conditions.reserve(joins.size());
  for (const auto& [left, right] : joins)
    conditions.push_back(left.format_reference() + " = " + right.format_reference());

  std::string sql = fmt::format("SELECT {}\nFROM {}", absl::StrJoin(outputs, ",\n       "),
                                absl::StrJoin(from_items, ", "));
  if (!conditions.empty()) sql += "\nWHERE " + absl::StrJoin(conditions, "\n  AND ");
  if (!keys.empty()) sql += "\nGROUP BY " + absl::StrJoin(key_positions, ", ");
  return sql;
}

std::string ViewProposal::choose_name(const std::set<std::string>& reserved_names) const {
  std::string base = tables[0].first + (keys.empty() ? "_totals" : "_by");
  for (const ProposedKey& key : keys) {
    const std::string part = "_" + (key.unit.empty() ? key.column.name : key.unit);
    if (base.size() + part.size() < NAMEDATALEN && !base.ends_with(part)) base += part;
  }
  return make_unique_name(base, [&](const std::string& name) {
    return !reserved_names.contains(name) && call_postgres([&] {
      return !OidIsValid(RelnameGetRelid(name.c_str())) &&
             !OidIsValid(TypenameGetTypid(name.c_str()));
    });
  });
}

// By default, a view is sorted by all its keys.
std::string ViewProposal::format_ddl(const std::string& name) const {
  return fmt::format("CREATE MATERIALIZED VIEW {} WITH (mpp.incremental) AS\n{};", quote_name(name),
                     format_select());
}

}  // namespace mpp
