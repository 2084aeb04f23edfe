#pragma once

// Chooses the replicas that a backup reads.

#include <map>
#include <optional>
#include <set>

#include "mppctl/connection.h"
#include "storage/table/records.h"

namespace mppctl {

// The shards that are read from each data node that is up, by node name.
using ShardSources = std::map<std::string, std::set<mpp::ShardId>>;

// A replica that an attempt could not read, or a whole node.
struct FailedSource {
  std::string node_name;
  std::optional<mpp::ShardId> shard_id;

  auto operator<=>(const FailedSource&) const = default;
};
using FailedSources = std::set<FailedSource>;

// A node has failed to supply its part.
class PartError : public std::runtime_error {
 public:
  PartError(FailedSource failed, const char* reason)
      : std::runtime_error(
            fmt::format("could not back up node \"{}\": {}", failed.node_name, reason)),
        source(std::move(failed)) {}

  FailedSource source;
};

// Chooses one replica of each shard, if possible none of `failed_sources`. Throws if a shard has
// none on a node that is up.
ShardSources choose_shard_sources(Connection& coordinator, const FailedSources& failed_sources);

// Returns the data node's records of the kind of `prototype` whose column `value` satisfies the SQL
// `condition`.
std::vector<mpp::Record> read_records(Connection& node, const mpp::Record& prototype,
                                      const std::string& condition);

// Returns nullopt if `path` is no current segment file of the data node, or the node does not
// answer.
std::optional<mpp::ShardId> find_shard_of_file(Connection& node, const fs::path& path);

}  // namespace mppctl
