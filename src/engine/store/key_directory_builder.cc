#include "engine/store/key_directory_builder.h"

#include <xxhash.h>

#include <map>

#include "common/log.h"
#include "common/serialization.h"
#include "storage/key_hash_table.h"

namespace mpp {
namespace {

KeyDirectory::Input describe_input(SegmentId segment_id, const StoredSegment& stored,
                                   ColumnNumber first_column) {
  const SegmentMetadata& metadata = stored.metadata;
  // No two files of a node ever have the same name.
  const std::string& name = metadata.file_name;
  return {.segment_id = segment_id,
          .segment = stored.segment,
          .row_count = metadata.row_count,
          .bounds = get_bounds(metadata.column_bounds, first_column),
          .durable_id = name.empty() ? 0 : XXH3_64bits(name.data(), name.size())};
}

}  // namespace

KeyDirectoryBuilder::KeyDirectoryBuilder(NodeStore& store, SegmentFiles& files,
                                         std::filesystem::path directory)
    : store_(store), files_(files), directory_(std::move(directory)) {
  const NodeStore::Lock lock = store.acquire_lock();
  store.set_key_directory_handler([this](TableId table_id, std::vector<ColumnSchema> columns) {
    thread_.submit(
        [this, table_id, columns = std::move(columns)] { build_directory(table_id, columns); });
  });
  if (!directory_.empty()) thread_.submit([this] { recover_directories(); });
}

// A hash table that no directory adopts removes its file when it is destroyed.
void KeyDirectoryBuilder::recover_directories() {
  std::map<std::string, HashTables> tables_by_owner;
  std::error_code ignored_error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, ignored_error)) {
    try {
      const auto table = std::make_shared<const KeyHashTable>(entry.path());
      tables_by_owner[serialize(KeyDirectory::read_owner(*table))].push_back(table);
    } catch (...) {
      write_log("a key directory will be rebuilt: " + describe_current_exception().message);
    }
  }
  for (const auto& [serialized_owner, tables] : tables_by_owner) {
    const KeyDirectoryOwner owner = KeyDirectory::read_owner(*tables.front());
    NodeStore::Lock lock = store_.acquire_lock();
    const std::vector<TableId> table_ids = store_.list_table_ids({&owner.storage_id, 1});
    lock.unlock();
    for (const TableId table_id : table_ids) {
      if (table_id.replica.shard_id == owner.shard_id)
        build_directory(table_id, owner.columns, tables);
    }
  }
}

void KeyDirectoryBuilder::build_directory(TableId table_id,
                                          const std::vector<ColumnSchema>& columns,
                                          HashTables recovered_tables) {
  // Declared before the lock, so that their memory and files are released after it.
  std::vector<KeyDirectory::Input> inputs;
  std::shared_ptr<const KeyDirectory> previous;
  std::shared_ptr<const KeyDirectory> directory;
  NodeStore::Lock lock = store_.acquire_lock();
  const Table* old_table = store_.find_table(table_id);
  if (old_table == nullptr) return;
  for (const auto& [segment_id, segment] : old_table->get_segments()) {
    inputs.push_back(describe_input(segment_id, *segment.stored, columns.front().column_number));
  }
  previous = find_key_directory(old_table->get_key_directories().get(), columns);
  lock.unlock();
  KeyDirectory::BuildOptions options{previous.get(), std::move(recovered_tables)};
  if (!directory_.empty()) {
    options.allocate_path = [&](uint64_t byte_count) {
      files_.check_free_space(byte_count);
      return (directory_ / files_.make_file_name(table_id.storage_id)).replace_extension(".keys");
    };
  }
  try {
    if (!inputs.empty()) {
      directory = std::make_shared<KeyDirectory>(
          KeyDirectoryOwner{table_id.storage_id, table_id.replica.shard_id, columns}, inputs,
          options);
    }
  } catch (...) {
    // Lookups go on without it, and ask again later.
    write_log(fmt::format("building a key directory of storage {} failed: {}", table_id.storage_id,
                          describe_current_exception().message));
  }
  lock.lock();
  if (Table* table = store_.find_table(table_id)) table->set_key_directory(columns, directory);
}

}  // namespace mpp
