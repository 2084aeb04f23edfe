#pragma once

#include <absl/functional/function_ref.h>

#include "postgres/postgres_objects.h"

namespace mpp {

// PostgreSQL evaluates an index only for the new row, but a check here also evaluates it for
// existing ones. If the role may not read those, their values must not reach code of any owner who
// may not read them either. While this object exists, search_path therefore lacks the schemas in
// which such an owner has something that could take the place of another role's function, operator
// or type. Other names resolve as for the new row, and the client gets no notice or log message.
//
// A PL/pgSQL function keeps the types that its first call has found, whatever their later names.
// If the index calls a user's function, the constructor therefore raises 42501 for such an owner's
// domain or cast that the session can have bound, and hide_values() removes the values from the
// errors of other types.
class TrustedSearchPath {
 public:
  // `function_owner_oids` has the owners of the user-defined functions that the index calls.
  TrustedSearchPath(Relation table, const List* function_owner_oids);
  TrustedSearchPath(const TrustedSearchPath&) = delete;
  ~TrustedSearchPath();

  // Calls `evaluate`, which evaluates the index for existing rows.
  void hide_values(absl::FunctionRef<void()> evaluate) const;

 private:
  int settings_level_ = 0;
};

}  // namespace mpp
