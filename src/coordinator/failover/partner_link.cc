#include "coordinator/failover/partner_link.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <libpq-fe.h>
#include <poll.h>

#include "common/log.h"
#include "common/serialization.h"
#include "common/thread.h"
#include "coordinator/cluster/shared/stale_disk_check.h"
#include "coordinator/failover/read_confirmation.h"
#include "coordinator/failover/shared_status.h"
#include "coordinator/failover/stream_gate.h"

namespace mpp {
namespace {

constexpr std::chrono::milliseconds kPollInterval{100};
// A connection that is silent for this many intervals is replaced. After a partition, a new one
// works long before TCP would retransmit on the old one.
constexpr int kMaxSilentIntervalCount = 15;
// The same for the TCP handshake. TCP would repeat it only after a second, which is all that the
// default mpp.promotion_delay leaves after a partition of 10 s.
constexpr int kMaxConnectIntervalCount = 4;

using Result = std::unique_ptr<PGresult, decltype(&PQclear)>;

void check_connection(bool has_succeeded, const PGconn* connection) {
  if (has_succeeded) return;
  throw_error(sqlstate::kConnectionFailure, "{}",
              absl::StripTrailingAsciiWhitespace(PQerrorMessage(connection)));
}

// The death of the postmaster has the same SQLSTATE, but is reported by another function.
bool is_shutdown_error(const PGresult* result) {
  const auto has_field = [&](int field_type, std::string_view expected) {
    const char* value = PQresultErrorField(result, field_type);
    return value != nullptr && value == expected;
  };
  return has_field(PG_DIAG_SQLSTATE, "57P01") &&
         has_field(PG_DIAG_SOURCE_FUNCTION, "ProcessInterrupts");
}

// libpq reports error numbers only as text: one line for each address that it has tried, with hints
// on lines that start with a tab.
bool have_all_addresses_refused(std::string_view message) {
  const std::string refusal = std::generic_category().message(ECONNREFUSED);
  return absl::c_all_of(absl::StrSplit(message, '\n'), [&](std::string_view line) {
    return line.starts_with('\t') || absl::StrContains(line, refusal);
  });
}

}  // namespace

PartnerLink::PartnerLink() : thread_(start_thread("mpp partner", [this] { keep_connected(); })) {}

PartnerLink::~PartnerLink() {
  is_stopping_ = true;
  thread_.join();
}

void PartnerLink::set_partner(std::string connection_string, std::string standby_name,
                              std::string own_name) {
  const MutexLock lock(mutex_);
  if (connection_string != connection_string_) observation_.partner.reset();
  connection_string_ = std::move(connection_string);
  standby_name_ = std::move(standby_name);
  own_name_ = std::move(own_name);
}

CoordinatorFailoverObservation PartnerLink::take_observation() {
  const MutexLock lock(mutex_);
  CoordinatorFailoverObservation observation = observation_;
  observation_.partner.reset();
  return observation;
}

void PartnerLink::keep_connected() {
  for (; !is_stopping_; std::this_thread::sleep_for(kPollInterval)) {
    const std::string connection_string = [&] {
      const MutexLock lock(mutex_);
      return connection_string_;
    }();
    try {
      if (!connection_string.empty()) poll_partner(connection_string);
    } catch (const Error& error) {
      {
        const MutexLock lock(mutex_);
        observation_.is_partner_port_closed = have_all_addresses_refused(error.what());
      }
      if (std::exchange(logged_failure_, error.what()) == error.what() || is_stopping_) continue;
      write_log(fmt::format("the partner coordinator is not available: {}", error.what()));
    }
  }
}

void PartnerLink::poll_partner(const std::string& connection_string) {
  // Without the timeout, each loss of this machine would leave the partner an idle WAL sender.
  const std::string parameters =
      fmt::format("{} replication=true application_name={} options='-c idle_session_timeout=5s'",
                  connection_string, kLinkName);
  const std::unique_ptr<PGconn, decltype(&PQfinish)> connection(PQconnectStart(parameters.c_str()),
                                                                PQfinish);
  for (auto step = PGRES_POLLING_WRITING; step != PGRES_POLLING_OK;
       step = PQconnectPoll(connection.get())) {
    check_connection(PQstatus(connection.get()) != CONNECTION_BAD, connection.get());
    wait_for_socket(connection.get(), step == PGRES_POLLING_READING ? POLLIN : POLLOUT);
  }
  for (bool is_first_round = true; !is_stopping_; is_first_round = false) {
    const uint64_t round_number =
        begin_confirmation_round(is_first_round ? std::chrono::milliseconds(0) : kPollInterval);
    const auto request_time = std::chrono::steady_clock::now();
    PartnerStatus status = fetch_status(connection.get());
    logged_failure_.clear();
    const MutexLock lock(mutex_);
    if (connection_string != connection_string_) return;
    if (status.state.role == CoordinatorRole::kStandby && status.state.own_name == standby_name_) {
      if (record_standby_answer(status.stream_token, request_time)) confirm_round(round_number);
    } else if (status.state.role < CoordinatorRole::kStandby &&
               status.state.standby_name == own_name_ &&
               status.history_state == HistoryState::kConfirmed &&
               (status.accepted_standby_token == 0 ||
                status.accepted_standby_token == get_stream_token())) {
      report_commit_position(round_number, status.commit_position);
    }
    observation_.partner = std::move(status);
    observation_.is_partner_shut_down = false;
    observation_.is_partner_port_closed = false;
    if (is_first_round) ++observation_.connection_count;
  }
}

PartnerStatus PartnerLink::fetch_status(PGconn* connection) {
  const std::string query = fmt::format("SHOW {}", kPartnerStatusSetting);
  check_connection(PQsendQuery(connection, query.c_str()) == 1, connection);
  std::string bytes;
  while (true) {
    while (PQisBusy(connection) == 1) {
      wait_for_socket(connection, POLLIN);
      check_connection(PQconsumeInput(connection) == 1, connection);
    }
    const Result result(PQgetResult(connection), PQclear);
    if (!result) return deserialize<PartnerStatus>(bytes);
    if (is_shutdown_error(result.get())) {
      const MutexLock lock(mutex_);
      observation_.is_partner_shut_down = true;
    }
    check_connection(PQntuples(result.get()) == 1, connection);
    if (!absl::Base64Unescape(PQgetvalue(result.get(), 0, 0), &bytes) || bytes.empty()) {
      throw Error(sqlstate::kConnectionFailure, "its succession worker has not started");
    }
  }
}

void PartnerLink::wait_for_socket(PGconn* connection, short events) const {
  pollfd request{.fd = PQsocket(connection), .events = events};
  const int interval_count = PQstatus(connection) == CONNECTION_STARTED ? kMaxConnectIntervalCount
                                                                        : kMaxSilentIntervalCount;
  for (int count = 0; count < interval_count && !is_stopping_; ++count) {
    if (poll(&request, 1, kPollInterval.count()) > 0) return;
  }
  throw_error(sqlstate::kConnectionFailure, "it did not answer within {} ms",
              interval_count * kPollInterval.count());
}

}  // namespace mpp
