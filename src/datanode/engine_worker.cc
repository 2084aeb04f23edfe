// The background worker that holds the engine.

#include <malloc.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "common/allocation_failure.h"
#include "common/backup_and_standby.h"
#include "common/file_limit.h"
#include "common/memory_headroom.h"
#include "common/memory_pool.h"
#include "common/thread.h"
#include "datanode/engine_status.h"
#include "datanode/evaluator_pool.h"
#include "datanode/heap_store.h"
#include "datanode/superuser_password.h"
#include "datanode/worker.h"
#include "engine/node/engine.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "pgstat.h"
#include "postmaster/interrupt.h"
#include "storage/fd.h"
#include "storage/ipc.h"
#include "storage/latch.h"
}
#include "storage/io/segment_cache.h"
#include "storage/table/roaring_allocation.h"

namespace mpp {
namespace {

constexpr std::chrono::milliseconds kStatisticsInterval{1000};
// The intervals at which the segment cache is resized to leave room for other memory: while it is
// full, and otherwise.
constexpr std::chrono::milliseconds kFullCacheResizeInterval{10};
constexpr std::chrono::milliseconds kCacheResizeInterval{100};

// Exits without running static destructors, which would destroy objects that the engine's threads
// still use. Joining those threads first could deadlock, because a FATAL error can occur while the
// main thread holds one of their mutexes. The engine needs no orderly stop, since it recovers from
// its durable state.
void exit_without_destructors(int exit_code, Datum /*argument*/) { _exit(exit_code); }

constexpr char kRowIdDirectory[] = "mpp_row_ids";
// Its files can be rebuilt, and base backups skip names with this prefix.
constexpr char kKeyFileDirectory[] = "pgsql_tmp_mpp_keys";

void prepare_directories() {
  std::filesystem::remove_all(kTemporaryDirectory);
  std::filesystem::create_directory(kTemporaryDirectory);
  std::filesystem::create_directory(kSegmentDirectory);
  std::filesystem::create_directory(kRowIdDirectory);
  std::filesystem::create_directory(kKeyFileDirectory);
  call_postgres([] { fsync_fname(".", true); });
}

EngineOptions make_engine_options() {
  const auto spill_directory = std::filesystem::path(kTemporaryDirectory) / "spill";
  std::filesystem::create_directory(spill_directory);
  return {.mesh = load_mesh_options(),
          .queries = {.thread_count = get_executor_thread_count(),
                      .memory_limit_bytes = get_memory_limit_bytes(),
                      .spill_directory = spill_directory,
                      .streams = get_stream_options(),
                      .is_join_cache_enabled = is_join_cache_enabled(),
                      .row_group_filter_scan_count = get_row_group_filter_scan_count()},
          .segment_directory = kSegmentDirectory,
          .row_id_directory = kRowIdDirectory,
          .key_file_directory = kKeyFileDirectory,
          .segment_file_min_rows = get_segment_file_min_rows(),
          .write_buffer_bytes = get_write_buffer_bytes(),
          .reserved_disk_bytes = get_reserved_disk_bytes(),
          .scrub = {.bytes_per_second = get_scrub_bytes_per_second(), .pause = get_scrub_pause()},
          .wake_main_thread = [latch = MyLatch] { SetLatch(latch); }};
}

// Returns enough bytes for the hash tables of the queries that run at one time.
size_t get_max_block_cache_bytes() {
  constexpr size_t kBytesPerThread = 256 << 20;
  return kBytesPerThread * std::max<size_t>(get_executor_thread_count(), 4);
}

// A fresh page costs a fault and zeroing, and on a virtual machine a fault in the hypervisor too.
// Once the segment cache is full, memory saves more time by holding segments, and each of
// malloc()'s arenas would retain its own.
void retain_freed_memory(bool is_cache_full) {
  constexpr size_t kMaxMmapThreshold = 32 << 20;
  const size_t limit_bytes = get_memory_limit_bytes();
  set_block_cache_limit(
      std::min(limit_bytes / (is_cache_full ? 16 : 4), get_max_block_cache_bytes()));
  const auto heap_bytes =
      static_cast<int>(std::min(limit_bytes / (is_cache_full ? 256 : 16), kMaxMmapThreshold));
  mallopt(M_MMAP_THRESHOLD, heap_bytes);
  mallopt(M_TRIM_THRESHOLD, 2 * heap_bytes);
  mallopt(M_TOP_PAD, 2 * heap_bytes);
}

// Batches and hash tables in ordinary pages exceed the TLB, whose misses are slow on a virtual
// machine.
void use_huge_pages() {
  // A node with less memory cannot spare pages that stay resident.
  constexpr size_t kMinArenaBytes = 64 << 20;
  const size_t byte_count = std::min(get_memory_limit_bytes() / 8, get_max_block_cache_bytes() / 2);
  if (byte_count >= kMinArenaBytes) create_block_arena(byte_count);
}

// Returns the resident anonymous bytes of this process.
size_t measure_resident_bytes() {
  size_t page_count = 0;
  size_t resident_page_count = 0;
  size_t file_page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> resident_page_count >> file_page_count;
  return (resident_page_count - file_page_count) * getpagesize();
}

// Sizes the segment cache to mpp.resident_memory_target less the rest of the process's memory. It
// uses the kernel's resident size, which also covers what no budget counts, such as merges and
// fragmentation.
void resize_segment_cache() {
  const size_t limit_bytes = get_resident_memory_target_bytes() + get_segment_cache_usage();
  adjust_segment_cache_capacity(limit_bytes - std::min(limit_bytes - 1, measure_resident_bytes()));
}

// Has its own thread, because the main thread waits for the disk.
[[noreturn]] void run_cache_resizer() {
  bool is_cache_full = false;
  while (true) {
    if (does_segment_cache_replace_page_cache() != is_cache_full) {
      is_cache_full = !is_cache_full;
      retain_freed_memory(is_cache_full);
    }
    try {
      resize_segment_cache();
    } catch (const std::bad_alloc&) {
      // The capacity stays as it is until the next round.
    }
    std::this_thread::sleep_for(is_segment_cache_full() ? kFullCacheResizeInterval
                                                        : kCacheResizeInterval);
  }
}

// malloc() keeps free blocks in the middle of its heaps, where large arrays cannot reuse them.
void release_excess_memory() {
  if (measure_resident_bytes() >
      std::max(get_memory_limit_bytes(),
               get_segment_cache_usage() + get_memory_limit_bytes() / 2)) {
    malloc_trim(0);
  }
}

void run_engine() {
  // The engine's descriptors bypass PostgreSQL's accounting. If they exhausted the limit,
  // PostgreSQL would PANIC when it opens the next WAL file.
  raise_file_limit();
  install_new_handler();
  enable_memory_headroom_checks();
  install_roaring_allocator();
  prepare_directories();
  // Never destroyed; see exit_without_destructors().
  DurableStore& store = *open_heap_store().release();
  set_block_pool_thread_count(get_executor_thread_count());
  retain_freed_memory(false);
  use_huge_pages();
  const EngineOptions options = make_engine_options();
  // Nodes that share a machine have consecutive indexes.
  set_home_cores(options.mesh.node_index * options.queries.thread_count,
                 options.queries.thread_count);
  Engine& engine = *Engine::create(options, store, *new EvaluatorPool).release();
  request_short_time_slice();
  auto next_report_time = std::chrono::steady_clock::now();
  if (get_resident_memory_target_bytes() > 0) start_thread("mpp-cache", run_cache_resizer).detach();
  while (!ShutdownRequestPending) {
    if (const auto verifier = engine.take_superuser_password()) store_superuser_password(*verifier);
    const std::chrono::milliseconds timeout = engine.run_main_thread_work();
    answer_status_requests(engine);
    const auto now = std::chrono::steady_clock::now();
    // Autovacuum learns of the record table's dead rows only from these reports.
    if (now >= next_report_time) {
      call_postgres([] { pgstat_report_stat(true); });
      release_excess_memory();
      next_report_time = now + kStatisticsInterval;
    }
    if (!ShutdownRequestPending) wait_for_event(std::min(timeout, kStatisticsInterval));
  }
}

}  // namespace
}  // namespace mpp

extern "C" PGDLLEXPORT void mpp_run_engine_worker(Datum /*argument*/) {
  pqsignal(SIGTERM, SignalHandlerForShutdownRequest);
  // A cancelled PostgreSQL call would leave the durable state unknown.
  pqsignal(SIGINT, SIG_IGN);
  mpp::connect_worker();
  on_proc_exit(mpp::exit_without_destructors, 0);
  mpp::call_cpp(mpp::run_engine);
  // The postmaster does not restart a worker that exits with 0.
  proc_exit(1);
}
