#include "engine/store/reply_sender.h"

#include "common/log.h"

namespace mpp {

void ReplySender::end_connection() {
  is_active_ = false;
  ++connection_number_;
}

void ReplySender::check_is_active() const {
  if (!is_active_) {
    throw_error(sqlstate::kConnectionFailure, "the coordinator has not completed its handshake");
  }
}

void ReplySender::check_is_current(const Requester& requester) const {
  if (requester.connection_number != connection_number_) {
    throw_error(sqlstate::kConnectionFailure, "the connection to the coordinator was lost");
  }
}

void ReplySender::send_reply(const Requester& requester, ControlBody reply) {
  if (auto* error = std::get_if<ErrorInfo>(&reply)) {
    if (requester.request_id == 0 && is_active_) write_log(error->message);
    *error = add_node_name(std::move(*error));
  }
  const bool is_obsolete = requester.address.node_index == kCoordinatorIndex &&
                           requester.connection_number != connection_number_;
  if (requester.request_id == 0 || is_obsolete) return;
  transport_.send(
      encode_control_message(requester.address, {requester.request_id, std::move(reply)}));
}

void ReplySender::send_reply_after_flush(const Requester& requester, ControlBody reply) {
  const bool is_vote = std::holds_alternative<PrepareTransactionReply>(reply);
  group_commit_.run_after_flush(
      [this, requester, reply = std::move(reply)] { send_reply(requester, reply); }, is_vote);
}

ErrorInfo ReplySender::add_node_name(ErrorInfo error) const {
  error.message = fmt::format("data node \"{}\": {}", node_name_, error.message);
  return error;
}

}  // namespace mpp
