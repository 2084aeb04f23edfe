#include "coordinator/failover/wal_fingerprint.h"

#include <algorithm>
#include <memory>

#include "postgres/error_boundary.h"

extern "C" {
#include "access/xlog.h"
#include "access/xlog_internal.h"
#include "access/xlogreader.h"
#include "access/xlogrecovery.h"
#include "access/xlogutils.h"
}

namespace mpp {
namespace {

// Reads up to the flushed position, or in recovery up to the replayed one.
class WalReader {
 public:
  WalReader() {
    XLogReaderRoutine routine{read_local_xlog_page_no_wait, wal_segment_open, wal_segment_close};
    reader_.reset(XLogReaderAllocate(wal_segment_size, nullptr, &routine, &read_state_));
    if (!reader_) throw std::bad_alloc();
  }

  // Precondition: a record may start at `position`.
  void seek_to_record(XLogRecPtr position) { XLogBeginRead(reader_.get(), position); }
  // Returns whether a record starts at or after `position`.
  bool seek_to_next_record(XLogRecPtr position) {
    return call_postgres([&] { return XLogFindNextRecord(reader_.get(), position); }) != 0;
  }

  std::optional<WalFingerprint> read_record() {
    char* error_message = nullptr;
    const XLogRecord* record =
        call_postgres([&] { return XLogReadRecord(reader_.get(), &error_message); });
    if (record == nullptr) return std::nullopt;
    return WalFingerprint{reader_->ReadRecPtr, record->xl_crc};
  }

 private:
  ReadLocalXLogPageNoWaitPrivate read_state_{};
  std::unique_ptr<XLogReaderState, decltype(&XLogReaderFree)> reader_{nullptr, XLogReaderFree};
};

}  // namespace

WalFingerprint find_last_replayed_record() {
  XLogRecPtr redo_position = InvalidXLogRecPtr;
  TimeLineID timeline = 0;
  call_postgres([&] { GetOldestRestartPoint(&redo_position, &timeline); });
  WalReader reader;
  // The last record may span several segments.
  for (XLogRecPtr start = GetXLogReplayRecPtr(nullptr); start > redo_position;) {
    start = std::max(redo_position, start - 1 - XLogSegmentOffset(start - 1, wal_segment_size));
    if (!reader.seek_to_next_record(start)) continue;
    WalFingerprint last_record;
    while (const auto record = reader.read_record()) last_record = *record;
    return last_record;
  }
  return {};
}

bool has_wal_record(WalFingerprint fingerprint) {
  // The standby's slot retains the WAL from the position that this disk has last sent it.
  const XLogSegNo first_segment =
      call_postgres([] { return XLogGetOldestSegno(GetWALInsertionTimeLine()); });
  if (fingerprint.position / wal_segment_size < first_segment) return true;
  if (!XRecOffIsValid(fingerprint.position)) return false;
  WalReader reader;
  reader.seek_to_record(fingerprint.position);
  const std::optional<WalFingerprint> record = reader.read_record();
  return record && record->checksum == fingerprint.checksum;
}

}  // namespace mpp
