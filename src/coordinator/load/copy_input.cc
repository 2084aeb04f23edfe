#include "coordinator/load/copy_input.h"

#include <algorithm>
#include <functional>

#include "postgres/error_boundary.h"

extern "C" {
#include "commands/progress.h"
#include "libpq/libpq.h"
#include "libpq/pqformat.h"
#include "libpq/protocol.h"
#include "pgstat.h"
#include "utils/memutils.h"
}

namespace mpp {
namespace {

// C-style code. Reads one message of the COPY subprotocol; returns false for CopyDone.
bool receive_message(StringInfo message) {
  HOLD_CANCEL_INTERRUPTS();
  pq_startmsgread();
  const int type = pq_getbyte();
  const bool is_ignored = type == PqMsg_Flush || type == PqMsg_Sync;
  if (type != EOF && type != PqMsg_CopyData && type != PqMsg_CopyDone && type != PqMsg_CopyFail &&
      !is_ignored) {
    ereport(ERROR, errcode(ERRCODE_PROTOCOL_VIOLATION),
            errmsg("unexpected message type 0x%02X during COPY from stdin", type));
  }
  const int max_length = type == PqMsg_CopyData ? PQ_LARGE_MESSAGE_LIMIT : PQ_SMALL_MESSAGE_LIMIT;
  if (type == EOF || pq_getmessage(message, max_length) != 0) {
    ereport(ERROR, errcode(ERRCODE_CONNECTION_FAILURE),
            errmsg("unexpected EOF on client connection with an open transaction"));
  }
  RESUME_CANCEL_INTERRUPTS();
  if (type == PqMsg_CopyFail) {
    ereport(ERROR, errcode(ERRCODE_QUERY_CANCELED),
            errmsg("COPY from stdin failed: %s", pq_getmsgstring(message)));
  }
  if (is_ignored) resetStringInfo(message);
  return type != PqMsg_CopyDone;
}

// C-style code.
size_t read_from_client(StringInfo message, char* buffer, size_t capacity) {
  while (message->cursor >= message->len) {
    if (!receive_message(message)) return 0;
  }
  const size_t byte_count = std::min<size_t>(message->len - message->cursor, capacity);
  pq_copymsgbytes(message, buffer, static_cast<int>(byte_count));
  return byte_count;
}

// C-style code.
size_t read_from_file(FILE* file, char* buffer, size_t capacity) {
  const size_t byte_count = fread(buffer, 1, capacity, file);
  CHECK_FOR_INTERRUPTS();
  if (ferror(file)) {
    ereport(ERROR, errcode_for_file_access(), errmsg("could not read from COPY file: %m"));
  }
  return byte_count;
}

}  // namespace

CopyInput::CopyInput(CopyFromState state, copy_data_source_cb callback, InputStream* files,
                     FileFormat format)
    : state_(state),
      files_(files),
      is_client_(state->copy_src == COPY_FRONTEND),
      line_ends_(format),
      prefix_(state->raw_buf + state->raw_buf_index, RAW_BUF_BYTES(state)),
      byte_count_(state->bytes_processed) {
  state->raw_buf_index = state->raw_buf_len = 0;
  state->copy_src = COPY_CALLBACK;
  state->data_source_cb = callback;
}

size_t CopyInput::read_bytes(char* buffer, size_t capacity) {
  return line_ends_.read_bytes(std::bind_front(&CopyInput::read_raw_bytes, this), buffer, capacity);
}

size_t CopyInput::read_raw_bytes(char* buffer, size_t capacity) {
  if (is_at_end_) return 0;
  if (const size_t byte_count = prefix_.copy(buffer, capacity, prefix_offset_)) {
    prefix_offset_ += byte_count;
    return byte_count;
  }
  const size_t byte_count =
      files_ != nullptr ? files_->read_bytes(buffer, capacity) : call_postgres([&] {
        return is_client_ ? read_from_client(state_->fe_msgbuf, buffer, capacity)
                          : read_from_file(state_->copy_file, buffer, capacity);
      });
  is_at_end_ = byte_count == 0;
  byte_count_ += byte_count;
  pgstat_progress_update_param(PROGRESS_COPY_BYTES_PROCESSED, static_cast<int64>(byte_count_));
  return byte_count;
}

bool CopyInput::fill_string(std::string& bytes, size_t byte_count) {
  char buffer[RAW_BUF_SIZE];
  while (!is_at_end_ && bytes.size() < byte_count) {
    bytes.append(buffer, read_bytes(buffer, std::min(sizeof buffer, byte_count - bytes.size())));
  }
  return !is_at_end_;
}

void CopyInput::skip_remainder() {
  char buffer[RAW_BUF_SIZE];
  while (is_client_ && read_bytes(buffer, sizeof buffer) > 0) continue;
  // PostgreSQL tolerates a program's SIGPIPE only if its output was not read to the end.
  state_->raw_reached_eof = is_at_end_;
}

}  // namespace mpp
