#pragma once

// Names on which mppctl and the servers agree. Files are relative to a data directory.

#include <cstdint>

namespace mpp {

// Holds a data node's segment files.
inline constexpr char kSegmentDirectory[] = "mpp_segments";

// Exists once mppctl has created the extension. Since release 0.2.0, it holds its version.
inline constexpr char kExtensionMarkerName[] = "mpp_extension_created";

// Exists on a coordinator whose standby has been promoted.
inline constexpr char kSupersededFileName[] = "mpp_superseded";

// The CoordinatorState of a coordinator or a standby.
inline constexpr char kCoordinatorStateFileName[] = "mpp_succession";

// Holds a random text that is appended to the application_name and the replication slot of a
// standby. A replaced standby that is still running thus cannot confirm a commit in place of its
// successor.
inline constexpr char kReplicaNameSuffixFileName[] = "mpp_replica_name_suffix";

// A data node's votes in the elections of coordinators.
inline constexpr char kVoteFileName[] = "mpp_election_votes";

// Exists on a standby once mppctl has completed its attachment, and until its promotion.
inline constexpr char kAttachedFileName[] = "mpp_standby_attached";

// A read-only setting with the server's serialized PartnerStatus, in Base64. The partner reads it
// on a replication connection, which needs no catalog, no lock and no slot of max_connections.
inline constexpr char kPartnerStatusSetting[] = "mpp.partner_status";

// Begins the last_error in mpp.nodes of a node that a started coordinator does not use yet. The
// rest names the missing nodes.
inline constexpr char kDiskCheckWaitPrefix[] = "after its start, the coordinator waits for";

// The libpq parameters "host" and "port" of a standby that was attached after the coordinator's
// start, which take precedence over those in its configuration.
inline constexpr char kStandbyAddressSetting[] = "mpp.standby_address";

// This file is written last, so it marks a backup, or a part that a data node has written itself,
// as complete.
inline constexpr char kManifestFileName[] = "manifest.json";

// A binary COPY of the record table, which a data node loads when it creates the table.
inline constexpr char kRestoredRecordsFileName[] = "mpp_restored_records";

// While a session of a data node holds this advisory lock, the engine removes no segment file.
inline constexpr uint32_t kFileRetentionLockKey = 0x6d7070;

}  // namespace mpp
