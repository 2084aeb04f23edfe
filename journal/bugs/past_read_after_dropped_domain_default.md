# A past read had NULL in a column whose domain had lost its default

**Found by.** The independent test of the fixes to time travel. Cases: `past_read_after_dropped_domain_default`.

**Symptom.** A column was added with a domain's volatile default. After `ALTER DOMAIN ... DROP DEFAULT`, past reads had NULL instead of
raising 55000.

**Cause.** Only the domain's current default was checked.

**Fix.** A column that a retired storage lacks raises 55000 if its domain's `pg_type` row was updated after the snapshot.

**Test.** `tests/transactions/test_past_tables.py`: `later_column_of_a_domain_is_not_null`.

**Cost.** Also refuses such a column if its domain was only renamed, or got another owner or privilege.
