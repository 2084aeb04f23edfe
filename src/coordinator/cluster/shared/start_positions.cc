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

const char* get_file_name(StartKind kind) {
  return kind == StartKind::kFirstWithoutEpoch ? "mpp_first_start" : "mpp_unreplicated_start";
}

// A full disk must not keep the server from starting.
void try_store_first_start(CommitProgress progress) {
  try {
    store_start_positions(StartKind::kFirstWithoutEpoch, progress);
  } catch (const std::exception& error) {
    write_log(fmt::format("could not store the positions of this start: {}", error.what()));
  }
}

}  // namespace

void store_start_positions(StartKind kind, CommitProgress progress) {
  if (!read_start_positions(kind)) write_small_file(get_file_name(kind), serialize(progress));
}

std::optional<CommitProgress> read_start_positions(StartKind kind) {
  const std::optional<std::string> content = read_small_file(get_file_name(kind));
  if (!content) return std::nullopt;
  return deserialize<CommitProgress>(*content, sqlstate::kDataCorrupted);
}

void remove_start_positions(StartKind kind) {
  if (std::filesystem::remove(get_file_name(kind))) flush_path(".");
}

void note_start_without_recovery() {
  bool is_valid = false;
  ControlFileData* control = get_controlfile(DataDir, &is_valid);
  std::error_code ignored;
  if (std::filesystem::exists(STANDBY_SIGNAL_FILE, ignored)) {
    // The file describes the server from which the standby was copied.
    std::filesystem::remove(get_file_name(StartKind::kFirstWithoutEpoch), ignored);
  } else if (is_valid && control->state == DB_SHUTDOWNED) {
    try_store_first_start({control->checkPointCopy.nextXid.value, control->checkPoint});
  }
  pfree(control);
}

void note_end_of_recovery() {
  try_store_first_start({ReadNextFullTransactionId().value, GetXLogReplayRecPtr(nullptr)});
}

}  // namespace mpp
