#include "execution/join/join_table_cache.h"

#include <random>

#include "common/hash.h"
#include "common/serialization.h"
#include "execution/join/definition_writer.h"
#include "storage/table/segment_builder.h"

namespace mpp {
namespace {

// A larger cache accepts a table with one row for each kCacheBytesPerRow of its limit.
constexpr size_t kMaxDimensionRowCount = size_t{4} << 20;
constexpr size_t kCacheBytesPerRow = 160;
constexpr size_t kEntryOverheadBytes = 4096;
// Hashing this many row ids takes a few milliseconds of an executor thread.
constexpr size_t kMaxFingerprintedRowCount = size_t{1} << 20;
constexpr size_t kMaxFingerprintCount = 1 << 14;
constexpr size_t kMaxVersionCount = 2;

// Row ids name immutable row versions, and are the same on all replicas of a shard. After a fence
// they can name other rows, so the definition of a key with a fingerprint includes the fence.
uint64_t hash_row_ids(const ShardSnapshot& shard) {
  uint64_t sum = 0;
  shard.segments.visit_all_segments([&](const VisibleSegment& visible, BoundsList) {
    if (!visible.segment) return;
    const Vector row_ids =
        flatten_vector(visible.segment->read_column(get_hidden_column(kRowIdColumn)));
    const auto hash_row = [&](uint32_t position) {
      return hash_integer(
          make_row_locator(visible.shard_id, row_ids.get_values<RowId>()[position]));
    };
    for (uint32_t position = 0; position < row_ids.row_count; ++position) sum += hash_row(position);
    if (!visible.deleted_positions) return;
    for (const uint32_t position : *visible.deleted_positions) sum -= hash_row(position);
  });
  return sum;
}

// Hashes the content id together with a random number of this process. Content ids repeat on other
// nodes and after a restart, but the result does not.
uint64_t hash_content_id(uint64_t content_id) {
  static const uint64_t process_nonce = [] {
    std::random_device device;
    return std::uniform_int_distribution<uint64_t>()(device);
  }();
  return hash_integer(process_nonce + content_id);
}

}  // namespace

uint64_t JoinTableCache::get_fingerprint(const TableSnapshot& table) {
  const bool is_small = table.get_totals().row_count <= kMaxFingerprintedRowCount;
  uint64_t sum = 0;
  for (const ShardSnapshot& shard : table.shards) {
    MutexLock lock(mutex_);
    if (!fingerprints_by_content_id_.contains(shard.content_id)) {
      lock.unlock();
      const uint64_t fingerprint =
          is_small ? hash_row_ids(shard) : hash_content_id(shard.content_id);
      lock.lock();
      if (fingerprints_by_content_id_.size() >= kMaxFingerprintCount)
        fingerprints_by_content_id_.clear();
      fingerprints_by_content_id_[shard.content_id] = fingerprint;
    }
    sum += fingerprints_by_content_id_.at(shard.content_id);
  }
  return 2 * sum + 1;
}

std::optional<JoinTableCache::Key> JoinTableCache::make_key(const PlanNode& build_node,
                                                            const JoinLayout& layout,
                                                            const QueryEnvironment& environment) {
  Key key;
  DefinitionWriter writer(key.definition);
  const ScanOperator* scan = writer.write_subtree(build_node);
  if (scan == nullptr || layout.join.right_keys.empty()) return std::nullopt;
  const auto table = environment.tables.find(scan->get_capture_key());
  if (table == environment.tables.end() || table->second->content_id == 0) return std::nullopt;
  const size_t max_row_count = std::max(
      kMaxDimensionRowCount, environment.join_table_cache->limit_bytes_ / kCacheBytesPerRow);
  if (table->second->get_totals().row_count > max_row_count) return std::nullopt;
  for (const ShardSnapshot& shard : table->second->shards)
    key.content_id += hash_content_id(shard.content_id);
  std::vector<ShardId> shard_ids;
  for (const VisibleSegment& visible : table->second->list_segments()) {
    if (shard_ids.empty() || shard_ids.back() != visible.shard_id)
      shard_ids.push_back(visible.shard_id);
  }
  ByteWriter(key.definition).write(std::tie(shard_ids, layout.build, environment.settings));
  for (const ColumnId column_id : layout.build_columns) writer.write_column(column_id);
  return key;
}

bool JoinTableCache::is_cacheable(const PlanNode& build_node) {
  std::string definition;
  return DefinitionWriter(definition).write_subtree(build_node) != nullptr;
}

uint64_t JoinTableCache::find_fingerprint(const ScanOperator& scan,
                                          const QueryEnvironment& environment) {
  const auto table = environment.tables.find(scan.get_capture_key());
  if (table == environment.tables.end() || environment.join_table_cache == nullptr ||
      std::ranges::count(table->second->shards, 0, &ShardSnapshot::content_id) > 0) {
    return 0;
  }
  return environment.join_table_cache->get_fingerprint(*table->second);
}

JoinTableCache::Key JoinTableCache::make_filter_key(const PlanNode& build_node, ColumnId column_id,
                                                    bool are_keys_partitioned,
                                                    const QueryEnvironment& environment) {
  // The definition of a table starts with an operator index instead.
  Key key{.definition = "filter"};
  DefinitionWriter writer(key.definition);
  key.content_id = find_fingerprint(*writer.write_subtree(build_node), environment);
  writer.write_column(column_id);
  ByteWriter(key.definition)
      .write(std::tie(are_keys_partitioned, environment.settings, environment.fence_gxid));
  return key;
}

JoinTableCache::Key JoinTableCache::make_broadcast_key(const PlanNode& build_node,
                                                       const JoinLayout& layout,
                                                       const QueryEnvironment& environment) {
  Key key{.definition = "broadcast"};
  DefinitionWriter writer(key.definition);
  key.content_id = find_fingerprint(*writer.write_subtree(build_node), environment);
  ByteWriter(key.definition).write(std::tie(layout.build, environment.fence_gxid));
  for (const ColumnId column_id : layout.build_columns) writer.write_column(column_id);
  return key;
}

std::optional<JoinTableCache::Version> JoinTableCache::find_version(const Key& key) {
  const MutexLock lock(mutex_);
  const auto position = entries_by_definition_.find(key.definition);
  if (position == entries_by_definition_.end()) return std::nullopt;
  auto& versions = position->second;
  const auto entry =
      std::ranges::find(versions, key.content_id, [](auto each) { return each->key.content_id; });
  if (entry == versions.end()) return std::nullopt;
  entries_.splice(entries_.begin(), entries_, *entry);
  std::rotate(versions.begin(), entry, entry + 1);
  return Version{key.content_id, entries_.front().table, entries_.front().filter};
}

std::vector<JoinTableCache::Version> JoinTableCache::list_versions(std::string_view definition) {
  const MutexLock lock(mutex_);
  const auto position = entries_by_definition_.find(definition);
  if (position == entries_by_definition_.end()) return {};
  std::vector<Version> versions;
  for (const auto entry : position->second)
    versions.push_back({entry->key.content_id, entry->table, entry->filter});
  return versions;
}

std::shared_ptr<const JoinTable> JoinTableCache::find_table(const Key& key) {
  return find_version(key).value_or(Version()).table;
}

bool JoinTableCache::may_accept_table(const Key& key) {
  const std::optional<Version> version = find_version(key);
  return limit_bytes_ > 0 && (!version || version->table);
}

void JoinTableCache::add_table(Key key, std::shared_ptr<const JoinTable> table) {
  const size_t byte_count = table->get_byte_count();
  if (!table->get_index(JoinTable::kKeys).is_unique() || byte_count > limit_bytes_ / 4) {
    return add_entry({std::move(key)});
  }
  add_entry({std::move(key), std::move(table), nullptr, byte_count});
}

void JoinTableCache::add_filter(Key key, std::shared_ptr<const KeyFilter> filter) {
  const size_t byte_count = filter->get_byte_count();
  add_entry({std::move(key), nullptr, std::move(filter), byte_count});
}

void JoinTableCache::add_entry(Entry new_entry) {
  const Key& key = new_entry.key;
  const size_t byte_count = new_entry.byte_count += key.definition.size() + kEntryOverheadBytes;
  if (byte_count > limit_bytes_ / 4) return;
  // Destroyed after the lock is released.
  std::list<Entry> removed_entries;
  const auto remove_entry = [&](std::list<Entry>::iterator entry) MPP_REQUIRES(mutex_) {
    byte_count_ -= entry->byte_count;
    const auto versions = entries_by_definition_.find(entry->key.definition);
    std::erase(versions->second, entry);
    if (versions->second.empty()) entries_by_definition_.erase(versions);
    removed_entries.splice(removed_entries.end(), entries_, entry);
  };
  const MutexLock lock(mutex_);
  const auto position = entries_by_definition_.find(key.definition);
  if (position != entries_by_definition_.end()) {
    const auto has_content = [&](auto entry) { return entry->key.content_id == key.content_id; };
    if (const auto entry = std::ranges::find_if(position->second, has_content);
        entry != position->second.end()) {
      remove_entry(*entry);
    } else if (position->second.size() == kMaxVersionCount) {
      remove_entry(position->second.back());
    }
  }
  while (byte_count_ + byte_count > limit_bytes_) remove_entry(std::prev(entries_.end()));
  entries_.push_front(std::move(new_entry));
  auto& versions = entries_by_definition_[entries_.front().key.definition];
  versions.insert(versions.begin(), entries_.begin());
  byte_count_ += byte_count;
}

}  // namespace mpp
