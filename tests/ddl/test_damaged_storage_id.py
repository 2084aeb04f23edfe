"""DROP DATABASE does not trust a storage id from a page whose checksum is wrong."""

from harness.cleanup import wait_for_cleanup

STORAGE_ID_BYTES = slice(8192 - 16, 8192 - 8)


def create_table(cluster, database, name):
    """Returns the path of the table's file on the coordinator."""
    with cluster.connect(dbname=database) as session:
        session.execute(f"CREATE TABLE {name} AS SELECT generate_series(1, 100) AS id")
        (path,) = session.execute("SELECT pg_relation_filepath(%s)", [name]).fetchone()
    return cluster.coordinator.data_directory / path


def test_dropped_database_keeps_the_retained_rows_of_another(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("CREATE DATABASE scratch")
    ledger_page = create_table(cluster, "postgres", "ledger").read_bytes()
    cluster.execute("SELECT mpp.create_snapshot('closing')")
    cluster.execute("DROP TABLE ledger")
    path = create_table(cluster, "scratch", "drafts")
    cluster.stop()
    page = bytearray(path.read_bytes())
    page[STORAGE_ID_BYTES] = ledger_page[STORAGE_ID_BYTES]
    path.write_bytes(page)
    cluster.start()
    cluster.execute("DROP DATABASE scratch")
    wait_for_cleanup(cluster)
    cluster.execute("SELECT mpp.clone_table('ledger', 'restored', as_of => 'closing')")
    assert cluster.fetch_value("SELECT count(*) FROM restored") == 100
