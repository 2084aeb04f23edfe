#include "coordinator/cluster/dispatcher/hang_watchdog.h"

#include <fmt/ranges.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <ctime>
#include <span>

#include "common/log.h"
#include "common/process_state.h"
#include "common/thread.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "libpq/auth.h"
#include "storage/proc.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

// A multiple of mpp.peer_timeout, as for a commit that cannot be replicated.
constexpr int kTimeoutFactor = 24;
// The C library of the build predates these system calls, and this option of Yama.
constexpr long kPidfdOpenCall = 434;
constexpr long kPidfdGetfdCall = 438;
constexpr int kSetPtracerOption = 0x59616d61;

struct ClientSocket {
  std::atomic<pid_t> pid;
  std::atomic<int> descriptor;
};

// By process number. An entry is outdated unless that process has its `pid`.
std::span<ClientSocket> client_sockets;
ClientAuthentication_hook_type previous_client_authentication;

void register_client_socket(Port* port, int status) {
  if (previous_client_authentication != nullptr) previous_client_authentication(port, status);
  // Yama would refuse pidfd_getfd() to the server's other processes.
  prctl(kSetPtracerOption, PostmasterPid);
  client_sockets[MyProcNumber].descriptor = port->sock;
  client_sockets[MyProcNumber].pid = MyProcPid;
}

// Has no effect on the connection if the kernel or a seccomp filter refuses the system calls.
void disconnect_client(pid_t pid, int descriptor) {
  const auto process = static_cast<int>(syscall(kPidfdOpenCall, pid, 0));
  const auto socket = static_cast<int>(syscall(kPidfdGetfdCall, process, descriptor, 0));
  kill(pid, SIGTERM);
  shutdown(socket, SHUT_RDWR);
  close(socket);
  close(process);
}

std::chrono::nanoseconds read_processor_time(pid_t pid) {
  clockid_t clock;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// These waits last only as long as another process's access to a disk.
bool is_indirect_disk_wait(uint32_t wait_event) {
  return (wait_event & 0xFF000000) == PG_WAIT_LWLOCK || wait_event == WAIT_EVENT_BUFFER_IO ||
         wait_event == WAIT_EVENT_AIO_IO_COMPLETION;
}

}  // namespace

void initialize_hang_watchdog() {
  add_shared_memory(
      "mpp client sockets", [] { return MaxBackends * sizeof(ClientSocket); },
      [](void* memory) {
        client_sockets = {static_cast<ClientSocket*>(memory), static_cast<size_t>(MaxBackends)};
        std::ranges::uninitialized_value_construct(client_sockets);
      });
  previous_client_authentication = std::exchange(ClientAuthentication_hook, register_client_socket);
}

void HangWatchdog::take_samples() {
  const std::map<pid_t, Sample> previous_samples = std::exchange(samples_, {});
  for (const volatile PGPROC& process : std::span(ProcGlobal->allProcs, ProcGlobal->allProcCount)) {
    const pid_t pid = process.pid;
    const uint32_t wait_event = process.wait_event_info;
    if (pid == 0 || wait_event == WAIT_EVENT_CLIENT_READ) continue;
    Sample& sample = samples_[pid] = {wait_event, read_processor_time(pid)};
    const auto previous = previous_samples.find(pid);
    // A process that has run may be in another wait with the same event.
    if (previous == previous_samples.end() ||
        previous->second.processor_time != sample.processor_time)
      continue;
    sample.waiting_count = previous->second.waiting_count + 1;
    if (read_process_state(pid) == 'D') sample.blocked_count = previous->second.blocked_count + 1;
  }
}

void HangWatchdog::run_tick(std::chrono::milliseconds elapsed) {
  if ((time_since_sample_ += elapsed) < get_peer_timeout()) return;
  time_since_sample_ = {};
  take_samples();
  if (std::ranges::none_of(
          samples_, [](const auto& entry) { return entry.second.blocked_count >= kTimeoutFactor; }))
    return;
  std::vector<pid_t> pids;
  for (size_t index = 0; index < client_sockets.size(); ++index) {
    const pid_t pid = client_sockets[index].pid;
    const auto entry = samples_.find(pid);
    if (entry == samples_.end() || GetPGProcByNumber(index)->pid != pid) continue;
    const Sample& sample = entry->second;
    if ((is_indirect_disk_wait(sample.wait_event) ? sample.waiting_count : sample.blocked_count) <
        kTimeoutFactor)
      continue;
    client_sockets[index].pid = 0;
    disconnect_client(pid, client_sockets[index].descriptor);
    pids.push_back(pid);
  }
  if (pids.empty()) return;
  // The log may be on the hanging disk.
  start_thread("mpp hang log", [pids] {
    write_log(fmt::format(
        "terminating the sessions {}, which have waited for a disk for {} times mpp.peer_timeout",
        fmt::join(pids, ", "), kTimeoutFactor));
  }).detach();
}

HangWatchdogThread::HangWatchdogThread()
    : thread_(start_thread("mpp-watchdog", [this] {
        constexpr std::chrono::milliseconds kInterval{50};
        for (HangWatchdog watchdog; !is_stopping_; std::this_thread::sleep_for(kInterval))
          watchdog.run_tick(kInterval);
      })) {}

HangWatchdogThread::~HangWatchdogThread() {
  is_stopping_ = true;
  thread_.join();
}

}  // namespace mpp
