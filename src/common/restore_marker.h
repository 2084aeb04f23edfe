#pragma once

namespace mpp {

// Exists in a restored coordinator's data directory until its dispatcher has loaded the layout.
inline constexpr char kRestoredLayoutMarkerName[] = "mpp_restored_layout";
// Has the value of mpp.data_nodes after the operator has edited an address or a zone, until the
// dispatcher has stored that list. Unlike an outdated setting, it may equal one from before a
// resize. A standby keeps it only until it connects to its coordinator, which may have later edits.
inline constexpr char kEditedNodesMarkerName[] = "mpp_edited_nodes";
// Has the version of the shard map after the last resize that ran on this machine. It is in the
// cluster's directory, and so outlasts a rollback of the data directory, which gets it at each
// start.
inline constexpr char kResizeMapVersionFileName[] = "resize_map_version";
// Has a line with the index, host and engine port of each data node that is not drained in the file
// that the operator has passed to this start, or to a later election. It is absent after a start
// with the stored configuration, which may be outdated.
inline constexpr char kRequiredNodesFileName[] = "mpp_required_nodes";

}  // namespace mpp
