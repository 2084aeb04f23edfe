#include "coordinator/failover/shared_status.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>

#include <chrono>

#include "common/serialization.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/failover/read_confirmation.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "storage/lwlock.h"
#include "utils/guc.h"
}

namespace mpp {
namespace {

constexpr std::chrono::seconds kCommandLifetime{1};
constexpr std::chrono::seconds kMaxStatusAge{10};
// Two election records and the lost nodes, with host names of the maximum length.
constexpr size_t kMaxStatusBytes = size_t{3} * kMaxNodeCount * 280;

struct StatusArea {
  std::atomic<OperatorCommand> command;
  std::atomic<std::chrono::steady_clock::time_point> command_expiry;
  std::atomic<std::chrono::steady_clock::time_point> publication_time;
  // Guards the remaining fields.
  LWLock lock;
  size_t byte_count;
  char bytes[kMaxStatusBytes];
};

StatusArea* area;

const char* show_partner_status() {
  static std::string text;
  call_cpp([] {
    std::optional<SharedStatus> status = read_shared_status();
    text.clear();
    if (!status) return;
    // Without its worker, a coordinator confirms no read, so its standby must regard it as silent.
    if (status->own_status.state.role == CoordinatorRole::kPrimary && is_status_stale()) return;
    // A standby answers once per confirmation round, and its coordinator knows the voters.
    if (CoordinatorState& state = status->own_status.state;
        state.role == CoordinatorRole::kStandby) {
      for (ElectionRecord& record : state.records) record.voters.clear();
    }
    status->own_status.commit_position = get_commit_position();
    text = absl::Base64Escape(serialize(status->own_status));
  });
  return text.c_str();
}

}  // namespace

void initialize_shared_status() {
  add_shared_memory(
      "mpp succession status", [] { return sizeof(StatusArea); },
      [](void* memory) {
        area = new (memory) StatusArea{};
        LWLockInitialize(&area->lock, LWLockNewTrancheId());
      });
  static char* unused_value;
  DefineCustomStringVariable(kPartnerStatusSetting,
                             "State that a coordinator and its standby read from each other.",
                             nullptr, &unused_value, "", PGC_INTERNAL,
                             GUC_SUPERUSER_ONLY | GUC_NO_SHOW_ALL | GUC_DISALLOW_IN_FILE, nullptr,
                             nullptr, show_partner_status);
}

void publish_status(const SharedStatus& status) {
  const std::string bytes = serialize(status);
  area->publication_time = std::chrono::steady_clock::now();
  call_postgres([&] {
    LWLockAcquire(&area->lock, LW_EXCLUSIVE);
    area->byte_count = bytes.copy(area->bytes, kMaxStatusBytes);
    LWLockRelease(&area->lock);
  });
}

std::optional<SharedStatus> read_shared_status() {
  if (area == nullptr) return std::nullopt;
  call_postgres([] { LWLockAcquire(&area->lock, LW_SHARED); });
  const absl::Cleanup release_lock = [] { LWLockRelease(&area->lock); };
  if (area->byte_count == 0) return std::nullopt;
  return deserialize<SharedStatus>({area->bytes, area->byte_count});
}

bool is_status_stale() {
  return std::chrono::steady_clock::now() - area->publication_time.load() >= kMaxStatusAge;
}

void submit_command(OperatorCommand command) {
  if (area == nullptr) return;
  area->command = command;
  area->command_expiry = std::chrono::steady_clock::now() + kCommandLifetime;
}

OperatorCommand get_submitted_command() {
  const bool has_expired = std::chrono::steady_clock::now() >= area->command_expiry.load();
  return has_expired ? OperatorCommand::kNone : area->command.load();
}

}  // namespace mpp
