"""COPY with PARTS: any node reads the next part, and each part is stored exactly once."""

import gzip

import psycopg
import pytest

from harness import wait_until

PART_ROW_COUNT = 500
# Part i has the ids from 500 * i on.
PART_PROGRAM = "seq $(({part_index} * 500)) $(({part_index} * 500 + 499))"


def copy_parts(connection, source, part_count, options="FORMAT csv", target="t"):
    statement = f"COPY {target} FROM {source} ({options}, ON_NODES, PARTS {part_count})"
    return connection.execute(statement).rowcount


def assert_has_parts(connection, part_count):
    row_count = part_count * PART_ROW_COUNT
    totals = connection.execute("SELECT count(*), count(DISTINCT id), max(id) FROM t").fetchone()
    assert totals == (row_count, row_count, row_count - 1)


@pytest.mark.parametrize("part_count", [1, 40])
@pytest.mark.parametrize(
    "definition",
    [
        "(id int PRIMARY KEY)",
        "(id int) WITH (mpp.replicated)",
        "(id int) USING heap",
        "(id int, number serial UNIQUE) WITH (mpp.distributed_by = 'number')",
        "(id int) PARTITION BY RANGE (id); CREATE TABLE t0 PARTITION OF t DEFAULT",
    ],
)
def test_each_part_is_stored_once(connection, definition, part_count):
    connection.execute(f"CREATE TABLE t {definition}; SET mpp.copy_chunk_size = 256")
    row_count = copy_parts(connection, f"PROGRAM '{PART_PROGRAM}'", part_count, target="t (id)")
    assert row_count == part_count * PART_ROW_COUNT
    assert_has_parts(connection, part_count)


def test_files_have_their_own_headers_and_line_numbers(connection, directory):
    connection.execute("CREATE TABLE t (id int)")
    contents = [b"\xef\xbb\xbfid\r\n0\r\n1\r\n", b"", b"id\n", b"id\n2\n3", b"id\n4\n"]
    paths = [directory / f"{index}-of-5.csv.gz" for index in range(5)]
    for path, content in zip(paths, contents, strict=True):
        path.write_bytes(gzip.compress(content))
    source = f"'{directory}/{{part_index}}-of-{{part_count}}.csv.gz'"
    assert copy_parts(connection, source, 5, "FORMAT csv, HEADER match") == 5

    paths[3].write_bytes(gzip.compress(b"id\n2\nx\n"))
    with pytest.raises(psycopg.errors.InvalidTextRepresentation) as error:
        copy_parts(connection, source, 5, "FORMAT csv, HEADER")
    context = f'COPY t, line 3, column id: "x"\npart "{paths[3]}" on data node "data'
    assert error.value.diag.context.startswith(context)

    paths[3].unlink()
    with pytest.raises(psycopg.errors.UndefinedFile, match="3-of-5"):
        copy_parts(connection, source, 5, "FORMAT csv, HEADER")
    assert connection.execute("SELECT id FROM t ORDER BY id").fetchall() == [(i,) for i in range(5)]


def test_other_nodes_take_the_parts_of_a_blocked_node(start_cluster, directory):
    cluster = start_cluster(3, {"mpp.executor_threads": 2})
    connection = cluster.connect()
    connection.execute("CREATE TABLE t (id int)")
    # A program runs in the data directory. Those of data1 wait for the start of the last part.
    program = (
        f"touch {directory}/{{part_index}} started.{{part_index}}; if test -e blocked; then"
        f" until test -e {directory}/29; do sleep 0.05; done; fi; {PART_PROGRAM}"
    )
    blocked_directory = cluster.data_nodes[1].data_directory
    (blocked_directory / "blocked").touch()
    copy_parts(connection, f"PROGRAM '{program}'", 30)
    assert_has_parts(connection, 30)
    assert len(list(blocked_directory.glob("started.*"))) <= 2


def test_parts_need_no_node_that_is_down(start_cluster):
    cluster = start_cluster(3, {"mpp.failover_delay": "100ms"}, has_mirrors=True)
    connection = cluster.connect()
    connection.execute("CREATE TABLE t (id int)")
    cluster.data_nodes[1].kill()
    wait_until(lambda: cluster.execute("SELECT 1 FROM mpp.nodes WHERE state = 'down'"))
    copy_parts(connection, f"PROGRAM '{PART_PROGRAM}'", 10)
    assert_has_parts(connection, 10)


@pytest.mark.parametrize(
    ("statement", "message"),
    [
        ("FROM 'a{part_index}' (ON_NODES, PARTS 0)", "between 1 and 1000000, but is 0"),
        ("FROM 'a{part_index}' (ON_NODES, PARTS 1000001)", "between 1 and 1000000"),
        ("FROM 'a{part_index}' (ON_NODES, PARTS 2, INPUT_COUNT 2)", "conflicting"),
        ("FROM 'a{part_index}' (ON_NODES)", "needs the option PARTS"),
        ("FROM 'a{part_index}' (PARTS 2)", "PARTS requires COPY FROM with ON_NODES"),
        ("TO '/a{part_index}' (ON_NODES, PARTS 2)", "PARTS requires COPY FROM with ON_NODES"),
        ("FROM 'a' (ON_NODES, PARTS 2)", "needs {part_index}"),
        ("FROM 'a{part_index}{node_index}' (ON_NODES, PARTS 2)", "neither {node_index}"),
        ("FROM PROGRAM 'seq 9; test {part_index} != 19' (ON_NODES, PARTS 20)", "failed on data"),
    ],
)
def test_bad_statement_loads_nothing(connection, statement, message):
    connection.execute("CREATE TABLE t (id int)")
    with pytest.raises(psycopg.Error, match=message):
        connection.execute(f"COPY t {statement}")
    assert connection.execute("SELECT count(*) FROM t").fetchone() == (0,)
