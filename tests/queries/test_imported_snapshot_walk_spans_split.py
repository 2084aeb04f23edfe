"""Sessions that share an exported snapshot see one ctid for each row, or get 40001."""

import pytest

from harness.oracle import capture_outcome

ROW_COUNT = 20_000
CTID_READS = [
    "SELECT count(*) FROM t WHERE ctid >= '(2,0)'",
    "SELECT count(*) FROM addresses WHERE address >= '(2,0)'",
    "SELECT count(*) FROM parts WHERE ctid >= '(0,0)'",
    "SELECT ctid FROM t WHERE id = 7",
    "COPY (SELECT ctid FROM t) TO '/dev/null'",
    "SET LOCAL mpp.enable_query_pushdown = off; SELECT max(ctid) FROM t",
]
OTHER_READS = [
    "SELECT count(*) FROM t",
    "SELECT id FROM t WHERE id = 7",
    "COPY t TO '/dev/null'",
    "SET LOCAL mpp.enable_query_pushdown = off; SELECT count(*) FROM t",
    "SELECT count(pages.ctid) FROM pages JOIN t USING (id)",
    "SELECT max(ctid) FROM names",
]


def begin_transaction(cluster, snapshot_id=None):
    session = cluster.connect()
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    if snapshot_id is not None:
        session.execute(f"SET TRANSACTION SNAPSHOT '{snapshot_id}'")
    return session


def export_snapshot(session):
    return session.execute("SELECT pg_export_snapshot()").fetchone()[0]


def read_with_snapshot(cluster, snapshot_id, statement):
    session = begin_transaction(cluster, snapshot_id)
    outcome = capture_outcome(session, statement)
    session.close()
    return outcome


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(node_count=2, max_node_count=8)
    cluster.execute(f"""
        CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, {ROW_COUNT});
        CREATE VIEW addresses AS SELECT ctid AS address FROM t;
        CREATE TABLE parts (id int) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF parts DEFAULT; INSERT INTO parts VALUES (1);
        CREATE TABLE pages USING heap AS SELECT 1 AS id;
        CREATE TABLE names WITH (mpp.replicated) AS SELECT 1 AS id""")
    return cluster


def test_split_fails_only_the_ctid_reads_of_an_earlier_snapshot(cluster):
    def list_sqlstates(snapshot_id, statements):
        return [read_with_snapshot(cluster, snapshot_id, text).sqlstate for text in statements]

    exporter = begin_transaction(cluster)
    snapshot_id = export_snapshot(exporter)
    early_importer = begin_transaction(cluster, snapshot_id)
    unshared_reader = begin_transaction(cluster)
    unshared_reader.execute("SELECT 1")
    assert set(list_sqlstates(snapshot_id, CTID_READS + OTHER_READS)) == {None}

    cluster.resize(8)
    assert list_sqlstates(snapshot_id, CTID_READS) == ["40001"] * len(CTID_READS)
    assert list_sqlstates(snapshot_id, OTHER_READS) == [None] * len(OTHER_READS)
    late_importer = begin_transaction(cluster, snapshot_id)
    assert list_sqlstates(export_snapshot(late_importer), CTID_READS[:1]) == ["40001"]
    assert [
        capture_outcome(session, CTID_READS[0]).sqlstate
        for session in [early_importer, exporter, unshared_reader]
    ] == ["40001", "40001", None]

    exporter.execute("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ")
    snapshot_id = export_snapshot(exporter)
    outcomes = [
        read_with_snapshot(cluster, snapshot_id, f"SELECT id FROM t WHERE ctid {operator} '(2,0)'")
        for operator in ["<", ">="]
    ]
    row_ids = sorted(int(row_id) for outcome in outcomes for (row_id,) in outcome.rows)
    assert row_ids == list(range(1, ROW_COUNT + 1))
