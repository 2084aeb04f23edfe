# The overall architecture

## Problem

300 analysts join a large fact table with a dozen dimensions while loaders and corrections commit.
The aim is five times DuckDB's reports per core, with one snapshot for the whole cluster.

## Evidence

Peers on the Jarrow reports (80 million shipments, 8 cores, 8 data nodes, measured before any code
was written), relative to DuckDB 1.5.1:

| | One report at a time | Reports per hour |
|---|---|---|
| Cloudberry 2.1, column storage | 0.074 to 0.080 | 0.048 |
| Citus 14.0.1, columnar | 0.035 to 0.039 | 0.031 |
| Kernels specialized by hand, one core | 8 to 22 | |

With no fault injected, Citus also returned 101 wrong totals in 40 s of balanced transfers, because
it has no cluster-wide snapshot. Under a pinned snapshot both peers grew 40x in 40 whole-table
updates.

## Options

1. **SQL text sent to shards** (dblink, foreign tables, Citus). Rejected: the shards' executor is 25
   times too slow, and rows cannot stream between nodes.
2. **A process per slice** (Greenplum). Rejected: 300 queries of 6 slices are 1,800 processes on a
   one-core node, and 96,000 inbound streams per node at 64 nodes.
3. **DuckDB embedded on each node.** Rejected: it caps the speed at 1x, and its decimal division,
   averages and collations differ from PostgreSQL's.
4. **A threaded, vectorized engine in one background worker per node.** Chosen. The host keeps what
   it is good at: parsing, the catalog, locks, the transaction status, WAL and rare functions.

## Decisions that follow

These were reasoned, not measured against their alternatives.

**One plan tree.** A separate logical and physical plan would have needed each operator defined,
serialized and traversed twice. The binder's plan is the executor's plan without exchanges; a few
fields exist only in the optimizer's input.

**The session runs the same operators as the nodes.** The alternative was to hand partial results to
the host's Agg and Sort nodes. That needs host-format transition states and costs a datum per value,
on the one process whose work grows with the node count.

**Messages are encoded by reflection** (Boost.PFR and one small codec) instead of FlatBuffers.
FlatBuffers would need every plan node and message declared twice, with converters between them.
The reader checks lengths and depth, and the executor validates plans. The price: no field can be
added without changing the protocol, so all nodes must run the same release.

**Four physical types.** Widening every integer to 64 bits in memory halves the SIMD width for
`integer` columns, but filters run on the packed data before any widening, and a batch stays in cache.
In return no kernel, hash table or join has cross-width cases.

**A numeric's representation is chosen per vector.** A plan-time decimal type cannot give
PostgreSQL's results: `numeric(14, 2)` can hold NaN, `coalesce(amount, 0)` has a scale that varies
by row, and `numeric(38, 2)` sums overflow 128 bits. With run-time representations the common case
is a 64-bit add, an unconstrained `numeric` column gets the same speed when its data allows, and the
rest stays exact.
