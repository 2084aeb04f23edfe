#include "coordinator/load/input_files.h"

#include <unistd.h>

#include "common/cluster_version.h"
#include "common/url.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "execution/load/arrow_loader.h"
#include "execution/load/file_glob.h"
#include "execution/load/local_file.h"
#include "postgres/error_boundary.h"

namespace mpp {
namespace {

std::vector<InputFile> list_objects(const std::string& pattern, ObjectStore& store) {
  // Unlike a bracket, the other wildcards are unusual in a key, and a role may lack the privilege
  // to look up names outside the pattern's matches.
  if (pattern.find_first_of("*?") == pattern.npos) {
    if (std::optional<InputFile> object = store.find_object(pattern)) return {std::move(*object)};
  }
  if (has_wildcard(pattern)) return list_object_matches(pattern, store);
  throw Error(kUndefinedFileSqlstate, fmt::format("object \"{}\" does not exist", pattern), "",
              "To read the objects below a prefix, append a glob such as /**/*.parquet.");
}

}  // namespace

bool is_glob(const char* name) { return has_wildcard(name) && access(name, F_OK) != 0; }

InputFiles::InputFiles(const std::string& pattern, const std::optional<StoreAccess>& access) {
  if (is_object_url(pattern)) {
    store_ = load_arrow_module().open_object_store(access.value(), check_for_interrupts);
    run_between_replacements([&] { files_ = list_objects(pattern, *store_); });
  } else if (is_glob(pattern.c_str())) {
    run_between_replacements([&] { files_ = list_local_matches(pattern, check_for_interrupts); });
  } else {
    files_ = {inspect_local_file(pattern)};
  }
}

InputFiles::InputFiles(std::string name, std::unique_ptr<FileReader> reader)
    : only_reader_(std::move(reader)), files_{{std::move(name), only_reader_->get_byte_count()}} {}

uint64_t InputFiles::get_byte_count() const {
  uint64_t byte_count = 0;
  for (const InputFile& file : files_) byte_count += file.byte_count;
  return byte_count;
}

std::unique_ptr<FileReader> InputFiles::open_file(size_t index) {
  if (only_reader_) return std::move(only_reader_);
  const InputFile& file = files_.at(index);
  return store_ ? store_->open_object(file.path, file) : open_local_file(file);
}

NodeInputs choose_object_parts(const InputFiles& objects, std::optional<bool> is_on_nodes) {
  // One node parses a part, whereas the session spreads each object over all nodes. A few small
  // objects are not worth a plan.
  constexpr uint64_t kMinByteCount = uint64_t{4} << 20;
  constexpr size_t kMinSmallObjectCount = 16;
  const std::vector<InputFile>& files = objects.get_files();
  const uint64_t max_byte_count = std::ranges::max(files, {}, &InputFile::byte_count).byte_count;
  const bool is_faster = get_cluster_version() >= kInputPartVersion && files.size() > 1 &&
                         (objects.get_byte_count() < kMinByteCount
                              ? files.size() >= kMinSmallObjectCount
                              : max_byte_count * get_node_count() <= 2 * objects.get_byte_count());
  if (!is_on_nodes.value_or(is_faster)) return {};
  return list_object_parts(files);
}

}  // namespace mpp
