#include "engine/store/row_locker.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>

#include "common/batch_codec.h"
#include "common/vector_builder.h"
#include "engine/store/key_version.h"
#include "engine/store/row_lookup.h"

namespace mpp {
namespace {

struct VersionMaps {
  absl::flat_hash_map<RowId, StoredVersion> by_row_id;
  // Among the versions that committed transactions created; see also `follows_own_updates`.
  absl::flat_hash_map<RowId, StoredVersion> newest_by_origin;
};

// Where a reply's row is stored; `stored` is null for an unknown row id.
struct RowAddress {
  std::shared_ptr<const StoredSegment> stored;
  uint32_t position = 0;
};

// A version that replaced one which a covered snapshot sees cannot have a frozen creator. An
// undecided owner may commit while the probes run without the lock.
bool may_hold_newer_versions(const TableSegment& segment) {
  return !segment.versions.get_insertions().empty() || segment.versions.get_owner() != kInvalidGxid;
}

// Returns, for each origin, the row with the highest row id among those that are not dead.
std::vector<RowIdentity> select_newest(const TableSegment& segment,
                                       std::span<const RowIdentity> identities) {
  absl::flat_hash_map<RowId, RowIdentity> newest;
  for (const RowIdentity& identity : identities) {
    if (segment.versions.is_dead(identity.position)) continue;
    RowIdentity& known = newest.try_emplace(identity.origin, identity).first->second;
    if (identity.row_id > known.row_id) known = identity;
  }
  std::vector<RowIdentity> result;
  for (const auto& [origin, identity] : newest) result.push_back(identity);
  return result;
}

class RowLocker {
 public:
  struct Options {
    // nullopt only reads the rows.
    std::optional<RowLockMode> mode;
    bool is_newest_version_requested = false;
    bool has_update_intent = false;
    bool stops_at_conflict = false;
    bool may_be_removed = false;
    bool follows_own_updates = false;
  };

  template <typename Request>
  RowLocker(NodeStore& store, const Request& request, Options options)
      : store_(store),
        transaction_(request.transaction),
        schema_(request.schema),
        table_id_{request.replica, request.schema.storage_id},
        options_(options),
        gxid_(request.transaction.gxid) {
    if (options.mode && static_cast<int>(*options.mode) >= kRowLockModeCount) {
      throw_error(sqlstate::kProtocolViolation, "row lock mode {} is out of range",
                  static_cast<int>(*options.mode));
    }
  }

  RowVersionsReply serve_row_ids(std::vector<RowId> row_ids, uint64_t max_row_bytes) {
    row_ids_ = std::move(row_ids);
    NodeStore::Lock lock = store_.acquire_lock();
    store_.observe_transaction(transaction_);
    find_all_versions(lock);
    RowVersionsReply reply = resolve_rows();
    lock.unlock();
    encode_batch(read_first_rows(max_row_bytes), reply.rows);
    return reply;
  }

  RowVersionsReply serve_key(const LockRowByKey& request) {
    NodeStore::Lock lock = store_.acquire_lock();
    store_.observe_transaction(transaction_);
    const KeyVersion key = find_key_version(store_, lock, request);
    if (!key.version) return {.is_key_absent = key.is_absent};
    select_version(lock, *key.version);
    RowVersionsReply reply = resolve_rows();
    lock.unlock();
    encode_batch(read_rows(addresses_), reply.rows);
    return reply;
  }

 private:
  struct SegmentMatches {
    std::vector<RowIdentity> by_row_id;
    std::vector<RowIdentity> by_origin;

    [[nodiscard]] bool empty() const { return by_row_id.empty() && by_origin.empty(); }
  };

  // The creators of the needed versions of `origins` are at least `min_creator`.
  // The analysis cannot tell that `lock` belongs to a member.
  void find_versions(NodeStore::Lock& lock, const RowIdSet& row_ids, const RowIdSet& origins,
                     Gxid min_creator) MPP_REQUIRES(store_) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    const auto is_relevant = [&](const TableSegment& segment) {
      return row_ids.overlaps(segment.stored->metadata) ||
             (origins.get_size() > 0 && may_hold_newer_versions(segment));
    };
    const auto probe = [&](const ProbeTarget& target) {
      const StoredSegment& stored = *target.stored;
      return SegmentMatches{read_identities(stored, row_ids.find_by_row_id(stored)),
                            read_identities(stored, origins.find_by_origin(stored))};
    };
    const Table* table = store_.find_table(table_id_);
    SegmentSelection selection = row_ids.select_segments(table);
    if (table != nullptr && origins.get_size() > 0) {
      selection.add_ids(table->get_catalog().list_stamped_segments(min_creator));
    }
    versions_ = {};
    for (const auto& [segment_id, segment, matches] :
         probe_segments(store_, lock, table_id_, is_relevant, probe, selection)) {
      const Gxid owner = segment->versions.get_owner();
      for (const StoredVersion& version : describe_versions(*segment, matches.by_row_id, gxid_)) {
        // A replica may still hold an aborted transaction's row with the same id.
        const auto [entry, is_new] =
            versions_.by_row_id.try_emplace(version.identity.row_id, version);
        if (owner == kInvalidGxid || owner == gxid_) entry->second = version;
      }
      if (owner != kInvalidGxid && !(options_.follows_own_updates && owner == gxid_)) continue;
      for (const StoredVersion& version :
           describe_versions(*segment, select_newest(*segment, matches.by_origin), gxid_)) {
        StoredVersion& newest = versions_.newest_by_origin[version.identity.origin];
        if (version.identity.row_id > newest.identity.row_id) newest = version;
      }
    }
  }

  [[nodiscard]] bool may_have_successor(const StoredVersion& version) const {
    return version.deleter != kInvalidGxid ||
           (options_.follows_own_updates && gxid_ != kInvalidGxid &&
            version.segment->versions.find_undecided_deleter(version.identity.position, gxid_) ==
                gxid_);
  }

  // Finds the requested rows, and the newest versions of those that are deleted.
  void find_all_versions(NodeStore::Lock& lock) MPP_REQUIRES(store_) {
    const RowIdSet row_ids(row_ids_);
    RowIdSet origins({});
    // A snapshot that does not see a version's deleter sees no later version either. Without this
    // bound, each conflict would search all segments since the oldest retained snapshot.
    Gxid min_creator = transaction_.snapshot.get_xmin();
    for (int attempt = 0;; ++attempt) {
      find_versions(lock, row_ids, origins, min_creator);
      bool is_complete = true;
      std::vector<RowId> needed_origins;
      for (const auto& [row_id, version] : versions_.by_row_id) {
        const bool is_deleted = may_have_successor(version);
        is_complete &= !is_deleted || origins.contains(version.identity.origin);
        if (version.deleter != kInvalidGxid && transaction_.snapshot.is_finished(version.deleter))
          is_complete &= std::exchange(min_creator, kInvalidGxid) == kInvalidGxid;
        // Rows are being deleted while the probes run, so the last attempt covers them all.
        if (is_deleted || attempt > 0) needed_origins.push_back(version.identity.origin);
      }
      if (is_complete) return;
      origins = RowIdSet(std::move(needed_origins));
    }
  }

  void select_version(NodeStore::Lock& lock, const StoredVersion& version) MPP_REQUIRES(store_) {
    row_ids_ = {version.identity.row_id};
    if (version.deleter != kInvalidGxid) return find_all_versions(lock);
    versions_.by_row_id.emplace(version.identity.row_id, version);
  }

  RowVersionsReply resolve_rows() MPP_REQUIRES(store_) {
    store_.check_coverage(transaction_.snapshot);
    table_ =
        options_.mode ? &store_.open_table(transaction_, table_id_) : store_.find_table(table_id_);
    RowVersionsReply reply;
    for (const RowId row_id : row_ids_) {
      reply.results.push_back(resolve_row(row_id, addresses_.emplace_back()));
    }
    if (table_ != nullptr && !table_->get_key_updates().is_empty()) find_key_updates(reply.results);
    return reply;
  }

  // The updates that follow the version which a snapshot sees are those that it does not see.
  void find_key_updates(std::span<RowResult> results) const {
    const DistributedSnapshot& snapshot = transaction_.snapshot;
    std::vector<RowResult*> replaced_rows;
    RowLocks::OriginSet origins;
    for (size_t index = 0; index < results.size(); ++index) {
      const auto entry = versions_.by_row_id.find(row_ids_[index]);
      if (entry == versions_.by_row_id.end()) continue;
      const StoredVersion& version = entry->second;
      if (version.deleter == kInvalidGxid || snapshot.is_finished(version.deleter) ||
          !snapshot.is_finished(version.creator))
        continue;
      replaced_rows.push_back(&results[index]);
      origins.add(static_cast<uint64_t>(version.identity.origin));
    }
    origins = table_->get_key_updates().select_unseen(snapshot, origins);
    for (RowResult* row : replaced_rows)
      row->has_key_update = origins.contains(static_cast<uint64_t>(row->origin));
  }

  RowResult resolve_row(RowId row_id, RowAddress& address) {
    const auto entry = versions_.by_row_id.find(row_id);
    const bool is_found = entry != versions_.by_row_id.end();
    if (options_.mode && !options_.may_be_removed &&
        (!is_found || entry->second.deleter == kFrozenGxid)) {
      throw Error(sqlstate::kSnapshotTooOld, "snapshot too old",
                  fmt::format("Row {} of storage {} does not exist or was removed by cleanup.",
                              row_id, schema_.storage_id));
    }
    if (!is_found) return {.status = RowStatus::kDeleted, .row_id = row_id};

    const StoredVersion* version = &entry->second;
    const StoredVersion* newest = version;
    if (const auto later = versions_.newest_by_origin.find(version->identity.origin);
        may_have_successor(*version) && later != versions_.newest_by_origin.end() &&
        later->second.identity.row_id > row_id) {
      newest = &later->second;
    }
    if (options_.is_newest_version_requested) version = newest;
    address = {version->segment->stored, version->identity.position};

    RowResult result = version->make_result();
    if (blocking_gxid_ != kInvalidGxid) {
      result.status = RowStatus::kBlocked;
      result.gxid = blocking_gxid_;
    } else if (version->deleter != kInvalidGxid) {
      result.status = version == newest ? classify_last_version(*version) : RowStatus::kUpdated;
      result.gxid = version->deleter;
    } else {
      lock_live_version(*version, result);
    }
    if (result.status == RowStatus::kBlocked && options_.stops_at_conflict) {
      blocking_gxid_ = result.gxid;
    }
    return result;
  }

  [[nodiscard]] RowStatus classify_last_version(const StoredVersion& version) const {
    const bool is_moved =
        version.segment->versions.get_moved_positions().contains(version.identity.position);
    // If cleanup may have removed the evidence of a move, the row is reported as moved. Reporting a
    // moved row as deleted would lose an update, whereas a wrong kMoved only makes the client
    // retry.
    return is_moved || table_->may_have_removed_move(version.deleter, version.identity.origin)
               ? RowStatus::kMoved
               : RowStatus::kDeleted;
  }

  void lock_live_version(const StoredVersion& version, RowResult& result) {
    const RowVersions& versions = version.segment->versions;
    const Gxid deleter = versions.find_undecided_deleter(version.identity.position, gxid_);
    if (deleter != kInvalidGxid && deleter == gxid_) {
      const bool is_final_deletion =
          options_.follows_own_updates &&
          !versions.get_deletion_intents().at(gxid_).get_moved_positions().contains(
              version.identity.position);
      result.status = is_final_deletion ? RowStatus::kDeleted : RowStatus::kSelfModified;
      result.gxid = gxid_;
      result.command_id = version.own_deleter_command_id;
      return;
    }
    if (!options_.mode) {
      result.gxid = deleter;
    } else {
      RowLocks& locks = table_->get_locks();
      result.gxid = locks.find_conflict(gxid_, result.origin, *options_.mode);
      // Only an update that keeps the key, which holds kNoKeyExclusive, admits other lockers.
      if (result.gxid == kInvalidGxid && deleter != kInvalidGxid &&
          !locks.is_held(deleter, result.origin, RowLockMode::kNoKeyExclusive)) {
        result.gxid = deleter;
      }
      if (result.gxid == kInvalidGxid) {
        locks.add_lock(gxid_, transaction_.subtransaction_id, result.origin, *options_.mode);
        if (options_.has_update_intent) {
          locks.announce_update(gxid_, transaction_.subtransaction_id, result.origin);
        }
      }
    }
    if (result.gxid != kInvalidGxid) result.status = RowStatus::kBlocked;
  }

  // A row may be far wider than the average of its segment, so the rows are read in growing parts,
  // each of which corrects the estimate.
  [[nodiscard]] Batch read_first_rows(uint64_t max_byte_count) const {
    constexpr size_t kFirstPartRowCount = 32;
    constexpr size_t kPartGrowthFactor = 4;
    std::vector<Batch> parts;
    uint64_t byte_count = 0;
    size_t end = 0;
    do {
      const size_t begin = end;
      const size_t max_end =
          std::min(addresses_.size(), std::max(kFirstPartRowCount, begin * kPartGrowthFactor));
      const uint64_t measured_width = begin > 0 ? byte_count / begin : 0;
      for (uint64_t estimate = byte_count; end < max_end && (end == 0 || estimate < max_byte_count);
           ++end) {
        const StoredSegment* stored = addresses_[end].stored.get();
        estimate += std::max(measured_width,
                             stored != nullptr
                                 ? stored->metadata.decoded_byte_count / stored->metadata.row_count
                                 : 0);
      }
      parts.push_back(read_rows(std::span(addresses_).subspan(begin, end - begin)));
      byte_count += parts.back().get_byte_count();
    } while (end < addresses_.size() && byte_count < max_byte_count);
    return parts.size() == 1 ? std::move(parts[0]) : concatenate_batches(parts);
  }

  [[nodiscard]] Batch read_rows(std::span<const RowAddress> addresses) const {
    struct SegmentRows {
      std::vector<uint32_t> positions;
      uint32_t first_row = 0;
    };
    std::map<const StoredSegment*, SegmentRows> segments;
    for (const RowAddress& address : addresses) {
      segments[address.stored.get()].positions.push_back(address.position);
    }
    uint32_t row_count = 0;
    for (auto& [stored, rows] : segments) {
      std::ranges::sort(rows.positions);
      rows.positions.erase(std::unique(rows.positions.begin(), rows.positions.end()),
                           rows.positions.end());
      if (stored != nullptr) stored->segment->prefetch_rows(schema_.columns, rows.positions);
      rows.first_row = std::exchange(row_count, row_count + rows.positions.size());
    }
    Batch batch{.row_count = row_count};
    for (const ColumnSchema& column : schema_.columns) {
      const auto read_column = [&](const auto& entry) {
        return entry.first == nullptr
                   ? make_constant_vector(column.type.id, {}, 1)
                   : entry.first->segment->read_rows(column, entry.second.positions);
      };
      if (segments.size() == 1) {
        batch.columns.push_back(read_column(*segments.begin()));
        continue;
      }
      VectorBuilder values(column.type.id);
      for (const auto& entry : segments) values.append_vector(read_column(entry));
      batch.columns.push_back(values.finish());
    }
    std::vector<uint32_t> order;
    for (const RowAddress& address : addresses) {
      const SegmentRows& rows = segments[address.stored.get()];
      order.push_back(rows.first_row + (std::ranges::lower_bound(rows.positions, address.position) -
                                        rows.positions.begin()));
    }
    if (order.size() == row_count && std::ranges::is_sorted(order)) return batch;
    return select_rows(batch, order);
  }

  NodeStore& store_;
  const TransactionContext& transaction_;
  const TableSchema& schema_;
  const TableId table_id_;
  const Options options_;
  const Gxid gxid_;
  std::vector<RowId> row_ids_;
  std::vector<RowAddress> addresses_;
  Table* table_ = nullptr;
  VersionMaps versions_;
  // Set at the first conflict if the request stops there.
  Gxid blocking_gxid_ = kInvalidGxid;
};

}  // namespace

RowVersionsReply acquire_row_locks(NodeStore& store, const AcquireRowLocks& request) {
  const auto [mode, is_newest_version_requested, has_update_intent] = request.options;
  return RowLocker(store, request,
                   {mode, is_newest_version_requested, has_update_intent, request.stops_at_conflict,
                    request.may_be_removed})
      .serve_row_ids(request.row_ids, request.max_row_bytes);
}

RowVersionsReply lock_row_by_key(NodeStore& store, const LockRowByKey& request) {
  const auto [mode, is_newest_version_requested, has_update_intent] = request.options;
  return RowLocker(store, request, {mode, is_newest_version_requested, has_update_intent})
      .serve_key(request);
}

RowVersionsReply read_row_versions(NodeStore& store, const ReadRowVersions& request) {
  return RowLocker(store, request,
                   {.is_newest_version_requested = request.is_newest_version_requested,
                    .follows_own_updates = request.follows_own_updates})
      .serve_row_ids(request.row_ids, request.max_row_bytes);
}

}  // namespace mpp
