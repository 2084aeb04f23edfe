#include "engine/store/key_directory_builder.h"

#include "common/log.h"

namespace mpp {

KeyDirectoryBuilder::KeyDirectoryBuilder(NodeStore& store,
                                         std::filesystem::path temporary_directory)
    : store_(store), temporary_directory_(std::move(temporary_directory)) {
  const NodeStore::Lock lock = store.acquire_lock();
  store.set_key_directory_handler([this](TableId table_id, std::vector<ColumnSchema> columns) {
    thread_.submit(
        [this, table_id, columns = std::move(columns)] { build_directory(table_id, columns); });
  });
}

void KeyDirectoryBuilder::build_directory(TableId table_id,
                                          const std::vector<ColumnSchema>& columns) {
  std::vector<KeyDirectory::Input> inputs;
  // Declared before the lock, so that its memory is released after it.
  std::shared_ptr<const KeyDirectory> previous;
  NodeStore::Lock lock = store_.acquire_lock();
  const Table* old_table = store_.find_table(table_id);
  if (old_table == nullptr) return;
  for (const auto& [segment_id, segment] : old_table->get_segments()) {
    inputs.push_back({segment_id, segment.stored->segment});
  }
  if (const auto& directories = old_table->get_key_directories()) {
    previous = find_key_directory(*directories, columns);
  }
  lock.unlock();
  std::shared_ptr<const KeyDirectory> directory;
  try {
    if (!inputs.empty()) {
      directory =
          std::make_shared<KeyDirectory>(columns, inputs, previous.get(), temporary_directory_);
    }
  } catch (...) {
    // Lookups go on without it, and ask again later.
    write_log(fmt::format("building a key directory of storage {} failed: {}", table_id.storage_id,
                          describe_current_exception().message));
  }
  lock.lock();
  if (Table* table = store_.find_table(table_id)) {
    table->set_key_directory(columns, std::move(directory));
  }
}

}  // namespace mpp
