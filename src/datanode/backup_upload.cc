// The function with which "mppctl backup --to URL" makes a data node upload its segments.

#include <fstream>

#include "common/fault_point.h"
#include "common/serialization.h"
#include "common/small_file.h"
#include "execution/load/arrow_loader.h"
#include "storage/segment.h"
#include "storage/table/backup_part.h"

#include "postgres/error_boundary.h"

extern "C" {
#include "utils/builtins.h"
#include "varatt.h"
}

namespace mpp {
namespace {

// The session keeps its connections to the store between calls.
ObjectStore& get_session_store(std::string_view access_bytes) {
  static std::string* const current_access = new std::string();
  static ObjectStore* store = nullptr;
  if (store == nullptr || *current_access != access_bytes) {
    delete std::exchange(
        store, load_arrow_module()
                   .open_object_store(deserialize<StoreAccess>(access_bytes), check_for_interrupts)
                   .release());
    *current_access = access_bytes;
  }
  return *store;
}

// The bytes that are verified are the ones that are uploaded.
std::string read_verified_segment(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  check_file_operation(file.good(), "open", path);
  std::string bytes(std::filesystem::file_size(path), '\0');
  check_file_operation(file.read(bytes.data(), std::ssize(bytes)).good(), "read", path);
  verify_segment_bytes(bytes, fmt::format("file \"{}\"", path));
  if (!may_have_equal_checksums(path, add_checksum_to_file_name("segment", bytes)))
    throw_error(sqlstate::kDataCorrupted, "file \"{}\" has the bytes of another segment", path);
  return bytes;
}

StoredFile upload_segment(ObjectStore& store, const std::string& url_prefix,
                          const std::string& path, bool may_exist) {
  constexpr size_t kWriteBytes = size_t{4} << 20;
  const std::string bytes = read_verified_segment(path);
  StoredFile file{summarize_bytes(bytes)};
  const std::string url = url_prefix + file.summary.sha256;
  file.is_reused = may_exist && store.find_object(url);
  if (!file.is_reused) {
    const std::unique_ptr<ObjectWriter> writer = store.create_object(url);
    for (size_t offset = 0; offset < bytes.size(); offset += kWriteBytes)
      writer->write_bytes(std::string_view(bytes).substr(offset, kWriteBytes));
    writer->publish_object();
  }
  hit_fault_point("backup_after_segment");
  return file;
}

}  // namespace
}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_upload_backup_segment);
Datum mpp_upload_backup_segment(PG_FUNCTION_ARGS) {
  const bytea* access = PG_GETARG_BYTEA_PP(0);
  const char* url_prefix = text_to_cstring(PG_GETARG_TEXT_PP(1));
  const char* path = text_to_cstring(PG_GETARG_TEXT_PP(2));
  return mpp::call_cpp([&] {
    mpp::ObjectStore& store =
        mpp::get_session_store({VARDATA_ANY(access), VARSIZE_ANY_EXHDR(access)});
    const std::string result =
        mpp::serialize(mpp::upload_segment(store, url_prefix, path, PG_GETARG_BOOL(3)));
    return mpp::call_postgres([&] {
      return PointerGetDatum(
          cstring_to_text_with_len(result.data(), static_cast<int>(result.size())));
    });
  });
}
}
