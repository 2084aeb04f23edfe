# A role's domain ran as a table's owner, and received hidden rows

- **Found by:** The independent test of access rules.
- **Symptom:** A role without any privilege had its function run as a superuser during the planning of `SELECT id FROM ONLY t`.
  `clone_table` ran it as the source's owner, and the check of an expression index passed it all existing values.
- **Cause:** The owner's functions ran in the caller's session, protected only by `search_path`. PL/pgSQL compiles a function
  once for each session, and keeps the types of its variables. One earlier call thus binds a domain of the caller.
- **Fix:** `RestrictedRoleScope` allows user code only if the caller can `SET ROLE` to the owner. A copy of a whole table is
  pushed down whatever the settings, so that neither side's code runs. A clone adds a `CHECK` that it cannot validate safely as
  `NOT VALID`. The index check must evaluate the function in the session. For a role that may not read all rows, it refuses
  if the role has a domain or a cast, and omits the messages of errors, which showed the values through an enum or a row type.
- **Remainder:** The independent test of that fix found `set_role_bypasses_index_guard`: only the objects of the current role counted
  as untrusted, so `SET ROLE` bypassed the check. Those of the session's login and outer roles now do too.
- **Regression:** `unrelated_object_breaks_checked_index`: removing a shared schema such as `public` from the path changed the keys of
  the existing rows, so a duplicate was committed. Release 0.3.0 does that for the writer's own objects. A schema with a trusted object now
  stays in the path, and an untrusted function or operator in it raises 42501 (`tests/clients/test_index_check_paths.py`).
- **Regression:** `domain_cast_bypasses_index_guard`: that change skipped the guard for an index without a user's function, although a domain's
  constraint can call one. A cast to a domain now counts, as does a JSON function that returns a user's type, and other indexes get the reduced path again (`tests/clients/test_index_check_domains.py`).
- **Remainder:** [second_role_receives_hidden_rows](second_role_receives_hidden_rows.md), whose fix replaces this guard of the index check.
- **Remainder:** `debug_print_plan_shows_hidden_rows`, from the same test: the custom plans of an index's function showed each existing
  value to the client. The check now sets `client_min_messages` to `error` (`tests/clients/test_index_check_messages.py`).
- **Rejected:** Refusing the caller's functions in the executor's hook. The hook runs when an expression is prepared, which PL/pgSQL
  caches for the transaction, and a constraint needs no function of its own to leak a value. PostgreSQL has no way to
  discard a compiled function.
- **Test:** `tests/clients/test_caller_types.py`.
- **Cost:** Those two refusals. An owner's function that a caller evaluates for hidden rows remains a weaker boundary than
  PostgreSQL's index, which evaluates only the new row.
