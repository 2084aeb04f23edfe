#pragma once

#include "common/cluster_version.h"
#include "engine/control/cluster_layout.h"
#include "network/mesh.h"
#include "network/stream.h"

namespace mpp {

// The settings that describe the cluster. Other settings are defined by the code that reads them.

enum class NodeRole { kNone, kCoordinator, kData };

// Called once, from _PG_init.
void define_cluster_settings();

NodeRole get_node_role();
// Parses a list in the form of mpp.data_nodes. Throws Error.
std::vector<ClusterNode> parse_node_list(std::string_view list);
// mpp.data_nodes. After a resize, the coordinator's stored list differs from it.
const std::vector<ClusterNode>& get_configured_nodes();
// Indexed by NodeIndex. On the coordinator, it also has the nodes that a resize has added, and
// keeps those that one has removed. Thread-safe; the result stays valid.
const std::vector<Endpoint>& get_data_nodes();
// Replaces the first entries of get_data_nodes(). For one thread at a time.
void update_data_nodes(const std::vector<ClusterNode>& nodes);
// Returns the number of replicas of each shard, which is mpp.mirrors plus 1.
size_t get_copy_count();
std::chrono::milliseconds get_repair_delay();
std::chrono::milliseconds get_slow_flush_latency();
std::chrono::milliseconds get_failover_delay();
// Reads the cluster secret. Throws Error if its file is missing or accessible to other users.
MeshOptions load_mesh_options();
// mpp.peer_timeout.
std::chrono::milliseconds get_peer_timeout();
// Returns kSupportedVersions, unless a test makes this server act as another release.
ClusterVersionRange get_supported_versions();
StreamOptions get_stream_options();
// mpp.memory_limit: what the operators of one data node may hold together.
size_t get_memory_limit_bytes();
// mpp.resident_memory_target: the size up to which the segment cache fills the engine's process.
size_t get_resident_memory_target_bytes();
// mpp.executor_threads: the executor thread count of one data node.
size_t get_executor_thread_count();
// mpp.segment_file_min_rows: see EngineOptions.
uint32_t get_segment_file_min_rows();
// mpp.enable_witnesses. A disk check needs the stored witnesses whatever this returns.
bool are_witnesses_enabled();
// mpp.enable_join_cache: see QueryManagerOptions.
bool is_join_cache_enabled();
// mpp.row_group_filter_scans: see QueryManagerOptions.
uint32_t get_row_group_filter_scan_count();
// mpp.write_buffer and mpp.reserved_disk_space: see EngineOptions.
size_t get_write_buffer_bytes();
size_t get_reserved_disk_bytes();
// mpp.scrub_rate and mpp.scrub_pause: see ScrubOptions.
size_t get_scrub_bytes_per_second();
std::chrono::milliseconds get_scrub_pause();

}  // namespace mpp
