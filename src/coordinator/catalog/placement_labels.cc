#include "coordinator/catalog/placement_labels.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <set>

#include "postgres/error_boundary.h"

extern "C" {
#include "catalog/objectaddress.h"
#include "commands/defrem.h"
#include "commands/seclabel.h"
#include "utils/inval.h"
#include "utils/varlena.h"
}

namespace mpp {
namespace {

constexpr std::string_view kReplicated = "replicated";
constexpr std::string_view kDistributedByKey = "distributed_by_key";
constexpr std::string_view kDistributedBy = "distributed_by=";
constexpr std::string_view kOrderBy = "order_by=";

// 1-based; 0 if the column is not in that list.
struct ColumnPositions {
  int distributed_by = 0;
  int order_by = 0;
};

ColumnPositions parse_column_label(std::string_view label) {
  ColumnPositions positions;
  for (std::string_view word : absl::StrSplit(label, ' ', absl::SkipEmpty())) {
    int* position = absl::ConsumePrefix(&word, kDistributedBy) ? &positions.distributed_by
                    : absl::ConsumePrefix(&word, kOrderBy)     ? &positions.order_by
                                                               : nullptr;
    if (position == nullptr || !absl::SimpleAtoi(word, position) || *position < 1) {
      throw Error(sqlstate::kInvalidParameterValue,
                  fmt::format("\"{}\" is not a valid mpp label for a column", label), "",
                  "Use distributed_by=POSITION, order_by=POSITION, or both.");
    }
  }
  return positions;
}

std::string format_column_label(const PlacementLabels& labels, ColumnNumber column_number) {
  std::vector<std::string> words;
  const auto add_word = [&](std::string_view prefix, const std::vector<ColumnNumber>& columns) {
    const auto found = std::ranges::find(columns, column_number);
    if (found == columns.end()) return;
    words.push_back(fmt::format("{}{}", prefix, found - columns.begin() + 1));
  };
  add_word(kDistributedBy, labels.distribution_columns);
  add_word(kOrderBy, labels.order_by);
  return absl::StrJoin(words, " ");
}

std::string read_label(Oid relation_oid, int column_number) {
  const ObjectAddress address{RelationRelationId, relation_oid, column_number};
  char* text = call_postgres([&] { return GetSecurityLabel(&address, kLabelProvider); });
  if (text == nullptr) return "";
  std::string label = text;
  pfree(text);
  return label;
}

void write_label(Oid relation_oid, int column_number, const std::string& label) {
  if (label == read_label(relation_oid, column_number)) return;
  const ObjectAddress address{RelationRelationId, relation_oid, column_number};
  call_postgres(
      [&] { SetSecurityLabel(&address, kLabelProvider, label.empty() ? nullptr : label.c_str()); });
}

}  // namespace

PlacementLabels read_placement_labels(Oid relation_oid, int attribute_count) {
  const std::string table_label = read_label(relation_oid, 0);
  PlacementLabels labels{.is_replicated = table_label == kReplicated,
                         .is_derived_from_keys = table_label == kDistributedByKey};
  // A restore sets the labels one by one, so positions may have gaps.
  std::set<std::pair<int, ColumnNumber>> distributed_by;
  std::set<std::pair<int, ColumnNumber>> order_by;
  for (ColumnNumber column = 1; column <= attribute_count; ++column) {
    const ColumnPositions positions = parse_column_label(read_label(relation_oid, column));
    if (positions.distributed_by != 0) distributed_by.emplace(positions.distributed_by, column);
    if (positions.order_by != 0) order_by.emplace(positions.order_by, column);
  }
  for (const auto& entry : distributed_by) labels.distribution_columns.push_back(entry.second);
  for (const auto& entry : order_by) labels.order_by.push_back(entry.second);
  return labels;
}

void write_placement_labels(Relation relation, const PlacementLabels& labels) {
  const Oid relation_oid = RelationGetRelid(relation);
  write_label(relation_oid, 0,
              std::string(labels.is_replicated          ? kReplicated
                          : labels.is_derived_from_keys ? kDistributedByKey
                                                        : ""));
  for (ColumnNumber column = 1; column <= RelationGetNumberOfAttributes(relation); ++column) {
    write_label(relation_oid, column, format_column_label(labels, column));
  }
  call_postgres([&] { CacheInvalidateRelcache(relation); });
}

std::vector<std::string> parse_column_names(DefElem* definition, std::string_view option_name) {
  const char* text = call_postgres([&] { return defGetString(definition); });
  List* names = NIL;
  if (!call_postgres([&] { return SplitIdentifierString(pstrdup(text), ',', &names); }) ||
      names == NIL) {
    throw Error(sqlstate::kInvalidParameterValue,
                fmt::format("invalid value for option \"{}\": \"{}\"", option_name, text), "",
                "Give column names separated by commas.");
  }
  std::vector<std::string> column_names;
  for (int index = 0; index < list_length(names); ++index) {
    column_names.emplace_back(static_cast<const char*>(list_nth(names, index)));
  }
  return column_names;
}

void check_label_syntax(int column_number, std::string_view label) {
  if (column_number != 0) {
    parse_column_label(label);
  } else if (label != kReplicated && label != kDistributedByKey) {
    throw Error(sqlstate::kInvalidParameterValue,
                fmt::format("\"{}\" is not a valid mpp label for a table", label), "",
                "Use replicated or distributed_by_key.");
  }
}

}  // namespace mpp
