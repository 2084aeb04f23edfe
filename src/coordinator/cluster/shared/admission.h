#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

namespace mpp {

struct AdmissionRequest {
  // The query's estimated memory on each data node.
  size_t memory_bytes = 0;
  // The number of rows that the query is estimated to process. Cheaper queries overtake others.
  double cost = 0;
  // Whether the request is for a load with COPY, whose cost cannot be estimated.
  bool is_load = false;
  // Whether `cost` is that of the session's previous bulk change; see await_bulk_change_turn().
  bool follows_bulk_change = false;
  // The processor time that earlier queries of the same shape have used on all data nodes. It
  // corrects `cost` and `memory_bytes`.
  std::optional<std::chrono::nanoseconds> measured_time;

  // Returns whether `measured_time` is so short that the query should wait for no longer one.
  [[nodiscard]] bool is_small() const;
  // Returns the processor time to expect on each of `node_count` data nodes.
  [[nodiscard]] std::chrono::nanoseconds estimate_node_time(size_t node_count) const;
};

// The right to run a query. The constructor waits, interruptibly, unless the statement already
// holds a grant or the query is trivial. A grant stops counting against other sessions while its
// holder is idle, waits for a lock or is stalled by its client. The destructor does not throw.
class AdmissionGrant {
 public:
  explicit AdmissionGrant(AdmissionRequest request);
  AdmissionGrant(const AdmissionGrant&) = delete;
  AdmissionGrant& operator=(const AdmissionGrant&) = delete;
  ~AdmissionGrant();

  // Returns the priority with which the data nodes schedule the query; see JobQueue.
  [[nodiscard]] int get_node_priority() const { return node_priority_; }

 private:
  const int node_priority_;
};

// A bulk change is quick, but causes merges, advances and folds, and its size cannot be estimated.
// The next one of its session therefore queues like a query with that cost. Otherwise a series of
// them would take the data nodes from the queued queries without a limit.
void note_changed_rows(uint64_t row_count);
// Waits, interruptibly, only while other queries are queued, and once per transaction.
void await_bulk_change_turn();

// Marks the session as waiting for the data nodes while this object exists. Its grant counts
// against the limits during that time.
class NodeWaitScope {
 public:
  NodeWaitScope();
  NodeWaitScope(const NodeWaitScope&) = delete;
  NodeWaitScope& operator=(const NodeWaitScope&) = delete;
  ~NodeWaitScope();
};

struct AdmissionEntry {
  int pid = 0;
  // "queued", "running" or "suspended".
  const char* state = nullptr;
  AdmissionRequest request;
  int priority = 0;
  // PostgreSQL's TimestampTz; `admitted_at` is 0 while the query is queued.
  int64_t queued_at = 0;
  int64_t admitted_at = 0;
};

std::vector<AdmissionEntry> list_admission_entries();
// Returns about how many queries hold a grant. Takes no lock.
uint32_t estimate_running_query_count();
// Takes no lock.
bool has_queued_queries();

// Admits the queued queries that fit because a holder has become idle. The dispatcher calls it
// often for as long as it returns true, which means that queries remain queued.
bool admit_queued_queries();

// Called from _PG_init.
void initialize_admission();

}  // namespace mpp
