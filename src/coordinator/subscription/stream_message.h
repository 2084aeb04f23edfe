#pragma once

#include <span>
#include <string>

#include "postgres/server.h"

extern "C" {
#include "access/xlogdefs.h"
#include "replication/logicalproto.h"
}

namespace mpp {

// A message of a publisher's replication stream, as walrcv_receive() returns it.
class StreamMessage {
 public:
  explicit StreamMessage(std::string bytes) : bytes_(std::move(bytes)) {}

  [[nodiscard]] std::span<char> get_bytes() { return bytes_; }
  // Returns false for a keepalive.
  [[nodiscard]] bool has_action() const { return bytes_.size() > kHeaderSize && bytes_[0] == 'w'; }
  [[nodiscard]] bool has_action(LogicalRepMsgType action) const {
    return has_action() && bytes_[kHeaderSize] == action;
  }
  [[nodiscard]] bool is_row_change() const;
  // Returns the position up to which the publisher had decoded its log.
  [[nodiscard]] XLogRecPtr get_position() const;
  // Precondition: the message is a row change or describes a relation.
  [[nodiscard]] LogicalRepRelId get_relation_id() const;
  // Returns the position of the commit record. Precondition: the message is a BEGIN.
  [[nodiscard]] XLogRecPtr get_finish_position() const;
  // Returns a cursor after the action's byte. Precondition: has_action().
  [[nodiscard]] StringInfoData make_reader() const;
  // Returns a COMMIT for this BEGIN that reports `end_position` as applied.
  [[nodiscard]] StreamMessage make_commit(XLogRecPtr end_position) const;
  // Passes the message to PostgreSQL's handler. Throws PostgresError.
  void dispatch() const;

 private:
  // The type, two positions and a time.
  static constexpr size_t kHeaderSize = 25;

  // Returns 0 beyond the end of the message, which PostgreSQL's handler refuses.
  template <typename Integer>
  [[nodiscard]] Integer read_integer(size_t offset) const;

  std::string bytes_;
};

}  // namespace mpp
