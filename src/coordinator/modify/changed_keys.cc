#include "coordinator/modify/changed_keys.h"

#include <map>

#include "coordinator/load/partitions.h"
#include "execution/row_claim.h"
#include "postgres/postgres_objects.h"

namespace mpp {

ChangedKeys::ChangedKeys(Relation target, const ChangeLayout& layout) : target_oid_(target->rd_id) {
  foreach_int(number, layout.key_columns) key_columns_.push_back(static_cast<ColumnNumber>(number));
}

std::span<const Vector> ChangedKeys::add_changed_rows(const Batch& rows) {
  if (key_columns_.empty()) return rows.columns;
  add_versions(rows, VersionKind::kOld);
  add_versions(rows, VersionKind::kNew);
  row_count_ += rows.row_count;
  return std::span(rows.columns).subspan(kChangedKeyColumnCount + 2 * key_columns_.size());
}

void ChangedKeys::add_versions(const Batch& rows, VersionKind kind) {
  const bool is_new = kind == VersionKind::kNew;
  const Vector outcomes = flatten_vector(rows.columns[kChangedOutcome]);
  const Vector oids =
      flatten_vector(rows.columns[is_new ? kChangedNewRelation : kChangedOldRelation]);
  std::map<Oid, std::vector<uint32_t>> relation_rows;
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    if (static_cast<RowAction>(outcomes.get_values<int64_t>()[row]) == RowAction::kUpdate)
      relation_rows[static_cast<Oid>(oids.get_values<int64_t>()[row])].push_back(row);
  }
  const auto columns = std::span(rows.columns)
                           .subspan(kChangedKeyColumnCount + (is_new ? key_columns_.size() : 0),
                                    key_columns_.size());
  for (const auto& [relation_oid, indexes] : relation_rows) {
    std::vector<ColumnNumber> numbers;
    Batch values{.row_count = static_cast<uint32_t>(indexes.size())};
    for (size_t index = 0; index < columns.size(); ++index) {
      numbers.push_back(map_column(target_oid_, key_columns_[index], relation_oid));
      values.columns.push_back(select_rows(columns[index], indexes));
    }
    std::vector<int64_t> row_numbers;
    for (const uint32_t row : indexes) row_numbers.push_back(row_count_ + row);
    changes_.add_versions(describe_table(OpenRelation(relation_oid).get()), kind, numbers, values,
                          row_numbers);
  }
}

}  // namespace mpp
