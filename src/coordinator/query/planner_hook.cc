#include "coordinator/coordinator.h"
#include "coordinator/query/query_settings.h"

namespace mpp {

void initialize_queries() { define_query_settings(); }

}  // namespace mpp
