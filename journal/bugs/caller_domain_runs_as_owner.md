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
- **Rejected:** Refusing the caller's functions in the executor's hook. The hook runs when an expression is prepared, which PL/pgSQL
  caches for the transaction, and a constraint needs no function of its own to leak a value. PostgreSQL has no way to
  discard a compiled function.
- **Test:** `tests/clients/test_caller_types.py`.
- **Cost:** Those two refusals. An owner's function that a caller evaluates for hidden rows remains a weaker boundary than
  PostgreSQL's index, which evaluates only the new row.
