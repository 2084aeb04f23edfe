# A stalled standby accepted a dropped or revoked role

- **Found by:** The independent test of the core.
- **Symptom:** While the replay stood still, `SET ROLE`, `SET SESSION AUTHORIZATION` and `set_config` with a computed name
  accepted such a role. The session later read current rows with a revoked role's privileges.
- **Cause:** They did not wait, because a worker of `pg_dump` uses them while its leader may block the replay.
- **Fix:** Each assignment of a setting that names a catalog entry waits. So does `set_config`, unless its name is a constant, or a
  column that the condition equates with one, as in `pg_dump`. Only while a session of the same login role and database has
  exported a snapshot does `SET ROLE` use the old catalog. That role is checked again at the session's next wait, so it reads
  nothing newer than that snapshot.
- **Tried:** An unconditional wait hung the workers of `pg_dump --role`.
- **Cost:** A monitor that runs `SET ROLE`, or `set_config` with a parameter as the name, gets 08006 from a stalled standby.
- **Test:** `test_stalled_standby_refuses_a_dropped_role`, `test_stalled_standby_uses_no_old_catalog_entry` and
  `test_role_that_is_set_beside_an_exported_snapshot_is_checked_later` in `tests/standby/test_standby_reads.py`.
