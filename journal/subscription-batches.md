# Applying subscriptions in batches

**Problem.** A subscription applied 126 transactions a second, where plain PostgreSQL applies 20,000. Each source
transaction took a two-phase commit, and each change three round trips: find, lock and write.

## Options

| Option | Why not |
|---|---|
| An apply worker of our own | It would repeat the table synchronization, the origin, `SKIP` and the statistics |
| Translate a batch to `MERGE` | Its join scans the table's key column, which costs more than key lookups on a large table |
| Only prefetch keys for PostgreSQL's handler | A row that changes twice forces a flush, and an insert followed by an update is common |
| **Filter the stream before PostgreSQL's worker** | Chosen |

Only the last was built. The worker reads through the function table `WalReceiverFunctions`, and `apply_dispatch` is
exported. Dropping the inner `COMMIT`s merges transactions, and PostgreSQL's own commit keeps them exactly once.

## Results

`bench subscription` with 1 million rows and 4 data nodes, on a machine with a load average of about 100. "Before" is
`mpp.enable_subscription_batches = off` with a backlog of 1,000; "after" has 50,000. The times include the worker's start.

| Transactions a second | Before | After |
|---|---|---|
| Update of one row | 73 | 70,700; 68,000; 79,800 |
| Update of a frequent row | 74 | 68,800; 88,600; 99,500 |
| Insert and update | 75 | 62,800; 66,900; 46,900 |
| One update of many rows | 817 | 66,300; 64,100; 59,300 |

The last line counts rows, in one transaction, and so shows the gain of the bulk write by itself. Merging by itself
would be limited to that line's earlier rate. "Before" ran once.

## What needed care

- A keepalive inside a batch makes the worker confirm its position, which is after uncommitted source transactions.
- PostgreSQL's handlers leave a table open in their cache after an error. Sending its `RELATION` message again resets that.
- A streamed transaction is applied from a spool file, which the filter does not see. The option is therefore turned
  off, and the publisher spools instead.
- Combined changes can form a cycle in a unique key, as in a swap through a temporary value. A row whose keys change
  in several steps is deleted at its first change and inserted at its last.

Changes of a table without a key are still applied one by one. One join per batch could find their rows.
