# The upgrade did not use the mirror of a lost node

Found by the independent test of the operator's tools.

**Symptom.** It failed at every repetition on a replaced machine, or if a disk was lost after the stop. The
upgrade of a single node deleted its only mirror (`upgrade_mirror_copies`).

**Cause.** Only a machine's stored file listed the mirrors, only promoted mirrors were started, and balance
was taken for two copies.

**Fix.** An empty machine derives the mirrors as 0.1.0 placed them, a following mirror is started when its
node is refused, and a mirror that nothing replaces is kept.

**Test.** `tests/operations/test_upgrade.py`.
