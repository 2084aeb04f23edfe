#include "common/error.h"

#include <new>
#include <system_error>

namespace mpp {

ErrorInfo describe_current_exception() {
  try {
    throw;
  } catch (const Error& error) {
    return error.get_info();
  } catch (const std::bad_alloc&) {
    return {std::string(sqlstate::kOutOfMemory), "out of memory"};
  } catch (const std::system_error& error) {
    const bool is_disk_full = error.code() == std::errc::no_space_on_device;
    return {std::string(is_disk_full ? sqlstate::kDiskFull : sqlstate::kIoError), error.what()};
  } catch (const std::exception& error) {
    return {std::string(sqlstate::kInternalError), fmt::format("internal error: {}", error.what())};
  } catch (...) {
    return {std::string(sqlstate::kInternalError), "internal error: unknown exception type"};
  }
}

}  // namespace mpp
