#pragma once

#include <asio/awaitable.hpp>
#include <asio/io_context.hpp>

#include <optional>
#include <thread>

#include "common/mutex.h"
#include "network/mesh.h"

namespace mpp {

// Sends one request to each of several data nodes, and repeats it until the node has answered with
// MeshCallbacks::answer_candidate. Its connections do not displace those of the coordinator.
class CandidateClient {
 public:
  // Contacts `options.data_nodes`. An attempt ends after `options.peer_timeout`.
  CandidateClient(MeshOptions options, std::string request);
  ~CandidateClient();

  // Returns the replies so far, in the order of the nodes.
  std::vector<std::optional<std::string>> get_replies();

 private:
  asio::awaitable<void> repeat_request(size_t index);
  asio::awaitable<std::string> send_request(const Endpoint& endpoint);

  MeshOptions options_;
  const std::string request_;
  Mutex mutex_;
  std::vector<std::optional<std::string>> replies_ ABSL_GUARDED_BY(mutex_);
  asio::io_context io_context_{1};
  std::thread thread_;
};

}  // namespace mpp
