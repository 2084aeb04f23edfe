#pragma once

// The access method's callbacks that fetch, lock and write single rows.

#include "postgres/server.h"

extern "C" {
#include "access/tableam.h"
}

namespace mpp {

void set_row_access_callbacks(TableAmRoutine& routine);

}  // namespace mpp
