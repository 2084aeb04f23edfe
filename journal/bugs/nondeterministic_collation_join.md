# Joins and lists by a non-native equality compared all pairs

- **Symptom:** A join of 60,000 with 40,000 rows by a case-insensitive collation, a range or an array took over 12 s, and a
  long list of citext or jsonb constants over 20 s. PostgreSQL takes 0.1 s for each.
- **Cause:** The equality was a call, which is no join key, and nothing asked PostgreSQL to hash a list.

The times below are single runs with three nodes on a busy machine.

## Joins

- **Options:** Leaving each such query to PostgreSQL gives up the nodes, also for a join that has a native key as well.
  A canonical key for each type, as for jsonb, cannot cover users' types. Adding a hash only to joins without another key
  stays quadratic beside a key with few values.
- **Fix:** `bind_condition` turns `a = b` into `hash(a) = hash(b) AND a = b`, with the operator's hash functions. The join above
  takes 12 to 64 ms. A date and a timestamp have no common hash function, and are cast instead. A type that can only be
  sorted, such as `tsvector`, is left to PostgreSQL's merge join.
- **Regression:** `hashname` ignores the collation, so a join of `name` columns lost its case-insensitive matches, as
  PostgreSQL's hash join does. A name is now hashed as text.
- **Regression:** PostgreSQL cannot merge an `EXISTS` below `OR`, and rescanned the nodes for each row: 22 s instead of 0.8 s for
  6,000 and 4,000 rows. Such a correlation stays in the engine.
- **Cost:** If only the coordinator can compute the hash, it runs the join, even if another key would co-locate the tables.
- **`NOT IN`, and `IN` as a value:** Their second join searched all pairs for a NULL result, also for rows of integers. Only
  pairs with a NULL operand are compared now. The first version paired those by a boolean hash key, which sent nearly all rows
  to one node. A single column needs no such key, but several columns still use it. With many NULLs they stay quadratic, as
  in PostgreSQL.

## Lists

- `convert_saop_to_hashed_saop` alone gave 50 to 100 ms in the session, for 10,000 citext constants and 60,000 rows.
- On the nodes, jsonb still took 0.3 to 1.4 s, and ranges and names up to the timeout of 3 s. An evaluator compiled the list for
  each request, which could use up its time slice, so that it returned a single row.
- An evaluator now keeps long expressions compiled, and after a slow compilation evaluates rows for at least as long. With both, which
  were not timed separately, these lists take 45 to 130 ms. 100,000 ranges and 1,000,000 rows take 1.1 s; PostgreSQL takes 0.6 s.
- A list of arrays is a chain of ORs for the parser, and stays linear, as in PostgreSQL.

**Test:** `tests/queries/test_hashed_equalities.py`, and `draw_join_by_called_equality` of the random queries.
