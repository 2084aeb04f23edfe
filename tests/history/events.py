"""The history file: one JSON event per line. Times are seconds of one monotonic clock."""

import json
import os
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, NamedTuple


class Batch(NamedTuple):
    """Sums over the entries that one transaction inserts."""

    row_count: int
    amount: int
    weight: int
    weighted_amount: int


class AccountUpdate(NamedTuple):
    """The requested change, and the version and balance that the UPDATE returned."""

    account_id: int
    change: int
    version: int
    balance: int


@dataclass(slots=True)
class Header:
    start_time: float
    duration: float
    writer_count: int


@dataclass(slots=True)
class Transaction:
    writer_id: int
    sequence: int
    start_time: float
    end_time: float = 0
    # When COMMIT was sent, if it was.
    commit_time: float | None = None
    outcome: Literal["committed", "aborted", "unknown"] = "aborted"
    # The sequence that this transaction overwrote in the writer's row.
    previous_sequence: int | None = None
    account_updates: list[AccountUpdate] = field(default_factory=list)
    inserted_batch: Batch | None = None
    # The writer's entries with a lower sequence were deleted.
    deleted_below: int | None = None
    # 1 was added to the amount of all the writer's entries.
    increments_entries: bool = False
    # The command tag's row count for that DELETE or UPDATE.
    affected_row_count: int | None = None
    replicated_change: int = 0
    heap_change: int = 0


@dataclass(slots=True)
class Read:
    """The snapshot was taken between `start_time` and `end_time`."""

    kind: str
    start_time: float
    end_time: float
    # The (writer_id, sequence) rows received.
    sequences: list[tuple[int, int]]
    totals: dict[str, int]
    # Reads with the same id belong to one REPEATABLE READ transaction.
    snapshot_id: str | None = None
    # Set for a read inside this writer's open transaction, which has `own_sequence`.
    writer_id: int | None = None
    own_sequence: int | None = None


@dataclass(slots=True)
class Failure:
    time: float
    sqlstate: str | None
    message: str


@dataclass(slots=True)
class Wait:
    """A statement that took long to return, with a result or an error."""

    start_time: float
    duration: float
    statement: str
    is_timed_out: bool


@dataclass(slots=True)
class PreparedSample:
    time: float
    are_nodes_up: bool
    gxids: list[str]


Event = Header | Transaction | Read | Failure | Wait | PreparedSample


@dataclass
class History:
    header: Header
    transactions: list[Transaction] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    failures: list[Failure] = field(default_factory=list)
    waits: list[Wait] = field(default_factory=list)
    prepared_samples: list[PreparedSample] = field(default_factory=list)


class EventLog:
    """Threads and processes may append concurrently: an event is one write with O_APPEND."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("ab", buffering=0)

    def append_event(self, event: Event) -> None:
        values = [type(event).__name__, *(getattr(event, name) for name in event.__slots__)]
        line = json.dumps(values, separators=(",", ":")).encode() + b"\n"
        if os.write(self._file.fileno(), line) != len(line):
            raise OSError(f"short write to {self._file.name}")


def parse_transaction(*values: Any) -> Transaction:
    transaction = Transaction(*values)
    transaction.account_updates = [AccountUpdate(*row) for row in transaction.account_updates]
    if transaction.inserted_batch:
        transaction.inserted_batch = Batch(*transaction.inserted_batch)
    return transaction


def load_history(path: Path) -> History:
    with path.open() as file:
        history = History(Header(*json.loads(file.readline())[1:]))
        parsers: dict[str, tuple[list[Any], Any]] = {
            "Transaction": (history.transactions, parse_transaction),
            "Read": (history.reads, Read),
            "Failure": (history.failures, Failure),
            "Wait": (history.waits, Wait),
            "PreparedSample": (history.prepared_samples, PreparedSample),
        }
        for line in file:
            name, *values = json.loads(line)
            events, parse_event = parsers[name]
            events.append(parse_event(*values))
    return history
