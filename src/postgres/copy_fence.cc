#include "postgres/copy_fence.h"

#include "common/server_location.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "utils/guc.h"
}

namespace mpp {

void refuse_copied_data_directory() {
  static char* expected_location;
  DefineCustomStringVariable(
      kServerLocationSetting, "Machine and data directory in which this server may start.", nullptr,
      &expected_location, "", PGC_POSTMASTER, GUC_SUPERUSER_ONLY, nullptr, nullptr, nullptr);
  if (get_node_role() == NodeRole::kNone || *expected_location == '\0') return;
  call_cpp([] {
    const std::string location = describe_server_location(".");
    if (location == expected_location) return;
    throw Error(sqlstate::kObjectNotInPrerequisiteState,
                "this data directory is a copy of a server of a pg_mpp cluster",
                fmt::format("It is at {}, but {} is {}.", location, kServerLocationSetting,
                            expected_location),
                "If it replaces the original, start it with \"mppctl start\". To read its heap "
                "tables apart from the cluster, set mpp.role to none.");
  });
}

}  // namespace mpp
