#pragma once

// Proves that a backup has every shard of the map that its restored coordinator will load.

#include "common/shard_map.h"
#include "mppctl/backup_files.h"

namespace mppctl {

// Includes the replicated shard.
std::vector<mpp::Shard> list_shards(const mpp::ShardMap& map);

// Throws unless the records in `part_directory` have the replicas that the manifest lists for the
// part `part_name`.
void check_part_replicas(const Manifest& manifest, const std::string& part_name,
                         const fs::path& part_directory);

// Throws if the manifest lacks a part that holds a shard.
void check_no_part_is_omitted(const Manifest& manifest);

// For a backup of release 0.2.0, whose manifest lists no replicas: throws if a shard of the
// coordinator's layout file is in no part. Returns false if the WAL changes that file. Needs all
// parts. Returns true for the backups of other releases.
bool try_check_layout_file(const Manifest& manifest, const fs::path& backup_directory);

}  // namespace mppctl
