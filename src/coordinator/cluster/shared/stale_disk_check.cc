#include "coordinator/cluster/shared/stale_disk_check.h"

#include <fmt/ranges.h>
#include <sys/mman.h>

#include <array>
#include <atomic>

#include "coordinator/cluster/shared/control_state.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "engine/control/known_nodes.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

namespace mpp {
namespace {

struct HistoryCheck {
  std::atomic<HistoryState> state = HistoryState::kUnconfirmed;
  std::atomic<bool> is_half_of_nodes_allowed = false;
  // Null-terminated, and constant once the state is kOutdated.
  std::array<char, 320> rejection{};
  std::atomic<uint64_t> objected_wal_position = UINT64_MAX;
  // Unlike is_standby_required(), any thread may read this.
  std::atomic<bool> is_standby_attached = false;
  std::atomic<bool> is_standby_shut_down = false;
  // The standby's stream token in its last answer, and the accepted one; 0 before the first answer.
  std::atomic<uint64_t> last_standby_token = 0;
  std::atomic<uint64_t> accepted_standby_token = 0;
  // Of the last request that the accepted run has answered.
  std::atomic<std::chrono::steady_clock::time_point> standby_request_time;
  // By node index.
  std::array<std::atomic<bool>, kMaxNodeCount> is_awaited{};
};

HistoryCheck* check;

std::string describe_unavailable_node() {
  for (const NodeState state : {NodeState::kRefused, NodeState::kDown}) {
    for (NodeIndex index = 0; index < get_node_count(); ++index) {
      if (get_node_status(index).get_state() == state)
        return fmt::format(", and {}", make_node_error(index).what());
    }
  }
  return "";
}

}  // namespace

// PostgreSQL's shared memory would be reset after a crash.
void initialize_history_check() {
  void* memory = mmap(nullptr, sizeof(HistoryCheck), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) ereport(FATAL, errmsg("could not map shared memory: %m"));
  check = new (memory) HistoryCheck;
}

HistoryState get_history_state() { return check->state; }

void confirm_history() {
  HistoryState expected = HistoryState::kUnconfirmed;
  check->state.compare_exchange_strong(expected, HistoryState::kConfirmed);
}

void revoke_history_confirmation() {
  HistoryState expected = HistoryState::kConfirmed;
  check->state.compare_exchange_strong(expected, HistoryState::kUnconfirmed);
}

void allow_half_of_nodes() { check->is_half_of_nodes_allowed = true; }

bool is_half_of_nodes_allowed() { return check->is_half_of_nodes_allowed; }

void reject_history(std::string_view reason) {
  if (check->state == HistoryState::kOutdated) return;
  reason.copy(check->rejection.data(), check->rejection.size() - 1);
  check->state = HistoryState::kOutdated;
}

std::string_view get_history_rejection() { return check->rejection.data(); }

void record_objection(uint64_t wal_position) { check->objected_wal_position = wal_position; }

bool has_recorded_objection(uint64_t wal_position) {
  return check->objected_wal_position == wal_position;
}

void set_standby_state(bool is_attached, bool is_shut_down) {
  check->is_standby_attached = is_attached;
  check->is_standby_shut_down = is_shut_down;
}

bool is_standby_shut_down() { return check->is_standby_shut_down; }

uint64_t get_accepted_standby_token() {
  return check->is_standby_attached ? check->accepted_standby_token.load() : 0;
}

bool is_standby_accepted() {
  return !check->is_standby_attached || check->accepted_standby_token == check->last_standby_token;
}

void require_accepted_standby() {
  if (is_standby_accepted()) return;
  throw Error(sqlstate::kConnectionFailure,
              "the standby coordinator has restarted, and too few data nodes are up to show that "
              "it has not replaced this coordinator before",
              {},
              "Start more than half of the data nodes. If they are lost, and the standby has not "
              "been promoted, run \"mppctl start --force\" for this coordinator.");
}

bool record_standby_answer(uint64_t stream_token,
                           std::chrono::steady_clock::time_point request_time) {
  check->last_standby_token = stream_token;
  if (check->accepted_standby_token == 0 || !check->is_standby_attached)
    accept_restarted_standby(stream_token);
  if (check->accepted_standby_token != stream_token) return false;
  check->standby_request_time = request_time;
  return true;
}

uint64_t get_last_standby_token() { return check->last_standby_token; }

void accept_restarted_standby(uint64_t stream_token) {
  check->accepted_standby_token = stream_token;
}

bool is_history_current_at(std::chrono::steady_clock::time_point time) {
  return !check->is_standby_attached || check->standby_request_time.load() >= time;
}

void set_awaited_nodes(const std::set<NodeIndex>& nodes) {
  for (NodeIndex index = 0; index < kMaxNodeCount; ++index)
    check->is_awaited[index] = nodes.contains(index);
}

std::string format_awaited_nodes() {
  constexpr size_t kMaxNameCount = 8;
  std::vector<std::string> names;
  const std::vector<ClusterNode> nodes =
      list_known_nodes(get_cluster_nodes(), get_configured_nodes());
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    if (check->is_awaited[index]) names.push_back(nodes[index].name);
  }
  if (const size_t count = names.size(); count > kMaxNameCount) {
    names.resize(kMaxNameCount);
    names.push_back(fmt::format("and {} more", count - kMaxNameCount));
  }
  return fmt::to_string(fmt::join(names, ", "));
}

// A node that an old disk has activated rejects the current one, so running nodes object first.
void force_history_confirmation() {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(2);
  (void)wait_for_dispatcher([&] {
    return check->state != HistoryState::kUnconfirmed ||
           std::chrono::steady_clock::now() >= deadline;
  });
  get_control_state().is_minority_accepted = true;
  accept_restarted_standby(get_last_standby_token());
  confirm_history();
}

void require_current_history() {
  (void)wait_for_dispatcher([] { return check->state != HistoryState::kUnconfirmed; });
  const HistoryState state = check->state;
  if (state == HistoryState::kOutdated) {
    throw Error(sqlstate::kConnectionFailure, std::string(get_history_rejection()), {},
                "Start the coordinator with its current disk, or promote its standby.");
  }
  if (state == HistoryState::kUnconfirmed) {
    const std::string names = format_awaited_nodes();
    throw Error(
        sqlstate::kConnectionFailure,
        fmt::format("the data nodes{} have not confirmed this coordinator's disk since its start{}",
                    names.empty() ? "" : " " + names, describe_unavailable_node()),
        get_control_state().published_map.get_version() == 0 || get_witnesses().nodes.empty()
            ? ""
            : "The confirmation also needs two of the nodes in mpp.witnesses.",
        "Start the nodes that are down. If they are lost, and this disk is not an "
        "old copy, run \"mppctl start --force\".");
  }
}

}  // namespace mpp
