# A resize that was interrupted in initdb could not be repeated

Found by the independent test of the operator's tools.

**Symptom.** Each repetition failed with "node is down".

**Cause.** It started only the nodes that `cluster.toml` lacked, and had already stored them.

**Fix.** It starts the local nodes that the coordinator's layout lacks.

**Test.** `test_resize_is_repeated_after_an_interruption_in_initdb`.
