"""The loaders and finance, who write on a fixed schedule whatever the server's speed."""

import itertools
import math
import random
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

import psycopg

from bench.main_job.history import KEY_WEIGHT_MODULUS, JobOptions, Totals, Write
from bench.main_job.session import Session, sleep_until
from bench.workload import (
    GENERATOR_PATH,
    SEGMENTS,
    TRANSPORT_MODES,
    draw_zipf_key,
    get_customer_count,
)

CENT = Decimal("0.01")
FREIGHT_FIELD_INDEX = 20
SURCHARGE_FIELD_INDEX = 21
# The sizes of consecutive batches, as multiples of their mean.
LOAD_FACTORS = (1, 0.05, 0.5, 4, 0.2, 0.25, 2, 0.01, 0.99)
# Seconds for which a commit with a lost reply may stay unresolved.
OUTCOME_TIMEOUT = 300


def generate_shipments(options: JobOptions, loaded_ids: tuple[int, int]) -> bytes:
    arguments = ("shipments", options.row_count, 0, 1, options.seed, "--ids", *loaded_ids)
    return subprocess.check_output([GENERATOR_PATH, *map(str, arguments)])


def compute_totals(csv_rows: bytes) -> Totals:
    rows = [line.split(",") for line in csv_rows.decode().splitlines()]
    return (
        len(rows),
        sum(Decimal(row[FREIGHT_FIELD_INDEX]) for row in rows),
        sum(Decimal(row[SURCHARGE_FIELD_INDEX]) for row in rows),
        sum(Decimal(row[FREIGHT_FIELD_INDEX]) * (int(row[0]) % KEY_WEIGHT_MODULUS) for row in rows),
    )


@dataclass(frozen=True)
class WriteFactory:
    """Creates the write with a given index in its schedule."""

    options: JobOptions
    first_free_id: int

    def create_load(self, index: int, _: random.Random) -> Write:
        sizes = [max(1, round(factor * self.options.load_row_count)) for factor in LOAD_FACTORS]
        cycle_count, position = divmod(index, len(sizes))
        first_id = self.first_free_id + cycle_count * sum(sizes) + sum(sizes[:position])
        return Write("load", loaded_ids=(first_id, first_id + sizes[position] - 1))

    def create_correction(self, _: int, generator: random.Random) -> Write:
        shipment_ids: set[int] = set()
        while len(shipment_ids) < 2:
            shipment_ids.add(draw_zipf_key(generator, self.options.row_count))
        amount = CENT * generator.randint(1, 5000) * generator.choice((1, -1))
        first_id, second_id = sorted(shipment_ids)
        return Write("correction", transfers=[(first_id, amount), (second_id, -amount)])

    def create_bulk_correction(self, _: int, generator: random.Random) -> Write:
        # No late row reaches these months, so the rows do not depend on the statement's snapshot.
        year, month = divmod(12 * 2026 + 9 - generator.randrange(24), 12)
        change = CENT * generator.randint(1, 99)
        first_date = f"DATE '{year}-{month + 1:02}-01'"
        statement = f"""
            UPDATE shipments SET fuel_surcharge = fuel_surcharge + {change}
            WHERE carrier_id = {draw_zipf_key(generator, 120)} AND ship_date >= {first_date}
              AND ship_date < CAST({first_date} + INTERVAL '1 month' AS date)"""
        return Write("bulk correction", statement=statement, surcharge_change=change)

    def create_dimension_update(self, index: int, generator: random.Random) -> Write:
        customer_id = draw_zipf_key(generator, get_customer_count(self.options.row_count))
        statements = [
            f"UPDATE currencies SET usd_rate = {Decimal(generator.randint(60, 13500)) / 10000}"
            f" WHERE currency_id = {generator.randint(2, 12)}",
            f"UPDATE customers SET segment = '{generator.choice(SEGMENTS)}'"
            f" WHERE customer_id = {customer_id}",
            f"UPDATE carriers SET transport_mode = '{generator.choice(TRANSPORT_MODES)}'"
            f" WHERE carrier_id = {generator.randint(1, 120)}",
        ]
        return Write("dimension update", statement=statements[index % len(statements)])

    def create_schedules(self) -> list["Schedule"]:
        options = self.options
        correction_session_count = 8 + int(options.corrections_per_second / 5)
        schedules = [
            ("load", self.create_load, options.loads_per_hour / 3600, 4),
            (
                "correction",
                self.create_correction,
                options.corrections_per_second,
                correction_session_count,
            ),
            (
                "bulk correction",
                self.create_bulk_correction,
                options.bulk_corrections_per_minute / 60,
                1,
            ),
            # One session, so that the order of these updates is known.
            (
                "dimension update",
                self.create_dimension_update,
                options.dimension_updates_per_minute / 60,
                1,
            ),
        ]
        return [Schedule(options, *arguments) for arguments in schedules if arguments[2] > 0]


class Schedule:
    """Writes of one kind at `rate` per second, each taken by the next free session."""

    def __init__(
        self,
        options: JobOptions,
        kind: str,
        create_write: Callable[[int, random.Random], Write],
        rate: float,
        session_count: int,
    ) -> None:
        self.kind = kind
        self.session_count = session_count
        self.write_count = math.ceil((options.warmup + options.duration) * rate - 0.5)
        self._options = options
        self._create_write = create_write
        self._rate = rate
        self._indexes = itertools.count()

    def run_session(self, session: Session, start_time: float, end_time: float) -> None:
        while (index := next(self._indexes)) < self.write_count and time.monotonic() < end_time:
            generator = random.Random(f"{self._options.seed} {self.kind} {index}")
            write = self._create_write(index, generator)
            write.scheduled_time = start_time + (index + 0.5) / self._rate
            csv_rows = b""
            if write.loaded_ids:
                csv_rows = generate_shipments(self._options, write.loaded_ids)
                write.totals_change = compute_totals(csv_rows)
            sleep_until(write.scheduled_time)
            while not commit_write(session, write, csv_rows) and time.monotonic() < end_time:
                pass


def execute_write(cursor: psycopg.Cursor[tuple[Any, ...]], write: Write, csv_rows: bytes) -> None:
    if write.loaded_ids:
        with cursor.copy("COPY shipments FROM STDIN (FORMAT csv)") as copy:
            copy.write(csv_rows)
    elif write.statement:
        write.changed_row_count = cursor.execute(write.statement).rowcount
        write.totals_change = (0, 0, write.surcharge_change * write.changed_row_count, 0)
    else:
        for shipment_id, amount in write.transfers:
            cursor.execute(
                f"UPDATE shipments SET freight_charge = freight_charge + {amount}"
                f" WHERE shipment_id = {shipment_id}"
            )
        weighted_sum = sum(amount * (key % KEY_WEIGHT_MODULUS) for key, amount in write.transfers)
        write.totals_change = (0, 0, 0, weighted_sum)


def commit_write(session: Session, write: Write, csv_rows: bytes) -> bool:
    """Makes one attempt, and records the write if it has committed."""
    is_commit_sent = False
    try:
        # The id is read first, so that the check adds no round trip while rows are locked.
        cursor = session.get_connection().execute("BEGIN; SELECT pg_current_xact_id()::text")
        ((xid_text,),) = cursor.set_result(1).fetchall()
        write.xid = int(xid_text)
        execute_write(cursor, write, csv_rows)
        write.commit_start_time = time.monotonic()
        is_commit_sent = True
        cursor.execute("COMMIT")
    except psycopg.Error as error:
        session.record_error(write.kind, error)
        if not is_commit_sent or not has_committed(session, write.xid):
            return False
    write.acknowledged_time = time.monotonic()
    session.history.writes.append(write)
    return True


def has_committed(session: Session, xid: int) -> bool:
    deadline = time.monotonic() + OUTCOME_TIMEOUT
    while time.monotonic() < deadline:
        try:
            cursor = session.get_connection().execute(f"SELECT pg_xact_status('{xid}')")
            ((status,),) = cursor.fetchall()
            if status != "in progress":
                return bool(status == "committed")
        except psycopg.Error as error:
            session.record_error("outcome lookup", error)
    raise TimeoutError(f"the outcome of transaction {xid} is unknown after {OUTCOME_TIMEOUT} s")
