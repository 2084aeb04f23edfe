# A duplicate committed if an index's function relied on a third role's overload

- **Found by:** The review of the fix of [function_owner_overload_admits_duplicate](function_owner_overload_admits_duplicate.md).
- **Symptom:** An index's function has no `SET search_path`, and calls an overload of a built-in function whose owner is no superuser, and owns neither the table
  nor a function that the index calls directly. If the built-in function gave the new row the same key, but an existing row another, a writer without SELECT committed a duplicate.
  So it did with a schema before `pg_catalog`, and with a function or type that takes over a field's name or a conversion.
- **Cause:** The worker has the path of `REINDEX`. It searched each statement that it parsed for calls that an overload could have taken, by kind of node and type of argument,
  and ignored other roles' overloads, since a refusal would have shown them which statements the hidden rows reach.
- **Fix:** That search is removed. A name that the worker resolves means the same in the writer's path, unless that path has an object with the name of a built-in one, or a function
  that can replace a field. The session lists these objects, and refuses if a token of the index's code, or of the code that it reaches, names one. It ignores the owners and
  the arguments' types. Code that it cannot follow, such as `EXECUTE`, counts as using every name. The decision reads only the catalog, so it reveals nothing about the rows.
- **Rejected, not built:** Refusing every function without a path, which stops a loader whose index has a plain `lower()` in PL/pgSQL. Refusing whenever the path has such
  an object, which most extensions and a `round(float8, int)` would cause. Giving the worker the writer's trusted schemas: four such rules [have failed](parser_runs_shadowing_domain.md).
- **Limits:** The writer's path stands for those with which the existing rows were written, as it does for a writer that may read them. The owner's path of a
  `SECURITY DEFINER` function counts, unless only code that cannot be followed calls it.
- **Test:** `tests/clients/test_index_check_shadowing.py`, and `test_overload_of_a_third_role_admits_no_duplicate` in `test_index_check_owner.py`. The tests of the worker's isolation
  now create the shadowing object after the transaction's check, which would otherwise refuse before a worker starts.
- **Cost:** A function without a path is refused even if the overload cannot take its arguments, as for `=` on `text` with `citext` in the path. Each transaction of such a writer scans
  several catalogs. One row into 100, as medians of three runs at a load average of 100: 19.1 to 21.6 ms without a path, and 18.0 to 19.4 ms with one, which spares most of those scans.
