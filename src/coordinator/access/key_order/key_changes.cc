#include "coordinator/access/key_order/key_changes.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>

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
constexpr size_t kMaxPassKeyCount = 1'750'000;
// Bounds the memory of the search. A cycle that needs a further dependency is not found.
constexpr size_t kMaxDependencyCount = size_t{1} << 22;

constexpr std::string_view kInsufficientResourcesClass = "53";

enum StoredColumn { kHashColumn, kRowNumberColumn, kFirstKeyColumn };

Int128 read_hash(const Batch& batch, uint32_t row) {
  return batch.columns[kHashColumn].get_values<Int128>()[row];
}

int64_t read_row_number(const Batch& batch, uint32_t row) {
  return batch.columns[kRowNumberColumn].get_values<int64_t>()[row];
}

// The hashes stand for the keys, so they have 128 bits and cover an unambiguous encoding.
void compute_hashes(uint32_t key_id, std::span<const Vector> key_columns,
                    std::span<Int128> hashes) {
  std::vector<Vector> columns;
  for (const Vector& column : key_columns)
    columns.push_back(flatten_vector(normalize_keys(column)));
  std::string bytes;
  const auto append_bytes = [&](const auto& value) {
    bytes.append(reinterpret_cast<const char*>(&value), sizeof value);
  };
  for (uint32_t row = 0; row < hashes.size(); ++row) {
    bytes.clear();
    append_bytes(key_id);
    for (const Vector& column : columns) {
      const bool is_null = column.nulls && column.nulls[row] != 0;
      append_bytes(is_null);
      if (is_null) continue;
      visit_physical_type(column.physical_type, [&]<typename T>() {
        const T& value = column.get_values<T>()[row];
        if constexpr (std::is_same_v<T, std::string_view>) {
          append_bytes(value.size());
          bytes += value;
        } else {
          append_bytes(value);
        }
      });
    }
    hashes[row] = std::bit_cast<Int128>(XXH3_128bits(bytes.data(), bytes.size()));
  }
}

}  // namespace

KeyChanges::KeyChanges() : store_(kMaxStoreBytes) {}

void KeyChanges::add_versions(const std::shared_ptr<const TableDescriptor>& table, VersionKind kind,
                              std::span<const ColumnNumber> column_numbers, const Batch& values,
                              std::span<const int64_t> row_numbers) {
  if (spill_error_) return;
  for (const UniqueKey& key : table->schema.unique_keys) {
    const auto is_missing = [&](ColumnNumber number) {
      return std::ranges::count(column_numbers, number) == 0;
    };
    if (std::ranges::any_of(key.columns, is_missing)) continue;
    Batch batch{.row_count = values.row_count};
    batch.columns = {make_flat_vector(TypeId::kUuid, values.row_count),
                     make_flat_vector(TypeId::kInt64, values.row_count)};
    for (const ColumnNumber number : key.columns) {
      const size_t index = std::ranges::find(column_numbers, number) - column_numbers.begin();
      // A cast between types with one representation leaves the vector's own type.
      batch.columns.emplace_back(flatten_vector(values.columns.at(index))).type_id =
          table->schema.columns[table->get_column_index(number)].type.id;
    }
    const auto key_columns = std::span(batch.columns).subspan(kFirstKeyColumn);
    compute_hashes(key.key_id, key_columns,
                   {batch.columns[kHashColumn].get_values<Int128>(), batch.row_count});
    std::ranges::copy(row_numbers, batch.columns[kRowNumberColumn].get_values<int64_t>());
    std::vector<uint32_t> rows;
    for (uint32_t row = 0; row < batch.row_count; ++row) {
      const auto is_null = [&](const Vector& column) {
        return column.nulls && column.nulls[row] != 0;
      };
      if (!key.are_nulls_distinct || std::ranges::none_of(key_columns, is_null))
        rows.push_back(row);
    }
    if (rows.empty()) continue;
    try {
      store_.add_batch(select_rows(batch, rows));
    } catch (const Error& error) {
      if (!error.get_info().sqlstate.starts_with(kInsufficientResourcesClass)) throw;
      spill_error_.emplace(error.get_info());
      return;
    }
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

std::vector<Dependency> KeyChanges::list_dependencies(bool has_only_wrong_order) const {
  std::vector<Dependency> dependencies;
  const size_t pass_count = old_key_count_ / kMaxPassKeyCount + 1;
  for (size_t pass = 0; pass < pass_count && dependencies.size() < kMaxDependencyCount; ++pass) {
    absl::flat_hash_map<Int128, int64_t> old_holders;
    const auto is_in_pass = [&](Int128 hash) {
      return static_cast<uint64_t>(hash) % pass_count == pass;
    };
    visit_keys(VersionKind::kOld, [&](size_t, const Batch& batch, uint32_t row) {
      if (const Int128 hash = read_hash(batch, row); is_in_pass(hash))
        old_holders.try_emplace(hash, read_row_number(batch, row));
    });
    visit_keys(VersionKind::kNew, [&](size_t, const Batch& batch, uint32_t row) {
      const Int128 hash = read_hash(batch, row);
      const auto holder = is_in_pass(hash) ? old_holders.find(hash) : old_holders.end();
      const int64_t row_number = read_row_number(batch, row);
      if (holder != old_holders.end() &&
          (has_only_wrong_order ? holder->second > row_number : holder->second != row_number) &&
          dependencies.size() < kMaxDependencyCount)
        dependencies.emplace_back(row_number, holder->second);
    });
  }
  std::ranges::sort(dependencies);
  return dependencies;
}

void KeyChanges::report_dependency(Dependency dependency) const {
  absl::flat_hash_set<Int128> freed_hashes;
  visit_keys(VersionKind::kOld, [&](size_t, const Batch& batch, uint32_t row) {
    if (read_row_number(batch, row) == dependency.second)
      freed_hashes.insert(read_hash(batch, row));
  });
  visit_keys(VersionKind::kNew, [&](size_t index, const Batch& batch, uint32_t row) {
    if (read_row_number(batch, row) != dependency.first ||
        !freed_hashes.contains(read_hash(batch, row))) {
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
  if (const std::optional<Dependency> dependency =
          DependencyGraph(list_dependencies()).find_cycle())
    report_dependency(*dependency);
}

void KeyChanges::refuse_wrong_order() const {
  if (spill_error_) throw Error(spill_error_->get_info());
  const std::vector<Dependency> dependencies = list_dependencies(true);
  if (!dependencies.empty()) report_dependency(dependencies.front());
}

}  // namespace mpp
