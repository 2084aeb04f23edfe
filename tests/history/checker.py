"""Checks a history. README.md lists the kinds of violation."""

import itertools
import math
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass
from operator import itemgetter, le

from history.events import AccountUpdate, History, Read, Transaction
from history.model import Totals, WriterModel

# The SQLSTATE prefixes that a fault or a conflict explains. Any other error is a violation.
EXPECTED_SQLSTATES = ("08", "25006", "25P03", "40", "53", "57")

# The kinds of read that return only some of the totals.
TOTAL_COUNTS = {"cursor": 5, "exchange": 2}

# The last visible sequence of each writer, indexed by writer_id.
Snapshot = tuple[int, ...]


@dataclass(frozen=True)
class Limits:
    max_wait: float = 60
    max_settle_time: float = 60


def compute_settle_times(history: History) -> dict[str, float]:
    """Returns the longest time that each gxid stayed prepared while all nodes were up."""
    interruption_times = sorted(
        failure.time for failure in history.failures if not (failure.sqlstate or "").startswith("4")
    )
    settle_times: dict[str, float] = {}
    first_times: dict[str, float] = {}
    previous_time = -math.inf
    for sample in history.prepared_samples:
        index = bisect_left(interruption_times, previous_time)
        has_failure = index < len(interruption_times) and interruption_times[index] < sample.time
        # Samples stop while the coordinator is down or paused.
        if has_failure and sample.time - previous_time > 2:
            first_times = {}
        gxids = sample.gxids if sample.are_nodes_up else []
        first_times = {gxid: first_times.get(gxid, sample.time) for gxid in gxids}
        for gxid, first_time in first_times.items():
            settle_times[gxid] = max(settle_times.get(gxid, 0), sample.time - first_time)
        previous_time = sample.time
    return settle_times


class Checker:
    def __init__(self, history: History, limits: Limits) -> None:
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.models: list[WriterModel] = []
        self._history = history
        self._limits = limits
        self._writer_ids = list(range(history.header.writer_count))

    def check_history(self) -> None:
        self._check_progress()
        reads = [read for read in self._history.reads if self._check_completeness(read)]
        self._build_models(reads)
        observations = [(read, self._get_committed_sequences(read)) for read in reads]
        self._check_real_time_order(observations)
        snapshots = [
            (read, tuple(sequences.values()))
            for read, sequences in observations
            if len(sequences) == len(self._writer_ids) and self._check_totals(read)
        ]
        self._check_repeatability(snapshots)
        order = self._check_total_order({snapshot for _, snapshot in snapshots})
        self._check_commit_order(order)

    def _report(self, kind: str, description: str) -> None:
        self.violations[kind].append(description[:1500])

    def _check_progress(self) -> None:
        for wait in self._history.waits:
            if wait.is_timed_out or wait.duration > self._limits.max_wait:
                self._report("hang", str(wait))
        for failure in self._history.failures:
            if failure.sqlstate and not failure.sqlstate.startswith(EXPECTED_SQLSTATES):
                self._report("unexpected error", str(failure))
        for gxid, settle_time in compute_settle_times(self._history).items():
            if settle_time > self._limits.max_settle_time:
                self._report("unsettled transaction", f"{gxid} for {settle_time:.1f} s")
        if not any(item.outcome == "committed" for item in self._history.transactions):
            self._report("no progress", "no commit was acknowledged")

    def _check_completeness(self, read: Read) -> bool:
        if read.kind == "key":
            is_complete = len(read.sequences) == 1
        else:
            is_complete = sorted(key for key, _ in read.sequences) == self._writer_ids
            is_complete &= len(read.totals) == TOTAL_COUNTS.get(read.kind, len(Totals._fields))
        if not is_complete:
            self._report("missing or duplicate row", str(read))
        return is_complete

    def _build_models(self, reads: list[Read]) -> None:
        transactions = defaultdict(list)
        for transaction in self._history.transactions:
            transactions[transaction.writer_id].append(transaction)
        final_reads = [read for read in reads if read.kind == "final"]
        if not final_reads:
            self._report("no recovery", "the history has no final read")
        # Without the final read, the highest sequence that anyone saw is the best substitute.
        final_sequences = dict.fromkeys(self._writer_ids, 0)
        for read in final_reads or (read for read in reads if read.writer_id is None):
            for key, sequence in read.sequences:
                final_sequences[key] = max(final_sequences[key], sequence)
        self.models = [
            WriterModel(transactions[key], final_sequences[key], self._report)
            for key in self._writer_ids
        ]

    def _get_committed_sequences(self, read: Read) -> dict[int, int]:
        """Returns the read's sequences without its own transaction, and checks their outcomes."""
        sequences = dict(sorted(read.sequences))
        if read.writer_id is not None and read.own_sequence is not None:
            if sequences[read.writer_id] != read.own_sequence:
                self._report("own write invisible", str(read))
            own_transaction = self.models[read.writer_id].transactions[read.own_sequence]
            sequences[read.writer_id] = own_transaction.previous_sequence or 0
        for writer_id, sequence in sequences.items():
            model = self.models[writer_id]
            if transaction := model.applied.get(sequence):
                if (transaction.commit_time or math.inf) > read.end_time:
                    self._report("uncommitted write visible", f"{transaction} in {read}")
            elif sequence != 0:
                transaction = model.transactions.get(sequence)
                is_aborted = transaction is None or transaction.outcome == "aborted"
                kind = "aborted write visible" if is_aborted else "outcome changed"
                self._report(kind, f"{transaction} in {read}")
        return sequences

    def _check_totals(self, read: Read) -> bool:
        parts = [self.models[key].totals.get(sequence) for key, sequence in read.sequences]
        known_parts = [part for part in parts if part is not None]
        if len(known_parts) < len(parts):
            return False
        expected = dict(zip(Totals._fields, map(sum, zip(*known_parts, strict=True)), strict=True))
        differences = {
            name: value - expected[name]
            for name, value in read.totals.items()
            if value != expected[name]
        }
        if differences:
            self._report("wrong totals", f"actual - expected = {differences} in {read}")
        return True

    def _check_real_time_order(self, observations: list[tuple[Read, dict[int, int]]]) -> None:
        """A read sees whatever was acknowledged, or read by anyone, before it started."""
        known_times = [(read.end_time, sequences) for read, sequences in observations]
        known_times += [
            (transaction.end_time, {transaction.writer_id: transaction.sequence})
            for transaction in self._history.transactions
            if transaction.outcome == "committed"
        ]
        known_times.sort(key=itemgetter(0), reverse=True)
        minimums = [0 for _ in self._writer_ids]
        for read, sequences in sorted(observations, key=lambda pair: pair[0].start_time):
            while known_times and known_times[-1][0] < read.start_time:
                for key, sequence in known_times.pop()[1].items():
                    if sequence > minimums[key]:
                        minimums[key] = sequence
            if missing := {k: minimums[k] for k, value in sequences.items() if value < minimums[k]}:
                self._report("stale read", f"expected at least the sequences {missing} in {read}")

    def _check_repeatability(self, snapshots: list[tuple[Read, Snapshot]]) -> None:
        first_snapshots: dict[str, Snapshot] = {}
        for read, snapshot in snapshots:
            snapshot_id = read.snapshot_id
            if snapshot_id and first_snapshots.setdefault(snapshot_id, snapshot) != snapshot:
                self._report("unrepeatable read", f"{first_snapshots[snapshot_id]}, then {read}")

    def _check_total_order(self, snapshots: set[Snapshot]) -> list[Snapshot]:
        order = sorted(snapshots, key=sum)
        for earlier, later in itertools.pairwise(order):
            if not all(map(le, earlier, later)):
                self._report("unordered snapshots", f"{earlier} and {later}")
        return order

    def _check_commit_order(self, order: list[Snapshot]) -> None:
        """A snapshot that contains a transaction contains all that must precede it."""
        # Each transaction with the index in `order` of the first snapshot that contains it.
        ranked: list[tuple[Transaction, int]] = []
        for writer_id, model in enumerate(self.models):
            column = [snapshot[writer_id] for snapshot in order]
            ranked += [(item, bisect_left(column, key)) for key, item in model.applied.items()]
        acknowledgements = sorted(
            ((item.end_time, rank) for item, rank in ranked if item.outcome == "committed"),
            reverse=True,
        )
        minimum_rank = 0
        updates: dict[int, list[tuple[AccountUpdate, int]]] = defaultdict(list)
        for transaction, rank in sorted(ranked, key=lambda pair: pair[0].commit_time or 0):
            while acknowledgements and acknowledgements[-1][0] < (transaction.commit_time or 0):
                minimum_rank = max(minimum_rank, acknowledgements.pop()[1])
            if rank < minimum_rank:
                self._report("wrong commit order", f"visible before an earlier one: {transaction}")
            for update in transaction.account_updates:
                updates[update.account_id].append((update, rank))
        for account_updates in updates.values():
            self._check_account_versions(account_updates)

    def _check_account_versions(self, updates: list[tuple[AccountUpdate, int]]) -> None:
        initial_version = (AccountUpdate(0, 0, 0, 0), 0)
        versions = [initial_version, *sorted(updates, key=lambda pair: pair[0].version)]
        for (old, old_rank), (new, new_rank) in itertools.pairwise(versions):
            if (new.version, new.balance) != (old.version + 1, old.balance + new.change):
                self._report("lost update", f"{old}, then {new}")
            elif new_rank < old_rank:
                self._report("wrong commit order", f"{new} is visible before {old}")
