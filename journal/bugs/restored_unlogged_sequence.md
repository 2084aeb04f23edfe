# A restored backup of 0.2.0 repeated a sequence's values

Found by the review of the upgrade.

**Symptom.** An unlogged distributed table kept its rows, but its serial column began at 1 again.

**Cause.** The update makes such sequences logged only after recovery has reset them.

**Fix.** After the update, mppctl moves each of them that is unused past its column's values. One that has been
used since its reset is left alone, because the repeated values are stored already.

**Test.** `test_update_advances_a_sequence_that_a_crash_has_reset`.
