# A past read had NULL in a later column of a domain

**Found by.** The independent test of time travel. Cases: `past_read_ignores_domain_default`.

**Symptom.** A sum with a filter on that column was 0 instead of 300.

**Cause.** A column without its own default and `NOT NULL` counted as NULL in the older rows, although its domain had both.

**Fix.** A column that a retired storage lacks raises 55000 if its type has a default, or is a domain with a constraint.

**Test.** `tests/transactions/test_past_tables.py`: `later_column_of_a_domain_is_not_null`.

**Cost.** Also refuses a domain whose constraints accept NULL.
