# A premature start made the upgrade impossible

Found by the independent test of the operator's tools.

**Symptom.** After the new `start` had run beside 0.1.0, every upgrade failed.

**Cause.** An update that did nothing on the old server was recorded as done.

**Fix.** `start` refuses while a server of another release runs, and the update names its target version.

**Test.** `test_start_beside_the_previous_release_changes_nothing`.
