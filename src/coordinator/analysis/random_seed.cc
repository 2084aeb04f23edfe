#include "coordinator/analysis/random_seed.h"

#include <utility>

#include "postgres/server.h"

extern "C" {
#include "utils/guc_hooks.h"
#include "utils/guc_tables.h"
#include "utils/plancache.h"
}

namespace mpp {
namespace {

bool has_seed = false;

bool check_seed_setting(double* value, void** extra, GucSource source) {
  // PostgreSQL ignores the values of other sources.
  if (source >= PGC_S_INTERACTIVE) record_random_seed();
  return check_random_seed(value, extra, source);
}

}  // namespace

void record_random_seed() {
  if (!std::exchange(has_seed, true)) ResetPlanCache();
}

bool is_random_seed_set() { return has_seed; }

void initialize_seed_tracking() {
  reinterpret_cast<config_real*>(find_option("seed", false, false, ERROR))->check_hook =
      check_seed_setting;
}

}  // namespace mpp
