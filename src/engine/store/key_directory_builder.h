#pragma once

#include <filesystem>
#include <vector>

#include "common/worker_pool.h"
#include "storage/table/node_store.h"

namespace mpp {

// Builds and extends key directories in the background, when the store asks for that. At the start,
// it recovers them from the files of the previous process.
class KeyDirectoryBuilder {
 public:
  // `directory` exists and holds only such files. If it is empty, nothing is stored.
  KeyDirectoryBuilder(NodeStore& store, SegmentFiles& files, std::filesystem::path directory);

  // Waits for the running build. No other starts.
  void stop() { thread_.stop(); }

 private:
  using HashTables = std::vector<std::shared_ptr<const KeyHashTable>>;

  void recover_directories();
  void build_directory(TableId table_id, const std::vector<ColumnSchema>& columns,
                       HashTables recovered_tables = {});

  NodeStore& store_;
  SegmentFiles& files_;
  const std::filesystem::path directory_;
  WorkerPool thread_{"mpp-keys", 1};
};

}  // namespace mpp
