#pragma once

#include "mppctl/repository.h"

namespace mppctl {

// Removes the points that no restore to `cutoff` or a later time would use, and the objects that
// neither another point nor a running upload needs.
void expire_points(const Repository& repository, absl::Time cutoff);

}  // namespace mppctl
