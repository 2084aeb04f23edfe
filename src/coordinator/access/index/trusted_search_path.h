#pragma once

#include "postgres/postgres_objects.h"

namespace mpp {

// PostgreSQL evaluates an index only for the new row, but a check here also evaluates it for
// existing ones. If the role may not read those, their values must not reach a function of its own.
// While this object exists, search_path therefore lacks the schemas in which the role has something
// that could take the place of another role's function, operator or type. Other names resolve as
// for the new row.
class TrustedSearchPath {
 public:
  explicit TrustedSearchPath(Relation table);
  TrustedSearchPath(const TrustedSearchPath&) = delete;
  ~TrustedSearchPath();

 private:
  int settings_level_ = 0;
};

}  // namespace mpp
