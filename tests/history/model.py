"""Derives from a writer's transactions what the tables hold after each of them."""

from collections.abc import Callable
from typing import NamedTuple

from history.events import Batch, Transaction
from history.schema import ACCOUNTS_PER_WRITER, get_weight

ReportViolation = Callable[[str, str], None]


class Totals(NamedTuple):
    """One writer's contribution to the totals that readers compute."""

    account_count: int = ACCOUNTS_PER_WRITER
    distinct_account_count: int = ACCOUNTS_PER_WRITER
    balance: int = 0
    weighted_balance: int = 0
    version: int = 0
    entry_count: int = 0
    entry_amount: int = 0
    weighted_entry_amount: int = 0
    joined_entry_count: int = 0
    joined_entry_amount: int = 0
    replicated_total: int = 0
    heap_total: int = 0


def change_batches(batches: dict[int, Batch], transaction: Transaction) -> dict[int, Batch]:
    """Applies the transaction's DELETE or UPDATE to the writer's entries, keyed by sequence."""
    if transaction.deleted_below is not None:
        return {key: batch for key, batch in batches.items() if key >= transaction.deleted_below}
    if transaction.increments_entries:
        return {
            key: Batch(row_count, amount + row_count, weight, weighted_amount + weight)
            for key, (row_count, amount, weight, weighted_amount) in batches.items()
        }
    return batches


def compute_totals(old: Totals, batches: dict[int, Batch], transaction: Transaction) -> Totals:
    entries = Batch(*map(sum, zip(Batch(0, 0, 0, 0), *batches.values(), strict=True)))
    updates = transaction.account_updates
    return Totals(
        balance=old.balance + sum(update.change for update in updates),
        weighted_balance=old.weighted_balance
        + sum(update.change * get_weight(update.account_id) for update in updates),
        version=old.version + len(updates),
        entry_count=entries.row_count,
        entry_amount=entries.amount,
        weighted_entry_amount=entries.weighted_amount,
        joined_entry_count=entries.row_count,
        joined_entry_amount=entries.weighted_amount,
        replicated_total=old.replicated_total + transaction.replicated_change * ACCOUNTS_PER_WRITER,
        heap_total=old.heap_total + transaction.heap_change,
    )


class WriterModel:
    """`final_sequence` is the value of the writer's row after all its transactions have ended."""

    def __init__(
        self, transactions: list[Transaction], final_sequence: int, report: ReportViolation
    ) -> None:
        self.transactions = {transaction.sequence: transaction for transaction in transactions}
        # The transactions that took effect, by sequence. Sequence 0 is the initial state.
        self.applied: dict[int, Transaction] = {}
        # The state after each transaction. For an aborted one, what it could see itself.
        self.totals = {0: Totals()}
        self._report = report
        sequence = final_sequence
        while sequence in self.transactions and sequence not in self.applied:
            self.applied[sequence] = self.transactions[sequence]
            sequence = self.applied[sequence].previous_sequence or 0
        if sequence != 0:
            report("aborted write visible", f"a writer's row held the unused sequence {sequence}")
        self._replay_transactions()

    def _replay_transactions(self) -> None:
        current_sequence = 0
        batches: dict[int, Batch] = {}
        for sequence, transaction in sorted(self.transactions.items()):
            is_applied = sequence in self.applied
            if transaction.outcome == "committed" and not is_applied:
                self._report("acknowledged commit lost", str(transaction))
            if transaction.outcome == "aborted" and is_applied:
                self._report("aborted write visible", str(transaction))
            if transaction.previous_sequence not in (None, current_sequence):
                self._report("outcome changed", f"expected {current_sequence}: {transaction}")
            new_batches = change_batches(batches, transaction)
            if transaction.affected_row_count is not None:
                expected_count = sum(
                    batch.row_count
                    for key, batch in batches.items()
                    if transaction.increments_entries or key not in new_batches
                )
                if transaction.affected_row_count != expected_count:
                    self._report("wrong row count", f"expected {expected_count}: {transaction}")
            if transaction.inserted_batch:
                new_batches = {**new_batches, sequence: transaction.inserted_batch}
            old_totals = self.totals[current_sequence]
            self.totals[sequence] = compute_totals(old_totals, new_batches, transaction)
            if is_applied:
                current_sequence, batches = sequence, new_batches
