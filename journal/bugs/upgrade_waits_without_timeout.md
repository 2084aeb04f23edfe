# The update from 0.2.0 could wait for ever, or block a new standby

Found by the review of the upgrade.

**Symptom.** A prepared transaction that had used a sequence made `start` wait without a message, and so did a
standby that was down. After an upgrade and a promotion, `attach-standby` always failed (`attach_after_upgrade_and_promotion`).

**Cause.** The update ran with `lock_timeout = 0` and a synchronous commit.
The attachment waited for a marker file that only a server
which ran the update itself has.

**Fix.** The update commits locally, obeys `--timeout`, and names the prepared transactions.
The attachment reads `pg_extension`.
It first waits for a standby that starts late (`upgrade_with_late_standby`). It revokes no default SELECT
privilege, because that hid the users' own grants from `pg_dump` (`upgrade_hides_privileges_from_dump`). Where it must
revoke, as on a view that default privileges had made writable, it corrects `pg_init_privs` afterwards.

**Test.** `tests/operations/test_upgrade_recovery.py`.
