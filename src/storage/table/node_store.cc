#include "storage/table/node_store.h"

#include <algorithm>
#include <tuple>

#include "transaction/coverage.h"

namespace mpp {

NodeStore::NodeStore(NodeIndex node_index, uint64_t incarnation, DurableStore& store,
                     SegmentFiles& files)
    : participant_(node_index, incarnation) {
  std::vector<std::pair<RecordId, Record>> records;
  store.load_records([&](uint64_t record_id, std::string_view value) {
    records.emplace_back(record_id, decode_record(record_id, value));
    log_.reserve_id(record_id);
  });
  // A record refers only to records of the alternatives that precede its own.
  std::ranges::sort(records, {},
                    [](const auto& entry) { return std::pair(entry.second.index(), entry.first); });
  std::set<std::string> used_file_names;
  for (auto& [record_id, record] : records) {
    if (const auto* segment = std::get_if<SegmentRecord>(&record)) {
      used_file_names.insert(segment->metadata.file_name);
    }
    restore_record(record_id, record, files);
  }
  for (auto& [storage_id, table] : tables_) {
    for (const Gxid gxid : table.find_finished_writers({.xmax = UINT64_MAX})) {
      write_sets_.at(gxid).storage_ids.insert(storage_id);
    }
  }
  orphan_file_names_ = files.list_other_files(used_file_names);
}

void NodeStore::restore_record(RecordId record_id, Record& record, SegmentFiles& files) {
  if (const auto* node = std::get_if<NodeRecord>(&record)) {
    node_record_ = *node;
    participant_.restore_vote_number(node->vote_number);
  } else if (const auto* coverage = std::get_if<CoverageRecord>(&record)) {
    coverage_ = coverage->coverage;
  } else if (const auto* prepared = std::get_if<PreparedRecord>(&record)) {
    participant_.restore_prepared(prepared->gxid, prepared->prepared_at);
    WriteSet& write_set = write_sets_[prepared->gxid];
    write_set.record_id = record_id;
    for (const StorageId id : prepared->dropped_storage_ids) write_set.drops.emplace_back(id, 0);
    for (const PreparedRecord::TableLocks& locks : prepared->locks) {
      Table& table = get_or_create_table(locks.storage_id);
      table.add_writer(prepared->gxid);
      table.get_locks().restore_locks(prepared->gxid, locks.origins_by_mode);
      write_set.storage_ids.insert(locks.storage_id);
    }
  } else if (const auto* table = std::get_if<TableRecord>(&record)) {
    get_or_create_table(table->storage_id).restore_table(record_id, *table);
  } else if (auto* segment = std::get_if<SegmentRecord>(&record)) {
    auto stored = std::make_shared<StoredSegment>(std::move(segment->metadata));
    stored->segment = stored->metadata.file_name.empty()
                          ? Segment::from_bytes(std::move(segment->bytes))
                          : files.open_file(stored->metadata.file_name);
    get_or_create_table(segment->storage_id)
        .restore_segment(record_id, std::move(stored), segment->insertions, participant_);
  } else {
    const auto& deletions = std::get<DeletionRecord>(record);
    get_or_create_table(deletions.storage_id).restore_deletions(record_id, deletions, participant_);
  }
}

Table* NodeStore::find_table(StorageId storage_id) {
  const auto entry = tables_.find(storage_id);
  return entry == tables_.end() ? nullptr : &entry->second;
}

Table& NodeStore::get_or_create_table(StorageId storage_id) {
  return tables_.try_emplace(storage_id, storage_id, log_).first->second;
}

void NodeStore::observe_transaction(const TransactionContext& transaction) {
  participant_.check_incarnation(transaction);
  const AbortedSubtransactions* aborted = participant_.record_rollbacks(transaction);
  if (aborted == nullptr) return;
  WriteSet& write_set = write_sets_[transaction.gxid];
  std::erase_if(write_set.drops, [&](const auto& drop) { return aborted->contains(drop.second); });
  for (const StorageId storage_id : write_set.storage_ids) {
    if (Table* table = find_table(storage_id)) table->roll_back(transaction.gxid, *aborted);
  }
}

NodeStore::WriteSet& NodeStore::admit_write(const TransactionContext& transaction) {
  observe_transaction(transaction);
  participant_.admit_write(transaction, coverage_.floor);
  return write_sets_[transaction.gxid];
}

Table& NodeStore::open_table(const TransactionContext& transaction, StorageId storage_id) {
  admit_write(transaction).storage_ids.insert(storage_id);
  Table& table = get_or_create_table(storage_id);
  table.add_writer(transaction.gxid);
  written_storage_ids_.insert(storage_id);
  return table;
}

void NodeStore::drop_storages(const TransactionContext& transaction,
                              std::span<const StorageId> storage_ids) {
  WriteSet& write_set = admit_write(transaction);
  for (const StorageId storage_id : storage_ids) {
    write_set.drops.emplace_back(storage_id, transaction.subtransaction_id);
  }
}

void NodeStore::prepare(const TransactionContext& transaction, int64_t prepared_at) {
  observe_transaction(transaction);
  if (!participant_.prepare(transaction, coverage_.floor, prepared_at)) return;
  WriteSet& write_set = write_sets_[transaction.gxid];
  PreparedRecord record{.gxid = transaction.gxid, .prepared_at = prepared_at};
  for (const StorageId storage_id : write_set.storage_ids) {
    Table* table = find_table(storage_id);
    if (table == nullptr) continue;
    table->prepare(transaction.gxid);
    if (auto locks = table->get_locks().encode_locks(transaction.gxid); !locks.empty()) {
      record.locks.push_back({storage_id, std::move(locks)});
    }
  }
  for (const auto& drop : write_set.drops) record.dropped_storage_ids.push_back(drop.first);
  write_set.record_id = log_.insert_record(record);
  node_record_.epoch.position = std::max(node_record_.epoch.position, transaction.gxid + 1);
  write_node_record();
}

void NodeStore::settle(Gxid gxid, bool is_committed) {
  const bool is_commit =
      participant_.settle(gxid, is_committed) == Participant::SettleAction::kCommit;
  const auto entry = write_sets_.extract(gxid);
  if (!entry) return;
  const WriteSet& write_set = entry.mapped();
  for (const StorageId storage_id : write_set.storage_ids) {
    Table* table = find_table(storage_id);
    if (table == nullptr) continue;
    if (is_commit) {
      table->commit(gxid);
      written_storage_ids_.insert(storage_id);
    } else {
      table->abort(gxid);
    }
    if (table->is_unused()) tables_.erase(storage_id);
  }
  if (write_set.record_id != kInvalidRecordId) log_.erase_record(write_set.record_id);
  if (!is_commit) return;
  // The dropping transaction held an exclusive table lock, so no statement can name them again.
  for (const auto& drop : write_set.drops) {
    if (const auto table = tables_.extract(drop.first)) table.mapped().erase_all_records();
  }
}

void NodeStore::set_epoch(EpochPosition epoch) {
  if (epoch.epoch_id == node_record_.epoch.epoch_id) {
    epoch.position = std::max(epoch.position, node_record_.epoch.position);
    epoch.commit_position = std::max(epoch.commit_position, node_record_.epoch.commit_position);
  }
  node_record_.epoch = epoch;
  write_node_record();
}

void NodeStore::raise_vote_number(uint64_t min_vote_number) {
  participant_.restore_vote_number(std::max(participant_.get_vote_number(), min_vote_number));
  write_node_record();
}

void NodeStore::synchronize(const LiveSnapshots& live_snapshots) {
  coverage_ = intersect_coverage(coverage_, live_snapshots);
  log_.replace_record(kCoverageRecordId, CoverageRecord{coverage_});
  for (const Gxid gxid : participant_.find_abandoned(coverage_.floor)) settle(gxid, false);
  participant_.synchronize(coverage_.floor);
  write_node_record();
}

void NodeStore::clean_up() {
  VisibilityClassifier classifier(coverage_);
  for (auto& [storage_id, table] : tables_) table.clean_up(classifier);
}

void NodeStore::note_key_searches(StorageId storage_id, std::span<const ColumnSchema> columns,
                                  UncoveredSearches searches) {
  if (searches.search_count == 0 || !key_directory_handler_) return;
  Table* table = find_table(storage_id);
  if (table != nullptr && table->note_key_searches(columns, searches)) {
    key_directory_handler_(storage_id, {columns.begin(), columns.end()});
  }
}

std::vector<StorageId> NodeStore::take_written_storage_ids() {
  const std::set<StorageId> storage_ids = std::exchange(written_storage_ids_, {});
  return {storage_ids.begin(), storage_ids.end()};
}

void NodeStore::check_coverage(const DistributedSnapshot& snapshot) const {
  if (!is_covered(coverage_, snapshot)) {
    throw Error(sqlstate::kSnapshotTooOld, "snapshot too old",
                fmt::format("The snapshot has xmax {}; it is not listed as live, and cleanup has "
                            "advanced to xmax {}.",
                            snapshot.xmax, coverage_.floor.xmax));
  }
}

std::set<Gxid> NodeStore::find_unknown_outcomes(const TransactionContext& transaction,
                                                std::span<const StorageId> storage_ids) {
  observe_transaction(transaction);
  std::set<Gxid> gxids;
  if (storage_ids.empty()) return gxids;
  check_coverage(transaction.snapshot);
  for (const StorageId storage_id : storage_ids) {
    const Table* table = find_table(storage_id);
    if (table == nullptr) continue;
    for (const Gxid gxid : table->find_finished_writers(transaction.snapshot)) {
      // A finished transaction for which this node has not voted is aborted.
      if (participant_.is_prepared(gxid)) gxids.insert(gxid);
    }
  }
  return gxids;
}

std::shared_ptr<const TableSnapshot> NodeStore::capture_table(const TransactionContext& transaction,
                                                              StorageId storage_id) {
  Table* table = find_table(storage_id);
  return table == nullptr ? std::make_shared<TableSnapshot>() : table->capture(transaction);
}

void NodeStore::write_node_record() {
  node_record_.vote_number = participant_.get_vote_number();
  log_.replace_record(kNodeRecordId, node_record_);
}

}  // namespace mpp
