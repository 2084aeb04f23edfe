#include "common/small_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <fstream>

#include "common/serialization.h"

namespace mpp {
namespace {

namespace fs = std::filesystem;

struct StoredContent {
  static constexpr size_t kFixedFieldCount = 2;
  uint64_t checksum = 0;
  std::string content;
};

}  // namespace

void check_file_operation(bool has_succeeded, std::string_view operation, const fs::path& path) {
  if (has_succeeded) return;
  throw_error(sqlstate::kIoError, "could not {} file \"{}\": {}", operation, path.string(),
              std::generic_category().message(errno));
}

void flush_path(const fs::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  check_file_operation(descriptor >= 0, "open", path);
  const absl::Cleanup close_file = [&] { close(descriptor); };
  check_file_operation(fsync(descriptor) == 0, "fsync", path);
}

std::optional<std::string> read_small_file(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file && errno == ENOENT) return std::nullopt;
  check_file_operation(file.good(), "open", path);
  const std::string bytes(std::istreambuf_iterator<char>(file), {});
  StoredContent stored;
  try {
    stored = deserialize<StoredContent>(bytes, sqlstate::kDataCorrupted);
  } catch (const Error& error) {
    throw_error(sqlstate::kDataCorrupted, "file \"{}\" is damaged: {}", path.string(),
                error.what());
  }
  if (stored.checksum != XXH3_64bits(stored.content.data(), stored.content.size())) {
    throw_error(sqlstate::kDataCorrupted, "file \"{}\" has a wrong checksum", path.string());
  }
  return std::move(stored.content);
}

void replace_file_durably(const fs::path& path, std::string_view bytes) {
  const fs::path temporary_path = path.string() + ".tmp";
  std::ofstream file(temporary_path, std::ios::binary);
  file << bytes << std::flush;
  check_file_operation(file.good(), "write", temporary_path);
  flush_path(temporary_path);
  check_file_operation(std::rename(temporary_path.c_str(), path.c_str()) == 0, "replace", path);
  flush_path(path.parent_path() / ".");
}

void write_small_file(const fs::path& path, std::string content) {
  const uint64_t checksum = XXH3_64bits(content.data(), content.size());
  replace_file_durably(path, serialize(StoredContent{checksum, std::move(content)}));
}

}  // namespace mpp
