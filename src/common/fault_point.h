#pragma once

#include <string>
#include <string_view>

namespace mpp {

// Enables fault points for tests; `directory` is the setting mpp.fault_directory. Call it before
// any thread starts.
void set_fault_directory(std::string directory);

// Does nothing unless the fault directory has a file called `name`. In that case it creates
// `name`.hit and then acts on the file's content:
//   crash  removes the file and kills this process with SIGKILL
//   error  removes the file and throws Error
//   pause  blocks this thread until the file is removed
void hit_fault_point(std::string_view name);

}  // namespace mpp
