# Protecting every snapshot from cleanup

## Problem

The first registry mirrored PostgreSQL's snapshot manager with hooks: a statement added its snapshot,
and callbacks removed it. Whatever no hook saw was covered by guesses from the session's wait event,
with a limit of 10 s. Three faults had this one cause:

- `ROLLBACK` of a failed block registered a leftover snapshot after the abort callback. The next
  REPEATABLE READ snapshot was then taken for registered. Cleanup froze the creator of a concurrent
  update, and an upsert overwrote it silently, because `FindKeys` did not check the coverage.
- A session in a failed savepoint could not register its snapshot, and stopped all cleanup.
- The snapshot of a PL/pgSQL expression was invisible below the snapshot of a nested query.

## Options

| Option | Verdict |
|---|---|
| Repair each case | The third cannot be repaired: only the top of the active stack is public |
| Hold the floor for every statement that calls a function | Sound, but one long procedure stops all cleanup |
| `fmgr_hook`, to register at each function entry | Prevents the inlining of SQL functions, and misses C code |
| The PL/pgSQL plugin interface | Has one owner per process, and misses other languages |
| **Enumerate the snapshot manager's two lists** | Exact and without state. Depends on one private struct of three fields |

Only the last was built. A probe snapshot is pushed and registered, and its links lead to all the
others. The layout is checked at every use, and a static assertion stops a port to another major
version.

The publisher no longer guesses. A process with an `xmin` holds the floor until it renews its list.
The cost is that a paused process delays cleanup whenever it holds a snapshot.

## On the nodes

Every request whose answer depends on creators or deleters checks the coverage after it has read
them. Coverage only shrinks, so a check afterwards is sufficient. An insertion is not checked: it
reads nothing by snapshot, and may reach the node after its statement has released the snapshot.
