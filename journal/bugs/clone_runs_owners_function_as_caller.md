# A clone printed, parsed and evaluated its source's expressions

**Found by.** The independent test of access rules, and the follow-up of earlier tests' leads. Cases:
`clone_runs_owners_function_as_caller`, `clone_rounds_float_constants`.

**Symptom.** A superuser who restored a table ran the functions of its owner. With `extra_float_digits = 0`, the clone's constants were
rounded.

**Cause.** Each expression went through `ALTER TABLE` as text, and that statement simplifies it as the caller.

**Fix.** The parsed trees are stored, as `LIKE` does. A `CHECK` that needs validation and can run the owner's code is evaluated as that
owner, in a restricted scope. Giving the clone to the owner meanwhile was rejected, since a function could then add a trigger to it.

**Test.** `tests/transactions/test_past_access.py`: `clone_runs_a_function_only_as_the_source_owner`;
`tests/transactions/test_clone_sources.py`: `clone_has_the_same_constraints_and_expressions`.

**Cost.** That validation reads all rows on the coordinator.
