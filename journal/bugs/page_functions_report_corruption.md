# pg_prewarm and pg_visibility reported corruption

**Found by.** The follow-up of a lead, with the table functions of the contrib modules.

**Symptom.** `pg_prewarm('t')` and `pg_visibility('t')` raised XX001, "could not read blocks", for a healthy
distributed table.

**Cause.** The table reports a block count that stands for its rows, which `ANALYZE` and `TABLESAMPLE`
need. These two modules read that many blocks without checking the access method.

**Fix.** While one of their functions runs, the table reports the size of its one-block file. The other
modules refuse the table themselves, or read only what exists.

**Test.** `test_page_functions_report_no_corruption`.
