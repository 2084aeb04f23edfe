#include "coordinator/cluster/shared/start_positions.h"

#include "common/log.h"
#include "common/serialization.h"
#include "common/small_file.h"

#include "postgres/server.h"

extern "C" {
#include "access/transam.h"
#include "access/xlog.h"
#include "access/xlogrecovery.h"
#include "common/controldata_utils.h"
}

namespace mpp {
namespace {

constexpr char kFileName[] = "mpp_first_start";

// A full disk must not keep the server from starting.
void try_store_first_start(CommitProgress progress) {
  try {
    if (!read_start_positions()) write_small_file(kFileName, serialize(progress));
  } catch (const std::exception& error) {
    write_log(fmt::format("could not store the positions of this start: {}", error.what()));
  }
}

}  // namespace

std::optional<CommitProgress> read_start_positions() {
  const std::optional<std::string> content = read_small_file(kFileName);
  if (!content) return std::nullopt;
  return deserialize<CommitProgress>(*content, sqlstate::kDataCorrupted);
}

void remove_start_positions() {
  if (std::filesystem::remove(kFileName)) flush_path(".");
}

void note_start_without_recovery() {
  bool is_valid = false;
  ControlFileData* control = get_controlfile(DataDir, &is_valid);
  std::error_code ignored;
  if (std::filesystem::exists(STANDBY_SIGNAL_FILE, ignored)) {
    // The file describes the server from which the standby was copied.
    std::filesystem::remove(kFileName, ignored);
  } else if (is_valid && control->state == DB_SHUTDOWNED) {
    try_store_first_start({control->checkPointCopy.nextXid.value, control->checkPoint});
  }
  pfree(control);
}

void note_end_of_recovery() {
  try_store_first_start({ReadNextFullTransactionId().value, GetXLogReplayRecPtr(nullptr)});
}

}  // namespace mpp
