// The functions with which "mppctl backup --on-nodes" makes a data node write its part of a backup.

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/backup_and_standby.h"
#include "common/fault_point.h"
#include "common/serialization.h"
#include "common/small_file.h"
#include "storage/table/backup_part.h"

#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "executor/spi.h"
#include "utils/array.h"
#include "utils/builtins.h"
}

namespace mpp {
namespace {

namespace fs = std::filesystem;

std::string get_text_argument(FunctionCallInfo call, int index) {
  return call_postgres([&] { return TextDatumGetCString(call->args[index].value); });
}

Datum make_bytea(const std::string& bytes) {
  return call_postgres([&] {
    return PointerGetDatum(cstring_to_text_with_len(bytes.data(), static_cast<int>(bytes.size())));
  });
}

// A part on the node's own file system must leave room for WAL, and for inserts.
void check_free_space(const fs::path& directory, uint64_t byte_count) {
  struct stat target;
  struct stat data_directory;
  check_file_operation(stat(directory.c_str(), &target) == 0 && stat(".", &data_directory) == 0,
                       "find", directory);
  const uint64_t free_bytes = fs::space(directory).available;
  if (target.st_dev == data_directory.st_dev &&
      free_bytes < byte_count + 2 * get_reserved_disk_bytes()) {
    throw_error(sqlstate::kDiskFull,
                "the disk of \"{}\" has {} free bytes, but the backup needs {} beyond twice "
                "mpp.reserved_disk_space",
                directory.string(), free_bytes, byte_count);
  }
}

// Uses the snapshot of the calling REPEATABLE READ transaction.
void write_records(const fs::path& path) {
  // COPY adds 18 bytes to each value.
  const int64_t byte_count = call_postgres([] {
    SPI_connect();
    SPI_execute("SELECT coalesce(sum(octet_length(value) + 18), 0) FROM mpp_internal.records",
                false, 0);
    bool is_null = false;
    const int64_t sum =
        DatumGetInt64(SPI_getbinval(SPI_tuptable->vals[0], SPI_tuptable->tupdesc, 1, &is_null));
    SPI_finish();
    return sum;
  });
  // The part also gets a filtered copy of the file.
  check_free_space(path.parent_path(), 2 * byte_count);
  call_postgres([&] {
    SPI_connect();
    SPI_execute(psprintf("COPY mpp_internal.records TO %s (FORMAT binary)",
                         quote_literal_cstr(path.c_str())),
                false, 0);
    SPI_finish();
  });
}

Datum begin_part(FunctionCallInfo call) {
  Datum* values = nullptr;
  int value_count = 0;
  call_postgres([&] {
    deconstruct_array_builtin(DatumGetArrayTypeP(call->args[1].value), INT4OID, &values, nullptr,
                              &value_count);
  });
  const std::set<ShardId> shard_ids(values, values + value_count);
  return make_bytea(
      serialize(begin_backup_part(get_text_argument(call, 0), shard_ids, write_records)));
}

Datum store_file(FunctionCallInfo call) {
  const std::string relative_path = get_text_argument(call, 2);
  const StoredFile file =
      store_part_file(get_text_argument(call, 0), get_text_argument(call, 1), relative_path,
                      [&](const fs::path& target) {
                        check_free_space(target.parent_path(), fs::file_size(relative_path));
                        fs::copy_file(relative_path, target);
                      });
  if (relative_path != kRestoredRecordsFileName) hit_fault_point("backup_after_segment");
  return make_bytea(serialize(file));
}

void finish_part(FunctionCallInfo call) {
  const fs::path directory = get_text_argument(call, 0);
  // This covers the entries of all directories that the node has created on the way to the part.
  const int descriptor = open(directory.c_str(), O_RDONLY | O_CLOEXEC);
  check_file_operation(descriptor >= 0, "open", directory);
  const absl::Cleanup close_directory = [&] { close(descriptor); };
  check_file_operation(syncfs(descriptor) == 0, "sync", directory);
  hit_fault_point("backup_before_manifest");
  replace_file_durably(directory / kManifestFileName, get_text_argument(call, 1));
}

}  // namespace
}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_begin_backup_part);
Datum mpp_begin_backup_part(PG_FUNCTION_ARGS) {
  return mpp::call_cpp([&] { return mpp::begin_part(fcinfo); });
}

PG_FUNCTION_INFO_V1(mpp_store_backup_file);
Datum mpp_store_backup_file(PG_FUNCTION_ARGS) {
  return mpp::call_cpp([&] { return mpp::store_file(fcinfo); });
}

PG_FUNCTION_INFO_V1(mpp_finish_backup_part);
Datum mpp_finish_backup_part(PG_FUNCTION_ARGS) {
  mpp::call_cpp([&] { mpp::finish_part(fcinfo); });
  PG_RETURN_VOID();
}
}
