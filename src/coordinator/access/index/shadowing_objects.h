#pragma once

// Code that runs without an error with only pg_catalog in search_path finds the same objects with
// another path, unless that path has a shadowing object: one that the parser may prefer to an
// object in pg_catalog, or to a row's field.

#include <map>
#include <set>
#include <string>

#include "postgres/server.h"

extern "C" {
#include "catalog/objectaddress.h"
}

namespace mpp {

// By the name of the function call or operator that the object can take over. The name is empty for
// a type, relation, collation or text search object, which a string can denote too.
using ShadowingObjects = std::map<std::string, ObjectAddress>;

// Searches the schemas that the current search_path gives `role_oid`, other than the temporary one,
// whose objects no other session uses, and then `other_schema_oids`. Ignores the types of
// arguments. With `omits_private_schemas`, also omits the one that has the role's name, if the role
// owns it and has not granted it. Throws PostgresError.
ShadowingObjects find_shadowing_objects(Oid role_oid, const std::set<Oid>& other_schema_oids,
                                        bool omits_private_schemas);

}  // namespace mpp
