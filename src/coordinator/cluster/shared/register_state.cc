#include "coordinator/cluster/shared/register_state.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>

#include "coordinator/cluster/shared/control_state.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "access/xlogrecovery.h"
#include "storage/proc.h"
}

namespace mpp {
namespace {

// A restart after a crashed process keeps the disk, so this lasts as long as the postmaster.
struct PostmasterState {
  std::atomic<bool> is_rejection_claimed = false;
  std::atomic<bool> is_rejected = false;
  // Null-terminated.
  std::array<char, 320> rejection{};
  // 0 while `record` is being written.
  std::atomic<size_t> record_bytes = 0;
  std::array<char, 8192> record{};
};

PostmasterState* postmaster_state;
RegisterState* register_state;

std::string describe_unavailable_node(const VoterSet& voters) {
  for (const NodeState state : {NodeState::kRefused, NodeState::kDown}) {
    for (const NodeIndex index : voters) {
      if (index < get_node_count() && get_node_status(index).get_state() == state)
        return fmt::format(", and {}", make_node_error(index).what());
    }
  }
  for (const NodeIndex index : voters) {
    if (const uint32_t version = get_node_status(index).max_cluster_version;
        version != 0 && version < kRegisterVersion)
      return ", and the data nodes must be upgraded before the coordinator";
  }
  return "";
}

void check_history_is_not_rejected() {
  if (get_history_state() != HistoryState::kOutdated) return;
  throw Error(sqlstate::kConnectionFailure, std::string(get_history_rejection()), {},
              "Start the coordinator with its current disk, or promote its standby.");
}

}  // namespace

void initialize_register_state() {
  void* memory = mmap(nullptr, sizeof(PostmasterState), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) ereport(FATAL, errmsg("could not map shared memory: %m"));
  postmaster_state = new (memory) PostmasterState;
  add_shared_memory(
      "mpp register", [] { return sizeof(RegisterState); },
      [](void* area) { register_state = new (area) RegisterState; });
}

RegisterState& get_register_state() { return *register_state; }

// A reload may replace the string, so other threads need a copy of the result.
bool has_partner() {
  static const bool has_address = *PrimaryConnInfo != '\0';
  return has_address;
}

bool may_have_rival() {
  return has_partner() && (!register_state->is_epoch_published || register_state->has_streamed);
}

void wake_succession_worker() {
  if (const int number = register_state->worker_process_number; number >= 0)
    SetLatch(&GetPGProcByNumber(number)->procLatch);
}

void save_issued_record(const RegisterRecord& record) {
  const std::string bytes = serialize(record);
  postmaster_state->record_bytes = 0;
  postmaster_state->record_bytes =
      bytes.copy(postmaster_state->record.data(), postmaster_state->record.size());
}

std::optional<RegisterRecord> load_issued_record() {
  if (postmaster_state->record_bytes == 0) return std::nullopt;
  return deserialize<RegisterRecord>(
      {postmaster_state->record.data(), postmaster_state->record_bytes});
}

HistoryState get_history_state() {
  if (postmaster_state->is_rejected) return HistoryState::kOutdated;
  return register_state->is_epoch_published || register_state->is_new_cluster
             ? HistoryState::kConfirmed
             : HistoryState::kUnconfirmed;
}

void reject_history(std::string_view reason) {
  if (postmaster_state->is_rejection_claimed.exchange(true)) return;
  reason.copy(postmaster_state->rejection.data(), postmaster_state->rejection.size() - 1);
  postmaster_state->is_rejected = true;
}

std::string_view get_history_rejection() { return postmaster_state->rejection.data(); }

void force_election() {
  (void)wait_for_dispatcher([] {
    register_state->force_deadline = std::chrono::steady_clock::now() + std::chrono::seconds(3);
    return register_state->can_publish || postmaster_state->is_rejected;
  });
  get_control_state().is_minority_accepted = true;
}

void require_current_history() {
  (void)wait_for_dispatcher([] { return get_history_state() != HistoryState::kUnconfirmed; });
  check_history_is_not_rejected();
  if (get_history_state() == HistoryState::kUnconfirmed) throw make_publication_error();
}

void require_commit_quorum() {
  if (wait_for_dispatcher([] { return register_state->can_publish.load(); })) return;
  check_history_is_not_rejected();
  throw make_publication_error();
}

void require_responsive_standby() {
  if (!wait_for_dispatcher([] { return !register_state->is_standby_missing; }))
    throw make_publication_error();
}

Error make_publication_error() {
  const VoterStatus status = register_state->voter_status.read_value();
  if (status.missing_names.empty() && has_partner()) {
    return {sqlstate::kConnectionFailure,
            fmt::format("the standby coordinator did not confirm within mpp.peer_timeout ({} ms)",
                        get_peer_timeout().count()),
            {},
            "Start the standby. If it is lost, run \"mppctl detach-standby\"."};
  }
  const std::string names = status.missing_names.empty() ? "" : " " + status.missing_names;
  return {sqlstate::kConnectionFailure,
          (register_state->is_epoch_published
               ? fmt::format("a commit needs half of the voters (missing:{})", names)
               : fmt::format("the data nodes{} have not confirmed this coordinator's disk since "
                             "its start",
                             names)) +
              describe_unavailable_node(status.voters),
          {},
          "Start the nodes that are down. If they are lost, and this disk is not an old copy, run "
          "\"mppctl start --force\"."};
}

}  // namespace mpp
