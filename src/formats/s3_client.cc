#include "formats/s3_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <arrow/io/interfaces.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <random>
#include <thread>

namespace mpp {
namespace {

constexpr double kConnectTimeoutSeconds = 5;
// For a connection that transfers nothing.
constexpr double kRequestTimeoutSeconds = 30;
// These threads upload the parts of large objects.
constexpr int kUploadThreadCount = 16;

class BackoffStrategy final : public arrow::fs::S3RetryStrategy {
 public:
  BackoffStrategy(uint32_t max_attempt_count, std::shared_ptr<std::atomic<bool>> is_closed)
      : max_attempt_count_(max_attempt_count), is_closed_(std::move(is_closed)) {}

  bool ShouldRetry(const AWSErrorDetail& error, int64_t retry_count) override {
    return error.should_retry && retry_count + 1 < max_attempt_count_ && !*is_closed_;
  }

  // The jitter keeps the throttled nodes from returning together.
  int64_t CalculateDelayBeforeNextRetry(const AWSErrorDetail& /*error*/,
                                        int64_t retry_count) override {
    const int64_t max_delay_ms = int64_t{100} << std::min<int64_t>(retry_count, 6);
    std::random_device device;
    return std::uniform_int_distribution<int64_t>(max_delay_ms / 2, max_delay_ms)(device);
  }

 private:
  const uint32_t max_attempt_count_;
  const std::shared_ptr<std::atomic<bool>> is_closed_;
};

arrow::Status initialize_library() {
  ARROW_RETURN_NOT_OK(arrow::fs::InitializeS3({.log_level = arrow::fs::S3LogLevel::Off}));
  // The SDK's static destructors crash unless FinalizeS3() has run, which would wait for abandoned
  // requests. A server process has done its own cleanup before it calls exit().
  on_exit(
      [](int exit_code, void* /*argument*/) {
        std::fflush(nullptr);
        _exit(exit_code);
      },
      nullptr);
  return arrow::io::SetIOThreadPoolCapacity(kUploadThreadCount);
}

// The SDK contacts no host but the endpoint: Arrow disables its lookups of instance metadata, and
// neither the default credential chain nor a bucket's region is ever resolved.
arrow::Result<std::shared_ptr<arrow::fs::S3FileSystem>> make_file_system(
    const StoreAccess& access, std::shared_ptr<std::atomic<bool>> is_closed) {
  static const arrow::Status initialization = initialize_library();
  ARROW_RETURN_NOT_OK(initialization);
  auto options = access.access_key_id.empty()
                     ? arrow::fs::S3Options::Anonymous()
                     : arrow::fs::S3Options::FromAccessKey(
                           access.access_key_id, access.secret_access_key, access.session_token);
  options.region = access.region;
  if (const size_t length = access.endpoint.find("://"); length != std::string::npos) {
    options.scheme = access.endpoint.substr(0, length);
    options.endpoint_override = access.endpoint.substr(length + 3);
  }
  options.tls_ca_file_path = access.ca_file;
  // The default of libcurl is a path in the environment of its build.
  for (const char* path :
       {"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt"}) {
    if (options.tls_ca_file_path.empty() && ::access(path, R_OK) == 0)
      options.tls_ca_file_path = path;
  }
  options.connect_timeout = kConnectTimeoutSeconds;
  options.request_timeout = kRequestTimeoutSeconds;
  // A small object then takes one request instead of three.
  options.allow_delayed_open = true;
  options.retry_strategy =
      std::make_shared<BackoffStrategy>(access.max_attempt_count, std::move(is_closed));
  return arrow::fs::S3FileSystem::Make(options);
}

}  // namespace

void run_detached(std::function<void()> function) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const absl::Cleanup restore_signals = [&] {
    pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  };
  std::thread(std::move(function)).detach();
}

S3Client::S3Client(StoreAccess access, CancelCheck check_cancel)
    : access_(std::move(access)), check_cancel_(std::move(check_cancel)) {
  // This sends no request, so the wait is short.
  auto task = std::make_shared<std::packaged_task<decltype(make_file_system(access_, {}))()>>(
      [this] { return make_file_system(access_, is_closed_); });
  auto future = task->get_future();
  run_detached([task] { (*task)(); });
  auto result = future.get();
  if (!result.ok()) throw_request_error(result.status(), "connect to", access_.endpoint);
  file_system_ = std::move(result).ValueUnsafe();
}

void S3Client::throw_request_error(const arrow::Status& status, std::string_view action,
                                   std::string_view url) const {
  const auto has_text = [&](std::string_view text) {
    return absl::StrContains(status.message(), text);
  };
  std::string_view code = sqlstate::kIoError;
  if (has_text("ACCESS_DENIED") || has_text("INVALID_ACCESS_KEY_ID") ||
      has_text("SIGNATURE_DOES_NOT_MATCH")) {
    code = sqlstate::kInsufficientPrivilege;
  } else if (has_text("Path does not exist") || has_text("NO_SUCH_")) {
    code = kUndefinedFileSqlstate;
  }
  // The store chooses a part of the message. A short key would also match its ordinary words.
  constexpr size_t kMinKeyBytes = 8;
  std::string reason = status.message();
  for (const std::string& key :
       {access_.session_token, access_.secret_access_key, access_.access_key_id}) {
    if (key.size() >= kMinKeyBytes) absl::StrReplaceAll({{key, "<key>"}}, &reason);
  }
  throw_error(code, "could not {} \"{}\": {}", action, url, reason);
}

}  // namespace mpp
