#pragma once

#include <absl/functional/function_ref.h>

#include "postgres/postgres_objects.h"

namespace mpp {

// PostgreSQL evaluates an index only for the new row, but a check here also evaluates it for
// existing ones. If the role may not read those, their values must not reach code that the session
// controls. While this object exists, search_path therefore lacks the schemas in which the
// session's roles have something that could take the place of another role's function, operator or
// type, and the client gets no notice or log message. If such a function or operator shares its
// schema with other roles' objects, the constructor raises 42501.
//
// A PL/pgSQL function keeps the types that its first call has found, whatever their later names.
// If the index calls a user's function, the constructor therefore also raises 42501 for a domain or
// cast of those roles, and hide_values() removes the values from the errors of other types.
class TrustedSearchPath {
 public:
  TrustedSearchPath(Relation table, bool has_user_function);
  TrustedSearchPath(const TrustedSearchPath&) = delete;
  ~TrustedSearchPath();

  // Calls `evaluate`, which evaluates the index for existing rows.
  void hide_values(absl::FunctionRef<void()> evaluate) const;

 private:
  int settings_level_ = 0;
};

}  // namespace mpp
