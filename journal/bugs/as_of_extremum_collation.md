# A correlated min or max ignored its collation

- **Found by:** The independent test of plans and operators.
- **Symptom:** It returned the bytewise extreme if the inequality was bytewise.
- **Cause:** The sort key for the as-of join lacked the collation.
- **Fix:** It has the collation, which rules out that join.
- **Test:** `tests/queries/sql_cases/as_of_extremum_collation.sql`.
