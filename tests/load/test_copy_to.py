"""COPY TO formatted on the data nodes must equal PostgreSQL's output, byte for byte."""

import tempfile
from pathlib import Path

import psycopg
import pytest

from harness import wait_until

VALUES = {
    "int8": ["0", "-9223372036854775808"],
    "bool": ["t", "f"],
    "numeric": ["1.50", "NaN", "-0.001", "1" * 45],
    "float4": ["0.1", "1e10"],
    "float8": ["0.30000000000000004", "-Infinity", "1e23"],
    "date": ["2024-02-29", "0044-03-15 BC", "infinity"],
    "timestamp": ["2024-01-02 03:04:05.12", "4714-11-24 00:00 BC", "294276-12-31 23:59:59"],
    "timestamptz": ["2024-07-01 00:00Z", "1800-01-01 00:00:00.000001Z", "0044-03-15 12:00Z BC"],
    "time": ["24:00:00"],
    "interval": ["1 year -2 days 03:00"],
    "uuid": ["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"],
    "char(4)": ["a", "é|"],
    "bytea": ["\\x00ff5c"],
    "jsonb": ['{"a": "b\\n"}'],
    "text[]": ['{"a b",NULL}'],
    "mood": ["sad", "so,so"],
    "positive": ["1"],
    "text": ["", "é¥", 'say "x"', "it's", "a,b|c", "\t\n\r\b\f\v\1", "\\", "\\N", "\\.", "NA", "1"],
}
OPTIONS = [
    "FORMAT text",
    "HEADER, DELIMITER '|', NULL 'NA'",
    "DELIMITER E'\\x01'",
    "FORMAT csv, HEADER",
    "FORMAT csv, DELIMITER '1', NULL 'NA', QUOTE '''', ESCAPE '\\'",
    "FORMAT csv, FORCE_QUOTE *",
    "FORMAT csv, FORCE_QUOTE (c17), ENCODING 'LATIN1', NULL 'é'",
    "ENCODING 'SQL_ASCII'",
]


def create_values(oracle):
    oracle.execute("CREATE TYPE mood AS ENUM ('sad', 'so,so')")
    oracle.execute("CREATE DOMAIN positive AS int CHECK (VALUE > 0)")
    columns = ", ".join(f"c{index} {type_name}" for index, type_name in enumerate(VALUES))
    oracle.execute(f"CREATE TABLE t (id int, dropped int, {columns})")
    oracle.execute("ALTER TABLE t DROP dropped, ADD twice int GENERATED ALWAYS AS (id * 2) STORED")
    for connection in (oracle.mpp, oracle.reference):
        with connection.cursor().copy("COPY t FROM STDIN") as copy:
            for row in range(60):
                copy.write_row([row, *([*v, None][row % (len(v) + 1)] for v in VALUES.values())])


def read_copy(connection, statement):
    """Returns the messages of a COPY TO STDOUT and its row count, or else its SQLSTATE."""
    cursor = connection.cursor()
    try:
        with cursor.copy(statement) as copy:
            messages = [bytes(message) for message in copy]
        return [*messages, b"%d rows" % cursor.rowcount]
    except psycopg.Error as error:
        return [error.sqlstate.encode()]


def assert_same_copy(oracle, statement, is_ordered=False):
    arrange = list if is_ordered else sorted
    expected = read_copy(oracle.reference, statement)
    assert arrange(read_copy(oracle.mpp, statement)) == arrange(expected), statement
    return expected


def is_formatted_on_nodes(connection, source):
    notices = []

    def record_notice(notice):
        notices.append(notice.message_primary)

    connection.add_notice_handler(record_notice)
    connection.execute("SET client_min_messages = debug1")
    read_copy(connection, f"COPY {source} TO STDOUT")
    connection.execute("RESET client_min_messages")
    connection.remove_notice_handler(record_notice)
    return "the data nodes format the rows of COPY" in notices


def read_node_files(directory):
    return [path.read_bytes() for path in sorted(directory.glob("[!.]*"))]


@pytest.fixture
def directory():
    """Unlike tmp_path, it is writable for servers that run as another user."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        Path(name).chmod(0o777)
        yield Path(name)


def test_options_and_settings(oracle):
    create_values(oracle)
    assert is_formatted_on_nodes(oracle.mpp, "t")
    for options in OPTIONS:
        for source in ("t", "t (c17)"):
            assert len(assert_same_copy(oracle, f"COPY {source} TO STDOUT ({options})")) > 60
    for settings in (
        "TimeZone = 'America/St_Johns'",
        "TimeZone = 'Asia/Kathmandu'; SET extra_float_digits = 0; SET bytea_output = escape",
        "DateStyle = 'SQL, DMY'; SET IntervalStyle = iso_8601",
        "client_encoding = LATIN1",
        "client_encoding = SJIS",
    ):
        oracle.execute(f"SET {settings}")
        assert_same_copy(oracle, "COPY (SELECT * FROM t WHERE c11 = 'a') TO STDOUT")
        assert_same_copy(oracle, "COPY t TO STDOUT")


def test_queries_and_errors(oracle):
    create_values(oracle)
    oracle.execute(
        "CREATE TABLE u WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 3000) id"
    )
    # The nodes sort only a large result.
    oracle.mpp.execute(
        "SELECT pg_restore_relation_stats('schemaname', current_schema::text, 'relname', 'u',"
        " 'reltuples', 1e7::real)"
    )
    for source in ("(SELECT id, id FROM u ORDER BY id DESC)", "(SELECT id / 2 FROM u ORDER BY id)"):
        assert is_formatted_on_nodes(oracle.mpp, source)
        assert_same_copy(oracle, f"COPY {source} TO STDOUT", is_ordered=True)
    for statement in (
        "COPY (SELECT * FROM t ORDER BY id) TO STDOUT",
        "COPY (SELECT c1, count(*) FROM t GROUP BY 1) TO STDOUT",
        "COPY (SELECT id FROM t ORDER BY id LIMIT 3) TO STDOUT",
        "COPY (SELECT t, 'pg_class'::regclass FROM t) TO STDOUT",
        "COPY (SELECT FROM t) TO STDOUT",
        "COPY (SELECT 1 / (id - 30) FROM t) TO STDOUT",
        "COPY (SELECT 1 / a.id FROM t a JOIN t b ON a.id = b.id + 1) TO STDOUT",
        "COPY (UPDATE t SET id = id RETURNING id) TO STDOUT",
        "COPY t (id, c0) TO STDOUT (FORMAT csv, FORCE_QUOTE (c1))",
        "COPY t (twice) TO STDOUT",
        "COPY t (id, id) TO STDOUT",
        "COPY t TO STDOUT (ENCODING 'KOI8R')",
        "COPY (SELECT repeat(c17, 100000) FROM t) TO PROGRAM 'exit 3'",
    ):
        assert_same_copy(oracle, statement)


def test_privileges_and_row_security(oracle, directory):
    role = oracle.mpp.execute("SELECT current_schema").fetchone()[0] + "_reader"
    oracle.mpp.execute(f"CREATE ROLE {role}")
    oracle.execute("CREATE TABLE t AS SELECT id, 'x' AS secret FROM generate_series(1, 9) id")
    oracle.execute(f"GRANT SELECT (id) ON t TO {role}; CREATE POLICY p ON t USING (id < 3)")
    for connection in (oracle.mpp, oracle.reference):
        schema = connection.execute("SELECT current_schema").fetchone()[0]
        connection.execute(f"GRANT USAGE ON SCHEMA {schema} TO {role}")
    for setup in ("DISABLE", "ENABLE"):
        oracle.execute(f"RESET ROLE; ALTER TABLE t {setup} ROW LEVEL SECURITY; SET ROLE {role}")
        assert assert_same_copy(oracle, "COPY t TO STDOUT") == [b"42501"]
        assert_same_copy(oracle, "COPY t (id) TO STDOUT")
    target = f"'{directory}/{{node_index}}' (ON_NODES)"
    for statement in (f"COPY t (id) TO {target}", f"COPY t (id) TO PROGRAM {target}"):
        assert read_copy(oracle.mpp, statement) == [b"42501"]
    oracle.mpp.execute(f"RESET ROLE; GRANT pg_write_server_files TO {role}; SET ROLE {role}")
    assert read_copy(oracle.mpp, f"COPY t TO {target}") == [b"42501"]
    assert read_node_files(directory) == []
    oracle.mpp.execute(f"COPY t (id) TO {target}")
    assert sorted(b"".join(read_node_files(directory)).split()) == [b"1", b"2"]
    oracle.execute("SET row_security = off")
    assert assert_same_copy(oracle, "COPY t (id) TO STDOUT") == [b"42501"]


def test_export_can_be_loaded(oracle, directory):
    create_values(oracle)
    target = f"'{directory}/{{node_index}}' (FORMAT csv, HEADER, ENCODING 'LATIN1', ON_NODES)"
    assert oracle.mpp.execute(f"COPY t TO {target}").rowcount == 60
    oracle.mpp.execute(f"TRUNCATE t; COPY t FROM {target}")
    assert_same_copy(oracle, "COPY t TO STDOUT")


def test_export_has_each_row_once(start_cluster, directory):
    connection = start_cluster(has_mirrors=True).connect()
    connection.execute("CREATE TABLE t AS SELECT generate_series(1, 5000) id")
    connection.execute("CREATE TABLE r WITH (mpp.replicated) AS TABLE t")
    for source, row_count in (
        ("t", 5000),
        ("r", 5000),
        ("(SELECT id::regclass FROM t WHERE id < 99)", 98),
        ("(SELECT id FROM t ORDER BY id LIMIT 7)", 7),
        ("(TABLE t LIMIT 0)", 0),
    ):
        for target in (
            f"'{directory}/{{node_index}}'",
            f"PROGRAM 'cat >{directory}/{{node_index}}'",
        ):
            for path in directory.iterdir():
                path.unlink()
            assert connection.execute(f"COPY {source} TO {target} (ON_NODES)").rowcount == row_count
            files = read_node_files(directory)
            assert len(files) == 3
            assert sorted(map(int, b"".join(files).split())) == list(range(1, row_count + 1))


def test_failed_export_publishes_nothing(connection, directory):
    connection.execute("CREATE TABLE t AS SELECT generate_series(1, 5000) id")
    connection.execute("CREATE TABLE local_table (id int) USING heap")
    file = f"'{directory}/{{node_index}}'"
    connection.execute(f"COPY t TO {file} (ON_NODES)")
    (directory / "0").chmod(0o600)
    old_files = read_node_files(directory)
    # The shell marks an input that has ended.
    program = f"PROGRAM 'cat >/dev/null; touch {directory}/{{node_index}}.done'"
    failing_program = "PROGRAM 'cat >/dev/null; exit {node_index} # {export_id}'"
    # An error of this query would be repeated by PostgreSQL's executor.
    join = "SELECT 1 / a.id FROM t a JOIN t b ON a.id = b.id + 1"
    for statement, sqlstate in (
        (f"COPY (SELECT 1 / (id - 4000) FROM t) TO {file} (ON_NODES)", "22012"),
        (f"COPY (SELECT 1 / (id - 4000) FROM t) TO {program} (ON_NODES)", "22012"),
        (f"COPY t TO '{directory}/missing/{{node_index}}' (ON_NODES)", "58P01"),
        (f"COPY ({join}) TO {failing_program} (ON_NODES)", "38000"),
        (f"COPY t TO '{directory}/same' (ON_NODES)", "22023"),
        ("COPY t TO STDOUT (ON_NODES)", "0A000"),
        (f"COPY t TO {file} (ON_NODES, FORMAT binary)", "0A000"),
        (f"COPY t TO {file} (ON_NODES, ENCODING 'SJIS')", "0A000"),
        (f"COPY local_table TO {file} (ON_NODES)", "0A000"),
    ):
        assert read_copy(connection, statement) == [sqlstate.encode()], statement
        assert read_node_files(directory) == old_files
    connection.execute(f"COPY t TO {file} (ON_NODES)")
    assert (directory / "0").stat().st_mode & 0o777 == 0o600
    wait_until(lambda: len(list(directory.iterdir())) == len(old_files))
