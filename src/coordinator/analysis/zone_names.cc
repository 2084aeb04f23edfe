#include "coordinator/analysis/zone_names.h"

extern "C" {
#include "parser/scansup.h"
#include "utils/builtins.h"
#include "utils/datetime.h"
}

namespace mpp {

bool takes_zone_name(Oid function_oid) {
  return get_builtin_symbol(function_oid).ends_with("_zone");
}

const char* find_zone_name(Oid function_oid, const List* arguments) {
  if (arguments == NIL || !takes_zone_name(function_oid)) return nullptr;
  const auto* zone =
      as<Const>(list_length(arguments) == 2 ? linitial(arguments) : llast(arguments));
  if (!IsA(zone, Const) || zone->constisnull) return nullptr;
  return call_postgres([&] { return TextDatumGetCString(zone->constvalue); });
}

bool is_full_zone_name(std::string_view name) { return name.find('/') != name.npos; }

bool is_zone_name_redefined(const char* name) {
  return call_postgres([&] {
    int type = UNKNOWN_FIELD;
    int offset = 0;
    pg_tz* zone = nullptr;
    DateTimeErrorExtra extra;
    const char* abbreviation =
        downcase_truncate_identifier(name, static_cast<int>(strlen(name)), false);
    if (DecodeTimezoneAbbrev(0, abbreviation, &type, &offset, &zone, &extra) != 0) return true;
    return type != UNKNOWN_FIELD && (is_full_zone_name(name) || type == DYNTZ || offset != 0);
  });
}

}  // namespace mpp
