#include "coordinator/subscription/batched_stream.h"

#include <algorithm>
#include <deque>
#include <limits>
#include <map>
#include <optional>

#include "common/log.h"
#include "coordinator/subscription/change_batch.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xact.h"
#include "replication/logicalworker.h"
#include "replication/origin.h"
#include "replication/walreceiver.h"
#include "replication/worker_internal.h"
#include "utils/guc.h"
}

namespace mpp {
namespace {

// The limits of the read-ahead, and thereby of a batch.
constexpr size_t kMaxQueuedMessageCount = 65'536;
constexpr size_t kMaxQueuedBytes = size_t{8} << 20;
// PostgreSQL's handler applies a shorter run of one source transaction.
constexpr size_t kMinBatchChangeCount = 8;
// After an error, the next attempt has this fraction of the source transactions.
constexpr size_t kRetryDivisor = 16;
// A batch holds the locks of many source transactions. It gives them up before another session
// checks for a deadlock that none of those transactions would have caused alone.
constexpr char kBatchLockTimeout[] = "100ms";

bool are_batches_enabled = true;
WalReceiverFunctionsType receiver_functions;
walrcv_startstreaming_fn start_publisher_stream;
walrcv_receive_fn receive_from_publisher;

class BatchedStream {
 public:
  explicit BatchedStream(XLogRecPtr start_position) : passed_position_(start_position) {}

  // As walrcv_receive(), but omits the messages that it has applied itself.
  int receive(WalReceiverConn* connection, char** buffer, pgsocket* wait_socket) {
    if (queue_.empty() ||
        (queue_.size() < kMaxQueuedMessageCount / 2 && queued_bytes_ < kMaxQueuedBytes / 2))
      fill_queue(connection, wait_socket);
    if (queue_.empty()) return has_ended_ ? -1 : 0;
    current_message_ = take_next_message();
    *buffer = current_message_.get_bytes().data();
    return static_cast<int>(current_message_.get_bytes().size());
  }

 private:
  // Whole source transactions at the front of the queue.
  struct TransactionRange {
    size_t transaction_count = 0;
    // The indexes of the last transaction's first and last message.
    size_t begin_index = 0;
    size_t commit_index = 0;
    std::vector<const StreamMessage*> changes;
  };

  void fill_queue(WalReceiverConn* connection, pgsocket* wait_socket) {
    while (!has_ended_ && queue_.size() < kMaxQueuedMessageCount &&
           queued_bytes_ < kMaxQueuedBytes) {
      char* bytes = nullptr;
      const int size =
          call_postgres([&] { return receive_from_publisher(connection, &bytes, wait_socket); });
      has_ended_ = size < 0;
      if (size <= 0) return;
      queue_.emplace_back(std::string(bytes, size));
      queued_bytes_ += size;
    }
  }

  StreamMessage pop_message() {
    StreamMessage message = std::move(queue_.front());
    queue_.pop_front();
    queued_bytes_ -= message.get_bytes().size();
    passed_position_ = std::max(passed_position_, message.get_position());
    return message;
  }

  StreamMessage take_next_message() {
    if (queue_.front().has_action(LOGICAL_REP_MSG_BEGIN)) {
      if (std::optional<StreamMessage> commit = try_apply_transactions()) return std::move(*commit);
      finish_position_ = queue_.front().get_finish_position();
      // As PostgreSQL's handler is about to decide.
      is_skipping_ = MySubscription->skiplsn == finish_position_;
    } else if (queue_.front().has_action(LOGICAL_REP_MSG_RELATION)) {
      relation_messages_.insert_or_assign(queue_.front().get_relation_id(), queue_.front());
    } else if (try_apply_run()) {
      // PostgreSQL ignores a message of an unknown type, but resets wal_receiver_timeout.
      return StreamMessage(" ");
    }
    return pop_message();
  }

  // Applies the row changes at the front of the queue, which belong to the current transaction.
  bool try_apply_run() {
    if (!are_batches_enabled || !in_remote_transaction || is_skipping_) return false;
    std::vector<const StreamMessage*> changes;
    while (changes.size() < queue_.size() && queue_[changes.size()].is_row_change())
      changes.push_back(&queue_[changes.size()]);
    if (changes.size() < kMinBatchChangeCount) return false;
    ChangeBatch batch;
    batch.set_finish_position(finish_position_);
    batch.apply_changes(changes);
    for (size_t index = 0; index < changes.size(); ++index) pop_message();
    return true;
  }

  // Returns up to `max_count` transactions that have only row changes, all of which `accepts`.
  [[nodiscard]] TransactionRange find_transactions(size_t max_count, auto accepts) const {
    TransactionRange range;
    size_t begin_index = 0;
    size_t change_count = 0;
    for (size_t index = 0; index < queue_.size() && range.transaction_count < max_count; ++index) {
      const StreamMessage& message = queue_[index];
      if (message.has_action(LOGICAL_REP_MSG_BEGIN)) {
        begin_index = index;
      } else if (message.has_action(LOGICAL_REP_MSG_COMMIT)) {
        ++range.transaction_count;
        range.begin_index = begin_index;
        range.commit_index = index;
        change_count = range.changes.size();
      } else if (message.is_row_change() && accepts(message)) {
        range.changes.push_back(&message);
      } else if (message.has_action() && !message.has_action(LOGICAL_REP_MSG_ORIGIN)) {
        break;
      }
    }
    range.changes.resize(change_count);
    return range;
  }

  // Applies several source transactions in one local one, and returns the COMMIT of the last.
  std::optional<StreamMessage> try_apply_transactions() {
    if (queue_.front().get_finish_position() > limit_end_position_)
      max_transaction_count_ = std::numeric_limits<size_t>::max();
    const auto accept_all = [](const StreamMessage&) { return true; };
    while (are_batches_enabled && MySubscription->skiplsn == InvalidXLogRecPtr &&
           max_transaction_count_ > 1 && find_transactions(2, accept_all).transaction_count > 1) {
      std::optional<TransactionRange> range;
      try {
        return apply_transactions(range);
      } catch (const Error& error) {
        if (!range) range = find_transactions(max_transaction_count_, accept_all);
        write_log(fmt::format(
            "subscription \"{}\" repeats a batch of {} transactions in smaller batches: {}",
            MySubscription->name, range->transaction_count, error.get_info().message));
      }
      roll_back_transactions();
      limit_transactions(*range, range->transaction_count / kRetryDivisor);
    }
    return std::nullopt;
  }

  // Sets `range` to the transactions that it attempts.
  std::optional<StreamMessage> apply_transactions(std::optional<TransactionRange>& range) {
    ChangeBatch batch;
    const int setting_level = call_postgres([] {
      const int level = NewGUCNestLevel();
      set_config_option("lock_timeout", kBatchLockTimeout, PGC_USERSET, PGC_S_SESSION,
                        GUC_ACTION_SAVE, true, 0, false);
      return level;
    });
    range = find_transactions(max_transaction_count_, [&](const StreamMessage& change) {
      return batch.get_method(change) != ApplyMethod::kOrdered;
    });
    const bool is_batch = range->transaction_count > 1 &&
                          MySubscription->skiplsn == InvalidXLogRecPtr &&
                          std::ranges::any_of(range->changes, [&](const StreamMessage* change) {
                            return batch.get_method(*change) == ApplyMethod::kBulk;
                          });
    if (is_batch) {
      queue_[range->begin_index].dispatch();
      batch.set_finish_position(queue_[range->begin_index].get_finish_position());
      batch.apply_changes(range->changes);
    }
    call_postgres([&] { AtEOXact_GUC(true, setting_level); });
    if (is_batch) return pop_transactions(*range);
    call_postgres(CommitTransactionCommand);
    limit_transactions(*range, 1);
    return std::nullopt;
  }

  // The reply to a keepalive would confirm these transactions to the publisher, so the keepalives
  // stay queued until after the commit.
  StreamMessage pop_transactions(const TransactionRange& range) {
    std::vector<StreamMessage> keepalives;
    for (size_t index = 0; index < range.commit_index; ++index) {
      StreamMessage message = pop_message();
      if (!message.has_action()) keepalives.push_back(std::move(message));
    }
    StreamMessage commit = pop_message();
    for (StreamMessage& keepalive : keepalives) queued_bytes_ += keepalive.get_bytes().size();
    queue_.insert(queue_.begin(), keepalives.begin(), keepalives.end());
    return commit;
  }

  void limit_transactions(const TransactionRange& range, size_t max_count) {
    max_transaction_count_ = max_count;
    limit_end_position_ = queue_[range.begin_index].get_finish_position();
  }

  // PostgreSQL's handlers expect an error to end the worker, so their state is reset by messages.
  // A COMMIT without a local transaction does not advance the replication origin.
  void roll_back_transactions() {
    replorigin_session_origin_lsn = InvalidXLogRecPtr;
    call_postgres(AbortOutOfAnyTransaction);
    in_remote_transaction = false;
    queue_.front().dispatch();
    for (const auto& [relation_id, message] : relation_messages_) message.dispatch();
    queue_.front().make_commit(passed_position_).dispatch();
  }

  std::deque<StreamMessage> queue_;
  size_t queued_bytes_ = 0;
  bool has_ended_ = false;
  // Its bytes are valid until the next call of receive().
  StreamMessage current_message_{""};
  // The last description of each published table.
  std::map<LogicalRepRelId, StreamMessage> relation_messages_;
  // The highest position of a message that has left the queue.
  XLogRecPtr passed_position_;
  // These describe the source transaction whose BEGIN was last returned.
  XLogRecPtr finish_position_ = InvalidXLogRecPtr;
  bool is_skipping_ = false;
  // The limit applies to batches that start at or before `limit_end_position_`.
  size_t max_transaction_count_ = 0;
  XLogRecPtr limit_end_position_ = InvalidXLogRecPtr;
};

std::optional<BatchedStream> stream;

bool start_stream(WalReceiverConn* connection, const WalRcvStreamOptions* options) {
  if (!are_batches_enabled || !IsLogicalWorker() || !options->logical ||
      MySubscription->twophasestate != LOGICALREP_TWOPHASE_STATE_DISABLED)
    return start_publisher_stream(connection, options);
  // PostgreSQL would apply a transaction that is streamed before its commit from a file, row by
  // row.
  WalRcvStreamOptions unstreamed_options = *options;
  unstreamed_options.proto.logical.streaming_str = nullptr;
  call_cpp([&] { stream.emplace(options->startpoint); });
  return start_publisher_stream(connection, &unstreamed_options);
}

int receive_message(WalReceiverConn* connection, char** buffer, pgsocket* wait_socket) {
  if (!stream) return receive_from_publisher(connection, buffer, wait_socket);
  return call_cpp([&] { return stream->receive(connection, buffer, wait_socket); });
}

}  // namespace

void install_subscription_batches() {
  DefineCustomBoolVariable("mpp.enable_subscription_batches",
                           "Lets subscriptions apply many changes and transactions at once.",
                           nullptr, &are_batches_enabled, are_batches_enabled, PGC_SIGHUP, 0,
                           nullptr, nullptr, nullptr);
  load_file("libpqwalreceiver", false);
  receiver_functions = *std::exchange(WalReceiverFunctions, &receiver_functions);
  start_publisher_stream = std::exchange(receiver_functions.walrcv_startstreaming, start_stream);
  receive_from_publisher = std::exchange(receiver_functions.walrcv_receive, receive_message);
}

}  // namespace mpp
