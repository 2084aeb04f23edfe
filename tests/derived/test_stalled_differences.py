"""The differences of a copy that stalled queries hold have a common limit."""

from harness import wait_until
from harness.explain import explain, iterate_nodes

# Each difference has about 400 kB before its compression, and the limit is 4 MB.
MAX_CURSOR_COUNT, STORED_ROW_COUNT, PENDING_ROW_COUNT = 30, 300_000, 900
SCHEMA = f"""
    CREATE TABLE t (id integer PRIMARY KEY, k integer, v text);
    INSERT INTO t SELECT i, i, '' FROM generate_series(1, {STORED_ROW_COUNT}) AS i"""
PENDING_ROWS = f"""
    INSERT INTO t SELECT -i, i, string_agg(encode(sha512(int4send(i * 15 + n)), 'escape'), '')
    FROM generate_series(1, {PENDING_ROW_COUNT}) AS i, generate_series(1, 5) AS n GROUP BY i"""
# The coordinator holds back the first 64 MB.
REPORT = f"SELECT v, {', '.join(f'k + {index}' for index in range(100))} FROM t"


def is_copy_read(session):
    nodes = iterate_nodes(explain(session, "SELECT max(v) FROM t", ", ANALYZE"))
    return any("Derived Tables" in node for node in nodes)


def test_queries_read_the_table_beyond_the_limit(start_cluster):
    cluster = start_cluster(2, {"mpp.memory_limit": "8MB", "mpp.enable_view_maintenance": "off"})
    for statement in (SCHEMA, "CREATE INDEX ON t USING mpp_copy (k) INCLUDE (v)", PENDING_ROWS):
        cluster.execute(statement)
    options = "-c mpp.force_view_rewrite=on"
    session = cluster.connect(options=options)
    assert is_copy_read(session)
    clients = []
    while is_copy_read(session):
        assert len(clients) < MAX_CURSOR_COUNT
        clients.append(cluster.connect(options=options))
        clients[-1].execute(f"BEGIN; DECLARE report CURSOR FOR {REPORT}; FETCH 1 FROM report")
    remaining_count = STORED_ROW_COUNT + PENDING_ROW_COUNT - 1
    assert clients[0].execute("MOVE ALL FROM report").rowcount == remaining_count
    for client in clients:
        client.close()
    wait_until(lambda: is_copy_read(session))
