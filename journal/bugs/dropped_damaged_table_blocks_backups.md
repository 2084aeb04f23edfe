# Snapshots of a reloaded table blocked backups without a reason

**Found by.** The independent test of the operator's procedures. Case: `dropped_damaged_table_blocks_backups`.

**Symptom.** A table with a damaged file that no replica had was truncated and reloaded, as the manual said. Backups and resizes kept
failing on that file until the automatic snapshots expired, and nothing named that cause.

**Cause.** The snapshots retain the old storage, which backups and splits read like any other.

**Fix.** If an error of `mppctl` names a retired storage, it lists the snapshots that retain it and says how to drop them. The
manual has that step. The commands still fail until then, because each way to go on loses data that the operator has not given up:

| Option | Why it was rejected |
|---|---|
| The backup omits the file | The restored snapshots would silently lack rows |
| `TRUNCATE` does not retire a damaged storage | It would discard the intact files, which a snapshot promises to keep. The damage may also be unknown to the node |
| The history worker drops the snapshots that see the file | That ends the history of all other tables |

**Test.** `tests/operations/test_retained_damage.py`.

**Cost.** Releasing the file drops all automatic snapshots.
