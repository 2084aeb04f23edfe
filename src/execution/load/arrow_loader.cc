#include "execution/load/arrow_loader.h"

#include <dlfcn.h>
#include <unistd.h>

#include <filesystem>
#include <future>

#include "common/error.h"
#include "common/thread.h"

namespace mpp {
namespace {

constexpr char kModuleName[] = "pg_mpp_arrow.so";

const ArrowModule* open_arrow_module(const std::filesystem::path& directory) {
  Dl_info extension{};
  dladdr(kModuleName, &extension);
  const auto path =
      (directory.empty() ? std::filesystem::path(extension.dli_fname).parent_path() : directory) /
      kModuleName;
  const auto result = std::make_shared<std::promise<void*>>();
  std::future<void*> function = result->get_future();
  // A thread that a library's initializer starts must inherit blocked signals. Arrow's mimalloc
  // takes the loading thread for the main one, and crashes in a later thread that reuses its id.
  start_thread("mpp-arrow", [path, result] {
    void* library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
    void* symbol = library != nullptr ? dlsym(library, "mpp_get_arrow_module") : nullptr;
    if (symbol == nullptr) {
      return result->set_exception(std::make_exception_ptr(
          Error(sqlstate::kIoError,
                fmt::format("could not load library \"{}\": {}", path.native(), dlerror()))));
    }
    result->set_value(symbol);
    while (true) pause();
  }).detach();
  return reinterpret_cast<decltype(&mpp_get_arrow_module)>(function.get())();
}

}  // namespace

const ArrowModule& load_arrow_module(const std::filesystem::path& directory) {
  static const ArrowModule* const module = open_arrow_module(directory);
  return *module;
}

MemoryLimit make_memory_limit(MemoryBudget& budget, size_t max_bytes, size_t input_bytes) {
  const auto reservation = std::make_shared<MemoryReservation>(budget);
  return {max_bytes, [=](size_t byte_count) { reservation->resize(input_bytes + byte_count); }};
}

}  // namespace mpp
