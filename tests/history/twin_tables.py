"""A client that applies DDL, loads and changes to a distributed table and to a heap table.

Both tables change in the same transaction, so they must be equal in every snapshot, whatever the
outcome of a commit. After an error, the client continues its transaction from a savepoint.
"""

import random
import time
from contextlib import closing
from pathlib import Path

import psycopg

from history.client import Client
from history.events import EventLog
from history.recorder import RecorderOptions

TABLES = ("distributed_twin", "heap_twin")
CREATE_TABLES = """
    CREATE TABLE IF NOT EXISTS distributed_twin (id bigint PRIMARY KEY, amount integer, label text);
    CREATE TABLE IF NOT EXISTS heap_twin (id bigint PRIMARY KEY, amount integer, label text)
        USING heap"""
CHECKSUM_QUERY = " UNION ALL ".join(
    f"SELECT count(*), sum(hashtext(concat_ws(' ', id, amount, label))) FROM {table}"
    for table in TABLES
)
REWRITES = [
    "ALTER TABLE distributed_twin SET (mpp.replicated)",
    "ALTER TABLE distributed_twin SET (mpp.distributed_by = 'id')",
    "ALTER TABLE distributed_twin SET (mpp.order_by = 'amount')",
    "ALTER TABLE distributed_twin ALTER amount TYPE bigint",
    "ALTER TABLE distributed_twin ALTER amount TYPE integer",
    "CREATE TABLE new_twin AS TABLE distributed_twin; DROP TABLE distributed_twin;"
    " ALTER TABLE new_twin RENAME TO distributed_twin;"
    " ALTER TABLE distributed_twin ADD PRIMARY KEY (id)",
]
ID_COUNT = 30_000


def draw_change(generator: random.Random) -> str:
    """Returns a statement with the placeholder {table}."""
    first_id = generator.randrange(ID_COUNT)
    last_id = first_id + generator.choice([0, 10, 300, 8000])
    id_range = f"id BETWEEN {first_id} AND {last_id}"
    weights = {
        "INSERT INTO {table} AS twin SELECT id, id, md5(id::text)"
        f" FROM generate_series({first_id}, {last_id}) id"
        " ON CONFLICT (id) DO UPDATE SET amount = twin.amount + 1": 6,
        f"UPDATE {{table}} SET amount = amount + 1 WHERE {id_range}": 4,
        f"UPDATE {{table}} SET id = id + {generator.getrandbits(60)} WHERE {id_range}": 2,
        f"DELETE FROM {{table}} WHERE {id_range}": 2,
        f"SELECT FROM {{table}} WHERE {id_range} FOR SHARE": 1,
        "TRUNCATE {table}": 1,
    }
    return generator.choices(list(weights), list(weights.values()))[0]


def compare_tables(client: Client, last_statement: str) -> None:
    actual, expected = client.fetch_rows(CHECKSUM_QUERY)
    assert actual == expected, f"checksum {actual}, expected {expected}, after {last_statement}"


def run_statement(client: Client, generator: random.Random) -> None:
    client.execute("SAVEPOINT step")
    try:
        if generator.random() < 0.15:
            statement = generator.choice(REWRITES)
            client.execute(statement)
        else:
            statement = draw_change(generator)
            actual, expected = (client.execute(statement.format(table=t)).rowcount for t in TABLES)
            assert actual == expected, f"row count {actual}, expected {expected}: {statement}"
        if generator.random() < 0.2:
            client.execute("ROLLBACK TO step")
        if generator.random() < 0.3:
            compare_tables(client, statement)
    except psycopg.Error as error:
        if not client.is_connected():
            raise
        client.record_failure(error)
        client.execute("ROLLBACK TO step")


def run_twin_workload(connection_string: str, path: Path, duration: float, seed: int) -> int:
    """Returns the commit count. Appends its errors and waits to the history at `path`."""
    generator = random.Random(seed)
    end_time = time.monotonic() + duration
    commit_count = 0
    with closing(Client(connection_string, EventLog(path), RecorderOptions.timeout)) as client:
        while time.monotonic() < end_time:
            with client.recover_from_errors():
                client.execute(f"BEGIN; {CREATE_TABLES}")
                for _ in range(generator.randint(1, 5)):
                    run_statement(client, generator)
                client.execute("COMMIT")
                commit_count += 1
                compare_tables(client, "COMMIT")
            time.sleep(generator.uniform(0, 0.2))
    return commit_count
