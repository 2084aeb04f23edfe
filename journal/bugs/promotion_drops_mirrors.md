# A promoted standby dropped the second copies

Found by the independent test of the operator's tools.

**Symptom.** The cluster had been started with `--mirrors`, and the standby's machine without.

**Cause.** The copy count was a setting of each server.

**Fix.** A dispatcher that loads a layout with mirrors keeps at least two copies. A restore may still lower
the count, through a marker file that the dispatcher consumes.

**Test.** `test_promoted_standby_without_the_option_keeps_the_mirrors`.
