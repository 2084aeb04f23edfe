#include "mppctl/backup_files.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <openssl/sha.h>
#include <unistd.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <condition_variable>
#include <mutex>

namespace mppctl {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FileSummary, byte_count, sha256)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Manifest, consistent_at, data_node_count, settings, directories,
                                   files)

namespace {

constexpr char kManifestName[] = "manifest.json";
constexpr int kManifestVersion = 1;
constexpr size_t kBufferBytes = size_t{1} << 20;
constexpr std::chrono::seconds kProgressInterval{2};

std::string finish_digest(EVP_MD_CTX* digest) {
  std::string bytes(SHA256_DIGEST_LENGTH, '\0');
  EVP_DigestFinal_ex(digest, reinterpret_cast<unsigned char*>(bytes.data()), nullptr);
  return absl::BytesToHexString(bytes);
}

std::string compute_checksum(const nlohmann::json& content) {
  const std::string text = content.dump();
  std::string bytes(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(),
         reinterpret_cast<unsigned char*>(bytes.data()));
  return absl::BytesToHexString(bytes);
}

void check_relative_path(const fs::path& path) {
  if (path.empty() || path.is_absolute() || std::ranges::count(path, fs::path("..")) > 0) {
    throw_error("path \"{}\" is outside the backup", path.string());
  }
}

}  // namespace

std::string get_backup_node_name(size_t data_index) { return fmt::format("data{}", data_index); }

void write_manifest(const fs::path& backup_directory, const Manifest& manifest) {
  for (const std::string& name : manifest.directories) sync_path(backup_directory / name);
  const nlohmann::json content = manifest;
  const nlohmann::json root{
      {"version", kManifestVersion}, {"content", content}, {"sha256", compute_checksum(content)}};
  write_file(backup_directory / kManifestName, root.dump(1) + "\n");
  sync_path(backup_directory.parent_path());
}

Manifest read_manifest(const fs::path& backup_directory) {
  const fs::path path = backup_directory / kManifestName;
  const std::optional<std::string> text = read_file(path);
  if (!text) {
    throw_error("\"{}\" is not a complete backup: could not read its {}", backup_directory.string(),
                kManifestName);
  }
  try {
    const auto root = nlohmann::json::parse(*text);
    if (root.at("version") != kManifestVersion) {
      throw_error("its version is not {}", kManifestVersion);
    }
    if (root.at("sha256") != compute_checksum(root.at("content"))) {
      throw_error("its checksum does not match");
    }
    auto manifest = root.at("content").get<Manifest>();
    for (const std::string& name : manifest.directories) check_relative_path(name);
    for (const auto& [name, summary] : manifest.files) check_relative_path(name);
    return manifest;
  } catch (const std::exception& error) {
    throw_error("the manifest \"{}\" is corrupt: {}", path.string(), error.what());
  }
}

Progress::Progress(std::string action)
    : action_(std::move(action)), thread_([this](const std::stop_token& token) {
        std::mutex mutex;
        std::unique_lock lock(mutex);
        std::condition_variable_any stop_condition;
        while (!stop_condition.wait_for(lock, token, kProgressInterval,
                                        [&] { return token.stop_requested(); })) {
          print_line();
        }
      }) {}

Progress::~Progress() {
  if (std::uncaught_exceptions() == 0) print_line();
}

void Progress::print_line() const {
  const uint64_t byte_count = copied_bytes;
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time_;
  fmt::print(stderr, "{} {} of {} MB in {:.1f} s\n", action_, byte_count / 1'000'000,
             std::max(byte_count, expected_bytes.load()) / 1'000'000, elapsed.count());
}

FileSink::FileSink(fs::path path, Progress& progress)
    : path_(std::move(path)),
      progress_(progress),
      file_(path_.empty() ? FileDescriptor(-1)
                          : FileDescriptor(path_, O_WRONLY | O_CREAT | O_EXCL)),
      digest_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  if (!digest_ || EVP_DigestInit_ex(digest_.get(), EVP_sha256(), nullptr) != 1) {
    throw_error("OpenSSL could not start a SHA-256 checksum");
  }
}

void FileSink::append(std::string_view bytes) {
  EVP_DigestUpdate(digest_.get(), bytes.data(), bytes.size());
  byte_count_ += bytes.size();
  progress_.copied_bytes += bytes.size();
  if (path_.empty()) return;
  buffer_.append(bytes);
  if (buffer_.size() >= kBufferBytes) write_buffer();
}

void FileSink::append_file(const fs::path& source) {
  const FileDescriptor file(source, O_RDONLY);
  std::string bytes(std::min<uint64_t>(kBufferBytes, fs::file_size(source) + 1), '\0');
  while (const size_t size =
             check_system_call(read(file.get(), bytes.data(), bytes.size()), "read", source)) {
    append({bytes.data(), size});
  }
}

void FileSink::write_buffer() {
  write_all(file_, buffer_, path_);
  buffer_.clear();
}

FileSummary FileSink::finish() {
  if (!path_.empty()) {
    write_buffer();
    check_system_call(fsync(file_.get()), "sync", path_);
  }
  return {byte_count_, finish_digest(digest_.get())};
}

}  // namespace mppctl
