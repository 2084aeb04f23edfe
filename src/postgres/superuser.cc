#include "postgres/superuser.h"

#include "postgres/error_boundary.h"

extern "C" {
#include "access/htup_details.h"
#include "catalog/pg_authid.h"
#include "libpq/crypt.h"
#include "utils/syscache.h"
}

namespace mpp {

std::string read_superuser_password() {
  const char* verifier = call_postgres([] {
    HeapTuple tuple = SearchSysCacheCopy1(AUTHOID, ObjectIdGetDatum(BOOTSTRAP_SUPERUSERID));
    const auto* role = static_cast<Form_pg_authid>(GETSTRUCT(tuple));
    const char* reason = nullptr;
    return role->rolcanlogin ? get_role_password(NameStr(role->rolname), &reason) : nullptr;
  });
  return verifier != nullptr ? verifier : "";
}

}  // namespace mpp
