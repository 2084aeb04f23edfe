# Limits on one query's memory, disk and planning time

## Problem

Batches were bounded by rows. Sorting a join that repeats a 1 MB value, or calling `repeat()`, took 4
to 6 GB under a limit of 256 MB. Spill files had no quota. Planning 60,000 conjuncts was quadratic
and ignored cancel requests.

## Wide batches

| Option | Outcome |
|---|---|
| Each operator checks its budget before it copies | Not built: about twenty copy sites, and every new operator would have to repeat it |
| Vectors carry their greatest string length | Not built: every producer would have to maintain it |
| The pipeline driver cuts each batch to 4 MB (chosen) | One place. A dictionary's longest entry is cached, so its codes are read only if they may exceed the limit |

The width of an expression's result is unknown until it exists. String arenas therefore count their
blocks against a limit of the thread, and an evaluation that passes 32 MB is repeated with an eighth
of the rows. That is safe because the engine runs no function with a side effect. An evaluator
process returns a prefix of the rows once its results reach 4 MB.

One value cannot spill, so it is limited to half of `mpp.memory_limit`. With 256 MB, the node's
anonymous memory now peaks at 234 MB for the sort, 103 MB for `repeat()`, and 287 MB for a
`string_agg` that is refused.

## Planning

Conjuncts are deduplicated by hash, and the optimizer's traversal functions poll for interrupts.
60,000 conjuncts are planned in 1.1 s. Running them then showed a second quadratic step, the
intersection of interval sets in the scan, which is now one sort: 1.3 s in total.

## Time zones

The kernels read zone files through Abseil, which caches them for ever, and other machines may have
other files. Comparing a version and failing would have broken every query after an update until a
restart, because the postmaster also caches the default zone. The session now lists its own
transitions with `pg_next_dst_boundary()` and sends them in the call, about 2 kB. This also gave
kernels to POSIX zones and abbreviations.

PostgreSQL has no way to install such rules in another process. An evaluator therefore compares a
hash, restarts if its files have changed, and otherwise refuses the call.

The first version lost daylight saving time after about 2400: asked at the very instant of its last
stored transition, PostgreSQL reports that there is no later one.
