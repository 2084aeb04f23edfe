#include "coordinator/time_travel/automatic_snapshots.h"

#include <absl/strings/ascii.h>
#include <absl/time/clock.h>

#include <algorithm>

#include "coordinator/cluster/session/view_rows.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "nodes/miscnodes.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/snapmgr.h"
#include "utils/timestamp.h"
}

namespace mpp {
namespace {

// Off by default. It makes every change of the period undoable, but the nodes then keep replaced
// and dropped rows beyond cleanup's usual bound. Turn it on where the disks have room for the
// period's changes. See journal/read-as-of.md.
int retention_seconds = 0;
int interval_milliseconds = 60'000;

std::string format_automatic_name(absl::Time time) {
  return absl::FormatTime("auto_%Y%m%d_%H%M%E3S", time, absl::UTCTimeZone());
}

bool has_automatic_form(const std::string& name) {
  return std::ranges::equal(
      name, format_automatic_name(absl::UnixEpoch()), [](char left, char right) {
        return left == right || (absl::ascii_isdigit(left) && absl::ascii_isdigit(right));
      });
}

std::string format_time(TimestampTz time) {
  return call_postgres([&] { return timestamptz_to_str(time); });
}

// Returns the length of the periods that each keep their first snapshot, at this age. Each length
// is a multiple of the previous one, so a period's first snapshot has survived the younger ages.
int64_t get_period_microseconds(int64_t age_microseconds) {
  const int64_t interval = int64_t{interval_milliseconds} * 1000;
  for (const int64_t period :
       {MINS_PER_HOUR * HOURS_PER_DAY * interval, MINS_PER_HOUR * interval}) {
    if (age_microseconds > period) return period;
  }
  return 1;
}

// Returns a node whose retained rows take more space than it has left, which may also be due to
// other snapshots.
std::optional<NodeIndex> find_node_short_of_space() {
  for (const auto& [node_index, reply] : request_from_available_nodes(GetStorageUsage{})) {
    const auto& usage = std::get<GetStorageUsageReply>(reply);
    if (usage.retained_bytes > usage.usable_bytes) return node_index;
  }
  return std::nullopt;
}

// PostgreSQL would also read a misspelled or dropped name such as "yesterday" as a timestamp.
bool has_timestamp_form(const std::string& reference) {
  return !reference.empty() && absl::ascii_isdigit(reference.front()) &&
         reference.find_first_of("-/:") != std::string::npos;
}

// Returns nullopt for invalid input if `errors` is set, and throws otherwise.
std::optional<TimestampTz> parse_time(const std::string& text, ErrorSaveContext* errors) {
  Datum time = 0;
  const bool is_valid = call_postgres([&] {
    return DirectInputFunctionCallSafe(timestamptz_in, pstrdup(text.c_str()), InvalidOid, -1,
                                       reinterpret_cast<Node*>(errors), &time);
  });
  return is_valid ? std::optional(DatumGetTimestampTz(time)) : std::nullopt;
}

std::optional<TimestampTz> try_parse_time(const std::string& name) {
  ErrorSaveContext errors{T_ErrorSaveContext};
  return has_timestamp_form(name) ? parse_time(name, &errors) : std::nullopt;
}

// Any role with mpp.create_snapshot could otherwise choose the rows that another role restores.
void check_name_is_unambiguous(const SnapshotEntry& named, Snapshot reader) {
  const std::optional<TimestampTz> time = try_parse_time(named.key.name);
  if (!time || call_postgres([&] {
        return superuser_arg(named.owner_oid) ||
               is_member_of_role_nosuper(GetUserId(), named.owner_oid);
      }))
    return;
  const SnapshotEntries entries = list_retained_snapshots(SnapshotKind::kAutomatic, reader);
  if (entries.empty() || entries.front().creation_time > *time) return;
  constexpr std::string_view kAmbiguousAlias = "42P09";
  throw Error(kAmbiguousAlias,
              fmt::format(R"("{}" is both a timestamp and the name of another role's snapshot)",
                          named.key.name),
              {}, "To select the automatic snapshot, write the timestamp in another form.");
}

void write_automatic_snapshots(RowWriter write_row) {
  for (const SnapshotEntry& entry :
       list_retained_snapshots(SnapshotKind::kAutomatic, GetActiveSnapshot()))
    write_row({make_text(entry.key.name), make_timestamp(entry.creation_time),
               make_snapshot_text(entry.snapshot)});
}

}  // namespace

void define_history_settings() {
  DefineCustomIntVariable("mpp.history_retention", "How long automatic snapshots are kept.",
                          "0 creates none.", &retention_seconds, 0, 0, 366 * SECS_PER_DAY,
                          PGC_SIGHUP, GUC_UNIT_S, nullptr, nullptr, nullptr);
  DefineCustomIntVariable("mpp.history_interval", "The time between two automatic snapshots.",
                          nullptr, &interval_milliseconds, interval_milliseconds, 1000,
                          SECS_PER_DAY * 1000, PGC_SIGHUP, GUC_UNIT_MS, nullptr, nullptr, nullptr);
}

bool is_history_retained() { return retention_seconds > 0; }

std::chrono::milliseconds get_history_interval() {
  return std::chrono::milliseconds(interval_milliseconds);
}

void create_automatic_snapshot() {
  const std::string name = format_automatic_name(absl::Now());
  create_retained_snapshot({MyDatabaseId, SnapshotKind::kAutomatic, name}, GetActiveSnapshot());
}

void expire_automatic_snapshots(bool is_retained) {
  const SnapshotEntries entries =
      list_retained_snapshots(SnapshotKind::kAutomatic, GetActiveSnapshot());
  const TimestampTz now = GetCurrentTimestamp();
  std::vector<const SnapshotEntry*> kept_entries;
  for (size_t index = 0; index < entries.size(); ++index) {
    const SnapshotEntry& entry = entries[index];
    // A snapshot serves the times until its successor.
    const TimestampTz end_time =
        index + 1 < entries.size() ? entries[index + 1].creation_time : now;
    const int64_t period = get_period_microseconds(now - entry.creation_time);
    if (!is_retained || now - end_time > retention_seconds * USECS_PER_SEC ||
        (!kept_entries.empty() &&
         kept_entries.back()->creation_time / period == entry.creation_time / period)) {
      drop_latest_snapshot(entry.key);
    } else {
      kept_entries.push_back(&entry);
    }
  }
  if (kept_entries.empty()) return;
  const std::optional<NodeIndex> node_index = find_node_short_of_space();
  if (!node_index) return;
  kept_entries.resize((kept_entries.size() + 1) / 2);
  for (const SnapshotEntry* entry : kept_entries) drop_latest_snapshot(entry->key);
  call_postgres([&] {
    ereport(
        WARNING,
        errmsg(
            "dropping the automatic snapshots up to \"%s\" before the end of mpp.history_retention",
            kept_entries.back()->key.name.c_str()),
        errdetail("The retained rows of data node \"%s\" exceed its free disk space.",
                  get_data_nodes()[*node_index].name.c_str()));
  });
}

void check_name_is_unreserved(const std::string& name) {
  constexpr std::string_view kReservedName = "42939";
  const bool is_automatic = has_automatic_form(name);
  if (!is_automatic &&
      (!is_history_retained() || call_postgres(superuser) || !try_parse_time(name)))
    return;
  throw Error(kReservedName, fmt::format(R"(snapshot name "{}" is reserved)", name),
              is_automatic ? "It has the form of an automatic snapshot's name."
                           : "It is a timestamp, which selects an automatic snapshot.",
              "Add a prefix to the name.");
}

PastSnapshot resolve_past_snapshot(const std::string& reference, Snapshot reader) {
  if (has_timestamp_form(reference)) {
    const SnapshotEntries entries = list_retained_snapshots(SnapshotKind::kNamed, reader);
    const auto named = std::ranges::find_if(
        entries, [&](const SnapshotEntry& entry) { return entry.key.name == reference; });
    if (named == entries.end())
      return resolve_past_time(parse_time(reference, nullptr).value(), reader);
    check_name_is_unambiguous(*named, reader);
  }
  return {reference, resolve_named_snapshot(reference, reader)};
}

PastSnapshot resolve_past_time(TimestampTz time, Snapshot reader) {
  if (time > GetCurrentTimestamp())
    throw_error(sqlstate::kInvalidParameterValue, "timestamp {} is in the future",
                format_time(time));
  const SnapshotEntries entries = list_retained_snapshots(SnapshotKind::kAutomatic, reader);
  const auto entry = std::find_if(entries.rbegin(), entries.rend(), [&](const SnapshotEntry& each) {
    return each.creation_time <= time;
  });
  if (entry == entries.rend()) {
    constexpr std::string_view kUndefinedObject = "42704";
    throw Error(kUndefinedObject,
                fmt::format("no automatic snapshot is at or before {}", format_time(time)),
                entries.empty() ? ""
                                : fmt::format("The oldest is of {}.",
                                              format_time(entries.front().creation_time)),
                is_history_retained() ? "" : "mpp.history_retention is off.");
  }
  call_postgres([&] {
    ereport(NOTICE, errmsg("using snapshot \"%s\" of %s", entry->key.name.c_str(),
                           timestamptz_to_str(entry->creation_time)));
  });
  return {entry->key.name, find_retained_snapshot(entry->key, reader).value()};
}

}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_get_automatic_snapshots);
Datum mpp_get_automatic_snapshots(PG_FUNCTION_ARGS) {
  return mpp::return_rows(fcinfo, mpp::write_automatic_snapshots);
}
}
