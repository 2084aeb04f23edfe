#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <compare>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "network/message.h"

namespace mpp {

// Never reused. `sequence` increases within a session.
struct QueryId {
  static constexpr size_t kFixedFieldCount = 2;
  uint64_t session_id = 0;
  uint64_t sequence = 0;

  auto operator<=>(const QueryId&) const = default;
};

// One exchange: a stream from every sender to every receiver.
struct ExchangeId {
  static constexpr size_t kFixedFieldCount = 2;
  QueryId query_id;
  uint32_t plan_node_id = 0;

  auto operator<=>(const ExchangeId&) const = default;
};

// Called, on any thread and with no stream lock held, when a blocked call may now make progress.
// A call may overlap the destruction of its stream, so the function must own what it uses.
using WakeCallback = std::function<void()>;

// Returns a payload that was moved out of memory. May read a file, and throw Error.
using PayloadLoader = std::function<std::string()>;

// Appended to every payload; spare capacity of this size avoids a reallocation.
inline constexpr size_t kStreamTrailerBytes = 37;

enum class SendResult { kSent, kBlocked, kReceiverClosed };

// The sending ends of one exchange in this process. Thread-safe.
class StreamSender {
 public:
  virtual ~StreamSender() = default;
  // Moves from `payload` only for kSent. A payload of any size is sent while credit is positive.
  // With `is_last`, the message is also the end marker of that stream.
  [[nodiscard]] virtual SendResult send(size_t receiver_index, std::string& payload,
                                        uint32_t row_count, bool is_last = false) = 0;
  // Returns whether send() would return kBlocked, with the same promise of a wake-up.
  [[nodiscard]] virtual bool is_blocked(size_t receiver_index) = 0;
  // Sends the end marker and row count to every receiver that has none yet. Needs no credit.
  // Precondition, also of `is_last`: every other send() on the stream has returned.
  virtual void finish() = 0;
  // Returns whether this process has yet to relay messages of other senders. The query must stay
  // open until then; the wake callback is called when this becomes false.
  [[nodiscard]] virtual bool is_relaying() = 0;
  // The wake callback is also called when this becomes true.
  [[nodiscard]] virtual bool is_receiver_closed(size_t receiver_index) const = 0;
};

enum class ReceiveResult { kPayload, kBlocked, kFinished };

// The receiving ends of one exchange in this process. Thread-safe.
class StreamReceiver {
 public:
  // Tells unfinished senders that this receiver is closed.
  virtual ~StreamReceiver() = default;
  // Takes a payload of any sender and returns its credit. Returns kFinished only after the end
  // marker of every sender; throws Error if a marker's row count differs from the rows received.
  [[nodiscard]] virtual ReceiveResult receive(std::string& payload) = 0;
  // As receive(), for the stream of one sender. The other senders stop when their credit is used.
  [[nodiscard]] virtual ReceiveResult receive_from(size_t sender_index, std::string& payload) = 0;
};

struct StreamOptions {
  // Bounds the received, unconsumed bytes of this process, apart from the initial windows.
  size_t budget_bytes = size_t{64} << 20;
  // Credit that each stream starts with. Must be the same on all nodes.
  size_t initial_window_bytes = size_t{32} << 10;
  // A larger message is never relayed.
  size_t max_relayed_bytes = size_t{24} << 10;
  // At least this many closed queries are remembered, to tell late messages from early ones.
  size_t closed_query_count = size_t{16} << 10;
  // Messages of a query that is not opened for this long are dropped, and the query is closed.
  std::chrono::milliseconds early_message_timeout = std::chrono::minutes(10);
};

// Returns the query of a kStreamData or kStreamCredit message. Throws Error if it is malformed.
QueryId get_stream_query_id(const Message& message);

// Credit-based flow control for all streams of a process. Does no I/O and starts no thread.
// Thread-safe. A lost connection is handled by the owner, which fails the affected queries.
class StreamManager {
 public:
  static std::unique_ptr<StreamManager> create(Transport& transport, StreamOptions options);
  virtual ~StreamManager() = default;

  // Marks the query as running. Messages that arrive before it opens their stream are then kept
  // beyond StreamOptions::early_message_timeout.
  virtual void open_query(QueryId query_id) = 0;
  // Between many nodes, a packet costs more than sending a few kilobytes twice. The senders in
  // `relay_group`, which must all pass the same list, therefore combine those of their streams that
  // consist of one small message: finish() sends one bundle to each member, and each member, once
  // it has all bundles, forwards one to each of its share of the receivers. Such a stream arrives
  // only after the whole group has finished, so its receiver must not use receive_from().
  virtual std::unique_ptr<StreamSender> open_sender(
      ExchangeId id, std::vector<Address> receivers, WakeCallback wake,
      std::span<const NodeIndex> relay_group = {}) = 0;
  virtual std::unique_ptr<StreamReceiver> open_receiver(ExchangeId id, std::vector<Address> senders,
                                                        WakeCallback wake) = 0;
  // Takes kStreamData and kStreamCredit messages. Those that precede open_* are kept for it.
  // Throws Error if the message is malformed.
  virtual void handle_message(Message message) = 0;
  // Frees the state of the query and drops its later messages.
  virtual void close_query(QueryId query_id) = 0;
  // Passes the queued payloads of the query's idle exchanges to `store_payload`, which runs under a
  // lock. An exchange is idle if nothing was consumed since the previous call. receive() later
  // calls the loaders.
  virtual void evict_idle_payloads(QueryId query_id,
                                   absl::FunctionRef<PayloadLoader(std::string)> store_payload) = 0;
  // Returns the bytes of the payloads that were received, and neither consumed nor evicted.
  [[nodiscard]] virtual size_t get_buffered_bytes() const = 0;
};

}  // namespace mpp
