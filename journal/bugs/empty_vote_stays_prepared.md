# A vote without writes stayed prepared for ever

**Found by.** The history check.

**Symptom.** A node crashed after its vote for a transaction that had written no row on it, and
returned after `pg_xact` had been truncated. It kept the transaction, and the hold on `pg_xact`
never advanced again.

**Cause.** An unlisted node does not hold back truncation. Dropping its old replicas settled only
the transactions that had a table in one of them.

**Fix.** A node ends a vote without writes itself once the floor shows the transaction as finished,
since the outcome changes nothing there.

**Test.** `VoteServiceTest.VoteWithoutWritesEndsWithoutAnOutcome`.
