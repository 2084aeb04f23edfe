#pragma once

#include <filesystem>
#include <vector>

#include "common/worker_pool.h"
#include "storage/table/node_store.h"

namespace mpp {

// Builds and extends key directories in the background, when the store asks for that.
class KeyDirectoryBuilder {
 public:
  KeyDirectoryBuilder(NodeStore& store, std::filesystem::path temporary_directory);

  // Waits for the running build. No other starts.
  void stop() { thread_.stop(); }

 private:
  void build_directory(TableId table_id, const std::vector<ColumnSchema>& columns);

  NodeStore& store_;
  const std::filesystem::path temporary_directory_;
  WorkerPool thread_{"mpp-keys", 1};
};

}  // namespace mpp
