"""A view has the rows of a source that its own transaction has filled by a clone."""

import pytest

REPORT = "SELECT store_id, sum(amount) FROM sales GROUP BY 1"
CREATE_VIEW = f"CREATE MATERIALIZED VIEW totals WITH (mpp.incremental) AS {REPORT}"


@pytest.fixture(autouse=True)
def create_origin(connection):
    connection.execute("""
        CREATE TABLE origin (store_id int, amount int);
        INSERT INTO origin SELECT n % 2, 10 FROM generate_series(1, 2000) n;
        SET mpp.force_view_rewrite = on""")


def check_totals(connection):
    for query in (REPORT, "TABLE totals"):
        assert sorted(connection.execute(query)) == [(0, 10000), (1, 10000)]


def test_view_is_created_with_its_source(connection):
    with connection.transaction():
        connection.execute("SELECT mpp.clone_table('origin', 'sales')")
        connection.execute(CREATE_VIEW)
    check_totals(connection)


def test_view_is_refreshed_with_a_new_partition(connection):
    connection.execute("CREATE TABLE sales (LIKE origin) PARTITION BY LIST (store_id)")
    connection.execute(CREATE_VIEW)
    with connection.transaction():
        connection.execute("SELECT mpp.clone_table('origin', 'leaf')")
        connection.execute("ALTER TABLE sales ATTACH PARTITION leaf DEFAULT")
        connection.execute("REFRESH MATERIALIZED VIEW totals")
    check_totals(connection)


def test_clone_is_attached_after_the_base(connection):
    connection.execute("CREATE TABLE sales (LIKE origin) PARTITION BY LIST (store_id)")
    connection.execute(CREATE_VIEW)
    with connection.transaction():
        connection.execute("SELECT mpp.clone_table('origin', 'leaf')")
        connection.execute("ALTER TABLE sales ATTACH PARTITION leaf DEFAULT")
    check_totals(connection)
