#include "common/fault_point.h"

#include <unistd.h>

#include <chrono>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>

#include "common/error.h"

namespace mpp {
namespace {

std::string fault_directory;

}  // namespace

void set_fault_directory(std::string directory) { fault_directory = std::move(directory); }

void hit_fault_point(std::string_view name) {
  if (fault_directory.empty()) return;
  const std::filesystem::path path = std::filesystem::path(fault_directory) / name;
  std::string action;
  if (!(std::ifstream(path) >> action)) return;
  if (action == "delay") return std::this_thread::sleep_for(std::chrono::milliseconds(120));
  // Of several threads that arrive together, only the one that removes the file acts.
  if (action != "pause" && !std::filesystem::remove(path)) return;
  std::ofstream(path.string() + ".hit").flush();
  if (action == "crash") kill(getpid(), SIGKILL);
  if (action == "error") throw_error(sqlstate::kInternalError, "fault point \"{}\" was hit", name);
  while (std::filesystem::exists(path)) std::this_thread::sleep_for(std::chrono::milliseconds(5));
}

}  // namespace mpp
