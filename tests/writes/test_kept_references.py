"""A bulk modification checks and locks the same referenced rows as PostgreSQL."""

import psycopg
import pytest

from harness.explain import explain

ORDERS = """CREATE TABLE orders (id int PRIMARY KEY, customer_id int REFERENCES customers,
    carrier_id int REFERENCES carriers, amount int)"""
PARTITIONS = """PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF orders FOR VALUES FROM (0) TO (100);
    CREATE TABLE high (amount int, carrier_id int, customer_id int, id int NOT NULL);
    ALTER TABLE orders ATTACH PARTITION high DEFAULT"""
UPSERT = "INSERT INTO orders TABLE staging ON CONFLICT (id) DO UPDATE SET"


def create_orders(connection, is_partitioned):
    connection.execute(f"""SET mpp.bulk_modification_rows = 0;
        CREATE TABLE customers (id int PRIMARY KEY);
        CREATE TABLE carriers (id int PRIMARY KEY);
        INSERT INTO customers SELECT generate_series(1, 200);
        INSERT INTO carriers TABLE customers;
        {ORDERS} {PARTITIONS * is_partitioned};
        INSERT INTO orders SELECT n, n, n, 0 FROM generate_series(1, 150) n;
        CREATE TABLE staging AS TABLE orders;
        INSERT INTO staging VALUES (151, 151, 152, 0)""")


def list_locked_ids(observer, table):
    query = f"TABLE {table} EXCEPT SELECT * FROM (TABLE {table} FOR UPDATE SKIP LOCKED) s"
    return sorted(row[0] for row in observer.execute(query))


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_only_new_references_are_locked(connect, is_partitioned):
    connection, observer = connect(), connect()
    create_orders(connection, is_partitioned)
    moved_ids = [7] * is_partitioned
    for statements, customer_ids, carrier_ids in (
        ([f"{UPSERT} amount = 1"], [151], [152]),
        ([f"{UPSERT} carrier_id = excluded.carrier_id"], [151], [152]),
        (
            [
                """MERGE INTO orders o USING staging s ON o.id = s.id
                WHEN MATCHED AND o.id = 120 THEN UPDATE SET customer_id = 3
                WHEN MATCHED THEN UPDATE SET amount = 1 WHEN NOT MATCHED THEN INSERT VALUES (s.*)"""
            ],
            [3, 151],
            [152],
        ),
        (["UPDATE orders SET carrier_id = greatest(carrier_id, 3)"], [], [3]),
        (["UPDATE orders SET id = 1000 WHERE customer_id = 7"], moved_ids, moved_ids),
        (["UPDATE orders SET amount = 1 WHERE id = 5", "UPDATE orders SET amount = 2"], [5], [5]),
    ):
        with connection.transaction(force_rollback=True):
            for statement in statements:
                assert explain(connection, statement)["Custom Plan Provider"] == "MppModify"
                connection.execute(statement)
            assert list_locked_ids(observer, "customers") == customer_ids, statements
            assert list_locked_ids(observer, "carriers") == carrier_ids, statements


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_changed_references_are_checked(connection, is_partitioned):
    create_orders(connection, is_partitioned)
    for statement in (
        "UPDATE orders SET carrier_id = CASE id WHEN 120 THEN 999 ELSE carrier_id END",
        "UPDATE orders SET carrier_id = amount, customer_id = amount",
        f"{UPSERT} carrier_id = 1, customer_id = CASE orders.id WHEN 9 THEN 999 END",
    ):
        with pytest.raises(psycopg.errors.ForeignKeyViolation):
            connection.execute(statement)
