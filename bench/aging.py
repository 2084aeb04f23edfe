"""Replays a year of batches and corrections at full speed, and compares with a fresh load."""

import datetime
import random
import re
import subprocess
import time
from dataclasses import dataclass
from typing import Any

from psycopg.conninfo import make_conninfo

from bench.comparison import measure_throughput
from bench.database import are_results_equal, connect_server
from bench.loading import LoadOptions, load_warehouse, translate_schema
from bench.workload import (
    GENERATOR_PATH,
    LAST_DATE,
    draw_query,
    draw_report,
    draw_zipf_key,
    read_reports,
)

DAY_COUNT = 1826
CARRIER_COUNT = 120
# The main job has these many corrected rows and bulk corrections per loaded row.
CORRECTIONS_PER_ROW = 0.0144
BULK_CORRECTIONS_PER_ROW = 1.2e-5
FRESH_SCHEMA = "fresh_load"
DAY_QUERY = """EXPLAIN (ANALYZE) SELECT carrier_id, sum(freight_charge) FROM shipments
    WHERE ship_date = DATE '{}' GROUP BY carrier_id"""


@dataclass(frozen=True)
class AgingOptions:
    target: str
    row_count: int
    seed: int = 1
    load_row_count: int = 1000
    repeat_count: int = 3
    session_count: int = 8
    query_count: int = 300


def copy_shipments(connection: Any, options: AgingOptions, first_id: int, last_id: int) -> None:
    arguments = ("shipments", options.row_count, 0, 1, options.seed, "--ids", first_id, last_id)
    with (
        subprocess.Popen([GENERATOR_PATH, *map(str, arguments)], stdout=subprocess.PIPE) as process,
        connection.cursor().copy("COPY shipments FROM STDIN (FORMAT csv)") as copy,
    ):
        assert process.stdout is not None
        while chunk := process.stdout.read(1 << 20):
            copy.write(chunk)
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, process.args)


def replay_last_year(connection: Any, options: AgingOptions) -> None:
    """Loads four years at once, and the fifth in batches between corrections of earlier rows.

    A correction writes new row versions with the old values, so the rows equal a fresh load's.
    """
    generator = random.Random(options.seed)
    loaded_count = options.row_count * 4 // 5
    connection.execute("TRUNCATE shipments")
    copy_shipments(connection, options, 1, loaded_count)
    while loaded_count < options.row_count:
        last_id = min(options.row_count, loaded_count + options.load_row_count)
        copy_shipments(connection, options, loaded_count + 1, last_id)
        correction_count, bulk_count = (
            int(last_id * rate) - int(loaded_count * rate)
            for rate in (CORRECTIONS_PER_ROW, BULK_CORRECTIONS_PER_ROW)
        )
        loaded_count = last_id
        # Uniform keys scatter more rows than the main job's hot keys do.
        if ids := ", ".join(str(generator.randint(1, last_id)) for _ in range(correction_count)):
            connection.execute(
                f"UPDATE shipments SET freight_charge = freight_charge WHERE shipment_id IN ({ids})"
            )
        remaining_day_count = DAY_COUNT - last_id * DAY_COUNT // options.row_count
        for _ in range(bulk_count):
            age = datetime.timedelta(remaining_day_count + generator.randint(90, 820))
            month = f"DATE '{(LAST_DATE - age).replace(day=1)}'"
            connection.execute(f"""UPDATE shipments SET fuel_surcharge = fuel_surcharge
                WHERE carrier_id = {draw_zipf_key(generator, CARRIER_COUNT)}
                  AND ship_date >= {month} AND ship_date < ({month} + INTERVAL '1 month')::date""")


def wait_for_compaction(connection: Any) -> None:
    query = "SELECT coalesce(sum(backlog_bytes), 0) FROM mpp.node_storage"
    while connection.execute(query).fetchone()[0] > 0:
        time.sleep(0.5)


def count_scanned_row_groups(target: str, dates: list[datetime.date]) -> float:
    """Returns the mean number of row groups that a report on one of `dates` scans."""
    with connect_server(target) as connection:
        plans = [connection.execute(DAY_QUERY.format(date).encode()).fetchall() for date in dates]
    return sum(map(int, re.findall(r"Row Groups Scanned: (\d+)", str(plans)))) / len(dates)


def print_row_group_counts(targets: tuple[str, str], title: str) -> None:
    print(f"row groups per day {title}:")
    for year in range(5):
        dates = [LAST_DATE - datetime.timedelta(365 * year + day) for day in range(10, 365, 18)]
        aged_count, fresh_count = (count_scanned_row_groups(each, dates) for each in targets)
        print(f"  {dates[0].year}: {aged_count:.1f}, fresh {fresh_count:.1f}")


def compare_aging(options: AgingOptions) -> bool:
    """Replaces the warehouse by an aged one, and compares it with a fresh load of its rows."""
    load_warehouse(LoadOptions(options.target, options.row_count, seed=options.seed))
    fresh_target = make_conninfo(options.target, options=f"-c search_path={FRESH_SCHEMA},public")
    with connect_server(options.target) as aged, connect_server(fresh_target) as fresh:
        start_time = time.perf_counter()
        replay_last_year(aged, options)
        print(f"replayed a year in {time.perf_counter() - start_time:.0f} s", flush=True)
        for statement in (
            f"DROP SCHEMA IF EXISTS {FRESH_SCHEMA} CASCADE; CREATE SCHEMA {FRESH_SCHEMA}",
            dict(translate_schema("pg_mpp"))["shipments"][0],
        ):
            fresh.execute(statement.encode())
        copy_shipments(fresh, options, 1, options.row_count)
        fresh.execute("ANALYZE shipments, public.shipments")
        wait_for_compaction(aged)

    targets = (options.target, fresh_target)
    print_row_group_counts(targets, "before the reports")

    generator, reports = random.Random(options.seed), read_reports()
    queries = [
        draw_query(draw_report(reports, generator), generator, options.row_count)
        for _ in range(options.query_count)
    ]
    ratios, wrong_count = [], 0
    for _ in range(options.repeat_count):
        (rate, answers), (fresh_rate, fresh_answers) = (
            measure_throughput(each, queries, options.session_count) for each in targets
        )
        ratios.append(f"{rate / fresh_rate:.2f}")
        expected = dict(fresh_answers)
        wrong_count += sum(not are_results_equal(rows, expected[query]) for query, rows in answers)
    # Scans cause merges.
    print_row_group_counts(targets, "after the reports")
    print(f"aged rate / fresh rate: {', '.join(ratios)}; {wrong_count} answers differ")
    return wrong_count == 0
