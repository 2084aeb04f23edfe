"""A damaged file of a copy or an incremental view on the coordinator changes no result."""

import pytest
from psycopg import errors

from harness import wait_until
from harness.derived_storage import check_no_orphans, get_storage_name, is_valid

PAGE_SIZE = 8192
SOURCE = """
    CREATE TABLE sales (id int PRIMARY KEY, store_id int);
    INSERT INTO sales SELECT id, id % 10 FROM generate_series(1, 1000) id"""
DERIVED_TABLES = """
    CREATE INDEX by_store ON sales USING mpp_copy (store_id);
    CREATE MATERIALIZED VIEW totals WITH (mpp.incremental) AS
        SELECT store_id, count(*) FROM sales GROUP BY 1;
    CREATE MATERIALIZED VIEW id_sum WITH (mpp.incremental) AS SELECT sum(id) FROM sales"""
DAMAGES = {
    "zeroed": lambda path: path.write_bytes(bytes(PAGE_SIZE)),
    "overwritten": lambda path: path.write_bytes(b"x" * PAGE_SIZE),
    "truncated": lambda path: path.write_bytes(b""),
    "removed": lambda path: path.unlink(),
}


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(2, {"mpp.enable_view_maintenance": "off"})
    cluster.execute(SOURCE)
    cluster.execute(DERIVED_TABLES)
    return cluster


def damage_files(cluster, table_names, damage):
    paths = [cluster.fetch_value(f"SELECT pg_relation_filepath('{name}')") for name in table_names]
    cluster.stop()
    for path in paths:
        DAMAGES[damage](cluster.coordinator.data_directory / path)
    cluster.start()
    return cluster.connect(options="-c mpp.force_view_rewrite=on")


def check_results(session):
    assert sorted(session.execute("TABLE totals")) == [(store, 100) for store in range(10)]
    assert session.execute("TABLE id_sum").fetchall() == [(500500,)]
    assert session.execute("SELECT id FROM sales WHERE store_id = 3").rowcount == 100


def test_objects_without_state_rows_read_their_sources(cluster):
    session = damage_files(cluster, ["mpp.derived_table_states"], "zeroed")
    # Each new row takes the position of another object's lost row.
    for statement in (
        "REFRESH MATERIALIZED VIEW id_sum",
        "REINDEX TABLE mpp.derived_table_states",
        "REFRESH MATERIALIZED VIEW totals",
        "REINDEX INDEX by_store",
    ):
        session.execute(statement)
        check_results(session)
    assert all(is_valid(session, name) for name in ("totals", "id_sum", "by_store"))
    check_no_orphans(session)


@pytest.mark.parametrize("damage", DAMAGES)
def test_damaged_storage_table_is_rebuilt(cluster, damage):
    names = ("by_store", "totals", "id_sum")
    storage_names = [get_storage_name(cluster.connect(), name) for name in names]
    session = damage_files(cluster, storage_names, damage)
    check_results(session)
    assert not any(is_valid(session, name) for name in names)
    session.execute("ALTER SYSTEM SET mpp.enable_view_maintenance = on")
    session.execute("SELECT pg_reload_conf()")
    wait_until(lambda: all(is_valid(session, name) for name in names))
    check_results(session)


@pytest.mark.parametrize("statement", ["TRUNCATE sales", "DROP TABLE sales CASCADE"])
def test_table_with_a_damaged_file_can_be_removed(cluster, statement):
    storage_name = get_storage_name(cluster.connect(), "by_store")
    session = damage_files(cluster, ["sales", storage_name], "zeroed")
    with pytest.raises(errors.DataCorrupted):
        session.execute("SELECT count(*) FROM sales")
    assert not is_valid(session, "totals")
    session.execute("DROP INDEX by_store")
    session.execute(statement)
    session.execute("CREATE TABLE IF NOT EXISTS sales (id int); INSERT INTO sales VALUES (1)")
    assert session.execute("SELECT id FROM sales").fetchall() == [(1,)]
    check_no_orphans(session)
