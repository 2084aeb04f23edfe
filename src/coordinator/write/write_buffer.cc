#include "coordinator/write/write_buffer.h"

#include <roaring/roaring64map.hh>

#include <algorithm>
#include <list>
#include <map>
#include <set>

#include "coordinator/cluster/shared/held_snapshots.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xact.h"
}

namespace mpp {
namespace {

// A full buffer gives each node a request of this many rows, unless it reaches the byte limit.
constexpr size_t kRowsPerNode = 8192;
constexpr size_t kMaxBufferBytes = size_t{16} << 20;
// Larger buffers are sent when many tables, such as partitions, are written at once.
constexpr size_t kMaxTotalBufferBytes = size_t{128} << 20;
// Bounds the statements whose writes are sent but not yet acknowledged.
constexpr size_t kMaxUnacknowledgedBufferCount = 32;

// Provisional locators have a shard id that no shard has. Only AFTER triggers and checked indexes
// use a provisional ctid, so the rows of other tables share one that cannot be resolved.
constexpr int64_t kUntrackedLocator = make_row_locator(kInvalidShardId, RowId{1} << 40);

}  // namespace

// The changes of one command to one table.
class WriteBuffer {
 public:
  // `provisional_locators` is null if no ctid of the new rows will be resolved.
  WriteBuffer(Relation relation, const std::shared_ptr<const TableDescriptor>& table,
              CommandId command_id, ProvisionalLocators* provisional_locators)
      : storage_id_(table->schema.storage_id),
        command_id_(command_id),
        subtransaction_id_(GetCurrentSubTransactionId()),
        max_row_count_(kRowsPerNode * get_node_count()),
        provisional_locators_(provisional_locators),
        converter_(table->schema.columns),
        builder_(converter_.make_builder()),
        writer_(table, command_id,
                table->relation_oid == relation->rd_id ? DuplicateKeyAction::kReportViolation
                                                       : DuplicateKeyAction::kReportIndexBuild) {}

  [[nodiscard]] CommandId get_command_id() const { return command_id_; }
  [[nodiscard]] SubTransactionId get_subtransaction_id() const { return subtransaction_id_; }
  [[nodiscard]] bool may_conflict() const { return may_conflict_; }
  [[nodiscard]] bool has_only_intended_updates() const { return has_only_intended_updates_; }
  [[nodiscard]] bool is_tracked() const { return provisional_locators_ != nullptr; }
  [[nodiscard]] bool has_sent_last_request() const {
    return !may_conflict_ && !failure_ && builder_.get_row_count() == 0 &&
           changes_.deleted_locators.empty() && changes_.moved_locators.empty() &&
           !writer_.has_node_buffers();
  }
  [[nodiscard]] bool has_removed(int64_t locator) const {
    return removed_locators_.contains(static_cast<uint64_t>(locator));
  }

  // Returns whether the inserts of a later command may join the buffered rows.
  [[nodiscard]] bool can_continue() const {
    return can_continue_ && !failure_ && writer_.has_current_role();
  }

  void defer_completion() {
    can_continue_ = !is_tracked() && removed_locators_.isEmpty() && !has_sent_request_;
  }

  void continue_with_command(CommandId command_id) {
    earlier_commands_.push_back({std::exchange(command_id_, command_id), builder_.get_row_count()});
    can_continue_ = false;
  }

  void add_row(TupleTableSlot* slot, RowVersion replaced_version, size_t max_byte_count) {
    slot->tts_tid = make_item_pointer(make_provisional_locator());
    may_conflict_ |= !replaced_version.has_same_keys;
    has_only_intended_updates_ &= replaced_version.has_update_intent;
    if (replaced_version.origin != kInvalidRowId) {
      changes_.replaced_versions.resize(builder_.get_row_count());
      changes_.replaced_versions.push_back(replaced_version);
      removed_locators_.add(static_cast<uint64_t>(replaced_version.locator));
    }
    converter_.append_slot(slot, builder_);
    // Measuring costs as much as appending, so narrow rows are measured at intervals.
    const size_t row_count = builder_.get_row_count();
    if (row_count < next_measured_row_count_) return;
    const size_t byte_count = builder_.get_byte_count();
    next_measured_row_count_ = row_count + (byte_count / row_count < 4096 ? 16 : 1);
    if (row_count >= max_row_count_ || byte_count >= max_byte_count) send_changes(false);
  }

  void add_deletion(int64_t locator, bool is_moved) {
    std::vector<int64_t>& locators = is_moved ? changes_.moved_locators : changes_.deleted_locators;
    locators.push_back(locator);
    has_only_intended_updates_ = false;
    removed_locators_.add(static_cast<uint64_t>(locator));
    if (locators.size() >= max_row_count_) send_changes(false);
  }

  // A flush may run inside a later subtransaction, whose handler may catch the error. The failure
  // is therefore repeated until this buffer's own subtransaction aborts. A cancel of the mere
  // wait for an acknowledgement loses nothing.
  void send_changes(bool is_last) {
    if (failure_) throw Error(*failure_);
    const bool only_waits = has_sent_last_request();
    try {
      RowChanges changes = std::exchange(changes_, {});
      changes.rows = builder_.finish();
      if (!changes.replaced_versions.empty())
        changes.replaced_versions.resize(changes.rows.row_count);
      has_sent_request_ = true;
      can_continue_ = false;
      if (!earlier_commands_.empty()) write_earlier_commands(changes);
      changes.has_more_rows = !is_last && removed_locators_.isEmpty();
      next_measured_row_count_ = 0;
      writer_.write(std::move(changes));
      if (is_last) writer_.finish();
    } catch (const PostgresError& error) {
      if (!only_waits || !writer_.can_resume() ||
          error.get_info().sqlstate != sqlstate::kQueryCanceled)
        failure_ = describe_current_exception();
      throw;
    } catch (...) {
      failure_ = describe_current_exception();
      throw;
    }
  }

 private:
  struct CommandRows {
    CommandId command_id;
    // The end of the command's rows in `builder_`.
    uint32_t end_row;
  };

  // Writes the rows of earlier_commands_, which lead `changes`, and removes them from it.
  // Consecutive commands share one request, with the command id of the last. That is invisible
  // unless a held snapshot sees only some of those commands, so the request is split at each such
  // snapshot.
  void write_earlier_commands(RowChanges& changes) {
    std::set<CommandId> snapshot_command_ids;
    visit_held_snapshots([&](Snapshot snapshot) { snapshot_command_ids.insert(snapshot->curcid); });
    const std::vector<CommandRows> commands = std::exchange(earlier_commands_, {});
    uint32_t first_row = 0;
    for (size_t index = 0; index < commands.size(); ++index) {
      const auto [command_id, end_row] = commands[index];
      const auto reader = snapshot_command_ids.upper_bound(command_id);
      if (index + 1 < commands.size() &&
          (reader == snapshot_command_ids.end() || *reader > commands[index + 1].command_id))
        continue;
      writer_.set_command_id(command_id);
      writer_.write({.rows = slice_rows(changes.rows, first_row, end_row - first_row)});
      writer_.finish();
      first_row = end_row;
    }
    writer_.set_command_id(command_id_);
    changes.rows = slice_rows(changes.rows, first_row, changes.rows.row_count - first_row);
    std::vector<RowVersion>& versions = changes.replaced_versions;
    if (!versions.empty()) versions.erase(versions.begin(), versions.begin() + first_row);
  }

  int64_t make_provisional_locator() {
    if (!is_tracked()) return kUntrackedLocator;
    if (!changes_.new_locators) {
      changes_.new_locators = std::make_shared<std::vector<int64_t>>();
      first_provisional_locator_ = kUntrackedLocator + 1 + provisional_locators_->reserved_count;
      provisional_locators_->reserved_count += static_cast<int64_t>(max_row_count_ + kRowsPerNode);
      provisional_locators_->batches[first_provisional_locator_] = changes_.new_locators;
      provisional_locators_->storage_batches[storage_id_].push_back(first_provisional_locator_);
    }
    return first_provisional_locator_ + builder_.get_row_count();
  }

  StorageId storage_id_;
  CommandId command_id_;
  SubTransactionId subtransaction_id_;
  size_t max_row_count_;
  ProvisionalLocators* provisional_locators_;
  RowConverter converter_;
  BatchBuilder builder_;
  TableWriter writer_;
  RowChanges changes_;
  roaring::Roaring64Map removed_locators_;
  int64_t first_provisional_locator_ = 0;
  size_t next_measured_row_count_ = 0;
  // The commands before `command_id_` whose inserts are still in `builder_`.
  std::vector<CommandRows> earlier_commands_;
  bool can_continue_ = false;
  bool has_sent_request_ = false;
  bool may_conflict_ = false;
  bool has_only_intended_updates_ = true;
  std::optional<ErrorInfo> failure_;
};

WriteBuffers::WriteBuffers() = default;
WriteBuffers::~WriteBuffers() = default;

void WriteBuffers::await_acknowledgements() {
  if (!unacknowledged_buffers_.empty()) send_queued_requests();
  for (; !unacknowledged_buffers_.empty(); unacknowledged_buffers_.pop_front()) {
    unacknowledged_buffers_.front()->send_changes(true);
  }
}

void WriteBuffers::flush_storage(StorageId storage_id) {
  const auto found = buffers_.find(storage_id);
  if (found == buffers_.end()) return;
  found->second->send_changes(true);
  buffers_.erase(found);
}

WriteBuffer& WriteBuffers::get_buffer(Relation relation, CommandId command_id) {
  const std::shared_ptr<const TableDescriptor> table = describe_table(relation);
  const StorageId storage_id = table->schema.storage_id;
  const auto found = buffers_.find(storage_id);
  const bool is_tracked = relation->trigdesc != nullptr || table->has_checked_index ||
                          commands_with_final_ctids_.contains(command_id) ||
                          root_trigger_commands_.contains(command_id) ||
                          are_rows_tracked(command_id);
  if (found != buffers_.end() &&
      found->second->get_subtransaction_id() == GetCurrentSubTransactionId()) {
    WriteBuffer& buffer = *found->second;
    if (buffer.can_continue() && !is_tracked && buffer.get_command_id() < command_id)
      buffer.continue_with_command(command_id);
    if (buffer.get_command_id() == command_id) return buffer;
  }
  if (unacknowledged_buffers_.size() >= kMaxUnacknowledgedBufferCount) await_acknowledgements();
  if (found != buffers_.end() && found->second->has_sent_last_request() &&
      found->second->has_only_intended_updates() && !found->second->is_tracked()) {
    unacknowledged_buffers_.push_back(std::move(found->second));
    buffers_.erase(found);
  }
  flush_storage(storage_id);
  auto buffer = std::make_unique<WriteBuffer>(relation, table, command_id,
                                              is_tracked ? &provisional_locators_ : nullptr);
  return *(buffers_[storage_id] = std::move(buffer));
}

void WriteBuffers::buffer_row(Relation relation, CommandId command_id, TupleTableSlot* slot,
                              RowVersion replaced_version) {
  WriteBuffer& buffer = get_buffer(relation, command_id);
  buffer.add_row(slot, replaced_version,
                 std::min(kMaxBufferBytes, kMaxTotalBufferBytes / buffers_.size()));
  if (commands_with_final_ctids_.contains(command_id)) {
    slot->tts_tid =
        make_item_pointer(resolve_item_pointer(*describe_table(relation), slot->tts_tid));
  }
}

void WriteBuffers::require_final_ctids(CommandId command_id) {
  commands_with_final_ctids_.insert(command_id);
}

void WriteBuffers::buffer_deletion(Relation relation, CommandId command_id, int64_t locator,
                                   bool is_moved) {
  get_buffer(relation, command_id).add_deletion(locator, is_moved);
}

std::optional<DuplicateKey> WriteBuffers::try_insert_row(Relation relation, CommandId command_id,
                                                         TupleTableSlot* slot) {
  const std::shared_ptr<const TableDescriptor> table = describe_table(relation);
  flush_storage(table->schema.storage_id);
  const RowConverter converter(table->schema.columns);
  BatchBuilder builder = converter.make_builder();
  converter.append_slot(slot, builder);
  const auto locators = std::make_shared<std::vector<int64_t>>();
  TableWriter writer(table, command_id, DuplicateKeyAction::kRecord);
  writer.write({.rows = builder.finish(), .new_locators = locators});
  writer.finish();
  slot->tts_tid = make_item_pointer(locators->front());
  return writer.get_duplicate_key();
}

std::optional<CommandId> WriteBuffers::find_buffered_removal(StorageId storage_id,
                                                             int64_t locator) const {
  const auto found = buffers_.find(storage_id);
  if (found == buffers_.end() || !found->second->has_removed(locator)) return std::nullopt;
  return found->second->get_command_id();
}

int64_t WriteBuffers::resolve_item_pointer(const TableDescriptor& table,
                                           const ItemPointerData& item_pointer) {
  const int64_t locator = get_row_locator(item_pointer);
  if (locator < kUntrackedLocator) return locator;
  return list_following_locators(table, item_pointer).front();
}

std::span<const int64_t> WriteBuffers::list_following_locators(
    const TableDescriptor& table, const ItemPointerData& item_pointer) {
  const int64_t locator = get_row_locator(item_pointer);
  if (locator < kUntrackedLocator) return {};
  flush_storage(table.schema.storage_id);
  const auto next = provisional_locators_.batches.upper_bound(locator);
  if (next != provisional_locators_.batches.begin()) {
    const auto& [first_locator, locators] = *std::prev(next);
    if (locator - first_locator < std::ssize(*locators))
      return std::span(*locators).subspan(locator - first_locator);
  }
  throw_error(sqlstate::kInternalError, "the ctid of a buffered row cannot be resolved");
}

void WriteBuffers::visit_tracked_rows(StorageId storage_id,
                                      absl::FunctionRef<void(int64_t)> visit) {
  flush_storage(storage_id);
  for (const int64_t first_locator : provisional_locators_.storage_batches[storage_id])
    std::ranges::for_each(*provisional_locators_.batches.at(first_locator), visit);
}

void WriteBuffers::flush_new_keys(const TableDescriptor& table) {
  const auto found = buffers_.find(table.schema.storage_id);
  if (found != buffers_.end() && !found->second->has_sent_last_request())
    flush_storage(found->first);
}

void WriteBuffers::flush_unchecked_keys(const TableDescriptor& table) {
  const auto found = buffers_.find(table.schema.storage_id);
  if (found != buffers_.end() && found->second->may_conflict()) flush_storage(found->first);
}

void WriteBuffers::flush_all() {
  await_acknowledgements();
  while (!buffers_.empty()) flush_storage(buffers_.begin()->first);
}

void WriteBuffers::send_final_requests() {
  for (auto entry = buffers_.begin(); entry != buffers_.end();) {
    const auto& [storage_id, buffer] = *entry++;
    if (!buffer->has_sent_last_request()) flush_storage(storage_id);
  }
}

void WriteBuffers::complete_statement(CommandId command_id, bool is_nested) {
  bool has_urgent_writes = false;
  for (auto entry = buffers_.begin(); entry != buffers_.end();) {
    auto& [storage_id, buffer] = *entry++;
    if (buffer->get_command_id() < command_id) continue;
    if (is_nested) buffer->defer_completion();
    if (is_nested && buffer->can_continue()) continue;
    if (buffer->may_conflict()) {
      flush_storage(storage_id);
    } else {
      buffer->send_changes(false);
      has_urgent_writes |= !buffer->has_only_intended_updates();
    }
  }
  if (has_urgent_writes) send_queued_requests();
}

void WriteBuffers::discard_subtransaction(SubTransactionId subtransaction_id) {
  std::erase_if(buffers_, [&](const auto& entry) {
    return entry.second->get_subtransaction_id() >= subtransaction_id;
  });
  std::erase_if(unacknowledged_buffers_, [&](const auto& buffer) {
    return buffer->get_subtransaction_id() >= subtransaction_id;
  });
}

}  // namespace mpp
