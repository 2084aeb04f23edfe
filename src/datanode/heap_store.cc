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

// Returns the generation of the table's records, or nullopt if it is damaged.
std::optional<uint64_t> verify_table(RecordTable& table) {
  try {
    uint64_t generation = 0;
    run_in_transaction([&] { generation = table.verify_records().generation; });
    return generation;
  } catch (const Error& error) {
    if (std::ranges::count(kDamageErrorCodes, error.get_info().sqlstate) == 0) throw;
    write_log(fmt::format("table {} is corrupt: {}", table.get_qualified_name(), error.what()));
    return std::nullopt;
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
    const std::array generations = {verify_table(tables_[0]), verify_table(tables_[1])};
    flush();
    const size_t newest_index = generations[1] > generations[0] ? 1 : 0;
    for (size_t index = 0; index < tables_.size(); ++index) {
      if (!generations[index] || generations[index] < generations[newest_index])
        outdated_tables_.push_back(&tables_[index]);
    }
    if (generations[newest_index].value_or(0) == 0 && !outdated_tables_.empty())
      write_log("no intact table has records, so this node presents an empty disk");
    if (!generations[newest_index]) return;
    source_table_ = &tables_[newest_index];
    run_in_transaction([&] { source_table_->visit_records(visit); });
  }

  void apply_changes(std::span<const RecordChange> changes) override {
    if (changes.empty()) return;
    if (!outdated_tables_.empty()) {
      run_in_transaction([&] {
        for (RecordTable* table : std::exchange(outdated_tables_, {}))
          table->replace_records(source_table_);
      });
    }
    run_in_transaction([&] {
      for (RecordTable& table : tables_) table.apply_changes(changes);
    });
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
  // Backups read the first.
  std::array<RecordTable, 2> tables_ = {RecordTable("records"), RecordTable("record_copies")};
  // The table from which the records were loaded; null if both are damaged.
  RecordTable* source_table_ = nullptr;
  // The first change replaces their records by those of `source_table_`.
  std::vector<RecordTable*> outdated_tables_;
};

}  // namespace

std::unique_ptr<DurableStore> open_heap_store() { return std::make_unique<HeapStore>(); }

}  // namespace mpp
