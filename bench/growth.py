"""Times loads and short statements on a table that grows in steps."""

import random
import statistics
import time
import timeit
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from hashlib import md5
from typing import Any

from bench.database import connect_server

KEY_EXPRESSIONS = {"bigint": "number", "uuid": "md5(number::text)::uuid"}
SIZE_FRACTIONS = (0.002, 0.01, 0.1, 1)
DAY_ROW_COUNT = 10_000
BATCH_ROW_COUNT = 1000
MAX_INSERT_ROW_COUNT = 2_000_000


@dataclass(frozen=True)
class GrowthOptions:
    target: str
    row_count: int
    seed: int = 1
    key_type: str = "bigint"
    stream_count: int = 1
    repeat_count: int = 100


class GrowingTable:
    """Row number n has the day n / DAY_ROW_COUNT, the amount 1, and a key derived from n."""

    def __init__(self, options: GrowthOptions, connection: Any) -> None:
        self.row_count = 0
        self._options = options
        self._connection = connection
        self._generator = random.Random(options.seed)
        connection.execute(f"""DROP TABLE IF EXISTS growth;
            CREATE TABLE growth (id {options.key_type} PRIMARY KEY, day integer, amount integer)
            WITH (mpp.order_by = 'day', autovacuum_enabled = off)""")

    def grow_to(self, row_count: int) -> None:
        with ThreadPoolExecutor(self._options.stream_count) as pool:
            first_numbers = range(self.row_count, row_count, MAX_INSERT_ROW_COUNT)
            list(pool.map(partial(self._insert_rows, row_count), first_numbers))
        self.row_count = max(self.row_count, row_count)

    def report_one_day(self) -> None:
        day = self._generator.randrange(self.row_count // DAY_ROW_COUNT)
        self._check_value(f"SELECT sum(amount) FROM growth WHERE day = {day}", DAY_ROW_COUNT)

    def look_up_key(self) -> None:
        self._check_value(f"SELECT amount FROM growth WHERE id = {self._draw_keys(1)}", 1)

    def look_up_key_list(self) -> None:
        self._check_value(f"SELECT sum(amount) FROM growth WHERE id IN ({self._draw_keys(5)})", 5)

    def find_last_day(self) -> None:
        self._check_value("SELECT max(day) FROM growth", (self.row_count - 1) // DAY_ROW_COUNT)

    def copy_batch(self) -> None:
        numbers = range(self.row_count, self.row_count + BATCH_ROW_COUNT)
        with self._connection.cursor().copy("COPY growth FROM STDIN") as copy:
            copy.write("".join(f"{self._get_key(n)}\t{n // DAY_ROW_COUNT}\t1\n" for n in numbers))
        self.row_count += BATCH_ROW_COUNT

    def update_row(self) -> None:
        statement = f"UPDATE growth SET amount = 1 WHERE id = {self._draw_keys(1)} RETURNING amount"
        self._check_value(statement, 1)

    def _insert_rows(self, end_number: int, first_number: int) -> None:
        last_number = min(end_number, first_number + MAX_INSERT_ROW_COUNT) - 1
        with connect_server(self._options.target) as connection:
            connection.execute(
                f"""INSERT INTO growth
                SELECT {KEY_EXPRESSIONS[self._options.key_type]}, number / {DAY_ROW_COUNT}, 1
                FROM (SELECT generate_series({first_number}, {last_number}) AS number)""".encode()
            )

    def _get_key(self, number: int) -> int | str:
        return number if self._options.key_type == "bigint" else md5(b"%d" % number).hexdigest()

    def _draw_keys(self, key_count: int) -> str:
        numbers = self._generator.sample(range(self.row_count), key_count)
        return ", ".join(f"'{self._get_key(number)}'" for number in numbers)

    def _check_value(self, query: str, expected: int) -> None:
        if (rows := self._connection.execute(query).fetchall()) != [(expected,)]:
            raise ValueError(f"{query} returned {rows} instead of {expected}")


def measure_growth(options: GrowthOptions) -> None:
    """Grows the table `growth`, and prints the median times of short statements at each size."""
    with connect_server(options.target) as connection:
        table = GrowingTable(options, connection)
        for fraction in SIZE_FRACTIONS:
            old_row_count, start_time = table.row_count, time.perf_counter()
            table.grow_to(max(DAY_ROW_COUNT, int(options.row_count * fraction)))
            rate = (table.row_count - old_row_count) / (time.perf_counter() - start_time)
            ((segment_count,),) = connection.execute(
                "SELECT sum(segment_count) FROM mpp.table_sizes "
                "WHERE table_name = 'growth'::regclass"
            )
            print(
                f"{table.row_count} rows in {segment_count} segments, loaded at {rate:.0f} rows/s"
            )
            for action in (
                table.report_one_day,
                table.look_up_key,
                table.look_up_key_list,
                table.find_last_day,
                table.copy_batch,
                table.update_row,
            ):
                durations = timeit.repeat(action, number=1, repeat=options.repeat_count)
                print(
                    f"  {action.__name__:18} {1000 * statistics.median(durations):8.2f} ms",
                    flush=True,
                )
