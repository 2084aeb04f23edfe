#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/mutex.h"
#include "execution/join/join_table.h"
#include "execution/query_execution.h"

namespace mpp {

// A data node's join tables and remote filters over dimensions, kept for later queries while the
// dimension's rows are the same. Queries from before and after a commit run together, so it keeps
// two versions of each definition. Evicts the least recently used. Thread-safe.
class JoinTableCache {
 public:
  struct Key {
    // The build side and its layout, independent of the plan's column ids. For a join table it
    // also lists the shards, so that a node keeps one table for each set of shards that it reads.
    std::string definition;
    uint64_t content_id = 0;
  };
  // What is cached for one Key. At most one of the pointers is set.
  struct Version {
    uint64_t content_id = 0;
    std::shared_ptr<const JoinTable> table;
    std::shared_ptr<const KeyFilter> filter;
  };

  // Returns nullopt unless `build_node` only filters and projects one small table, with native
  // expressions.
  static std::optional<Key> make_key(const PlanNode& build_node, const JoinLayout& layout,
                                     const QueryEnvironment& environment);

  // Returns whether `build_node` has only operators for which a Key can be made.
  static bool is_cacheable(const PlanNode& build_node);
  // The key of a remote filter on a build column, with the fingerprint of this node's rows as its
  // content id, or 0 if that is unknown. Precondition: is_cacheable(build_node).
  static Key make_filter_key(const PlanNode& build_node, ColumnId column_id,
                             bool are_keys_partitioned, const QueryEnvironment& environment);

  // The same for the join table of the broadcast of `build_node`.
  static Key make_broadcast_key(const PlanNode& build_node, const JoinLayout& layout,
                                const QueryEnvironment& environment);

  explicit JoinTableCache(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // Marks the version as used.
  std::optional<Version> find_version(const Key& key);
  // Marks none of them as used.
  std::vector<Version> list_versions(std::string_view definition);
  // Returns null if there is no table for the key.
  std::shared_ptr<const JoinTable> find_table(const Key& key);
  // Returns false if the cache is off, or has refused the table with this key. An
  // entry without a table records that.
  bool may_accept_table(const Key& key);
  // Ignores a table that is large or has duplicate keys.
  void add_table(Key key, std::shared_ptr<const JoinTable> table);
  void add_filter(Key key, std::shared_ptr<const KeyFilter> filter);

 private:
  struct Entry {
    Key key;
    // One of these two is set.
    std::shared_ptr<const JoinTable> table;
    std::shared_ptr<const KeyFilter> filter;
    size_t byte_count = 0;
  };

  // Returns the fingerprint of this node's rows of `table`. It is odd, so it never equals 0, which
  // means unknown. The sum of the fingerprints, each less 1, over nodes that together read all
  // shards identifies the table's rows. For a small table, that sum is the same whichever replicas
  // are read.
  uint64_t get_fingerprint(const TableSnapshot& table);
  // Returns 0 if the fingerprint of this node's rows is unknown.
  static uint64_t find_fingerprint(const ScanOperator& scan, const QueryEnvironment& environment);
  void add_entry(Entry new_entry);

  const size_t limit_bytes_;
  Mutex mutex_;
  size_t byte_count_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::flat_hash_map<uint64_t, uint64_t> fingerprints_by_content_id_ ABSL_GUARDED_BY(mutex_);
  // Most recently used first.
  std::list<Entry> entries_ ABSL_GUARDED_BY(mutex_);
  // Each vector has the same order.
  absl::flat_hash_map<std::string, std::vector<std::list<Entry>::iterator>> entries_by_definition_
      ABSL_GUARDED_BY(mutex_);
};

}  // namespace mpp
