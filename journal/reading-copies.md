# Reading a copy with its difference

## Problem

A copy has the rows of its base. A reader must remove the rows that were deleted since, and add the inserted ones on
the nodes of their keys, without losing what makes a scan fast: join filters, pruning, top rows and bounds filters.

## Where the difference is applied

| Option | Consequence |
|---|---|
| An anti join and an append in the plan (not built) | A join filter must reach a scan in every branch, and one branch is an exchange. So no join above could filter or be replaced by its filter. The identity would be decoded for every row |
| The difference as a child of the scan (not built) | A bounds filter needs the inserted keys before the scan starts |
| Rows inside the summaries (not built) | A second transport without flow control |
| **A shared plan that the scan waits for** | It starts with the query and overlaps the join builds. The proof against deadlock already covers it. Two ordinary exchanges through one node give 2 N streams |

The inserted rows are encoded as a segment in memory. All filters then treat them like stored rows, with no second
implementation. Deleted rows are removed where a segment's own deletions are, so a filter that can fail never sees one.
The change scan applies only the filters that cannot fail.

Two shortcuts would have given wrong answers. The pruning for `ORDER BY ... LIMIT` counts a segment's rows as
guaranteed, and is off if the difference has deletions. The bounds of probe keys must include the difference.

## Choosing by cost

The join search has no cost for aggregations, and a copy can pay off only in one. The optimizer therefore distributes
the whole plan once for each choice, and `plan_cost.cc` prices the results, with the join filters that reach each scan.
Those matter: `full_star` restricts its dates only through the calendar. The search starts from no copies and from
all, and changes one scan at a time. In single runs of `EXPLAIN ANALYZE`, optimization rose from 0.5 to 1.1 ms for
`top_customers`, and from 1.2 to 3.8 ms for `full_star`. Selectivities have been cached since; that was not timed alone.

Wrong guess: that decoding costs the same for each row. `customer_statement` then stayed on the table, at 19 to 25 ms
of CPU against 14 to 17 with its copy. The first value of each row group now has its own cost.

Using every legal copy is much worse than the choice: `claim_exposure` takes 137 to 152 ms against 47 to 53, and
`claims_by_carrier` 36 to 47 against 20 to 28. [The manual](../docs/copies.md) has the other figures and the setup.

## Lookups

A lookup is a semi join of the table with the identities that the copy finds. The table keeps all its filters. It is added
after the join search, which would build on the table's one estimated row instead.

Wrong guess: that the sort order locates a string cheaply. A scan reads all shards of its node, so ten keys decoded 160
row groups of strings, and bounds have only a string's first 8 bytes. A segment now indexes a mostly distinct string column
that is both its distribution key and its first sort column. Ten keys fell from 66 to 68 ms of CPU to 26 to 31.

## Open

- 3,000 insertions and 1,000 updates in as many row groups cost 5 to 15 ms of CPU, which cancels the gain at 10 million
  rows. The profile is flat, with `malloc` and wake-ups first.
- An update of columns that the query does not read still sends two rows. 100,000 of them made `top_customers` slower on the
  copy than on the table, at 72 to 89 ms against 57 to 70. That build had no worker to count the pending rows for the cost.
- A scan does not skip the shards of its node that cannot have its key.
