# A clone lost NO INHERIT and INCLUDE

**Found by** an independent test of clones, as a lead.

**Symptom.** A clone's `CHECK` and `NOT NULL` constraints lacked `NO INHERIT`, and its keys lacked `INCLUDE`, without a warning.

**Cause.** `ConstraintDefinition` had no fields for them.

**Fix.** It has both.

**Cost.** Two fields in the records of `mpp.retired_storages`, from cluster version 7. A table that was dropped or rewritten under an earlier version
is still cloned without these clauses.

**Test.** `tests/transactions/test_clone_constraints.py`.
