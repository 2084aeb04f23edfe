"""Times how fast a subscription applies a backlog of changes."""

import time
from dataclasses import dataclass

import psycopg
from psycopg import sql
from psycopg.rows import TupleRow

from bench.database import connect_server

TABLE = "subscribed_orders (id bigint PRIMARY KEY, total numeric(12, 2), status text)"
UPDATE = "UPDATE subscribed_orders SET total = total + 1"
# The body of each transaction. `n` is its number, and `row_count` the initial size of the table.
TRANSACTIONS = {
    "update of one row": f"{UPDATE} WHERE id = 1 + n * 7919::bigint % row_count",
    "update of a frequent row": f"{UPDATE} WHERE id = (SELECT (row_count ^ (random() ^ 4))::int)",
    "insert and update": (
        "INSERT INTO subscribed_orders VALUES (row_count + n, 1, 'new');"
        f" {UPDATE}, status = 'paid' WHERE id = row_count + n - 1"
    ),
    "one update of as many rows": f"{UPDATE} WHERE id <= transaction_count; EXIT",
}


@dataclass(frozen=True)
class SubscriptionOptions:
    target: str
    # The publisher, which needs wal_level = logical.
    reference: str
    row_count: int
    seed: int = 1
    transaction_count: int = 50_000


def wait_for_totals(
    subscriber: psycopg.Connection[TupleRow], publisher: psycopg.Connection[TupleRow]
) -> float:
    query = "SELECT count(*), sum(total * id) FROM subscribed_orders"
    expected_totals = publisher.execute(query).fetchone()
    start_time = time.monotonic()
    subscriber.execute("ALTER SUBSCRIPTION bench ENABLE")
    while subscriber.execute(query).fetchone() != expected_totals:
        time.sleep(0.05)
    return time.monotonic() - start_time


def measure_subscription(options: SubscriptionOptions) -> None:
    """Prints the rate at which a subscription applies each kind of transaction."""
    with connect_server(options.target) as subscriber, connect_server(options.reference) as source:
        source.execute(f"""
            CREATE TABLE {TABLE} USING heap;
            INSERT INTO subscribed_orders SELECT generate_series(1, {options.row_count}), 1, 'new';
            CREATE PUBLICATION bench FOR TABLE subscribed_orders;
            SELECT setseed({1 / (1 + options.seed)})""")
        source.execute("SELECT pg_create_logical_replication_slot('bench', 'pgoutput')")
        subscriber.execute(f"CREATE TABLE {TABLE}")
        subscriber.execute(
            sql.SQL(
                "CREATE SUBSCRIPTION bench CONNECTION {} PUBLICATION bench"
                " WITH (create_slot = false)"
            ).format(options.reference)
        )
        try:
            wait_for_totals(subscriber, source)
            source.execute("SET synchronous_commit = off")
            for name, body in TRANSACTIONS.items():
                subscriber.execute("ALTER SUBSCRIPTION bench DISABLE")
                # The launcher restarts a worker at most once per wal_retrieve_retry_interval.
                time.sleep(5)
                source.execute(f"""
                    DO $$ DECLARE
                        row_count bigint = {options.row_count};
                        transaction_count int = {options.transaction_count};
                    BEGIN FOR n IN 1..transaction_count LOOP {body}; COMMIT; END LOOP; END $$""")
                rate = options.transaction_count / wait_for_totals(subscriber, source)
                print(f"{name}: {rate:,.0f} a second")
        finally:
            subscriber.execute("DROP SUBSCRIPTION bench")
            subscriber.execute("DROP TABLE subscribed_orders")
            source.execute("DROP PUBLICATION bench; DROP TABLE subscribed_orders")
