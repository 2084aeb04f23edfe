#pragma once

#include <cstddef>
#include <memory>

namespace mpp {

// Returns uninitialized memory for bytes of a segment file. Buffers of any size are packed into
// huge pages, because scans of ordinary pages take a third longer. Throws std::bad_alloc.
std::shared_ptr<char> allocate_segment_buffer(size_t byte_count);

}  // namespace mpp
