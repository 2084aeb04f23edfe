"""A client whose transactions are numbered, and commit in that order.

Every transaction first writes its sequence number to the writer's row. The row's lock orders it
after an earlier transaction with an unknown outcome, and the overwritten value shows that outcome.
"""

import copy
import random
import time
from dataclasses import fields

import psycopg

from history import statements
from history.client import Client
from history.events import AccountUpdate, Batch, Transaction
from history.readers import fetch_summary
from history.schema import ACCOUNTS_PER_WRITER, get_weight

# More than one COPY chunk, so that the data nodes parse it.
BULK_ROW_COUNT = 20_000
RETAINED_SEQUENCE_COUNT = 20
MAX_ACCOUNTS_PER_STATEMENT = 12
MAX_ATTEMPT_COUNT = 5
UNKNOWN_OUTCOME_SQLSTATES = ("08007", "40003")


class Writer:
    def __init__(
        self, client: Client, writer_id: int, writer_count: int, generator: random.Random
    ) -> None:
        self._client = client
        self._writer_id = writer_id
        self._writer_count = writer_count
        self._account_count = writer_count * ACCOUNTS_PER_WRITER
        self._generator = generator
        self._sequence = 0

    def run_transaction(self) -> bool:
        """Runs and records one transaction, and returns whether its commit was acknowledged."""
        self._sequence += 1
        transaction = Transaction(self._writer_id, self._sequence, time.monotonic())
        with self._client.recover_from_errors():
            try:
                self._write_rows(transaction)
                if self._draw_event(0.03):
                    self._client.execute("ROLLBACK")
                else:
                    self._commit_transaction(transaction)
            finally:
                transaction.end_time = time.monotonic()
                self._client.log.append_event(transaction)
        return transaction.outcome == "committed"

    def _draw_event(self, probability: float) -> bool:
        return self._generator.random() < probability

    def _commit_transaction(self, transaction: Transaction) -> None:
        transaction.commit_time = time.monotonic()
        transaction.outcome = "unknown"
        try:
            command_tag = self._client.execute("COMMIT").statusmessage
        except psycopg.Error as error:
            is_refused = error.diag.severity_nonlocalized == "ERROR"
            if is_refused and error.sqlstate not in UNKNOWN_OUTCOME_SQLSTATES:
                transaction.outcome = "aborted"
            raise
        transaction.outcome = "committed" if command_tag == "COMMIT" else "aborted"

    def _write_rows(self, transaction: Transaction) -> None:
        is_repeatable = self._draw_event(0.15)
        begin = "BEGIN ISOLATION LEVEL REPEATABLE READ" if is_repeatable else "BEGIN"
        self._client.execute(begin + statements.draw_settings(self._generator))
        (transaction.previous_sequence,) = self._fetch_single_row(
            f"UPDATE writers SET previous_sequence = sequence, sequence = {self._sequence}"
            f" WHERE writer_id = {self._writer_id} RETURNING previous_sequence"
        )
        is_retrying = self._draw_event(0.15)
        if is_retrying:
            self._change_tables_with_retries(transaction, is_repeatable)
        else:
            self._change_tables(transaction, is_repeatable)
        if self._draw_event(0.2 if is_retrying else 0.02):
            read = fetch_summary(self._client, "own writes", self._writer_count)
            read.writer_id, read.own_sequence = self._writer_id, self._sequence
            if is_repeatable:
                read.start_time = transaction.start_time
            self._client.log.append_event(read)

    def _change_tables_with_retries(self, transaction: Transaction, is_repeatable: bool) -> None:
        """After the failure of a node, rolls back to a savepoint and continues the transaction."""
        self._client.execute("SAVEPOINT attempt")
        for attempt_number in range(1, MAX_ATTEMPT_COUNT + 1):
            attempt = copy.deepcopy(transaction)
            try:
                self._change_tables(attempt, is_repeatable)
            except psycopg.errors.ConnectionFailure as error:
                if attempt_number == MAX_ATTEMPT_COUNT:
                    raise
                self._client.execute("ROLLBACK TO attempt")
                self._client.record_failure(error)
            else:
                for field in fields(attempt):
                    setattr(transaction, field.name, getattr(attempt, field.name))
                return

    def _change_tables(self, transaction: Transaction, is_repeatable: bool) -> None:
        if self._draw_event(0.05):
            self._change_entries(transaction)
        if self._draw_event(0.3):
            transaction.inserted_batch = self._insert_entries()
        if self._draw_event(0.02):
            self._client.execute(statements.make_repeated_insertion(self._writer_id))
        if self._draw_event(0.08):
            transaction.replicated_change = self._add_to_total("replicated_totals")
        if self._draw_event(0.15):
            transaction.heap_change = self._add_to_total("heap_totals")
        if self._draw_event(0.05):
            self._write_and_roll_back()
        if self._draw_event(0.6):
            self._transfer_money(transaction, is_repeatable)
        elif self._draw_event(0.1):
            self._update_accounts_at_once(transaction)

    def _fetch_single_row(self, statement: str) -> tuple[int, ...]:
        rows = self._client.fetch_rows(statement)
        if len(rows) != 1:
            raise psycopg.errors.CardinalityViolation(f"{len(rows)} rows, expected 1: {statement}")
        return rows[0]

    def _draw_account_ids(self, count: int) -> list[int]:
        account_ids: set[int] = set()
        while len(account_ids) < count:
            account_ids.add(int(self._account_count * self._generator.random() ** 2))
        return sorted(account_ids)

    def _update_accounts_at_once(self, transaction: Transaction) -> None:
        """Locks the rows in the system's order, so it can deadlock with a transfer."""
        account_ids = self._draw_account_ids(self._generator.randint(1, MAX_ACCOUNTS_PER_STATEMENT))
        changes = {account_id: self._generator.randint(-1000, 1000) for account_id in account_ids}
        statement = self._generator.choice(statements.make_account_updates(changes))
        rows = sorted(self._client.fetch_rows(statement))
        if [row[0] for row in rows] != account_ids:
            raise psycopg.errors.CardinalityViolation(f"returned {rows}: {statement}")
        transaction.account_updates += [
            AccountUpdate(account_id, changes[account_id], version, balance)
            for account_id, version, balance in rows
        ]

    def _transfer_money(self, transaction: Transaction, is_repeatable: bool) -> None:
        amount = self._generator.randint(1, 1000)
        # The order of the keys prevents deadlocks.
        for account_id, change in zip(self._draw_account_ids(2), (amount, -amount), strict=True):
            condition = f"WHERE account_id = {account_id}"
            old_balance: int | str = "balance"
            if is_repeatable or self._draw_event(0.1):
                lock_clause = "" if is_repeatable else "FOR UPDATE"
                (old_balance,) = self._fetch_single_row(
                    f"SELECT balance FROM accounts {condition} {lock_clause}"
                )
            version, balance = self._fetch_single_row(
                f"UPDATE accounts SET balance = {old_balance} + {change}, version = version + 1"
                f" {condition} RETURNING version, balance"
            )
            transaction.account_updates.append(AccountUpdate(account_id, change, version, balance))

    def _get_entry_id(self, row_index: int) -> int:
        batch_number = self._sequence * self._writer_count + self._writer_id
        return batch_number + row_index * statements.ENTRY_ID_STEP

    def _insert_entries(self) -> Batch:
        amount = self._generator.randint(1, 1000)
        owner = f"{self._writer_id},{self._sequence}"
        is_bulk = self._draw_event(0.001)
        row_count = BULK_ROW_COUNT if is_bulk else self._generator.randint(1, 20)
        account_ids = [index % self._account_count for index in range(row_count)]
        if not is_bulk and self._draw_event(0.1):
            self._client.execute(
                "INSERT INTO entries"
                f" SELECT {self._get_entry_id(0)} + account_id * {statements.ENTRY_ID_STEP},"
                f" {owner}, account_id, {amount} FROM accounts WHERE account_id < {row_count}"
            )
        else:
            account_ids = self._generator.choices(range(self._account_count), k=row_count)
            lines = [
                f"{self._get_entry_id(i)},{owner},{key},{amount}"
                for i, key in enumerate(account_ids)
            ]
            if is_bulk or self._draw_event(0.3):
                self._client.copy_rows("COPY entries FROM STDIN (FORMAT csv)", "\n".join(lines))
            else:
                self._client.execute(f"INSERT INTO entries VALUES ({'), ('.join(lines)})")
        weight = sum(map(get_weight, account_ids))
        return Batch(row_count, row_count * amount, weight, weight * amount)

    def _change_entries(self, transaction: Transaction) -> None:
        if self._draw_event(0.3):
            transaction.increments_entries = True
            choices = statements.make_entry_increments(self._writer_id)
        else:
            transaction.deleted_below = self._sequence - RETAINED_SEQUENCE_COUNT
            choices = statements.make_entry_deletions(self._writer_id, transaction.deleted_below)
        statement = self._generator.choice(choices)
        transaction.affected_row_count = self._client.execute(statement).rowcount

    def _add_to_total(self, table: str) -> int:
        change = self._generator.randint(1, 1000)
        self._client.execute(
            f"UPDATE {table} SET total = total + {change} WHERE writer_id = {self._writer_id}"
        )
        return change

    def _write_and_roll_back(self) -> None:
        """Makes writes that the model omits, so that any trace of them is a violation."""
        condition = f"WHERE writer_id = {self._writer_id}"
        entry_id = self._get_entry_id(BULK_ROW_COUNT)
        choices = [
            f"UPDATE writers SET sequence = -1 {condition}",
            f"UPDATE replicated_totals SET total = total + 1 {condition}",
            f"UPDATE heap_totals SET total = total + 1 {condition}",
            f"DELETE FROM entries {condition} AND sequence > {self._sequence - 5}",
            f"INSERT INTO entries VALUES ({entry_id}, {self._writer_id}, {self._sequence}, 0, 1)",
            self._generator.choice(statements.make_entry_increments(self._writer_id)),
        ]
        selection = "; ".join(self._generator.sample(choices, 2))
        self._client.execute(f"SAVEPOINT discarded; {selection}; ROLLBACK TO discarded")
