#include "coordinator/load/spooled_input.h"

#include "coordinator/load/copy_input.h"
#include "coordinator/query/session_memory.h"
#include "execution/load/local_file.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "libpq/libpq.h"
#include "libpq/pqformat.h"
#include "libpq/protocol.h"
#include "storage/fd.h"
#include "tcop/tcopprot.h"
}

namespace mpp {
namespace {

class RawInput final : public InputStream {
 public:
  explicit RawInput(CopyFromState state)
      : input_(state, state->data_source_cb, nullptr, FileFormat::kPostgres) {}
  size_t read_bytes(char* buffer, size_t capacity) override {
    return input_.read_bytes(buffer, capacity);
  }

 private:
  CopyInput input_;
};

// C-style code, as is the next function. PostgreSQL would announce text, which psql sends by lines.
void request_binary_data(CopyFromState state) {
  if (whereToSendOutput != DestRemote)
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED), errmsg("there is no client to read"));
  constexpr int kBinaryFormat = 1;
  StringInfoData message;
  pq_beginmessage(&message, PqMsg_CopyInResponse);
  pq_sendbyte(&message, kBinaryFormat);
  pq_sendint16(&message, list_length(state->attnumlist));
  for (int index = 0; index < list_length(state->attnumlist); ++index)
    pq_sendint16(&message, kBinaryFormat);
  pq_endmessage(&message);
  pq_flush();
  state->copy_src = COPY_FRONTEND;
  state->fe_msgbuf = makeStringInfo();
}

// The exit code says more than the error for a truncated file.
void wait_for_program(CopyFromState state) {
  state->is_program = false;
  const char* command = std::exchange(state->filename, nullptr);
  const int status = ClosePipeStream(std::exchange(state->copy_file, nullptr));
  if (status == 0) return;
  ereport(ERROR, errcode(ERRCODE_EXTERNAL_ROUTINE_EXCEPTION),
          errmsg("program \"%s\" failed", command),
          errdetail_internal("%s", wait_result_to_str(status)));
}

}  // namespace

InputFiles spool_copy_input(CopyFromState state) {
  const bool is_program = state->is_program;
  std::string name = is_program ? state->filename : "STDIN";
  if (!is_program) call_postgres([&] { request_binary_data(state); });
  RawInput input(state);
  std::unique_ptr<FileReader> reader = spool_stream(input, make_session_spill_directory());
  if (is_program) call_postgres([&] { wait_for_program(state); });
  state->bytes_processed = 0;
  return {std::move(name), std::move(reader)};
}

}  // namespace mpp
