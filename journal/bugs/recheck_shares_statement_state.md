# A recheck used the statement's state of a subquery

- **Found by:** A review of PostgreSQL's EvalPlanQual after [two](recheck_prunes_wrong_partition.md) [bugs](recheck_reads_cte_of_other_row.md) of this kind, and the
  random test that was written for it. The independent test of the fix found the last row of the table.
- **Symptom:** For a concurrently updated row, a statement stored a wrong value, or changed or skipped the wrong row. Release 0.3.0 has the same code.

  | State | Effect on the recheck |
  |---|---|
  | An uncorrelated subquery within a correlated one, which only the new versions reach | It returned 0. With a text result, the session crashed |
  | An uncorrelated CTE that the statement has read in part | Its first rows counted twice |
  | An uncorrelated subquery of a modifying or locking CTE | It ran again, and could have another result |
  | A hashed subquery within a correlated locking subquery with `LIMIT` | It kept the rows for an earlier outer row |
  | There, without `LIMIT`, a scan with a filter on the outer row that only the new versions reach | Each new recheck read the rows that the first had stored |

- **Cause:** Before each recheck, PostgreSQL overwrites all its parameters with those of the statement, and both use one store for each CTE. That is
  right only if the statement has evaluated the same things for the same row. A heap can fail too, but for other rows, and less often: here rows are sorted
  and read ahead, and PostgreSQL's plan does not evaluate those that the data nodes change.
- **Fix:** `recheck_plan.cc` puts a node above the recheck's plan. The recheck gets the external parameters of that plan from the statement, and reads
  a CTE that has no parameters or is defined above that plan through the statement's own plan. All other state is its own. A statement without a distributed table or executor parameters is unchanged.
- **Regressions:** The first version gave the recheck its own store for every CTE with parameters. The independent test of the fix found that a correlated locking subquery
  then kept its own CTE's rows for an earlier outer row. After that was reset, a volatile CTE still ran twice for one outer row. Such a CTE is now shared.
- **Reviewed without a find:** Nested-loop parameters, Memoize, Material, function scans and multiple-column assignments keep their state in the recheck's nodes.
  RETURNING, WITH CHECK, the actions of `MERGE` and ON CONFLICT run in the statement, which sets a subquery's parameters at each call.
- **Not imitated:** With some plans, PostgreSQL 18.6 skips a rechecked row that is joined with a `UNION ALL`. A union that the data nodes compute does not have that bug.
- **Test:** `tests/writes/test_recheck_parameters.py`, `test_recheck_keeps_cte_of_outer_row.py`, `test_recheck_reuses_scan_of_outer_row.py`,
  `test_recheck_repeats_volatile_cte.py`, and the seeded `test_random_rechecks.py`. Its reference statement calls each subquery through a stable function,
  which has its own executor.
- **Cost:** Two copies of the parameter array for each recheck. Not timed.
