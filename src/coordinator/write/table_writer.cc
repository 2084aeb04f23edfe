#include "coordinator/write/table_writer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/batch_codec.h"
#include "common/cluster_version.h"
#include "coordinator/catalog/logical_decoding.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/write_horizons.h"
#include "coordinator/write/shard_routing.h"
#include "coordinator/write/transaction_writes.h"
#include "coordinator/write/writer_wait.h"
#include "postgres/datum_conversion.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/genam.h"
#include "access/xact.h"
}

namespace mpp {
namespace {

// Beyond this size of a shard's changes, a request of its own adds little overhead.
constexpr size_t kMaxSharedRequestBytes = size_t{16} << 10;

bool should_share_request(const WriteRows& request) {
  const size_t removed_count = request.deleted_row_ids.size() + request.moved_row_ids.size();
  return request.rows.size() + removed_count * sizeof(RowId) <= kMaxSharedRequestBytes;
}

}  // namespace

TableWriter::TableWriter(std::shared_ptr<const TableDescriptor> table, CommandId command_id,
                         DuplicateKeyAction duplicate_key_action)
    : table_(std::move(table)),
      command_id_(command_id),
      subtransaction_id_(GetCurrentSubTransactionId()),
      duplicate_key_action_(duplicate_key_action) {
  if (duplicate_key_action != DuplicateKeyAction::kReportIndexBuild) {
    note_table_change(table_->relation_oid);
  }
  get_transaction_writes().written_table_oids.insert(table_->relation_oid);
  // Other sessions wait for this subtransaction's xid, so it must have one before it holds a row.
  call_postgres([] { GetCurrentTransactionId(); });
  // A query that is planned before the first rows are sent must already read them on the leader.
  if (table_->placement == Placement::kReplicated) register_written_shard(kReplicatedShardId);
}

std::map<ShardId, TableWriter::ShardChanges> TableWriter::split_changes(
    const RowChanges& changes) const {
  std::map<ShardId, ShardChanges> shards;
  const auto add_locator = [&](std::vector<RowId> WriteRows::* row_ids, int64_t locator) {
    (shards[get_locator_shard(locator)].request.*row_ids).push_back(get_locator_row_id(locator));
  };
  for (int64_t locator : changes.deleted_locators) {
    add_locator(&WriteRows::deleted_row_ids, locator);
  }
  for (int64_t locator : changes.moved_locators) add_locator(&WriteRows::moved_row_ids, locator);

  const bool reports_key_updates = get_cluster_version() >= kOriginStampVersion;
  const std::vector<ShardId> shard_ids = route_rows(*table_, changes.rows);
  for (uint32_t row = 0; row < shard_ids.size(); ++row) {
    if (changes.replaced_versions.empty()) {
      shards[shard_ids[row]].row_indexes.push_back(row);
      continue;
    }
    const RowVersion& version = changes.replaced_versions[row];
    const bool is_update = version.origin != kInvalidRowId;
    const ShardId old_shard_id = get_locator_shard(version.locator);
    const bool keeps_shard = is_update && (table_->placement == Placement::kRoundRobin ||
                                           old_shard_id == shard_ids[row]);
    ShardChanges& shard = shards[keeps_shard ? old_shard_id : shard_ids[row]];
    shard.row_indexes.push_back(row);
    shard.request.origins.push_back(keeps_shard ? version.origin : kInvalidRowId);
    if (!is_update) continue;
    if (keeps_shard && version.is_key_update && reports_key_updates)
      shard.request.key_update_origins.push_back(version.origin);
    add_locator(keeps_shard ? &WriteRows::deleted_row_ids : &WriteRows::moved_row_ids,
                version.locator);
  }
  return shards;
}

void TableWriter::write(RowChanges changes) {
  const bool is_plain_insert = changes.replaced_versions.empty() && !changes.new_locators &&
                               changes.deleted_locators.empty() && changes.moved_locators.empty();
  const bool is_buffered = is_plain_insert && (changes.has_more_rows || has_node_buffers());
  // The buffered rows precede these changes.
  if (!is_buffered && has_node_buffers()) finish();
  if (changes.new_locators) changes.new_locators->resize(changes.rows.row_count);
  std::map<NodeIndex, std::vector<PendingWrite*>> small_writes;
  for (auto& [shard_id, shard] : split_changes(changes)) {
    WriteRows& request = shard.request;
    if (shard.row_indexes.size() == changes.rows.row_count && changes.rows.row_count > 0) {
      encode_batch(changes.rows, request.rows);
    } else if (!shard.row_indexes.empty()) {
      encode_batch(select_rows(changes.rows, shard.row_indexes), request.rows);
    }
    PendingWrite& write = last_writes_[shard_id];
    await_reply(write);
    const ShardRoute leader = register_written_shard(shard_id);
    write = {.node_index = leader.node_index,
             .row_indexes = std::move(shard.row_indexes),
             .new_locators = changes.new_locators};
    const bool is_shared = !is_buffered && should_share_request(request);
    if (is_buffered) {
      buffering_nodes_.insert(leader.node_index);
      write.request = AppendBufferedRows{
          .replica = leader.replica, .schema = table_->schema, .rows = std::move(request.rows)};
    } else {
      request.replica = leader.replica;
      request.schema = table_->schema;
      write.request = std::move(request);
    }
    if (is_shared) {
      small_writes[leader.node_index].push_back(&write);
    } else {
      send_request(write);
    }
  }
  for (const auto& [node_index, writes] : small_writes) send_shared_request(writes);
}

void TableWriter::skip_row_ids(RowId min_row_id) {
  finish();
  for (const ShardId shard_id : list_table_shards(table_->placement == Placement::kReplicated)) {
    const ShardRoute leader = register_written_shard(shard_id);
    PendingWrite& write = last_writes_[shard_id];
    write = {
        leader.node_index,
        WriteRows{.replica = leader.replica, .schema = table_->schema, .min_row_id = min_row_id}};
    send_request(write);
  }
}

void TableWriter::start_flush(std::span<const NodeIndex> node_indexes) {
  for (auto& [shard_id, write] : last_writes_) await_reply(write);
  last_writes_.clear();
  buffering_nodes_.insert(node_indexes.begin(), node_indexes.end());
  for (const NodeIndex node_index : std::exchange(buffering_nodes_, {})) {
    flushes_.push_back({node_index, FlushBufferedRows{.storage_id = table_->schema.storage_id}});
    send_request(flushes_.back());
  }
}

void TableWriter::finish() {
  start_flush({});
  for (PendingWrite& flush : std::exchange(flushes_, {})) await_reply(flush);
}

void TableWriter::send_request(PendingWrite& write) const {
  std::visit(
      [&](auto& request) {
        request.transaction = make_write_context(command_id_, subtransaction_id_);
        record_storage_write(table_->schema.storage_id, request.transaction.gxid);
        write.reply.emplace(write.node_index, request);
      },
      write.request);
}

void TableWriter::send_shared_request(std::span<PendingWrite* const> writes) const {
  if (writes.size() == 1) return send_request(*writes.front());
  WriteShards request{make_write_context(command_id_, subtransaction_id_), table_->schema};
  record_storage_write(table_->schema.storage_id, request.transaction.gxid);
  for (PendingWrite* write : writes) {
    const auto& shard = std::get<WriteRows>(write->request);
    write->shared_index = request.shards.size();
    request.shards.push_back({shard.replica, shard.deleted_row_ids, shard.moved_row_ids, shard.rows,
                              shard.origins, shard.key_update_origins});
  }
  const auto reply =
      std::make_shared<SharedReply>(PendingReply(writes.front()->node_index, std::move(request)));
  for (PendingWrite* write : writes) write->shared_reply = reply;
}

WriteRowsReply TableWriter::take_reply(PendingWrite& write) {
  if (write.reply) {
    auto reply = write.reply->await<WriteRowsReply>();
    write.reply.reset();
    return reply;
  }
  SharedReply& shared = *write.shared_reply;
  if (shared.shards.empty()) shared.shards = shared.pending.await<WriteShardsReply>().shards;
  return std::exchange(write.shared_reply, {})->shards.at(write.shared_index);
}

void TableWriter::await_reply(PendingWrite& write) {
  while (write.reply || write.shared_reply) {
    is_awaiting_reply_ = true;
    WriteRowsReply reply = take_reply(write);
    is_awaiting_reply_ = false;
    if (reply.blocking_gxid != kInvalidGxid) {
      wait_for_writer(reply.blocking_gxid, write.node_index);
      send_request(write);
    } else if (!reply.duplicate_key) {
      for (size_t index = 0; write.new_locators && index < write.row_indexes.size(); ++index) {
        (*write.new_locators)[write.row_indexes[index]] =
            make_row_locator(std::get<WriteRows>(write.request).replica.shard_id,
                             reply.first_row_id + static_cast<RowId>(index));
      }
    } else if (duplicate_key_action_ == DuplicateKeyAction::kRecord) {
      duplicate_key_ = std::move(reply.duplicate_key);
    } else {
      Oid current_role_oid = InvalidOid;
      int context = 0;
      GetUserIdAndSecContext(&current_role_oid, &context);
      SetUserIdAndSecContext(role_oid_, context | SECURITY_LOCAL_USERID_CHANGE);
      const absl::Cleanup restore_role = [&] { SetUserIdAndSecContext(current_role_oid, context); };
      report_duplicate_key(*table_, *reply.duplicate_key, duplicate_key_action_);
    }
  }
}

void report_duplicate_key(const TableDescriptor& table, const DuplicateKey& key,
                          DuplicateKeyAction action) {
  const auto& columns =
      std::ranges::find(table.schema.unique_keys, key.key_id, &UniqueKey::key_id)->columns;
  Datum values[INDEX_MAX_KEYS] = {};
  bool nulls[INDEX_MAX_KEYS] = {};
  for (size_t index = 0; index < columns.size(); ++index) {
    nulls[index] = is_null(key.key_values.at(index));
    if (nulls[index]) continue;
    const Type type = table.schema.columns[table.get_column_index(columns[index])].type;
    values[index] = DatumConverter(type).to_datum(key.key_values[index]);
  }
  report_unique_violation(OpenRelation(table.relation_oid, NoLock).get(),
                          OpenRelation(key.key_id, AccessShareLock).get(), values, nulls, action);
}

void report_unique_violation(Relation table, Relation index, const Datum* values, const bool* nulls,
                             DuplicateKeyAction action) {
  call_postgres([&] {
    // Null if the user may not read the key columns.
    const char* text = BuildIndexValueDescription(index, values, nulls);
    const char* name = RelationGetRelationName(index);
    if (action == DuplicateKeyAction::kReportIndexBuild) {
      ereport(ERROR, errcode(ERRCODE_UNIQUE_VIOLATION),
              errmsg("could not create unique index \"%s\"", name),
              text != nullptr ? errdetail("Key %s is duplicated.", text)
                              : errdetail("Duplicate keys exist."),
              errtableconstraint(table, name));
    }
    ereport(ERROR, errcode(ERRCODE_UNIQUE_VIOLATION),
            errmsg("duplicate key value violates unique constraint \"%s\"", name),
            text != nullptr ? errdetail("Key %s already exists.", text) : 0,
            errtableconstraint(table, name));
  });
  pg_unreachable();
}

}  // namespace mpp
