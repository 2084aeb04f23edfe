# A promotion dropped a third copy that a resize had added

Found by the review of the resize.

**Symptom.** `resize` with `mirrors = 2` made three copies, and the promoted standby kept two.

**Cause.** The resize raised the setting only on the coordinator, and the layout implies only two copies.

**Fix.** A resize adds at most the second copy. Further ones need the documented restart.

**Test.** `test_third_copy_needs_a_restart`.
