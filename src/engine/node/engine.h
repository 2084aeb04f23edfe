#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "engine/commit_protocol.h"
#include "engine/query_manager.h"
#include "network/mesh.h"
#include "storage/durable_store.h"
#include "storage/files/scrubber.h"

namespace mpp {

struct EngineOptions {
  MeshOptions mesh;
  QueryManagerOptions queries;
  // Exists, and holds only segment files.
  std::filesystem::path segment_directory;
  // Exists, and holds only row id files. If it is empty, none are written.
  std::filesystem::path row_id_directory;
  // Exists, and holds only the files of key directories. If it is empty, they stay in memory.
  std::filesystem::path key_file_directory;
  // A statement that writes at least this many rows to the node writes a segment file.
  uint32_t segment_file_min_rows = 16384;
  // The decoded rows that all large merges hold. All loads together hold about three times as much.
  // See also get_max_segment_bytes().
  uint64_t write_buffer_bytes = uint64_t{128} << 20;
  // Inserts fail with kDiskFull when they would leave less than this free.
  uint64_t reserved_disk_bytes = uint64_t{256} << 20;
  ScrubOptions scrub;
  // Makes the main thread call run_main_thread_work() soon. Called from any thread.
  std::function<void()> wake_main_thread;
};

// Everything that a data node does, apart from PostgreSQL calls behind the two interfaces. All
// methods are for the main thread. The destructor stops and joins the other threads.
class Engine {
 public:
  // Recovers the state from `store`, then starts the threads and opens the port.
  static std::unique_ptr<Engine> create(EngineOptions options, DurableStore& store,
                                        PostgresEvaluator& postgres_evaluator);
  virtual ~Engine() = default;

  // Applies queued writes and votes with one group commit. Returns the longest time that the caller
  // may sleep unless it is woken. If it throws, the process must exit and recover.
  virtual std::chrono::milliseconds run_main_thread_work() = 0;
  [[nodiscard]] virtual std::vector<UndecidedTransaction> get_undecided_transactions() const = 0;
  // Returns the last SynchronizeNode::superuser_password that has arrived since the previous call.
  virtual std::optional<std::string> take_superuser_password() = 0;
};

}  // namespace mpp
