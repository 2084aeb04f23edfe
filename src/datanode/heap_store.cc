#include "datanode/heap_store.h"

#include <algorithm>
#include <array>
#include <filesystem>

#include "common/backup_and_standby.h"
#include "common/log.h"
#include "datanode/record_table.h"
#include "datanode/worker.h"

extern "C" {
#include "access/xact.h"
#include "access/xlog.h"
#include "miscadmin.h"
#include "storage/lock.h"
}

namespace mpp {
namespace {

// A damaged page, a damaged index of the TOAST table, a missing file and a read error.
constexpr std::string_view kDamageErrorCodes[] = {sqlstate::kDataCorrupted, "XX002", "58P01",
                                                  sqlstate::kIoError};

// Throws `error` unless it shows damage.
void report_damage(const RecordTable& table, const Error& error) {
  if (std::ranges::count(kDamageErrorCodes, error.get_info().sqlstate) == 0) throw error;
  write_log(fmt::format("table {} is corrupt: {}", table.get_qualified_name(), error.what()));
}

// Runs `function` in a transaction. Returns false if that fails for damage to `table`.
bool try_use_table(const RecordTable& table, absl::FunctionRef<void()> function) {
  try {
    run_in_transaction(function);
    return true;
  } catch (const Error& error) {
    report_damage(table, error);
    return false;
  }
}

// Each transaction changes two tables in the same way, because a damaged page does not tell which
// records it held, and a missing record could change the rows of any table.
//
// If both are damaged, the store is presented as an empty one. The coordinator activates a node
// with an empty or old disk only once it lists no replica there, and no table is replaced before
// the first change, which follows the activation.
class HeapStore final : public DurableStore {
 public:
  HeapStore() {
    const bool is_restored = std::filesystem::exists(kRestoredRecordsFileName);
    run_in_transaction([&] {
      if (tables_[0].create_if_absent() && is_restored)
        tables_[0].load_file(kRestoredRecordsFileName);
      tables_[1].create_if_absent();
      call_postgres([] {
        // Rows that an earlier engine committed without a flush are visible to this one. Flushing
        // a new record makes them durable before anything is reported.
        GetCurrentTransactionId();
        ForceSyncCommit();
      });
    });
    if (is_restored) std::filesystem::remove(kRestoredRecordsFileName);
  }

  void load_records(const std::function<void(uint64_t, std::string_view)>& visit) override {
    generation_ = verify_tables();
    flush();
    if (generation_ == 0 && std::ranges::count(states_, TableState::kOutdated) > 0)
      write_log("no intact table has records, so this node presents an empty disk");
    if (const auto index = find_current_table())
      run_in_transaction([&] { tables_[*index].visit_records(visit); });
  }

  void apply_changes(std::span<const RecordChange> changes) override {
    if (changes.empty()) return;
    // Each table may fail once.
    for (size_t failure_count = 0;; ++failure_count) {
      repair_tables();
      size_t index = 0;
      try {
        run_in_transaction([&] {
          for (; index < tables_.size(); ++index) tables_[index].apply_changes(changes);
        });
        break;
      } catch (const Error& error) {
        if (index == tables_.size() || failure_count == tables_.size()) throw;
        report_damage(tables_[index], error);
        // The engine has acted on the records of `generation_`, so it cannot continue with others.
        if (verify_tables() != generation_ || !find_current_table()) throw;
        states_[index] = std::max(states_[index], TableState::kUnwritable);
      }
    }
    ++generation_;
  }

  void flush() override {
    call_postgres([] { XLogFlush(XactLastCommitEnd); });
  }

  bool can_remove_files() override {
    return call_postgres([] {
      LOCKTAG tag;
      // The tag of pg_advisory_lock_shared(bigint).
      SET_LOCKTAG_ADVISORY(tag, MyDatabaseId, 0, kFileRetentionLockKey, 1);
      return LockAcquire(&tag, ExclusiveLock, true, true) != LOCKACQUIRE_NOT_AVAIL &&
             LockRelease(&tag, ExclusiveLock, true);
    });
  }

 private:
  enum class TableState : uint8_t {
    kIntact,
    // It has the current records, but a page without any is damaged.
    kUnwritable,
    // Its records are damaged, or older than those of the other table.
    kOutdated,
  };

  // Sets `states_`, and returns the generation of the newest intact records, or 0.
  uint64_t verify_tables() {
    std::array<std::optional<uint64_t>, 2> generations;
    for (size_t index = 0; index < tables_.size(); ++index) {
      RecordTable& table = tables_[index];
      uint64_t generation = 0;
      if (!try_use_table(table, [&] { generation = table.verify_records().generation; })) continue;
      generations[index] = generation;
      states_[index] = try_use_table(table, [&] { table.verify_toast_pages(); })
                           ? TableState::kIntact
                           : TableState::kUnwritable;
    }
    const uint64_t newest_generation = std::ranges::max(generations).value_or(0);
    for (size_t index = 0; index < tables_.size(); ++index) {
      if (generations[index] != newest_generation) states_[index] = TableState::kOutdated;
    }
    return newest_generation;
  }

  [[nodiscard]] std::optional<size_t> find_current_table() const {
    const size_t index = std::ranges::min_element(states_) - states_.begin();
    return states_[index] == TableState::kOutdated ? std::nullopt : std::optional(index);
  }

  void repair_tables() {
    if (std::ranges::max(states_) == TableState::kIntact) return;
    const std::optional<size_t> current_index = find_current_table();
    const size_t source = current_index.value_or(0);
    const size_t other = 1 - source;
    run_in_transaction([&] {
      tables_[other].replace_records(current_index ? &tables_[source] : nullptr);
      if (states_[source] != TableState::kIntact) tables_[source].replace_records(&tables_[other]);
    });
    states_.fill(TableState::kIntact);
  }

  // Backups read the first.
  std::array<RecordTable, 2> tables_ = {RecordTable("records"), RecordTable("record_copies")};
  std::array<TableState, 2> states_{};
  // See RecordDigest.
  uint64_t generation_ = 0;
};

}  // namespace

std::unique_ptr<DurableStore> open_heap_store() { return std::make_unique<HeapStore>(); }

}  // namespace mpp
