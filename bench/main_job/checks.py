"""Checks a history. Each function yields a description of every violation."""

import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

from bench.database import are_results_equal
from bench.main_job.history import History, JobOptions, Write
from bench.main_job.writers import generate_shipments

MIN_COMMIT_FRACTION = 0.95


def check_commit_counts(history: History) -> Iterator[str]:
    commit_counts = Counter(write.kind for write in history.writes)
    for kind, scheduled_count in history.scheduled_counts.items():
        if commit_counts[kind] < MIN_COMMIT_FRACTION * scheduled_count:
            yield f"{kind}: only {commit_counts[kind]} of {scheduled_count} scheduled commits"


def check_snapshots(history: History) -> Iterator[str]:
    """A query must see every write that was acknowledged before it started."""
    for observation in history.audits + history.samples:
        for write in history.writes:
            is_earlier = write.acknowledged_time < observation.start_time
            if is_earlier and not observation.snapshot.is_visible(write.xid):
                yield f"{observation.name} does not see the acknowledged transaction {write.xid}"


def check_totals(history: History) -> Iterator[str]:
    """Every audit must equal the first one plus the writes that its snapshot sees."""
    initial_audit, *audits = history.audits
    for audit in audits:
        changes = [
            write.totals_change for write in history.writes if audit.snapshot.is_visible(write.xid)
        ]
        expected = tuple(map(sum, zip(initial_audit.rows[0], *changes, strict=True)))
        if audit.rows != [expected]:
            yield f"the totals after {len(changes)} writes are {audit.rows}, expected {expected}"


def check_rewrites(history: History) -> Iterator[str]:
    for check in history.rewrite_checks:
        if not check.is_equal:
            yield f"the base tables give another answer in the same snapshot for: {check.query!r}"


def apply_writes(options: JobOptions, reference: Any, writes: list[Write]) -> Iterator[str]:
    amounts: defaultdict[int, Decimal] = defaultdict(Decimal)
    with tempfile.NamedTemporaryFile() as csv_file:
        for write in sorted(writes, key=lambda write: write.scheduled_time):
            if write.loaded_ids:
                csv_file.write(generate_shipments(options, write.loaded_ids))
            elif write.statement:
                ((row_count,),) = reference.execute(write.statement).fetchall()
                if row_count != write.changed_row_count:
                    yield (
                        f"{write.kind} changed {write.changed_row_count} rows, expected {row_count}"
                    )
            for shipment_id, amount in write.transfers:
                amounts[shipment_id] += amount
        csv_file.flush()
        if csv_file.tell() > 0:
            path = csv_file.name.replace("'", "''")
            reference.execute(f"COPY shipments FROM '{path}' (FORMAT csv, AUTO_DETECT false)")
    if amounts:
        values = ", ".join(f"({key}, {amount})" for key, amount in amounts.items())
        reference.execute(
            "UPDATE shipments SET freight_charge = freight_charge + amount"
            f" FROM (VALUES {values}) AS changes (changed_id, amount)"
            " WHERE shipment_id = changed_id"
        )


def replay_samples(options: JobOptions, history: History, reference: Any) -> Iterator[str]:
    """Brings `reference` to each sample's snapshot in turn, and compares the answers.

    The final audit comes last, so the reference ends with all writes, ready for another run.
    """
    observations = sorted(
        history.samples,
        key=lambda sample: sum(sample.snapshot.is_visible(write.xid) for write in history.writes),
    )
    applied_xids: set[int] = set()
    for observation in [*observations, history.audits[-1]]:
        writes = [write for write in history.writes if observation.snapshot.is_visible(write.xid)]
        if not applied_xids <= {write.xid for write in writes}:
            yield f"{observation.name} and another report disagree on the order of commits"
        new_writes = [write for write in writes if write.xid not in applied_xids]
        yield from apply_writes(options, reference, new_writes)
        applied_xids.update(write.xid for write in new_writes)
        expected = reference.execute(observation.query).fetchall()
        if not are_results_equal(observation.rows, expected):
            yield f"wrong answer after {len(writes)} writes for: {observation.query!r}"
