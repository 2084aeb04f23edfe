#pragma once

// A coordinator's or standby's part of the commit register. README.md has the rules.

#include <functional>
#include <map>
#include <optional>

#include "transaction/register/register_protocol.h"

namespace mpp {

// No method may call the RegisterClient.
class RegisterEnvironment {
 public:
  virtual ~RegisterEnvironment() = default;
  // The request may be lost with its connection.
  virtual void send_request(NodeIndex node_index, const RegisterRequest& request) = 0;
  // Returns a number above all earlier ones. Round numbers order events without a clock.
  virtual uint64_t allocate_round_number() = 0;
  // Precedes the first request with `record`. See RegisterClient::resume_term().
  virtual void note_issued_record(const RegisterRecord& record) = 0;
};

enum class ElectionQuorum : uint8_t {
  kNone,
  kColdStart,  // All voters have answered, but no majority is current.
  kCurrentMajority,
};

// What a set of replies shows.
struct RegisterSurvey {
  ElectionQuorum quorum = ElectionQuorum::kNone;
  // The highest record. In an empty register, it has only the initial voters.
  RegisterRecord record;
  bool has_record_position = false;
  // A node that has learned a position which this server's WAL lacks.
  std::optional<NodeIndex> objecting_node;
  uint64_t highest_term = 0;

  [[nodiscard]] bool can_win() const {
    return quorum != ElectionQuorum::kNone && has_record_position && !objecting_node;
  }
};

struct RegisterOptions {
  uint64_t cluster_id = 0;
  // The voters of an empty register.
  VoterSet initial_voters;
  // Whether an earlier release has run the cluster until now. An activated node then counts as
  // current while the register is empty, because that release stored positions on half of them.
  bool is_upgrade = false;
  // For the simulation.
  RegisterRule omitted_rule = RegisterRule::kNone;
};

enum class RegisterPhase : uint8_t { kObserving, kElecting, kActing };

// Not thread-safe. Each method sends the requests that it makes possible.
class RegisterClient {
 public:
  explicit RegisterClient(RegisterEnvironment& environment) : environment_(environment) {}

  void set_options(RegisterOptions options) { options_ = std::move(options); }
  // The history may only grow.
  void set_wal_history(WalHistory history) { history_ = std::move(history); }
  // The number of other servers that could win an election.
  void set_standby_count(size_t count) { standbys_.resize(count); }

  void handle_connect(NodeIndex node_index);
  void handle_disconnect(NodeIndex node_index) { peers_.erase(node_index); }
  void handle_reply(NodeIndex node_index, RegisterReply reply);
  // The standby has answered a request that was sent after `round_number` was allocated. `token`
  // changes when it restarts or begins an election, and is 0 during that.
  void handle_standby_reply(size_t standby_index, uint64_t token, uint64_t round_number);

  // Sends a request to each connected node, and returns the number of that round.
  uint64_t begin_round();
  // Evaluates the replies to the requests from `round_number` on.
  [[nodiscard]] RegisterSurvey survey_voters(uint64_t round_number = 0) const;
  // Returns a position that covers all that were published before `round_number`, if enough voters
  // have answered since. For a standby's reads.
  [[nodiscard]] std::optional<WalPosition> find_latest_position(uint64_t round_number) const;

  // Gives up any earlier term. The phase is kElecting until the server wins, or the next call.
  void begin_election(uint64_t term, bool may_cold_start);
  void stop_acting();
  // Wins the running election without a quorum, unless a reply shows a position that the WAL lacks.
  // The voters that have answered become the only ones. Safety then depends on the operator.
  void force_victory();
  // Continues a term after the loss of this object. `record` is the last that was issued, and the
  // server has kept its disk since.
  void resume_term(RegisterRecord record);

  // `position` is flushed, and follows all earlier ones. Concurrent calls share one record.
  void publish_position(WalPosition position);
  // Does nothing during another change, or until a majority of `voters` is admitted.
  void change_voters(const VoterSet& voters);

  [[nodiscard]] RegisterPhase get_phase() const { return phase_; }
  // The last record that this server has issued.
  [[nodiscard]] const RegisterRecord& get_record() const { return record_; }
  // Clients and data nodes may learn what precedes this position.
  [[nodiscard]] WalPosition get_published_position() const { return published_position_; }
  // No other server had won an election when this round began.
  [[nodiscard]] uint64_t get_confirmed_round() const { return confirmed_round_; }
  // Returns whether enough voters are admitted for a publication.
  [[nodiscard]] bool can_publish() const;
  [[nodiscard]] bool is_admitted(NodeIndex node_index) const;
  // Returns the standby's token if it is admitted, or 0.
  [[nodiscard]] uint64_t get_admitted_token(size_t standby_index) const;
  // Returns the last reply on the node's current connection, or null.
  [[nodiscard]] const RegisterReply* find_reply(NodeIndex node_index) const;

 private:
  // A connection on which a voter or a standby may promise this server's term.
  struct Promise {
    // Allocated after the promise was reported; 0 without one.
    uint64_t first_round = 0;
    // The last round in which it was still held.
    uint64_t last_round = 0;

    [[nodiscard]] bool covers(uint64_t round) const {
      return first_round != 0 && first_round < round && round <= last_round;
    }
  };

  struct Peer {
    std::optional<RegisterRequest> pending_request;
    uint64_t pending_round = 0;
    std::optional<RegisterReply> reply;
    uint64_t reply_round = 0;
    Promise promise;
  };

  struct Standby {
    uint64_t token = 0;
    Promise promise;
  };

  using PeerPredicate = std::function<bool(const Peer&)>;

  [[nodiscard]] bool is_enforced(RegisterRule rule) const { return rule != options_.omitted_rule; }
  [[nodiscard]] bool is_admitted(const Promise& promise) const;
  [[nodiscard]] bool has_stored_record(const Peer& peer) const;
  [[nodiscard]] bool has_wal_position(WalPosition position) const;
  [[nodiscard]] size_t count_peers(const VoterSet& voters, const PeerPredicate& is_counted) const;
  [[nodiscard]] bool has_half(const PeerPredicate& is_counted) const;
  [[nodiscard]] RegisterSurvey survey_peers(const PeerPredicate& is_counted) const;
  void count_election(uint64_t round_number);
  void begin_acting(RegisterRecord record, uint64_t round_number);
  void count_confirmation(uint64_t round_number);
  void issue_record(RegisterRecord record);
  void advance_publication();
  void send_next_request(NodeIndex node_index, Peer& peer);
  void send_requests();

  RegisterEnvironment& environment_;
  RegisterOptions options_;
  WalHistory history_;
  std::map<NodeIndex, Peer> peers_;
  std::vector<Standby> standbys_;
  RegisterPhase phase_ = RegisterPhase::kObserving;
  uint64_t term_ = 0;
  bool may_cold_start_ = false;
  uint64_t round_ = 0;
  uint64_t confirmed_round_ = 0;
  RegisterRecord record_;
  bool is_record_published_ = false;
  std::optional<WalPosition> latest_position_;
  WalPosition published_position_;
};

}  // namespace mpp
