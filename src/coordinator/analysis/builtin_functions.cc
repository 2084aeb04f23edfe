#include "coordinator/analysis/builtin_functions.h"

#include <absl/strings/str_split.h>

namespace mpp {
namespace {

using enum BuiltinFunction::Kind;

constexpr BuiltinFunction kBuiltinFunctions[] = {
    {"date_in date_out timestamp_in timestamp_out timestamptz_in timestamptz_out timestamp_to_char "
     "timestamptz_to_char interval_ to_date to_timestamp numeric_to_ int4_to_char int8_to_char "
     "float4_to_char float8_to_char cash_numeric numeric_cash",
     kShippable, kFormatSettings},
    {"timestamp date_ extract_ make_timestamp", kShippable, kTimeZoneSettings},
    {"text_concat text_format to_json row_to_json json_build_ jsonb_build_ array_to_text",
     kShippable, kBuiltinInputSettings, true},
    {"anytextcat textanycat quote_", kOther, kBuiltinInputSettings, true},
    {"now statement_timestamp current_database pgsql_version pg_backend_pid pg_current_xact_id "
     "pg_typeof pg_column_size pg_trigger_depth inet_ system_user",
     kOther, kNoSettings},
    {"age overlaps time_timetz timetz_at_local timetz_zone in_range_ generate_series_ jsonb_path_",
     kOther, kTimeZoneSettings},
    {"time_in timetz_in cash_ int4_cash int8_cash xml_ texttoxml to_ts plainto_ts phraseto_ts "
     "websearch_to_ts ts_headline ts_match_",
     kOther, kFormatSettings},
    {"current_user session_user pg_has_role", kOther, kRoleSettings},
    {"any array_ enum_ record_ range_ multirange_ json aggregate_dummy reg "
     "to_reg text_regclass format_type has_ current_schema pg_convert length_in_encoding",
     kOther, kBuiltinInputSettings},
    {"table_to_xml schema_to_xml database_to_xml", kRunsQuery},
    {"drandom int4random int8random numeric_random gen_random_uuid", kRandomValue},
    {"clock_timestamp uuidv7", kClockValue},
    {"nextval", kSequenceValue},
    {"pg_backup_ pg_blocking_pids pg_cancel_backend pg_control_ pg_current_logfile pg_current_wal_ "
     "pg_database_size pg_drop_replication_slot pg_get_aios pg_get_backend_memory_contexts "
     "pg_get_loaded_modules pg_get_multixact_members pg_get_shmem_ pg_get_wait_events pg_get_wal_ "
     "pg_is_ pg_last_wal_ pg_last_xact_replay_timestamp pg_lock_status pg_log_ "
     "pg_logical_emit_message pg_ls_ pg_promote pg_read_ pg_reload_conf pg_rotate_logfile pg_show_ "
     "pg_sleep pg_stat_ pg_switch_wal pg_terminate_backend pg_wal_replay_ set_config "
     "show_all_file_settings",
     kServerState},
};

struct ImmutableReaders {
  // As BuiltinFunction::prefixes.
  std::string_view prefixes;
  std::string_view setting_names;
};

constexpr ImmutableReaders kImmutableReaders[] = {
    {"generate_series_timestamptz_at_zone jsonb_path_ timestamp_zone timestamptz_age "
     "timestamptz_mi_interval_at_zone timestamptz_pl_interval_at_zone timestamptz_trunc_zone "
     "timestamptz_zone",
     "TimeZone timezone_abbreviations"},
    {"box_out circle_out float4out float8out line_out lseg_out path_out point_out poly_out xpath",
     "extra_float_digits"},
    {"byteaout", "bytea_output"},
    {"quote_ident", "quote_all_identifiers"},
};

bool has_listed_prefix(std::string_view symbol, std::string_view prefixes) {
  for (const std::string_view prefix : absl::StrSplit(prefixes, ' ')) {
    if (symbol.starts_with(prefix)) return true;
  }
  return false;
}

}  // namespace

BuiltinFunction find_builtin_function(std::string_view symbol) {
  for (const BuiltinFunction& entry : kBuiltinFunctions) {
    if (has_listed_prefix(symbol, entry.prefixes)) return entry;
  }
  return {};
}

SettingSet find_immutable_reads(std::string_view symbol) {
  SettingSet settings;
  for (const auto& [prefixes, setting_names] : kImmutableReaders) {
    if (!has_listed_prefix(symbol, prefixes)) continue;
    for (const std::string_view name : absl::StrSplit(setting_names, ' ')) settings.add_name(name);
  }
  return settings;
}

}  // namespace mpp
