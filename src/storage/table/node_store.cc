#include "storage/table/node_store.h"

#include <algorithm>
#include <tuple>

#include "storage/table/version1_records.h"
#include "transaction/coverage.h"

namespace mpp {

NodeStore::NodeStore(NodeIndex node_index, uint64_t incarnation, DurableStore& store,
                     SegmentFiles& files)
    : participant_(node_index, incarnation) {
  std::vector<std::pair<RecordId, Record>> records;
  bool is_version1_disk = false;
  store.load_records([&](uint64_t record_id, std::string_view value) MPP_REQUIRES(this) {
    is_version1_disk |= record_id == kNodeRecordId && is_version1_record(value);
    records.emplace_back(record_id, decode_record(record_id, value));
    log_.reserve_id(record_id);
  });
  // The records are restored by kind, because each refers only to kinds that precede its own in the
  // variant.
  std::ranges::sort(records, {},
                    [](const auto& entry) { return std::pair(entry.second.index(), entry.first); });
  std::set<std::string> used_file_names;
  for (auto& [record_id, record] : records) {
    if (const auto* segment = std::get_if<SegmentRecord>(&record)) {
      used_file_names.insert(segment->metadata.file_name);
    }
    restore_record(record_id, record, files);
  }
  for (auto& [table_id, table] : tables_) {
    for (const Gxid gxid : table.find_finished_writers({.xmax = UINT64_MAX})) {
      writers_.at(gxid).table_ids.insert(table_id);
    }
  }
  if (is_version1_disk) {
    add_replica(kVersion1Replica);
    write_node_record();
  }
  orphan_file_names_ = files.list_other_files(used_file_names);
}

void NodeStore::restore_record(RecordId record_id, Record& record, SegmentFiles& files) {
  if (const auto* node = std::get_if<NodeRecord>(&record)) {
    node_record_ = *node;
    participant_.raise_vote_number(node->vote_number);
  } else if (const auto* coverage = std::get_if<CoverageRecord>(&record)) {
    coverage_ = coverage->coverage;
  } else if (const auto* prepared = std::get_if<PreparedRecord>(&record)) {
    participant_.restore_prepared(prepared->gxid, prepared->prepared_at);
    Writer& writer = writers_[prepared->gxid];
    writer.record_id = record_id;
    const auto restore_writer = [&](TableId table_id) MPP_REQUIRES(this) -> Table& {
      writer.table_ids.insert(table_id);
      Table& table = get_or_create_table(table_id);
      table.add_writer(prepared->gxid);
      return table;
    };
    for (const TableId table_id : prepared->dropped_table_ids) {
      restore_writer(table_id);
      writer.drops.emplace(table_id, 0);
    }
    writer.retired_table_ids.insert(prepared->retired_table_ids.begin(),
                                    prepared->retired_table_ids.end());
    for (const PreparedRecord::TableLocks& locks : prepared->locks) {
      restore_writer(locks.table_id)
          .get_locks()
          .restore_locks(prepared->gxid, locks.origins_by_mode);
    }
  } else if (const auto* table = std::get_if<TableRecord>(&record)) {
    get_or_create_table(table->table_id).restore_table(record_id, *table);
  } else if (auto* segment = std::get_if<SegmentRecord>(&record)) {
    auto stored = std::make_shared<StoredSegment>(std::move(segment->metadata));
    stored->segment =
        stored->metadata.file_name.empty()
            ? open_record_segment(segment->bytes)
            : files.open_file(stored->metadata.file_name, stored->metadata.byte_count);
    stored->record_bytes = std::move(segment->bytes);
    get_or_create_table(segment->table_id)
        .restore_segment(record_id, std::move(stored), segment->insertions, participant_);
  } else if (const auto* deletions = std::get_if<DeletionRecord>(&record)) {
    get_or_create_table(deletions->table_id).restore_deletions(record_id, *deletions, participant_);
  } else if (const auto* stamp = std::get_if<OriginStampRecord>(&record)) {
    get_or_create_table(stamp->table_id).restore_origin_stamp(record_id, *stamp);
  } else {
    const auto& replica = std::get<ReplicaRecord>(record);
    replicas_[replica.replica.shard_id] = {replica, record_id};
  }
}

Table* NodeStore::find_table(TableId table_id) {
  const auto entry = tables_.find(table_id);
  return entry == tables_.end() ? nullptr : &entry->second;
}

Table& NodeStore::get_or_create_table(TableId table_id) {
  return tables_.try_emplace(table_id, table_id, log_).first->second;
}

void NodeStore::erase_table(TableId table_id) {
  if (const auto table = tables_.extract(table_id)) table.mapped().erase_all_records();
  combined_contents_.erase(table_id.storage_id);
}

void NodeStore::observe_transaction(const TransactionContext& transaction) {
  participant_.check_incarnation(transaction);
  const AbortedSubtransactions* aborted = participant_.record_rollbacks(transaction);
  if (aborted == nullptr) return;
  Writer& writer = writers_[transaction.gxid];
  std::erase_if(writer.drops, [&](const auto& drop) { return aborted->contains(drop.second); });
  for (const TableId table_id : writer.table_ids) {
    if (Table* table = find_table(table_id)) table->roll_back(transaction.gxid, *aborted);
  }
}

Table& NodeStore::open_table(const TransactionContext& transaction, TableId table_id) {
  observe_transaction(transaction);
  check_replica(table_id.replica);
  participant_.admit_write(transaction, coverage_.floor);
  Writer& writer = writers_[transaction.gxid];
  if (writer.exported_replicas.contains(table_id.replica)) {
    throw_error(sqlstate::kTransactionRollback, "transaction {} has already sent its write set",
                transaction.gxid);
  }
  writer.table_ids.insert(table_id);
  Table& table = get_or_create_table(table_id);
  table.add_writer(transaction.gxid);
  written_table_ids_.insert(table_id);
  return table;
}

void NodeStore::drop_table(const TransactionContext& transaction, TableId table_id,
                           bool is_retired) {
  open_table(transaction, table_id);
  if (is_retired) writers_[transaction.gxid].retired_table_ids.insert(table_id);
  writers_[transaction.gxid].drops.emplace(table_id, transaction.subtransaction_id);
}

std::set<ShardReplica> NodeStore::list_written_replicas(Gxid gxid) const {
  const auto writer = writers_.find(gxid);
  if (writer == writers_.end()) return {};
  const auto replicas = std::views::transform(writer->second.table_ids, &TableId::replica);
  return {replicas.begin(), replicas.end()};
}

std::vector<TableWrites> NodeStore::export_writes(Gxid gxid, ShardReplica replica) {
  check_replica(replica);
  std::vector<TableWrites> tables;
  const auto entry = writers_.find(gxid);
  if (entry == writers_.end()) return tables;
  Writer& writer = entry->second;
  writer.exported_replicas.insert(replica);
  for (const TableId table_id : writer.table_ids) {
    Table* table = table_id.replica == replica ? find_table(table_id) : nullptr;
    if (table == nullptr) continue;
    TableWrites& writes = tables.emplace_back(table->export_writes(gxid));
    writes.is_dropped = writer.drops.contains(table_id);
    writes.is_retired = writes.is_dropped && writer.retired_table_ids.contains(table_id);
    for (const SegmentRows& inserted : writes.inserted_segments) {
      writer.exported_segments.push_back(inserted.stored);
    }
  }
  return tables;
}

void NodeStore::begin_write_set(Gxid gxid, ShardReplica replica) {
  participant_.admit_write({.gxid = gxid}, coverage_.floor);
  Writer& writer = writers_[gxid];
  writer.followed_replicas.insert(replica);
  for (const auto& [other_gxid, other] : writers_) {
    const auto table_id = other.table_ids.lower_bound({replica});
    if (table_id != other.table_ids.end() && table_id->replica == replica &&
        !other.followed_replicas.contains(replica))
      writer.superseded_gxids.insert(other_gxid);
  }
}

void NodeStore::prepare(const TransactionContext& transaction, int64_t prepared_at) {
  observe_transaction(transaction);
  if (!participant_.prepare(transaction, coverage_.floor, prepared_at)) return;
  Writer& writer = writers_[transaction.gxid];
  PreparedRecord record{.gxid = transaction.gxid, .prepared_at = prepared_at};
  for (const TableId table_id : writer.table_ids) {
    Table* table = find_table(table_id);
    if (table == nullptr) continue;
    table->prepare(transaction.gxid);
    if (auto locks = table->get_locks().encode_locks(transaction.gxid); !locks.empty()) {
      record.locks.push_back({table_id, std::move(locks)});
    }
    if (!writer.drops.contains(table_id)) continue;
    record.dropped_table_ids.push_back(table_id);
    if (writer.retired_table_ids.contains(table_id)) record.retired_table_ids.push_back(table_id);
  }
  writer.record_id = log_.insert_record(record);
  node_record_.epoch.position = std::max(node_record_.epoch.position, transaction.gxid + 1);
  write_node_record();
}

void NodeStore::settle(Gxid gxid, bool is_committed) {
  const bool is_commit =
      participant_.settle(gxid, is_committed) == Participant::SettleAction::kCommit;
  const auto entry = writers_.extract(gxid);
  if (!entry) return;
  const Writer& writer = entry.mapped();
  for (const TableId table_id : writer.table_ids) {
    Table* table = find_table(table_id);
    if (table == nullptr) continue;
    if (is_commit) {
      table->commit(gxid);
      written_table_ids_.insert(table_id);
    } else {
      table->abort(gxid);
    }
    // A dropping transaction held an exclusive table lock, so only a reader of a past snapshot
    // names the table again, and only if it is retired.
    const bool is_dropped = is_commit && writer.drops.contains(table_id);
    if (table->is_unused() || (is_dropped && !writer.retired_table_ids.contains(table_id))) {
      erase_table(table_id);
    } else if (is_dropped) {
      table->retire(gxid);
    }
  }
  if (writer.record_id != kInvalidRecordId) log_.erase_record(writer.record_id);
  if (!is_commit) return;
  for (const Gxid other_gxid : writer.superseded_gxids) {
    // A prepared one may have committed before the change of the leader.
    if (writers_.contains(other_gxid) && !participant_.is_prepared(other_gxid))
      settle(other_gxid, false);
  }
}

void NodeStore::set_epoch(EpochPosition epoch) {
  if (epoch.epoch_id == node_record_.epoch.epoch_id) {
    epoch.position = std::max(epoch.position, node_record_.epoch.position);
    epoch.commit_position = std::max(epoch.commit_position, node_record_.epoch.commit_position);
  }
  epoch.cluster_version = std::max(epoch.cluster_version, node_record_.epoch.cluster_version);
  node_record_.epoch = epoch;
  write_node_record();
}

void NodeStore::raise_vote_number(uint64_t min_vote_number) {
  participant_.raise_vote_number(min_vote_number);
  write_node_record();
}

void NodeStore::shrink_coverage(const LiveSnapshots& live_snapshots) {
  const LiveSnapshots old_coverage =
      std::exchange(coverage_, intersect_coverage(coverage_, live_snapshots));
  first_reclassified_gxid_ =
      std::min(first_reclassified_gxid_, find_first_reclassified_gxid(old_coverage, coverage_));
  log_.replace_record(kCoverageRecordId, CoverageRecord{coverage_});
}

void NodeStore::synchronize(const LiveSnapshots& live_snapshots) {
  shrink_coverage(live_snapshots);
  for (const Gxid gxid : participant_.find_abandoned(coverage_.floor)) settle(gxid, false);
  // The outcome of a vote without writes changes nothing here. If the node was unlisted meanwhile,
  // the coordinator may no longer know it.
  std::vector<Gxid> empty_gxids;
  for (const auto& [gxid, entry] : participant_.get_entries()) {
    if (coverage_.floor.is_finished(gxid) && list_written_replicas(gxid).empty())
      empty_gxids.push_back(gxid);
  }
  for (const Gxid gxid : empty_gxids) settle(gxid, false);
  participant_.synchronize(coverage_.floor);
  write_node_record();
}

void NodeStore::clean_up(absl::FunctionRef<void()> allow_other_work, TaskRunner run_unlocked) {
  // The coverage only shrinks, so this copy protects all that the later ones do.
  const LiveSnapshots coverage = coverage_;
  const Gxid first_reclassified_gxid = std::exchange(first_reclassified_gxid_, UINT64_MAX);
  VisibilityClassifier classifier(coverage);
  Gxid oldest_xmin = coverage.floor.get_xmin();
  for (const DistributedSnapshot& snapshot : coverage.snapshots)
    oldest_xmin = std::min(oldest_xmin, snapshot.get_xmin());
  for (const TableId table_id : list_table_ids()) {
    Table* table = find_table(table_id);
    if (table == nullptr) continue;
    if (table->is_expired(classifier)) {
      erase_table(table_id);
      continue;
    }
    table->clean_up_origins(classifier, oldest_xmin);
    for (const SegmentId segment_id : table->list_cleanup_candidates(first_reclassified_gxid)) {
      MovedVersions moves = table->find_removable_moves(segment_id, classifier);
      if (moves.stored) {
        run_unlocked([&] { moves.read_origins(); });
        table = find_table(table_id);
        if (table == nullptr) break;
      }
      table->clean_up_segment(segment_id, classifier, moves, may_store_origins());
      allow_other_work();
      table = find_table(table_id);
      if (table == nullptr) break;
    }
  }
}

void NodeStore::note_key_searches(TableId table_id, std::span<const ColumnSchema> columns,
                                  UncoveredSearches searches) {
  if (searches.search_count == 0 || !key_directory_handler_) return;
  Table* table = find_table(table_id);
  if (table != nullptr && table->note_key_searches(columns, searches)) {
    key_directory_handler_(table_id, {columns.begin(), columns.end()});
  }
}

std::vector<TableId> NodeStore::take_written_table_ids() {
  std::vector<TableId> table_ids;
  for (const TableId table_id : std::exchange(written_table_ids_, {})) {
    if (has_replica(table_id.replica)) table_ids.push_back(table_id);
  }
  return table_ids;
}

std::vector<TableId> NodeStore::list_table_ids(std::span<const StorageId> storage_ids) const {
  std::vector<TableId> table_ids;
  if (storage_ids.empty()) {
    for (const auto& [table_id, table] : tables_) table_ids.push_back(table_id);
  }
  for (const StorageId storage_id : storage_ids) {
    for (const auto& [shard_id, held] : replicas_) {
      const TableId table_id{held.record.replica, storage_id};
      if (tables_.contains(table_id)) table_ids.push_back(table_id);
    }
  }
  std::erase_if(table_ids, [this](TableId table_id)
                               MPP_REQUIRES(this) { return !has_replica(table_id.replica); });
  return table_ids;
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
                                                std::span<const TableRead> reads) {
  observe_transaction(transaction);
  std::set<Gxid> gxids;
  if (reads.empty()) return gxids;
  check_coverage(transaction.snapshot);
  for (const TableRead& read : reads) {
    const auto& [from_snapshot, to_snapshot, log_selection] = read.versions;
    const DistributedSnapshot& snapshot = to_snapshot ? *to_snapshot : transaction.snapshot;
    if (to_snapshot) check_coverage(*to_snapshot);
    if (from_snapshot) check_coverage(*from_snapshot);
    if (from_snapshot && !snapshot.is_at_or_after(*from_snapshot)) {
      throw_error(sqlstate::kInvalidParameterValue,
                  "to_snapshot (xmax {}) of a change scan precedes from_snapshot (xmax {})",
                  snapshot.xmax, from_snapshot->xmax);
    }
    for (const ShardReplica replica : read.replicas) {
      check_replica(replica);
      const Table* table = find_table({replica, read.storage_id});
      if (table == nullptr) continue;
      for (const Gxid gxid : table->find_finished_writers(snapshot)) {
        // A finished transaction for which a listed replica has not voted is aborted.
        if (participant_.is_prepared(gxid)) gxids.insert(gxid);
      }
    }
  }
  return gxids;
}

std::shared_ptr<const TableSnapshot> NodeStore::capture_table(const TransactionContext& transaction,
                                                              const TableRead& read) {
  const auto snapshot = std::make_shared<TableSnapshot>();
  std::vector<uint64_t> content_ids;
  const auto& [from_snapshot, to_snapshot, log_selection] = read.versions;
  const TransactionContext past_reader{.snapshot = to_snapshot.value_or(DistributedSnapshot())};
  const TransactionContext& reader = to_snapshot ? past_reader : transaction;
  for (const ShardReplica replica : read.replicas) {
    const Table* table = find_table({replica, read.storage_id});
    if (table == nullptr) continue;
    if (from_snapshot) {
      std::ranges::move(table->capture_changes(*from_snapshot, reader),
                        std::back_inserter(snapshot->shards));
    } else {
      content_ids.push_back(snapshot->shards.emplace_back(table->capture(reader)).content_id);
    }
  }
  if (content_ids.size() == 1) snapshot->content_id = content_ids.front();
  if (content_ids.size() <= 1 || std::ranges::count(content_ids, 0) > 0) return snapshot;
  CombinedContent& combined = combined_contents_[read.storage_id];
  if (combined.part_content_ids != content_ids) combined = {content_ids, allocate_content_id()};
  snapshot->content_id = combined.content_id;
  return snapshot;
}

void NodeStore::write_node_record() {
  node_record_.vote_number = participant_.get_vote_number();
  log_.replace_record(kNodeRecordId, node_record_);
}

}  // namespace mpp
