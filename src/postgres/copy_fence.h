#pragma once

namespace mpp {

// Called from _PG_init. Refuses to start a server whose data directory is not the one that mppctl
// configured. A copy has the secret and the addresses of the cluster, so it would displace the
// original on the other servers.
void refuse_copied_data_directory();

}  // namespace mpp
