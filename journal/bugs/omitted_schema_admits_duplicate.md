# An identical row committed twice when the check omitted the writer's schema

- **Found by:** The independent test of the index check's worker.
- **Symptom:** A writer without SELECT had a helper with the name of the owner's helper. It inserted the same row twice, and later inserts of the owner failed with 23505. Release 0.3.0 has this bug. `REINDEX` finds such rows once the function has a `SET search_path`.
- **Cause:** The session computed the new key with the whole path, and the check computed the existing keys without the writer's schema.
- **Fix:** At the end of each statement, a worker evaluates the new rows, including those that the session's predicate has excluded. Another key raises 42501.
  That does not cover a function that differs only for existing rows, so two more cases fail: a caught error for a missing name, and an implicit conversion
  that replaces an overload outside the path, as `text`'s `=` replaces that of `citext`. These rules can only refuse; no secrecy depends on them.
  Keys that the session has computed are not reused for a role that needs the worker's, or the reverse.
- **Later:** A [rule on names](third_role_overload_admits_duplicate.md) has replaced the search for overloads.
- **Test:** `tests/clients/test_index_check_owner.py`.
- **Cost:** One more worker for each statement of such a writer, and up to 16 MB of its new rows in memory for each index.
