# A clone silently lacked constraints

**Found by.** The follow-up of earlier tests' leads. Cases: `clone_omits_constraints`.

**Symptom.** It accepted rows that violate a `WITHOUT OVERLAPS` key or a `NOT VALID` constraint of its source.

**Cause.** The definition skipped those constraints.

**Fix.** It has them, and the names of the identities, indexes, triggers, rules, policies and other constraints that a clone lacks. A
warning names each.

**Test.** `tests/transactions/test_clone_sources.py`: `clone_has_the_same_constraints_and_expressions`, `each_omitted_object_is_named`.

**Cost.** New fields of `mpp.retired_storages`, under cluster version 7.
