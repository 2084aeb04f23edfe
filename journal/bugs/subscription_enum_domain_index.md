# A subscription could not search a domain over an enum

- **Found by:** The independent test of clients and connectors.
- **Symptom:** The apply worker stopped with "cannot cast type to anyenum".
- **Cause:** The search query cast the domain to the operator's type.
- **Fix:** It compares values of the base type.
- **Test:** `tests/clients/test_logical_replication.py`.
