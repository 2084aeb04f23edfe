#pragma once

// Runs requests of Arrow's S3 file system so that their caller can be cancelled.

#include <arrow/filesystem/s3fs.h>

#include <atomic>
#include <future>

#include "formats/object_store.h"

namespace mpp {

// Runs `function` on a detached thread with all signals blocked. The threads that Arrow and the
// AWS SDK start from there inherit that mask.
void run_detached(std::function<void()> function);

// A request may outlive its caller, so its function must own what it uses. Thread-safe.
class S3Client {
 public:
  S3Client(StoreAccess access, CancelCheck check_cancel);
  S3Client(const S3Client&) = delete;
  // Ends the retries of abandoned requests.
  ~S3Client() { *is_closed_ = true; }

  // `function` takes the file system, and returns an arrow::Status or an arrow::Result.
  template <typename Function>
  auto start_request(Function function) const {
    auto task = std::make_shared<std::packaged_task<decltype(function(*file_system_))()>>(
        [file_system = file_system_, function = std::move(function)] {
          return function(*file_system);
        });
    auto result = task->get_future();
    run_detached([task = std::move(task)] { (*task)(); });
    return result;
  }

  // `action` is the verb of the error message.
  template <typename Result>
  auto finish_request(std::future<Result> request, std::string_view action,
                      std::string_view url) const {
    do {
      check_cancel_();
    } while (request.wait_for(kCancelCheckInterval) != std::future_status::ready);
    Result result = request.get();
    if (!result.ok()) throw_request_error(arrow::ToStatus(result), action, url);
    if constexpr (!std::is_same_v<Result, arrow::Status>) return std::move(result).ValueUnsafe();
  }

  template <typename Function>
  auto run_request(std::string_view action, std::string_view url, Function function) const {
    return finish_request(start_request(std::move(function)), action, url);
  }

 private:
  static constexpr std::chrono::milliseconds kCancelCheckInterval{20};

  [[noreturn]] void throw_request_error(const arrow::Status& status, std::string_view action,
                                        std::string_view url) const;

  const StoreAccess access_;
  const CancelCheck check_cancel_;
  const std::shared_ptr<std::atomic<bool>> is_closed_ = std::make_shared<std::atomic<bool>>();
  std::shared_ptr<arrow::fs::S3FileSystem> file_system_;
};

}  // namespace mpp
