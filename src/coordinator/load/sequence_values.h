#pragma once

#include <cstdint>
#include <span>

#include "host/server.h"

namespace mpp {

// Has the results and effects of one nextval() call for each of `values`, at a cost that does not
// depend on their number unless the sequence has a cache. An identity column's sequence needs no
// privilege, so its caller clears `checks_privilege`. Throws HostError.
void reserve_sequence_values(Oid sequence_oid, std::span<int64_t> values,
                             bool checks_privilege = true);

}  // namespace mpp
