#pragma once

namespace mpp {

// Exists in a restored coordinator's data directory until its dispatcher has loaded the layout.
inline constexpr char kRestoredLayoutMarkerName[] = "mpp_restored_layout";

}  // namespace mpp
