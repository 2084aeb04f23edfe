# A seed does not determine the random values

- **Found by:** The independent tests of staging queries and of leads (`seeded_random_ignores_order_by`,
  `seeded_random_columns_are_drawn_by_batch`, `seeded_random_skips_offset_rows`, `local_seed_is_ignored`).
- **Symptom:** After `setseed()`, rows got other values than in PostgreSQL, and other ones in each run. `SET LOCAL seed` was
  ignored after its transaction.
- **Cause:** A seed only moved `random()` into the coordinator's slice of the engine, which evaluates by column, below sorts and
  above `OFFSET`. The seed was detected by the source of the setting, which a commit resets.
- **Fix:** Once a session has had a seed, a generator has the properties of `nextval()`, so only PostgreSQL's executor calls it.
  The setting's check hook records a seed, and the first seed invalidates the cached plans.
- **Test:** `tests/queries/test_evaluation_order.py`. Its seeded generator also compares the next value after each query.
- **Cost:** In such a session, the steps from the first `random()` upward run on the coordinator. A value that depends on the
  order of a scan is still not repeatable, since a distributed table has no physical order.
