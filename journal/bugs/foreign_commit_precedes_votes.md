# A failed COMMIT had committed its foreign tables

**Found by** the independent test of clients and connectors. Cases: `foreign_commit_precedes_votes`.

**Symptom.** A data node restarted before `COMMIT`, which failed. The remote deletion remained, so the moved rows were
in neither table.

**Cause.** PostgreSQL calls the newest transaction callback first, and `postgres_fdw` registers its own at its first
connection.

**Fix.** In a session that uses a wrapper, each write adds a callback that collects the votes, and removes itself.
Moving the one permanent callback was rejected, because PostgreSQL may be iterating over the list.

**Cost.** In such a session, another extension's commit callback cannot write distributed tables (0A000).

**Test.** `tests/clients/test_foreign_tables.py`: `test_failed_vote_commits_no_foreign_write`,
`test_failed_remote_commit_rolls_back_the_nodes`.
