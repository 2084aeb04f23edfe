#pragma once

#include <map>
#include <thread>

#include "common/mutex.h"
#include "network/handshake.h"
#include "transaction/register/register_client.h"

namespace mpp {

// Runs a RegisterClient on connections to the data nodes. Its thread handles their replies, ends
// the sessions' confirmation rounds, and wakes the succession worker after a publication.
class RegisterLink final : RegisterEnvironment {
 public:
  // Gives one thread the client.
  class ClientLock {
   public:
    explicit ClientLock(RegisterLink& link) ABSL_NO_THREAD_SAFETY_ANALYSIS;
    ~ClientLock() ABSL_NO_THREAD_SAFETY_ANALYSIS;
    RegisterClient* operator->() const ABSL_NO_THREAD_SAFETY_ANALYSIS { return &link_.client_; }

   private:
    RegisterLink& link_;
  };

  RegisterLink();
  ~RegisterLink() override;

  ClientLock lock_client() { return ClientLock(*this); }
  // Connects to these nodes, and to no others. A node counts only if its disk is empty, or is its
  // own in the cluster `cluster_id`.
  void set_nodes(std::map<NodeIndex, Endpoint> endpoints, uint64_t cluster_id);
  // Closes the connections whose request has been unanswered for mpp.peer_timeout. Counting ticks
  // keeps a pause of this server from closing any.
  void run_tick(std::chrono::milliseconds tick_interval);
  // Returns the nodes on which another running server holds the promise.
  VoterSet list_occupied_nodes();

 private:
  struct Node {
    Endpoint endpoint;
    std::shared_ptr<Connection> connection;
    // Of the unanswered request.
    std::optional<std::chrono::milliseconds> request_age;
    bool hears_other_server = false;
  };

  void send_request(NodeIndex node_index, const RegisterRequest& request) override;
  uint64_t allocate_round_number() override;
  void note_issued_record(const RegisterRecord& record) override;
  asio::awaitable<void> keep_connected(NodeIndex node_index, std::weak_ptr<Node> reference);
  asio::awaitable<void> connect_node(NodeIndex node_index, std::shared_ptr<Node> node);
  void handle_reply(NodeIndex node_index, Node& node, const std::string& payload);
  void close_connection(NodeIndex node_index, Node& node);

  MeshOptions options_;
  asio::io_context io_context_{1};
  Mutex mutex_;
  RegisterClient client_ ABSL_GUARDED_BY(mutex_){*this};
  std::map<NodeIndex, std::shared_ptr<Node>> nodes_ ABSL_GUARDED_BY(mutex_);
  uint64_t cluster_id_ ABSL_GUARDED_BY(mutex_) = 0;
  WalPosition reported_position_ ABSL_GUARDED_BY(mutex_);
  std::thread thread_;
};

}  // namespace mpp
