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
  as untrusted, so `SET ROLE` or a second role bypassed the check. Now all owners who may not read the rows do, except those of the
  index's own functions. An unrelated role's domain is refused only if it has a trusted type's name or was altered during the
  session, since any domain in the database would otherwise block these writes.
- **Remainder:** `debug_print_plan_shows_hidden_rows`, from the same test: the custom plans of an index's function showed each existing
  value to the client. The check now sets `client_min_messages` to `error` (`tests/clients/test_index_check_messages.py`).
- **Rejected:** Refusing the caller's functions in the executor's hook. The hook runs when an expression is prepared, which PL/pgSQL
  caches for the transaction, and a constraint needs no function of its own to leak a value. PostgreSQL has no way to
  discard a compiled function.
- **Test:** `tests/clients/test_caller_types.py`.
- **Cost:** Those two refusals. An owner's function that a caller evaluates for hidden rows remains a weaker boundary than
  PostgreSQL's index, which evaluates only the new row.
