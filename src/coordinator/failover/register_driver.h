#pragma once

#include "coordinator/failover/register_link.h"
#include "coordinator/failover/stored_cluster.h"
#include "transaction/failover/coordinator_failover.h"

namespace mpp {

// Decides when this server begins an election, and which nodes are voters. Nothing here affects the
// register's safety, except for a forced election. For the main thread.
class RegisterDriver {
 public:
  explicit RegisterDriver(RegisterLink& link) : link_(link) {}

  // Throws Error or PostgresError.
  void run_tick(ElectionRequest request);

  // These describe the last tick.
  // Whether the replies allow an election.
  [[nodiscard]] bool can_win() const { return can_win_; }
  // A position that is published, or may be, and that this server's WAL lacks.
  [[nodiscard]] const std::optional<WalPosition>& get_missing_position() const {
    return missing_position_;
  }
  // Whether the voters have recently confirmed this server.
  [[nodiscard]] bool is_confirmed() const { return unconfirmed_time_ < 10 * kTickInterval; }
  [[nodiscard]] const std::vector<Voter>& get_voters() const { return voters_; }
  // Empty unless so many voters are silent that this coordinator cannot commit.
  [[nodiscard]] const std::vector<Voter>& get_lost_voters() const { return lost_voters_; }
  // Returns whether this server could be elected, and reaches most of `nodes`.
  [[nodiscard]] bool can_replace_partner(const std::vector<Voter>& nodes);
  // The epoch that this server writes, or 0.
  [[nodiscard]] uint64_t get_epoch_id() const { return epoch_id_; }

 private:
  void refresh_cluster();
  void connect_nodes(const VoterSet& nodes);
  void abandon_term();
  [[nodiscard]] VoterSet list_missing_nodes(const RegisterSurvey& survey);
  [[nodiscard]] bool has_objection() const {
    return !cluster_->history.contains(objected_position_);
  }
  void note_missing_position(const RegisterSurvey& survey);
  void run_election(ElectionRequest request, const RegisterSurvey& survey);
  void update_voters(const RegisterRecord& record);
  void confirm_standby_reads();
  void report_status(const RegisterRecord& record, const VoterSet& missing_nodes);

  RegisterLink& link_;
  std::optional<StoredCluster> cluster_;
  uint64_t layout_count_ = 0;
  uint64_t epoch_id_ = 0;
  // A voter keeps its address when a resize removes it from the layout.
  std::map<NodeIndex, Endpoint> endpoints_;
  int64_t tick_count_ = 0;
  uint64_t heartbeat_round_ = 0;
  uint64_t read_round_ = 0;
  // Each of these is the time since its condition became true.
  std::chrono::milliseconds idle_time_ = std::chrono::hours(1);
  std::chrono::milliseconds unconfirmed_time_ = std::chrono::hours(1);
  std::chrono::milliseconds blocked_time_{};
  std::chrono::milliseconds cold_start_time_{};
  std::chrono::milliseconds forced_time_{};
  std::chrono::milliseconds election_time_{};
  WalPosition objected_position_;
  NodeIndex objecting_node_ = 0;
  bool can_win_ = false;
  std::optional<WalPosition> missing_position_;
  std::vector<Voter> voters_;
  std::vector<Voter> lost_voters_;
};

}  // namespace mpp
