#include "coordinator/table/table_writer.h"

#include <algorithm>

#include "common/batch_codec.h"
#include "common/hash.h"
#include "coordinator/cluster/node_choice.h"
#include "coordinator/cluster/transaction.h"
#include "coordinator/table/logical_decoding.h"
#include "coordinator/table/row_wait.h"
#include "host/datum_conversion.h"
#include "host/host_objects.h"

extern "C" {
#include "access/genam.h"
#include "access/xact.h"
}

namespace mpp {

TableWriter::TableWriter(std::shared_ptr<const TableDescriptor> table, CommandId command_id,
                         DuplicateKeyAction duplicate_key_action)
    : table_(std::move(table)),
      command_id_(command_id),
      subtransaction_id_(GetCurrentSubTransactionId()),
      duplicate_key_action_(duplicate_key_action),
      last_writes_(get_node_count()) {
  if (duplicate_key_action != DuplicateKeyAction::kReportIndexBuild)
    note_table_change(table_->relation_oid);
  // Waiters use the subtransaction's xid.
  call_host([] { GetCurrentTransactionId(); });
}

std::vector<NodeIndex> TableWriter::choose_nodes(const RowChanges& changes) const {
  const uint32_t row_count = changes.rows.row_count;
  const size_t node_count = last_writes_.size();
  std::vector<NodeIndex> nodes(row_count, 0);
  if (row_count == 0 || table_->placement == Placement::kReplicated) return nodes;
  if (table_->placement == Placement::kHash) {
    std::vector<Vector> keys;
    for (const ColumnNumber column : table_->distribution_columns) {
      keys.push_back(changes.rows.columns[table_->get_column_index(column)]);
    }
    return hash_to_nodes(keys);
  }
  const NodeIndex first_node = choose_available_node();
  for (uint32_t row = 0; row < row_count; ++row) {
    const bool is_update = !changes.replaced_versions.empty() &&
                           changes.replaced_versions[row].origin != kInvalidRowId;
    nodes[row] = is_update ? get_locator_node(changes.replaced_versions[row].locator)
                           : (first_node + row * node_count / row_count) % node_count;
  }
  return nodes;
}

std::vector<TableWriter::NodeWrite> TableWriter::split_changes(const RowChanges& changes) const {
  std::vector<NodeWrite> writes(last_writes_.size());
  const auto add_locator = [&](std::vector<RowId> WriteRows::* row_ids, int64_t locator) {
    (writes.at(get_locator_node(locator)).request.*row_ids).push_back(get_locator_row_id(locator));
  };
  for (int64_t locator : changes.deleted_locators)
    add_locator(&WriteRows::deleted_row_ids, locator);
  for (int64_t locator : changes.moved_locators) add_locator(&WriteRows::moved_row_ids, locator);

  const std::vector<NodeIndex> nodes = choose_nodes(changes);
  for (uint32_t row = 0; row < nodes.size(); ++row) {
    NodeWrite& write = writes[nodes[row]];
    write.row_indexes.push_back(row);
    if (changes.replaced_versions.empty()) continue;
    const RowVersion& version = changes.replaced_versions[row];
    const bool is_same_node = get_locator_node(version.locator) == nodes[row];
    write.request.origins.push_back(is_same_node ? version.origin : kInvalidRowId);
    if (version.origin == kInvalidRowId) continue;
    add_locator(is_same_node ? &WriteRows::deleted_row_ids : &WriteRows::moved_row_ids,
                version.locator);
  }
  return writes;
}

void TableWriter::write(RowChanges changes) {
  const bool is_replicated = table_->placement == Placement::kReplicated;
  if (changes.new_locators) changes.new_locators->resize(changes.rows.row_count);
  std::vector<NodeWrite> writes = split_changes(changes);
  for (NodeIndex node_index = 0; node_index < writes.size(); ++node_index) {
    NodeWrite& write = writes[node_index];
    WriteRows& request = write.request;
    if (write.row_indexes.empty() && request.deleted_row_ids.empty() &&
        request.moved_row_ids.empty()) {
      continue;
    }
    if (write.row_indexes.size() == changes.rows.row_count && changes.rows.row_count > 0) {
      encode_batch(changes.rows, request.rows);
    } else if (!write.row_indexes.empty()) {
      encode_batch(select_rows(changes.rows, write.row_indexes), request.rows);
    }
    write.has_more_rows = changes.has_more_rows && !is_replicated && !changes.new_locators;
    write.new_locators = changes.new_locators;
    send_write(node_index, std::move(write));
    if (is_replicated) copy_to_replicas();
  }
}

void TableWriter::finish() {
  for (NodeIndex node_index = 0; node_index < last_writes_.size(); ++node_index) {
    if (last_writes_[node_index].has_more_rows) send_write(node_index, {.is_flush = true});
  }
  for (NodeIndex node_index = 0; node_index < last_writes_.size(); ++node_index) {
    await_reply(node_index);
  }
}

bool TableWriter::has_announced_more_rows() const {
  return std::ranges::any_of(last_writes_,
                             [](const NodeWrite& write) { return write.has_more_rows; });
}

// Node 0 decides conflicts and row ids for all copies.
void TableWriter::copy_to_replicas() {
  const std::optional<RowId> first_row_id = await_reply(0);
  if (!first_row_id) return;
  for (NodeIndex node_index = 1; node_index < last_writes_.size(); ++node_index) {
    NodeWrite copy{.request = last_writes_[0].request};
    copy.request.first_row_id = *first_row_id;
    send_write(node_index, std::move(copy));
  }
}

void TableWriter::send_write(NodeIndex node_index, NodeWrite write) {
  if (last_writes_[node_index].has_more_rows && !write.has_more_rows && !write.is_flush) {
    send_write(node_index, {.is_flush = true});
  }
  await_reply(node_index);
  write.request.schema = table_->schema;
  write.request.is_replicated = table_->placement == Placement::kReplicated;
  last_writes_[node_index] = std::move(write);
  send_request(node_index);
}

void TableWriter::send_request(NodeIndex node_index) {
  NodeWrite& write = last_writes_[node_index];
  write.request.transaction = make_write_context({&node_index, 1}, command_id_, subtransaction_id_);
  const WriteRows& request = write.request;
  if (write.is_flush) {
    write.reply.emplace(node_index,
                        FlushBufferedRows{request.transaction, request.schema.storage_id});
  } else if (write.has_more_rows) {
    write.reply.emplace(node_index, AppendBufferedRows{request.transaction, request.replica,
                                                       request.schema, request.rows});
  } else {
    write.reply.emplace(node_index, request);
  }
}

std::optional<RowId> TableWriter::await_reply(NodeIndex node_index) {
  NodeWrite& write = last_writes_[node_index];
  while (write.reply) {
    auto reply = write.reply->await<WriteRowsReply>();
    write.reply.reset();
    if (reply.blocking_gxid != kInvalidGxid) {
      wait_for_writer(reply.blocking_gxid, node_index);
      send_request(node_index);
    } else if (!reply.duplicate_key) {
      for (size_t index = 0; write.new_locators && index < write.row_indexes.size(); ++index) {
        (*write.new_locators)[write.row_indexes[index]] =
            make_row_locator(node_index, reply.first_row_id + static_cast<RowId>(index));
      }
      return reply.first_row_id;
    } else if (duplicate_key_action_ == DuplicateKeyAction::kRecord) {
      duplicate_key_ = std::move(reply.duplicate_key);
    } else {
      report_duplicate_key(*table_, *reply.duplicate_key, duplicate_key_action_);
    }
  }
  return std::nullopt;
}

std::vector<NodeIndex> hash_to_nodes(std::span<const Vector> distribution_key) {
  std::vector<uint64_t> hashes(distribution_key.front().row_count);
  hash_keys(distribution_key, hashes);
  const uint32_t node_count = get_node_count();
  std::vector<NodeIndex> nodes(hashes.size());
  std::ranges::transform(hashes, nodes.begin(),
                         [&](uint64_t hash) { return get_node_for_hash(hash, node_count); });
  return nodes;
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
  const OpenRelation relation(table.relation_oid, NoLock);
  const OpenRelation index(key.key_id, AccessShareLock);
  call_host([&] {
    // Null if the user may not read the key columns.
    const char* text = BuildIndexValueDescription(index.get(), values, nulls);
    const char* name = RelationGetRelationName(index.get());
    if (action == DuplicateKeyAction::kReportIndexBuild) {
      ereport(ERROR, errcode(ERRCODE_UNIQUE_VIOLATION),
              errmsg("could not create unique index \"%s\"", name),
              text != nullptr ? errdetail("Key %s is duplicated.", text)
                              : errdetail("Duplicate keys exist."),
              errtableconstraint(relation.get(), name));
    }
    ereport(ERROR, errcode(ERRCODE_UNIQUE_VIOLATION),
            errmsg("duplicate key value violates unique constraint \"%s\"", name),
            text != nullptr ? errdetail("Key %s already exists.", text) : 0,
            errtableconstraint(relation.get(), name));
  });
  pg_unreachable();
}

}  // namespace mpp
