# A built-in conversion restored a revoked access in a past read

**Found by.** The independent test of the fixes to time travel. Cases: `domain_input_reads_past_permissions`.

**Symptom.** A policy or view with `pg_input_is_valid(team::text, 'permitted')` returned a protected row, because the domain's `CHECK` read
past permissions.

**Cause.** Only a direct cast to a domain was followed into its constraints. Input functions and JSON functions also run user-defined code.

**Fix.** Any mutable built-in operation on a user-defined type or record counts as a query if a type in the expression contains a domain
whose `CHECK` may run one, or has a cast to `json`. So does a function that takes the parsed type as an argument, except `pg_input_is_valid`
of a common built-in type.

**Test.** `tests/transactions/test_past_access.py`: `builtin_conversion_restores_no_permission`, `view_that_converts_no_domain_can_be_read`.

**Cost.** Such views raise 42501 and such policies 0A000, even if they check no permission.
