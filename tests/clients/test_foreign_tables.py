"""Statements on foreign and distributed tables keep the remote transaction intact."""

from contextlib import suppress

import psycopg
import pytest


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(2)
    cluster.execute("CREATE DATABASE remote")
    cluster.execute("CREATE EXTENSION postgres_fdw")
    for name in ("first", "second"):
        cluster.execute(
            f"""CREATE SERVER {name} FOREIGN DATA WRAPPER postgres_fdw OPTIONS (
                host '127.0.0.1', port '{cluster.port}', dbname 'remote', async_capable 'true');
            CREATE USER MAPPING FOR postgres SERVER {name}
                OPTIONS (password '{cluster.connect().info.password}')"""
        )
    return cluster


@pytest.fixture
def remote(cluster, connection):
    """A session in an empty schema public of the remote database."""
    remote = cluster.connect(dbname="remote", options="-c default_table_access_method=heap")
    remote.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
    connection.execute("CREATE TABLE orders AS SELECT generate_series(1, 100) id, 10 amount")
    return remote


def import_tables(connection):
    (schema,) = connection.execute("SELECT current_schema").fetchone()
    connection.execute(f"IMPORT FOREIGN SCHEMA public FROM SERVER first INTO {schema}")


def test_unreached_remote_error_loses_no_write(connection, remote):
    remote.execute(
        """CREATE TABLE archive (id int, amount int);
        CREATE VIEW prices AS SELECT id, 700 / id AS price FROM generate_series(0, 100) id"""
    )
    import_tables(connection)
    with connection.transaction():
        connection.execute(
            """WITH moved AS (DELETE FROM orders WHERE id <= 50 RETURNING *)
            INSERT INTO archive TABLE moved"""
        )
        price = "coalesce(amount, (SELECT price FROM prices WHERE prices.id = orders.id))"
        assert connection.execute(f"SELECT sum({price}) FROM orders").fetchone() == (500,)
        assert connection.execute(f"UPDATE orders SET amount = {price}").rowcount == 50
        connection.execute(f"CREATE TABLE report AS SELECT {price} FROM orders")
        query = "SELECT price FROM orders JOIN prices USING (id) WHERE id = 70"
        assert connection.execute(query).fetchall() == [(10,)]
    assert remote.execute("SELECT count(*) FROM archive").fetchone() == (50,)


def get_plan(connection, query, options="COSTS OFF"):
    return str(connection.execute(f"EXPLAIN ({options}) {query}").fetchall())


def test_small_foreign_table_is_joined_on_the_nodes(connection, remote):
    remote.execute("CREATE TABLE tiers AS SELECT n AS id, n % 2 tier FROM generate_series(1, 40) n")
    import_tables(connection)
    query = "SELECT tier, sum(amount) FROM orders JOIN tiers USING (id) GROUP BY 1 ORDER BY 1"
    for options in ("COSTS OFF", "ANALYZE"):
        plan = get_plan(connection, query, options)
        assert "Foreign Scan" in plan
        assert "Fallback Reason" not in plan
    with connection.transaction():
        connection.execute("UPDATE tiers SET tier = 2 WHERE id > 30")
        assert connection.execute(query).fetchall() == [(0, 150), (1, 150), (2, 100)]
        connection.execute(f"DECLARE totals CURSOR FOR {query}")
        assert connection.execute("FETCH totals").fetchall() == [(0, 150)]
        connection.execute("SET LOCAL mpp.bulk_modification_rows = 0")
        statement = "DELETE FROM orders USING tiers WHERE orders.id = tiers.id AND tier = 2"
        assert connection.execute(statement).rowcount == 10
        assert connection.execute("FETCH totals").fetchall() == [(1, 150)]
    assert remote.execute("SELECT max(tier) FROM tiers").fetchone() == (2,)


def test_hidden_error_above_a_foreign_table_loses_no_write(connection, remote):
    remote.execute("CREATE TABLE rates AS SELECT generate_series(0, 50) AS id")
    import_tables(connection)
    with connection.transaction():
        connection.execute("INSERT INTO rates VALUES (51)")
        query = """SELECT count(*) FROM orders WHERE amount > 0
            OR EXISTS (SELECT FROM rates WHERE 100 / (rates.id + orders.amount - 10) = 7)"""
        assert connection.execute(query).fetchone() == (100,)
        connection.execute("INSERT INTO rates VALUES (52)")
    assert remote.execute("SELECT count(*) FROM rates").fetchone() == (53,)


def test_underestimated_foreign_table_is_joined_by_postgres(connection, remote):
    remote.execute("CREATE VIEW numbers AS SELECT generate_series(1, 100001) AS id")
    import_tables(connection)
    query = "SELECT count(*) FROM orders JOIN numbers USING (id)"
    assert connection.execute(query).fetchone() == (100,)


def test_error_beside_an_asynchronous_scan(connection, remote):
    remote.execute(
        """CREATE VIEW late AS SELECT 0 AS id, 1 AS quantity FROM pg_sleep(0.3);
        CREATE TABLE early AS SELECT generate_series(1, 1000) id, 0 quantity"""
    )
    connection.execute(
        """CREATE TABLE lines (id int, quantity int) PARTITION BY LIST (id);
        CREATE FOREIGN TABLE late PARTITION OF lines FOR VALUES IN (0)
            SERVER first OPTIONS (schema_name 'public');
        CREATE FOREIGN TABLE early PARTITION OF lines DEFAULT
            SERVER second OPTIONS (schema_name 'public')"""
    )
    query = """SELECT sum(price) FROM (SELECT id, 100 / quantity price FROM lines OFFSET 0) s
        JOIN orders USING (id)"""
    for _ in range(5):
        with pytest.raises(psycopg.errors.DivisionByZero):
            connection.execute(query)


def test_pruned_foreign_partition_is_not_opened(connection):
    connection.execute(
        """CREATE SERVER unmapped FOREIGN DATA WRAPPER postgres_fdw;
        CREATE TABLE stores AS SELECT generate_series(1, 2) store_id;
        CREATE TABLE sales (year int, store_id int) PARTITION BY LIST (year);
        CREATE FOREIGN TABLE old_sales PARTITION OF sales FOR VALUES IN (2020) SERVER unmapped;
        CREATE TABLE new_sales PARTITION OF sales FOR VALUES IN (2027);
        INSERT INTO sales VALUES (2027, 1)"""
    )
    for query in (
        """WITH source AS (SELECT * FROM sales)
        SELECT count(*) FROM source JOIN stores USING (store_id) WHERE year = 2027""",
        """SELECT count(year) FROM stores
        LEFT JOIN sales ON sales.store_id = stores.store_id AND year = 2027""",
    ):
        assert connection.execute(query).fetchone() == (1,)


@pytest.mark.parametrize(
    "statement", ["DELETE FROM queue", "TRUNCATE queue", "COPY queue FROM PROGRAM 'echo 2'"]
)
def test_failed_vote_commits_no_foreign_write(cluster, connect, connection, remote, statement):
    remote.execute("CREATE TABLE queue AS SELECT 1 AS id")
    import_tables(connection)
    writer = connect(autocommit=False)
    writer.execute(f"INSERT INTO orders SELECT generate_series(1, 100); {statement}")
    cluster.data_nodes[1].kill()
    cluster.start(cluster.data_nodes[1])
    with pytest.raises(psycopg.OperationalError):
        writer.commit()
    assert remote.execute("TABLE queue").fetchall() == [(1,)]
    writer.execute(f"INSERT INTO orders SELECT generate_series(1, 100); {statement}")
    writer.commit()
    assert remote.execute("TABLE queue").fetchall() != [(1,)]
    assert connection.execute("SELECT count(*) FROM orders").fetchone() == (200,)


def test_failed_remote_commit_rolls_back_the_nodes(connect, connection, remote):
    remote.execute("CREATE TABLE queue (id int UNIQUE DEFERRABLE INITIALLY DEFERRED)")
    import_tables(connection)
    writer = connect(autocommit=False)
    writer.execute("DELETE FROM orders; INSERT INTO queue VALUES (1), (1)")
    with pytest.raises(psycopg.errors.UniqueViolation):
        writer.commit()
    assert writer.execute("UPDATE orders SET amount = 0").rowcount == 100
    writer.commit()
    assert connection.execute("SELECT count(*), sum(amount) FROM orders").fetchone() == (100, 0)


@pytest.mark.parametrize(
    "price", ["(SELECT max(price) FROM fetch_prices() price)", "fetch_price()"]
)
def test_failed_fetch_of_a_foreign_cursor_is_not_hidden(connection, remote, price):
    remote.execute(
        """CREATE TABLE archive (id int);
        CREATE VIEW prices AS SELECT 700 / id AS price FROM generate_series(0, 100) id"""
    )
    import_tables(connection)
    connection.execute(
        """CREATE FUNCTION fetch_price() RETURNS int STABLE LANGUAGE plpgsql AS $$
            DECLARE source refcursor = 'price_list'; price int;
            BEGIN FETCH source INTO price; RETURN price; END$$;
        CREATE FUNCTION fetch_prices() RETURNS SETOF int STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN NEXT fetch_price(); END'"""
    )
    with suppress(psycopg.errors.DivisionByZero), connection.transaction():
        connection.execute(
            """WITH moved AS (DELETE FROM orders WHERE id <= 50 RETURNING id)
            INSERT INTO archive TABLE moved; DECLARE price_list CURSOR FOR TABLE prices"""
        )
        connection.execute(f"SELECT sum(coalesce(amount, {price})) FROM orders")
    query = "SELECT count(*) FROM (SELECT id FROM orders UNION ALL TABLE archive)"
    assert connection.execute(query).fetchone() == (100,)
