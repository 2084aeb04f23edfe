#pragma once

namespace mpp {

// Makes a failed allocation of CRoaring end the process, because that library ignores some failures
// and returns an incomplete set. Precondition: no set exists yet.
void install_roaring_allocator();

}  // namespace mpp
