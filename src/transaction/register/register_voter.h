#pragma once

#include <functional>

#include "transaction/register/register_protocol.h"

namespace mpp {

// What a voter stores.
struct VoterState {
  uint64_t promised_term = 0;
  RegisterRecord record;
};

// A data node's part of the commit register, for one run of that node. Not thread-safe.
class RegisterVoter {
 public:
  // `flush_state` returns when its argument is durable. If it throws, the request has no effect.
  RegisterVoter(VoterState state, std::function<void(const VoterState&)> flush_state)
      : state_(std::move(state)), flush_state_(std::move(flush_state)) {}

  // `connection_id` is not 0, and is never reused.
  RegisterReply handle_request(uint64_t connection_id, const RegisterRequest& request);

 private:
  VoterState state_;
  std::function<void(const VoterState&)> flush_state_;
  uint64_t promised_connection_id_ = 0;
  bool is_current_ = false;
};

}  // namespace mpp
