#include "datanode/segment_log.h"

#include <fcntl.h>
#include <unistd.h>

#include "datanode/worker.h"
#include "postgres/error_boundary.h"
#include "postgres/resource_manager.h"

extern "C" {
#include "access/xlog.h"
#include "access/xlog_internal.h"
#include "access/xloginsert.h"
#include "common/backup_and_standby.h"
#include "common/file_perm.h"
#include "storage/fd.h"
}

namespace mpp {
namespace {

// Part of format version 1. The only other type of record removes a file.
constexpr uint8 kWriteRecord = 0x00;

// A write record has the file's bytes after this header.
struct RecordHeader {
  uint64_t offset;
  char file_name[120];
};

uint8 get_record_type(uint8 info) { return info & ~XLR_INFO_MASK; }

RecordHeader read_header(XLogReaderState* record) {
  RecordHeader header;
  memcpy(&header, XLogRecGetData(record), sizeof header);
  return header;
}

void write_segment_bytes(const char* path, off_t offset, std::string_view bytes) {
  const int file = OpenTransientFilePerm(path, O_WRONLY | O_CREAT, pg_file_create_mode);
  ssize_t result = file;
  while (result >= 0 && !bytes.empty()) {
    result = pwrite(file, bytes.data(), bytes.size(), offset);
    bytes.remove_prefix(Max(result, 0));
    offset += result;
  }
  if (result < 0 || pg_fsync(file) != 0 || CloseTransientFile(file) != 0) {
    ereport(ERROR, errcode_for_file_access(), errmsg("could not write file \"%s\": %m", path));
  }
}

// Checkpoints do not know these files, so each record is synced before replay continues. A file
// never changes once it is logged, so replaying a record twice is harmless.
void redo_record(XLogReaderState* record) {
  const RecordHeader header = read_header(record);
  char path[MAXPGPATH];
  pg_snprintf(path, sizeof path, "%s/%s", kSegmentDirectory, header.file_name);
  if (MakePGDirectory(kSegmentDirectory) == 0) fsync_fname(".", true);
  if (get_record_type(XLogRecGetInfo(record)) == kWriteRecord) {
    write_segment_bytes(
        path, static_cast<off_t>(header.offset),
        {XLogRecGetData(record) + sizeof header, XLogRecGetDataLen(record) - sizeof header});
  } else if (unlink(path) != 0 && errno != ENOENT) {
    ereport(ERROR, errcode_for_file_access(), errmsg("could not remove file \"%s\": %m", path));
  }
  fsync_fname(kSegmentDirectory, true);
}

void describe_record(StringInfo text, XLogReaderState* record) {
  const RecordHeader header = read_header(record);
  appendStringInfo(text, "file %s, offset " UINT64_FORMAT, header.file_name, header.offset);
}

const char* identify_record(uint8 info) {
  return get_record_type(info) == kWriteRecord ? "WRITE" : "REMOVE";
}

}  // namespace

void register_segment_resource_manager() {
  register_resource_manager(
      {.rm_redo = redo_record, .rm_desc = describe_record, .rm_identify = identify_record});
}

}  // namespace mpp
