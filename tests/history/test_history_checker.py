"""The history checker accepts a correct history, and rejects each kind of violation."""

import pytest

from history.checker import Checker, Limits
from history.events import (
    AccountUpdate,
    Batch,
    EventLog,
    Failure,
    Header,
    History,
    PreparedSample,
    Read,
    Transaction,
    Wait,
    load_history,
)
from history.model import Totals
from history.schema import ACCOUNTS_PER_WRITER, get_weight

WEIGHT_DIFFERENCE = get_weight(0) - get_weight(1)

# The change of the totals by each (writer_id, sequence) of make_history, derived without the model.
CHANGES = {
    (0, 1): {"weighted_balance": 5 * WEIGHT_DIFFERENCE, "version": 2, "heap_total": 7},
    (0, 2): {"replicated_total": 3 * ACCOUNTS_PER_WRITER},
    (0, 3): {
        "entry_count": 2,
        "entry_amount": 20,
        "weighted_entry_amount": 40,
        "joined_entry_count": 2,
        "joined_entry_amount": 40,
    },
    (0, 4): {"entry_amount": 2, "weighted_entry_amount": 4, "joined_entry_amount": 4},
    (1, 1): {"weighted_balance": 2 * WEIGHT_DIFFERENCE, "version": 2},
    (1, 2): {},
}


def make_read(start_time, end_time, first_sequences, second_sequences, kind="read", **fields):
    """Returns a consistent read of the given transactions of writers 0 and 1."""
    totals = {name: 2 * value for name, value in Totals()._asdict().items()}
    for writer_id, sequences in enumerate((first_sequences, second_sequences)):
        for sequence in sequences:
            for name, change in CHANGES[writer_id, sequence].items():
                totals[name] += change
    rows = [(0, max(first_sequences, default=0)), (1, max(second_sequences, default=0))]
    return Read(kind, start_time, end_time, rows, totals, **fields)


def make_history():
    def make_transfer(amount, version, balance):
        return [
            AccountUpdate(0, amount, version, balance),
            AccountUpdate(1, -amount, version, -balance),
        ]

    transactions = [
        Transaction(0, 1, 10, 19, 12, "committed", 0, make_transfer(5, 1, 5), heap_change=7),
        Transaction(0, 2, 20, 29, None, "aborted", 1, replicated_change=3),
        Transaction(0, 3, 30, 39, 32, "unknown", 1, inserted_batch=Batch(2, 20, 4, 40)),
        Transaction(0, 4, 50, 59, 52, "committed", 3, [], None, None, True, 2),
        Transaction(1, 1, 10, 19, 13, "committed", 0, make_transfer(2, 2, 7)),
        Transaction(1, 2, 30, 39, 32, "committed", 1),
        Transaction(1, 3, 40, 49, 42, "unknown", 2, heap_change=100),
    ]
    reads = [
        make_read(100, 101, [1, 3, 4], [1, 2], "final"),
        make_read(1, 2, [], [], snapshot_id="a"),
        make_read(1, 2, [], [], snapshot_id="a"),
        make_read(22, 23, [1, 2], [1], writer_id=0, own_sequence=2),
        make_read(33, 38, [1], [1, 2]),
        Read("key", 45, 46, [(0, 3)], {}),
    ]
    return History(Header(0, 100, 2), transactions, reads)


def find_violations(history):
    checker = Checker(history, Limits())
    checker.check_history()
    return set(checker.violations)


def test_correct_history_passes_after_a_round_trip_through_its_file(tmp_path):
    history = make_history()
    history.failures.append(Failure(5, "08006", "node is down"))
    history.waits.append(Wait(5, 7, "COMMIT", False))
    history.prepared_samples += [PreparedSample(time, False, ["9"]) for time in range(90)]
    log = EventLog(tmp_path / "history")
    for event in (
        *(history.header, *history.transactions, *history.reads),
        *(*history.failures, *history.waits, *history.prepared_samples),
    ):
        log.append_event(event)
    assert find_violations(load_history(tmp_path / "history")) == set()


@pytest.mark.parametrize(
    ("read", "expected_kind"),
    [
        (make_read(20, 21, [1], []), "stale read"),
        (Read("key", 20, 21, [(1, 0)], {}), "stale read"),
        # The commit was never acknowledged, but an earlier read saw it.
        (make_read(47, 48, [1], [1, 2]), "stale read"),
        (make_read(10, 11, [1], []), "uncommitted write visible"),
        (Read("key", 25, 26, [(0, 2)], {}), "aborted write visible"),
        (Read("key", 98, 102, [(0, -1)], {}), "aborted write visible"),
        (Read("key", 44, 102, [(1, 3)], {}), "outcome changed"),
        (make_read(33, 38, [1, 3], [1]), "unordered snapshots"),
        (make_read(1, 15, [1], [], snapshot_id="a"), "unrepeatable read"),
        (make_read(14, 15, [], [1]), "wrong commit order"),
        (make_read(22, 23, [1], [1], writer_id=0, own_sequence=2), "own write invisible"),
        (Read("key", 1, 2, [], {}), "missing or duplicate row"),
        (Read("key", 14, 15, [(0, 0), (0, 1)], {}), "missing or duplicate row"),
        (Read("cursor", 1, 2, [(0, 0)], {}), "missing or duplicate row"),
        (Read("read", 1, 2, [(0, 0), (1, 0)], {}), "missing or duplicate row"),
    ],
)
def test_wrong_read_is_rejected(read, expected_kind):
    history = make_history()
    history.reads.append(read)
    assert expected_kind in find_violations(history)


@pytest.mark.parametrize("name", Totals._fields)
def test_partial_transaction_is_rejected(name):
    history = make_history()
    history.reads[-2].totals[name] += 1
    assert find_violations(history) == {"wrong totals"}


def test_commit_that_overtakes_an_acknowledged_one_is_rejected():
    history = make_history()
    history.reads[-2:] = [make_read(33, 60, [1, 3, 4], [1])]
    assert find_violations(history) == {"wrong commit order"}


@pytest.mark.parametrize(
    ("index", "name", "value", "expected_kind"),
    [
        (6, "outcome", "committed", "acknowledged commit lost"),
        (2, "outcome", "aborted", "aborted write visible"),
        (6, "previous_sequence", 1, "outcome changed"),
        (3, "affected_row_count", 1, "wrong row count"),
        (4, "account_updates", [AccountUpdate(0, 2, 1, 2)], "lost update"),
        (4, "account_updates", [AccountUpdate(0, 2, 2, 2)], "lost update"),
    ],
)
def test_wrong_transaction_is_rejected(index, name, value, expected_kind):
    history = make_history()
    setattr(history.transactions[index], name, value)
    assert expected_kind in find_violations(history)


@pytest.mark.parametrize(
    ("name", "events", "expected_kind"),
    [
        ("waits", [Wait(0, 61, "COMMIT", False)], "hang"),
        ("waits", [Wait(0, 5, "COMMIT", True)], "hang"),
        ("failures", [Failure(0, "XX000", "internal error")], "unexpected error"),
        ("failures", [Failure(0, "23505", "duplicate key")], "unexpected error"),
        (
            "prepared_samples",
            [PreparedSample(time, True, ["9"]) for time in range(62)],
            "unsettled transaction",
        ),
        ("reads", [], "no recovery"),
        ("transactions", [], "no progress"),
    ],
)
def test_lack_of_progress_is_rejected(name, events, expected_kind):
    history = make_history()
    history.reads = history.reads[:1]
    setattr(history, name, events)
    assert expected_kind in find_violations(history)
