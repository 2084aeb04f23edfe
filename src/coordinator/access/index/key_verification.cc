#include "coordinator/access/index/key_verification.h"

#include <absl/container/flat_hash_map.h>

#include <list>

#include "coordinator/access/index/index_checks.h"
#include "coordinator/access/index/index_code.h"
#include "coordinator/access/index/key_worker.h"
#include "coordinator/catalog/row_visibility.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/xact.h"
#include "replication/logicalworker.h"
}

namespace mpp {
namespace {

// Of one command and index.
constexpr size_t kMaxUnverifiedBytes = size_t{16} << 20;

struct IndexRows {
  Oid index_oid = InvalidOid;
  RowEncoder encoder;
  std::vector<EncodedRow> rows;
  // Into `rows`, by locator.
  absl::flat_hash_map<int64_t, size_t> positions;
  size_t byte_count = 0;
};

// What one command has written to one table.
struct CommandRows {
  CommandRows(Relation table, CommandId id) : table_oid(table->rd_id), command_id(id) {}
  CommandRows(const CommandRows&) = delete;
  ~CommandRows() { MemoryContextDelete(memory); }

  const Oid table_oid;
  const CommandId command_id;
  const SubTransactionId subtransaction_id = GetCurrentSubTransactionId();
  MemoryContext memory = make_memory_context(TopTransactionContext);
  // Only those that can look up a name.
  std::vector<IndexRows> indexes;
};

std::list<CommandRows> unverified_commands;

CommandRows& get_command_rows(Relation table, CommandId command_id) {
  // A replication worker has a command for each row, and completes them only when it commits.
  if (IsLogicalWorker()) command_id = FirstCommandId;
  for (CommandRows& command : unverified_commands) {
    if (command.table_oid == table->rd_id && command.command_id == command_id &&
        command.subtransaction_id == GetCurrentSubTransactionId()) {
      return command;
    }
  }
  CommandRows& command = unverified_commands.emplace_back(table, command_id);
  const MemoryContextScope scope(command.memory);
  foreach_oid(index_oid, call_postgres([&] { return RelationGetIndexList(table); })) {
    const OpenRelation index(index_oid);
    if (index->rd_index->indisready && is_checked_index(index->rd_indextuple) &&
        has_name_lookup(index.get())) {
      command.indexes.push_back({index_oid, RowEncoder(table, index.get())});
    }
  }
  return command;
}

// After a failure the rows remain until their subtransaction aborts.
void verify_rows(Oid table_oid, IndexRows& index) {
  if (index.rows.empty()) return;
  verify_keys_in_worker(OpenRelation(table_oid).get(), OpenRelation(index.index_oid).get(),
                        index.rows);
  index.rows.clear();
  index.positions.clear();
  index.byte_count = 0;
}

}  // namespace

void note_unverified_rows(Relation table, CommandId command_id,
                          std::span<TupleTableSlot* const> rows) {
  if (!has_checked_index(table) ||
      call_postgres([&] { return can_role_read_table(GetUserId(), table); })) {
    return;
  }
  for (IndexRows& index : get_command_rows(table, command_id).indexes) {
    if (index.byte_count > kMaxUnverifiedBytes) verify_rows(table->rd_id, index);
    for (TupleTableSlot* row : rows) {
      const int64_t locator = get_row_locator(row->tts_tid);
      index.positions[locator] = index.rows.size();
      index.rows.push_back({locator, index.encoder.encode_columns(row)});
      index.byte_count += sizeof(EncodedRow) + index.rows.back().columns.size();
    }
  }
}

void note_unverified_key(Relation index, const IndexRow& key) {
  for (CommandRows& command : unverified_commands) {
    for (IndexRows& candidate : command.indexes) {
      if (candidate.index_oid != index->rd_id) continue;
      const auto position = candidate.positions.find(key.locator);
      if (position == candidate.positions.end()) continue;
      std::string& bytes = candidate.rows[position->second].key;
      bytes = candidate.encoder.encode_key(key);
      candidate.byte_count += bytes.size();
    }
  }
}

void verify_new_keys(CommandId first_command_id) {
  const auto is_complete = [&](const CommandRows& command) {
    return command.command_id >= first_command_id;
  };
  for (CommandRows& command : unverified_commands) {
    if (!is_complete(command)) continue;
    for (IndexRows& index : command.indexes) verify_rows(command.table_oid, index);
  }
  unverified_commands.remove_if(is_complete);
}

void discard_unverified_rows(SubTransactionId first_id) {
  unverified_commands.remove_if(
      [&](const CommandRows& command) { return command.subtransaction_id >= first_id; });
}

}  // namespace mpp
