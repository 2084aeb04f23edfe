#include "common/redundant_file.h"

#include <xxhash.h>

#include <algorithm>
#include <vector>

#include "common/serialization.h"
#include "common/small_file.h"

namespace mpp {
namespace {

namespace fs = std::filesystem;

// The first file has no version number, because earlier releases read and write it too. A content
// that the copy has never had is therefore the later one.
struct Copy {
  std::string content;
  std::vector<uint64_t> earlier_hashes;
};

struct Files {
  std::optional<std::string> content;
  std::optional<Copy> copy;
  // Of a file that exists, but cannot be read.
  std::exception_ptr error;
};

fs::path get_copy_path(const fs::path& path) { return path.string() + ".copy"; }

uint64_t hash_content(std::string_view content) {
  return XXH3_64bits(content.data(), content.size());
}

Files read_files(const fs::path& path) {
  Files files;
  const auto try_read = [&](const fs::path& file_path) -> std::optional<std::string> {
    try {
      return read_small_file(file_path);
    } catch (const Error&) {
      if (!files.error) files.error = std::current_exception();
      return std::nullopt;
    }
  };
  files.content = try_read(path);
  if (const std::optional<std::string> bytes = try_read(get_copy_path(path)))
    files.copy = deserialize<Copy>(*bytes, sqlstate::kDataCorrupted);
  return files;
}

}  // namespace

std::optional<std::string> read_redundant_file(const fs::path& path) {
  const auto [content, copy, error] = read_files(path);
  if (copy && (!content || std::ranges::count(copy->earlier_hashes, hash_content(*content)) > 0))
    return copy->content;
  if (!content && error) std::rethrow_exception(error);
  return content;
}

void write_redundant_file(const fs::path& path, std::string content) {
  const Files previous = read_files(path);
  Copy copy = previous.copy.value_or(Copy());
  const auto add_hash = [&](const std::string& earlier_content) {
    const uint64_t hash = hash_content(earlier_content);
    if (std::ranges::count(copy.earlier_hashes, hash) == 0) copy.earlier_hashes.push_back(hash);
  };
  if (previous.copy) add_hash(previous.copy->content);
  if (previous.content) add_hash(*previous.content);
  copy.content = content;
  write_small_file(get_copy_path(path), serialize(copy));
  write_small_file(path, std::move(content));
}

void remove_redundant_file(const fs::path& path) {
  fs::remove(get_copy_path(path));
  fs::remove(path);
}

}  // namespace mpp
