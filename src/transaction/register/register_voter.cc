#include "transaction/register/register_voter.h"

namespace mpp {

RegisterReply RegisterVoter::handle_request(uint64_t connection_id,
                                            const RegisterRequest& request) {
  // Two candidates can choose the same term, so only its winner may repeat it.
  if (request.kind == RegisterRequestKind::kPromise &&
      (request.term > state_.promised_term ||
       (request.term == state_.promised_term && request.is_acting))) {
    if (request.term != state_.promised_term) flush_state_({request.term, state_.record});
    state_.promised_term = request.term;
    promised_connection_id_ = connection_id;
  }
  const bool holds_promise = connection_id == promised_connection_id_;
  if (request.kind == RegisterRequestKind::kStore && holds_promise) {
    flush_state_({state_.promised_term, request.record});
    state_.record = request.record;
    is_current_ = true;
  }
  return {.promised_term = state_.promised_term,
          .record = state_.record,
          .holds_promise = holds_promise,
          .is_current = is_current_};
}

}  // namespace mpp
