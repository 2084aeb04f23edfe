#pragma once

#include "network/mesh.h"
#include "network/stream.h"

namespace mpp {

// The settings that describe the cluster. Other settings are defined by the code that reads them.

enum class NodeRole { kNone, kCoordinator, kData };

// Called once, from _PG_init.
void define_cluster_settings();

NodeRole get_node_role();
// Indexed by NodeIndex.
const std::vector<Endpoint>& get_data_nodes();
// Empty in a cluster without mirrors.
const std::vector<Endpoint>& get_mirrors();
// Returns the node's primary in `term`, which is its mirror in the next term.
const Endpoint& get_pair_server(NodeIndex node_index, uint32_t term);
std::chrono::milliseconds get_failover_delay();
// Reads the cluster secret. Throws Error if its file is missing or accessible to other users.
MeshOptions load_mesh_options();
// mpp.peer_timeout.
std::chrono::milliseconds get_peer_timeout();
StreamOptions get_stream_options();
// mpp.memory_limit: what the operators of one data node may hold together.
size_t get_memory_limit_bytes();
// mpp.executor_threads: the executor thread count of one data node.
size_t get_executor_thread_count();
// mpp.segment_file_min_rows: see EngineOptions.
uint32_t get_segment_file_min_rows();
// mpp.write_buffer and mpp.reserved_disk_space: see EngineOptions.
size_t get_write_buffer_bytes();
size_t get_reserved_disk_bytes();
// mpp.scrub_rate and mpp.scrub_pause: see ScrubOptions.
size_t get_scrub_bytes_per_second();
std::chrono::milliseconds get_scrub_pause();

}  // namespace mpp
