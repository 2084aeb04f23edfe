#include "execution/expression/calendar.h"

#include "common/error.h"

namespace mpp {

void throw_timestamp_overflow() {
  throw Error(sqlstate::kDatetimeFieldOverflow, "timestamp out of range");
}

}  // namespace mpp
