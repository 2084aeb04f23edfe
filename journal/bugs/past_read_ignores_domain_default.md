# A past read had NULL in a later column of a domain

**Found by.** The independent test of time travel. Cases: `past_read_ignores_domain_default`.

**Symptom.** A sum with a filter on that column was 0 instead of 300.

**Cause.** A column without its own default and `NOT NULL` counted as NULL in the older rows, although its domain had both.

**Fix.** A column that a retired storage lacks raises 55000 if its type has a default, or is a domain with a constraint. It does so too if its
catalog row was ever updated, since `DROP DEFAULT` and `DROP EXPRESSION` leave no other trace.

**Test.** `tests/transactions/test_past_tables.py`: `later_column_of_a_domain_is_not_null`, `later_column_without_its_default_is_not_null`.

**Cost.** Also refuses such a column if it was only renamed, or if its domain's constraints accept NULL.
