#include "coordinator/access/key_changes.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <roaring/roaring64map.hh>

#include "common/hash.h"
#include "coordinator/write/table_writer.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "miscadmin.h"
}

namespace mpp {
namespace {

constexpr size_t kMaxStoreBytes = size_t{16} << 20;
// More old keys are matched in several passes, each for a part of the hashes.
constexpr size_t kMaxPassKeyCount = 3'000'000;
// Bounds the memory of the search. A cycle that needs a further dependency is not found.
constexpr size_t kMaxDependencyCount = size_t{1} << 22;

enum StoredColumn { kHashColumn, kRowNumberColumn, kFirstKeyColumn };

int64_t read_integer(const Batch& batch, StoredColumn column, uint32_t row) {
  return batch.columns[column].get_values<int64_t>()[row];
}

// Returns the index of an edge on a cycle. `edges` is sorted.
std::optional<size_t> find_cycle(const std::vector<std::pair<int64_t, int64_t>>& edges) {
  roaring::Roaring64Map visited_vertices;
  roaring::Roaring64Map path_vertices;
  // For each vertex of the search's path, the edge that it follows next.
  std::vector<std::pair<int64_t, size_t>> path;
  const auto enter_vertex = [&](int64_t vertex) {
    if (!visited_vertices.addChecked(static_cast<uint64_t>(vertex))) return;
    path_vertices.add(static_cast<uint64_t>(vertex));
    path.emplace_back(
        vertex, std::ranges::lower_bound(edges, std::pair(vertex, INT64_MIN)) - edges.begin());
  };
  for (const auto& edge : edges) {
    for (enter_vertex(edge.first); !path.empty();) {
      const int64_t vertex = path.back().first;
      const size_t index = path.back().second++;
      if (index == edges.size() || edges[index].first != vertex) {
        path_vertices.remove(static_cast<uint64_t>(vertex));
        path.pop_back();
      } else if (path_vertices.contains(static_cast<uint64_t>(edges[index].second))) {
        return index;
      } else {
        enter_vertex(edges[index].second);
      }
    }
  }
  return std::nullopt;
}

}  // namespace

KeyChanges::KeyChanges() : store_(kMaxStoreBytes) {}

void KeyChanges::add_versions(const std::shared_ptr<const TableDescriptor>& table, VersionKind kind,
                              std::span<const ColumnNumber> column_numbers, const Batch& values,
                              std::span<const int64_t> row_numbers) {
  for (const UniqueKey& key : table->schema.unique_keys) {
    const auto is_missing = [&](ColumnNumber number) {
      return std::ranges::count(column_numbers, number) == 0;
    };
    if (std::ranges::any_of(key.columns, is_missing)) continue;
    Batch batch{.row_count = values.row_count};
    batch.columns = {make_flat_vector(TypeId::kInt64, values.row_count),
                     make_flat_vector(TypeId::kInt64, values.row_count)};
    for (const ColumnNumber number : key.columns) {
      const size_t index = std::ranges::find(column_numbers, number) - column_numbers.begin();
      // A cast between types with one representation leaves the vector's own type.
      batch.columns.emplace_back(flatten_vector(values.columns.at(index))).type_id =
          table->schema.columns[table->get_column_index(number)].type.id;
    }
    const auto key_columns = std::span(batch.columns).subspan(kFirstKeyColumn);
    const std::span hashes(batch.columns[kHashColumn].get_values<uint64_t>(), batch.row_count);
    hash_keys(key_columns, hashes);
    std::ranges::copy(row_numbers, batch.columns[kRowNumberColumn].get_values<int64_t>());
    std::vector<uint32_t> rows;
    for (uint32_t row = 0; row < batch.row_count; ++row) {
      hashes[row] ^= hash_integer(key.key_id);
      const auto is_null = [&](const Vector& column) {
        return column.nulls && column.nulls[row] != 0;
      };
      if (!key.are_nulls_distinct || std::ranges::none_of(key_columns, is_null))
        rows.push_back(row);
    }
    if (rows.empty()) continue;
    store_.add_batch(select_rows(batch, rows));
    batches_.push_back({table, key.key_id, kind});
    if (kind == VersionKind::kOld) old_key_count_ += rows.size();
  }
}

template <typename Visit>
void KeyChanges::visit_keys(VersionKind kind, Visit visit) const {
  for (size_t index = 0; index < batches_.size(); ++index) {
    Batch batch;
    if (batches_[index].kind != kind || !store_.read_batch(index, batch)) continue;
    call_postgres([] { CHECK_FOR_INTERRUPTS(); });
    for (Vector& column : batch.columns) column = flatten_vector(column);
    for (uint32_t row = 0; row < batch.row_count; ++row) visit(index, batch, row);
  }
}

std::vector<KeyChanges::Dependency> KeyChanges::list_dependencies() const {
  std::vector<Dependency> dependencies;
  const size_t pass_count = old_key_count_ / kMaxPassKeyCount + 1;
  for (size_t pass = 0; pass < pass_count && dependencies.size() < kMaxDependencyCount; ++pass) {
    absl::flat_hash_map<int64_t, int64_t> old_holders;
    const auto is_in_pass = [&](int64_t hash) {
      return static_cast<uint64_t>(hash) % pass_count == pass;
    };
    visit_keys(VersionKind::kOld, [&](size_t, const Batch& batch, uint32_t row) {
      if (const int64_t hash = read_integer(batch, kHashColumn, row); is_in_pass(hash))
        old_holders[hash] = read_integer(batch, kRowNumberColumn, row);
    });
    visit_keys(VersionKind::kNew, [&](size_t, const Batch& batch, uint32_t row) {
      const int64_t hash = read_integer(batch, kHashColumn, row);
      const auto holder = is_in_pass(hash) ? old_holders.find(hash) : old_holders.end();
      const int64_t row_number = read_integer(batch, kRowNumberColumn, row);
      if (holder != old_holders.end() && holder->second != row_number &&
          dependencies.size() < kMaxDependencyCount)
        dependencies.emplace_back(row_number, holder->second);
    });
  }
  std::ranges::sort(dependencies);
  return dependencies;
}

void KeyChanges::report_dependency(Dependency dependency) const {
  absl::flat_hash_set<int64_t> freed_hashes;
  visit_keys(VersionKind::kOld, [&](size_t, const Batch& batch, uint32_t row) {
    if (read_integer(batch, kRowNumberColumn, row) == dependency.second)
      freed_hashes.insert(read_integer(batch, kHashColumn, row));
  });
  visit_keys(VersionKind::kNew, [&](size_t index, const Batch& batch, uint32_t row) {
    if (read_integer(batch, kRowNumberColumn, row) != dependency.first ||
        !freed_hashes.contains(read_integer(batch, kHashColumn, row))) {
      return;
    }
    DuplicateKey key{batches_[index].key_id};
    for (const Vector& column : std::span(batch.columns).subspan(kFirstKeyColumn))
      key.key_values.push_back(column.get_value(row));
    report_duplicate_key(*batches_[index].table, key, DuplicateKeyAction::kReportViolation);
  });
}

void KeyChanges::refuse_cycle() const {
  if (old_key_count_ < 2) return;
  const std::vector<Dependency> dependencies = list_dependencies();
  if (const std::optional<size_t> index = find_cycle(dependencies))
    report_dependency(dependencies[*index]);
}

}  // namespace mpp
