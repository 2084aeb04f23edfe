"""COPY parsed on the data nodes must equal PostgreSQL's in rows, errors and notices."""

import contextlib
import random
import threading

import psycopg
import pytest

from harness import wait_until
from harness.node import is_process_alive

SMALL_CHUNKS = "SET mpp.copy_chunk_size = 64"
BINARY_HEADER = b"PGCOPY\n\xff\r\n\0" + bytes(8)

# Usual, unusual and invalid spellings of each type.
VALUES = {
    "int2": ["0", "-32768", "32767", "32768", " 7", "+7", "1_0", "0x1F", "-", "1.0", "007"],
    "int4": ["12345678", "123456789", "-2147483648", "2147483648", "-0", "1e3", "12a", "9:"],
    "int8": ["9223372036854775807", "9223372036854775808", "-9223372036854775808", "1" * 17],
    "numeric(6, 2)": ["1.5", "-1.005", "9999.994", "9999.995", "10000", ".5", "5.", "NaN", "1e2"],
    "numeric(18, 0)": ["999999999999999999", "0.5", "-0.4", "1" * 19, "12.", "1.2.3"],
    "numeric(3, 3)": ["0.123", "0.9996", "1", "-0.0005", "12.345"],
    "numeric(24, 4)": ["1234567890123456789.5", "-0.00005", "7", "1" * 21],
    "numeric(4, -2)": ["12345", "49", "999950"],
    "numeric": ["1.50", "-0.00", "00012", "Infinity", "1" * 45, "0." + "3" * 25, "-.", "2e-3"],
    "float4": ["0.1", "1e39", "1e-46", "1e-40", "-0", "nan", "+1", "1.", "0x10", "1e", "16777217"],
    "float8": ["0.1", "1e309", "1e-400", "4.9e-324", "-Infinity", " 1", "1,5", ".5e1"],
    "bool": ["t", "f", "TRUE", "False", "1", "0", "yes", "o", "10"],
    "date": ["2024-02-29", "1900-02-29", "0000-01-01", "2024-13-01", "1/2/2024", "infinity"],
    "time(1)": ["23:59:59.9", "23:59:59.99", "24:00:00", "12:60:00", "1:02", "01:02:03."],
    "timestamp": ["2024-01-02 03:04:05", "2024-01-02T03:04:05.1234565", "2024-01-02 03:04:05+09"],
    "timestamptz": [
        "2024-03-10 02:30:00",
        "1999-12-31T23:59:59.000001Z",
        "2024-01-02 03:04:05-03:30",
        "2024-01-02 03:04:05+16",
        "2024-01-02 03:04:05 Asia/Tokyo",
        "2024-01-02",
    ],
    "uuid": [
        "a0eebc99-9C0B-4ef8-bb6d-6bb9bd380a11",
        "0" * 32,
        "g" + "0" * 7 + "-0000" * 4 + "0" * 8,
    ],
    "text": ["a", "é€😀", 'say "x"', "a,b", "a\tb", "a\nb", "a\r\nb", "\\", "\\N", "\\.", " ", "N"],
    "varchar(3)": ["abc", "ééé", "abc  ", "abcd"],
    "char(3)": ["a", "é", "abc ", "abcd"],
    "jsonb": ['{"b": 1, "a": [2]}', "null", "{"],
    "numeric(3, 1)[]": ["{1.25,NULL}", "{}", "{100}"],
    "interval": ["1 day 02:00:00", "P1Y", "1 parsec"],
    "bytea": ["\\x00ff", "abc", "\\xg"],
}


def run_copy(connection, options, data, columns="", where=""):
    """Returns everything that the client can observe."""
    notices = []

    def record_notice(notice):
        notices.append(notice.message_primary)

    connection.add_notice_handler(record_notice)
    try:
        cursor = connection.cursor()
        with cursor.copy(f"COPY t {columns} FROM STDIN ({options}) {where}") as copy:
            copy.write(data)
        outcome = cursor.statusmessage
    except psycopg.Error as error:
        diagnostics = error.diag
        outcome = (error.sqlstate, diagnostics.message_primary, diagnostics.context)
    connection.remove_notice_handler(record_notice)
    return outcome, notices


def assert_same_copy(oracle, options, data, columns="", where=""):
    expected = run_copy(oracle.reference, options, data, columns, where)
    assert run_copy(oracle.mpp, options, data, columns, where) == expected, (options, data)
    # As text, because the two schemas' own types have different OIDs.
    oracle.assert_same_result("SELECT t::text FROM t")
    return expected[0]


def encode_field(value, is_csv, generator):
    if value is None:
        return "" if is_csv else "\\N"
    if not is_csv:
        return value.translate({92: "\\\\", 9: "\\t", 10: "\\n", 13: "\\r"})
    if value == "" or set(value) & set(',"\r\n') or generator.random() < 0.1:
        return '"' + value.replace('"', '""') + '"'
    return value


@pytest.mark.parametrize("seed", range(6))
def test_values_equal_postgres(oracle, seed):
    generator = random.Random(seed)
    is_csv = seed % 2 == 0
    types = sorted(VALUES)[seed // 2 :: 3]
    definitions = ", ".join(f"c{index} {name}" for index, name in enumerate(types))
    oracle.execute(f"CREATE TABLE t (id int PRIMARY KEY, {definitions})")
    oracle.execute(f"SET TimeZone = '{'UTC' if is_csv else 'America/New_York'}'; {SMALL_CHUNKS}")
    lines = []
    for index, name in enumerate(types):
        for value in [*VALUES[name], ""] * 3:
            row = [None] * len(types)
            row[index] = value
            fields = [encode_field(field, is_csv, generator) for field in [str(len(lines)), *row]]
            lines.append(("," if is_csv else "\t").join(fields) + "\n")
    options = f"FORMAT {'csv' if is_csv else 'text'}"
    data = "".join(lines).encode()
    assert assert_same_copy(oracle, options, data)[0].startswith("22")
    outcome = assert_same_copy(oracle, f"{options}, ON_ERROR ignore, LOG_VERBOSITY verbose", data)
    assert outcome.startswith("COPY")


@pytest.mark.parametrize(
    "options",
    [
        "FORMAT csv",
        "FORMAT csv, HEADER, ESCAPE '\\', NULL 'N'",
        "FORMAT csv, FORCE_NULL (a), FORCE_NOT_NULL (b), ENCODING 'LATIN1'",
        "FORMAT text, DELIMITER ','",
        "FORMAT text, DELIMITER ',', HEADER, NULL ''",
    ],
)
def test_random_syntax_equals_postgres(oracle, options):
    generator = random.Random(options)
    oracle.execute(f"CREATE TABLE t (a text, b text); {SMALL_CHUNKS}")
    fields = ["", "x", "N", "é", "\\N", "\\\\", "\\t", "\\101"]
    if "csv" in options:
        fields += ['""', '"N"', '"a\nb"', '"a\r\nb"', '"a,""b"', 'a"b"c']
    noise = [b'"', b"\\", b",", b"\n", b"\r", b"\0", b"\xff", b"\xed\xa0\x80", b"\n\\.\n", b"\\."]
    outcomes = set()
    for _ in range(40):
        line_end = generator.choice(["\n", "\n", "\r\n", "\r"])
        lines = [",".join(generator.choices(fields, k=2)) for _ in range(generator.randint(20, 50))]
        data = (line_end.join(lines) + generator.choice([line_end, ""])).encode()
        if generator.random() < 0.6 and line_end != "\r":
            offset = generator.choice([generator.randrange(len(data)), len(data)])
            data = data[:offset] + generator.choice(noise) + data[offset:]
        expected, _ = run_copy(oracle.reference, options, data)
        actual, _ = run_copy(oracle.mpp, options, data)
        if isinstance(expected, tuple) and expected[0] == "22021":
            # The message quotes the following bytes, which may be in another chunk.
            expected, actual = expected[::2], actual[::2]
        assert actual == expected, data
        outcomes.add(type(expected))
    oracle.assert_same_result("SELECT * FROM t")
    assert outcomes == {str, tuple}


def make_rows(first_id, row_count):
    return "".join(f"{id},v{id}\n" for id in range(first_id, first_id + row_count)).encode()


@pytest.mark.parametrize("row_count", [2, 500])
@pytest.mark.parametrize(
    ("setup", "where"),
    [
        ("CREATE TABLE t (id int, v text)", ""),
        ("CREATE TABLE t (id int, v text)", "WHERE id >= 0"),
        ("CREATE TABLE t (id int, v text)", "WHERE random() < 2"),
        ("CREATE TABLE t (id int, v text) USING heap", ""),
        ("CREATE TABLE t (id int, v text) WITH (mpp.replicated)", ""),
        ("CREATE TABLE t (id int, v name)", ""),
        ("CREATE TEMP TABLE t (id int, v text); SET default_transaction_read_only = on", ""),
        (
            """CREATE TABLE t (id int, v text) PARTITION BY RANGE (id);
               CREATE TABLE p PARTITION OF t DEFAULT""",
            "",
        ),
    ],
)
def test_byte_order_mark_is_skipped(connection, setup, where, row_count):
    connection.execute(f"{SMALL_CHUNKS}; {setup}")
    data = b"\xef\xbb\xbfid,v\n" + make_rows(0, row_count)
    outcome = run_copy(connection, "FORMAT csv, HEADER match", data, where=where)
    assert outcome == (f"COPY {row_count}", [])
    connection.execute("SET default_transaction_read_only = off")


@pytest.mark.parametrize(
    "extra_column",
    [
        "d int DEFAULT 7",
        "d serial",
        "d int NOT NULL",
        "d int GENERATED ALWAYS AS (id * 2) STORED",
        "d int DEFAULT 1 CHECK (id <> 300 * d)",
        "d int CHECK (id > d AND v ~ '^v')",
        "d int CHECK (true) CHECK (false) NOT ENFORCED",
        "d int CHECK (100 / (id - 400) < 1000 AND tableoid > 0)",
        "d int CHECK (100 / (id - 400) < 1000)",
    ],
)
def test_defaults_and_constraints(oracle, extra_column):
    oracle.execute(f"CREATE TABLE t (id int PRIMARY KEY, x int, {extra_column}, v text)")
    oracle.execute(f"ALTER TABLE t DROP COLUMN x; {SMALL_CHUNKS}")
    assert_same_copy(oracle, "FORMAT csv", make_rows(0, 500), "(id, v)")


def test_first_bad_line_is_reported(oracle):
    oracle.execute(f"CREATE TABLE t (id int, v text NOT NULL); {SMALL_CHUNKS}")
    data = make_rows(0, 700) + b"700,\n" + make_rows(701, 9) + b"x,y\n" + make_rows(711, 300)
    assert assert_same_copy(oracle, "FORMAT csv", data)[2] == 'COPY t, line 701: "700,"'


def test_duplicate_key_rolls_back_to_savepoint(connection):
    connection.execute(f"CREATE TABLE t (id int PRIMARY KEY, v text); {SMALL_CHUNKS}")
    connection.execute("BEGIN")
    assert run_copy(connection, "FORMAT csv", make_rows(0, 300))[0] == "COPY 300"
    connection.execute("SAVEPOINT s")
    assert run_copy(connection, "FORMAT csv", make_rows(300, 300) + b"5,x\n")[0][0] == "23505"
    connection.execute("ROLLBACK TO s; COMMIT")
    assert connection.execute("SELECT count(*), max(id) FROM t").fetchall() == [(300, 299)]


@pytest.mark.parametrize(("ending", "expected"), [("ROLLBACK", "COPY 60000"), ("COMMIT", "23505")])
def test_copy_waits_for_undecided_key(start_cluster, ending, expected):
    cluster = start_cluster(2, {"mpp.write_buffer": "64kB"})
    holder, loader = cluster.connect(), cluster.connect()
    holder.execute("CREATE TABLE t (id int PRIMARY KEY, v text)")
    holder.execute("BEGIN; INSERT INTO t VALUES (100, 'held')")
    loader.execute("SET mpp.copy_chunk_size = '8kB'")
    data = "".join(f"{id},{'v' * 200}\n" for id in range(60000)).encode()
    outcomes = []
    thread = threading.Thread(target=lambda: outcomes.append(run_copy(loader, "FORMAT csv", data)))
    thread.start()
    wait_until(lambda: cluster.fetch_value("SELECT count(*) FROM pg_locks WHERE NOT granted"))
    holder.execute(ending)
    thread.join()
    assert expected in outcomes[0][0]
    assert cluster.fetch_value("SELECT count(*) FROM t") == (60000 if ending == "ROLLBACK" else 1)


def test_progress_is_reported(cluster, connection):
    connection.execute(f"CREATE TABLE t (id int, v text); {SMALL_CHUNKS}")
    query = f"""SELECT bytes_processed > 20000 AND tuples_processed > 1000
                FROM pg_stat_progress_copy WHERE pid = {connection.info.backend_pid}"""
    with connection.cursor().copy("COPY t FROM STDIN (FORMAT csv)") as copy:
        copy.write(make_rows(0, 10000))
        wait_until(lambda: cluster.execute(query) == [(True,)])


def copy_on_nodes(connection, source, options="FORMAT csv"):
    kind, _, text = source.partition(" ")
    prefix = "PROGRAM" if kind == "program" else ""
    literal = psycopg.sql.quote(text, connection)
    return connection.execute(f"COPY t FROM {prefix} {literal} ({options}, ON_NODES)").rowcount


@pytest.mark.parametrize("placement", ["mpp.distributed_by = 'id'", "mpp.replicated"])
def test_files_on_nodes(cluster, connection, placement):
    connection.execute(f"CREATE TABLE t (id int, v text) WITH ({placement}); {SMALL_CHUNKS}")
    contents = [
        b"\xef\xbb\xbfid,v\r\n" + make_rows(0, 100).replace(b"\n", b"\r\n"),
        b"id,v\n" + make_rows(100, 100).rstrip(),
        b"",
    ]
    for index, node in enumerate(cluster.data_nodes):
        (node.data_directory / f"part{index}.csv").write_bytes(contents[index])
    source = "file part{node_index}.csv"
    assert copy_on_nodes(connection, source, "FORMAT csv, HEADER match") == 200
    assert connection.execute("SELECT * FROM t ORDER BY id").fetchall() == [
        (id, f"v{id}") for id in range(200)
    ]
    (cluster.data_nodes[2].data_directory / "part2.csv").write_bytes(contents[1] + b"\nx,y\n")
    with pytest.raises(psycopg.errors.InvalidTextRepresentation) as error:
        copy_on_nodes(connection, source, "FORMAT csv, HEADER")
    assert error.value.diag.context == (
        'COPY t, line 102, column id: "x"\ninput of data node "data2"'
    )


@pytest.mark.parametrize(
    ("source", "message"),
    [
        ("file missing{node_index}", 'could not open file "missing." on data node'),
        ("file same.csv", "needs {node_index}"),
        ("program seq 1000; exit {node_index}", "failed on data node"),
        ("program seq 9; test {node_index} != 1 || printf '\"'", "unterminated CSV quoted field"),
    ],
)
def test_bad_input_on_nodes_loads_nothing(connection, source, message):
    connection.execute("CREATE TABLE t (id int)")
    with pytest.raises(psycopg.Error, match=message):
        copy_on_nodes(connection, source)
    assert copy_on_nodes(connection, "program seq {node_index} {node_count} 2999") == 3000
    assert (
        connection.execute("SELECT count(*), count(DISTINCT id) FROM t").fetchone() == (3000,) * 2
    )


def test_cancel_kills_programs(cluster, connection):
    connection.execute("CREATE TABLE t (id int)")
    paths = [node.data_directory / f"pid{index}" for index, node in enumerate(cluster.data_nodes)]

    def cancel_when_started():
        wait_until(lambda: all(path.exists() and path.read_text() for path in paths))
        connection.cancel()

    thread = threading.Thread(target=cancel_when_started)
    thread.start()
    with pytest.raises(psycopg.errors.QueryCanceled):
        copy_on_nodes(connection, "program echo $$ > pid{node_index}; exec sleep 600")
    thread.join()
    wait_until(lambda: not any(is_process_alive(int(path.read_text())) for path in paths))


def test_privileges_are_required(connection):
    connection.execute("CREATE TABLE t (id int, v text)")
    with connection.transaction(force_rollback=True):
        ((schema,),) = connection.execute("SELECT current_schema()")
        connection.execute(f"CREATE ROLE loader; GRANT USAGE ON SCHEMA {schema} TO loader")
        connection.execute("GRANT INSERT (id) ON t TO loader; SET ROLE loader")
        for source in ("file part{node_index}", "program true {node_index}"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege), connection.transaction():
                copy_on_nodes(connection, source)
        assert run_copy(connection, "FORMAT csv", b"1\n", "(id)")[0] == "COPY 1"
        assert run_copy(connection, "FORMAT csv", b"1,x\n")[0][0] == "42501"


@pytest.mark.parametrize("action", ["crash", "error"])
def test_node_failure_loads_nothing(start_cluster, action):
    cluster = start_cluster(2, {"mpp.write_buffer": "64kB"})
    connection = cluster.connect()
    connection.execute("CREATE TABLE t (id int PRIMARY KEY)")
    source = "program seq {node_index} {node_count} 999999"
    cluster.data_nodes[1].arm_fault("segment_file_written", action)
    with pytest.raises(psycopg.Error, match="data1"):
        copy_on_nodes(connection, source)
    cluster.wait_until_available()
    assert cluster.fetch_value("SELECT count(*) FROM t") == 0
    row_count = wait_until(
        lambda: copy_on_nodes(connection, source), ignored_errors=(psycopg.OperationalError,)
    )
    assert row_count == cluster.fetch_value("SELECT count(DISTINCT id) FROM t") == 1000000


def test_copy_on_nodes_names_a_stopped_node(start_cluster):
    cluster = start_cluster(2, {"mpp.failover_delay": "100ms"}, has_mirrors=True)
    connection = cluster.connect()
    connection.execute("CREATE TABLE t (id int)")
    cluster.data_nodes[1].kill()
    wait_until(lambda: cluster.execute("SELECT 1 FROM mpp.nodes WHERE state = 'down'"))
    with pytest.raises(
        psycopg.OperationalError, match=r"(?s)data1.*ON_NODES needs every data node"
    ):
        copy_on_nodes(connection, "program echo {node_index}")


def test_enums_and_domains_equal_postgres(oracle):
    oracle.execute(f"""
        CREATE TYPE mood AS ENUM ('sad', 'ok', 'happy', '');
        CREATE DOMAIN good_mood AS mood CHECK (VALUE <> 'sad');
        CREATE DOMAIN price AS numeric(4, 1) NOT NULL CHECK (VALUE > 0);
        CREATE DOMAIN low_price AS price CHECK (VALUE < 10);
        CREATE DOMAIN code AS varchar(3) CHECK (VALUE ~ '^[a-z]');
        CREATE DOMAIN pair AS int[] CHECK (cardinality(VALUE) = 2);
        CREATE TABLE t (a mood, b good_mood, c low_price, d code, e pair);
        {SMALL_CHUNKS}""")
    valid_lines = 'sad,ok,1.25,abc,"{1,2}"\n"",,2e0,,\n,happy,3,x   ,\n' * 20
    assert assert_same_copy(oracle, "FORMAT csv", valid_lines) == "COPY 60"
    bad_lines = ["OK,,1,,", ",sad,1,,", ",,,,", ",,0.04,,", ",,10,,", ",,1,1,", ",,1,abcd,"]
    for line in [*bad_lines, ",,1,,{1}"]:
        data = f"{valid_lines}{line}\n{valid_lines}"
        expected = run_copy(oracle.reference, "FORMAT csv", data)
        assert "line 61" in expected[0][2]
        assert run_copy(oracle.mpp, "FORMAT csv", data) == expected
        assert assert_same_copy(oracle, "FORMAT csv, ON_ERROR ignore", data) == "COPY 120"

    oracle.execute("BEGIN; ALTER TYPE mood ADD VALUE 'new'")
    outcome, _ = run_copy(oracle.mpp, "FORMAT csv", f"{valid_lines}new,,1,,\n")
    assert outcome[0] == "55P04"
    oracle.execute("ROLLBACK")

    # A volatile constraint runs on the coordinator, once per line.
    oracle.mpp.execute("""
        CREATE SEQUENCE host_lines;
        CREATE FUNCTION count_line(int) RETURNS bool LANGUAGE sql
            RETURN nextval('host_lines') > 0;
        CREATE DOMAIN counted AS int CHECK (count_line(VALUE));
        ALTER TABLE t ADD f counted""")
    oracle.mpp.execute("TRUNCATE t; ALTER SEQUENCE host_lines RESTART")
    assert run_copy(oracle.mpp, "FORMAT csv", "ok,,1,,,1\n" * 50)[0] == "COPY 50"
    assert oracle.mpp.execute("SELECT last_value FROM host_lines").fetchone() == (50,)


@pytest.mark.parametrize(
    "definition",
    [
        "d serial PRIMARY KEY",
        "d smallserial",
        "d bigint GENERATED ALWAYS AS IDENTITY (START 5000 INCREMENT -3 MAXVALUE 5000)",
        "d int GENERATED BY DEFAULT AS IDENTITY (CACHE 7)",
        "d int GENERATED ALWAYS AS IDENTITY (MAXVALUE 100 CYCLE)",
        "d text DEFAULT 'n' || nextval('s'), e int DEFAULT nextval('s') NOT NULL",
    ],
)
@pytest.mark.parametrize("chunk_size", [64, 2048])
def test_sequence_values_follow_input_order(oracle, definition, chunk_size):
    oracle.execute(f"CREATE SEQUENCE s; CREATE TABLE t (id int, {definition}, v text)")
    oracle.execute(f"SET mpp.copy_chunk_size = {chunk_size}")
    # The coordinator loads the line with an escape, and skips the next without using a value.
    data = make_rows(0, 400) + b"400,\\101\nx,y\n" + make_rows(401, 400)
    options = "DELIMITER ',', ON_ERROR ignore"
    assert assert_same_copy(oracle, options, data, "(id, v)") == "COPY 801"
    assert assert_same_copy(oracle, options, data, "(id, v)", "WHERE id % 3 = 0") == "COPY 267"
    oracle.assert_same_result("SELECT lastval()")
    oracle.execute("INSERT INTO t (id) VALUES (-1)")
    oracle.assert_same_result("SELECT * FROM t WHERE id = -1")


@pytest.mark.parametrize(
    ("definition", "sqlstate"),
    [
        ("d int GENERATED ALWAYS AS IDENTITY (MAXVALUE 700)", "2200H"),
        ("d int2 DEFAULT nextval('s')", "22003"),
        ("d serial CHECK (d < 700)", "23514"),
        ("d int NOT NULL DEFAULT nullif(nextval('s'), 32500)", "23502"),
    ],
)
def test_failing_default_loads_nothing(oracle, definition, sqlstate):
    oracle.execute(f"CREATE SEQUENCE s START 32000; CREATE TABLE t (id int, v text, {definition})")
    oracle.execute("SET mpp.copy_chunk_size = '1kB'")
    expected, actual = (
        run_copy(each, "FORMAT csv", make_rows(0, 1000), "(id, v)")[0][:2]
        for each in (oracle.reference, oracle.mpp)
    )
    assert actual == expected
    assert actual[0] == sqlstate
    oracle.assert_same_result("SELECT * FROM t")


def test_default_that_reads_the_table_sees_earlier_rows(oracle):
    oracle.execute(f"""
        CREATE TABLE t (id int, v text, d bigint);
        CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t';
        ALTER TABLE t ALTER d SET DEFAULT count_rows(); {SMALL_CHUNKS}""")
    assert assert_same_copy(oracle, "FORMAT csv", make_rows(0, 50), "(id, v)") == "COPY 50"


def test_concurrent_loads_get_distinct_durable_sequence_values(start_cluster):
    cluster = start_cluster(2)
    cluster.execute("CREATE TABLE t (id int, d serial PRIMARY KEY)")
    cluster.execute("CHECKPOINT")
    source = "PROGRAM 'seq {node_index} {node_count} 99999' (ON_NODES)"
    threads = [
        threading.Thread(target=cluster.execute, args=(f"COPY t (id) FROM {source}",))
        for _ in range(3)
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    cluster.coordinator.kill()
    cluster.start(cluster.coordinator)
    cluster.wait_until_available()
    assert cluster.execute("SELECT count(DISTINCT d), max(d) FROM t") == [(300000, 300000)]
    assert cluster.fetch_value("SELECT nextval('t_d_seq')") > 300000


@pytest.mark.parametrize(
    "condition",
    [
        "id % 2 = 0 AND v ~ '1$'",
        "v IS NOT NULL",
        "false",
        "true",
        "NULL",
        "d = 7",
        "100 / (id - 400) > 0",
        "t IS NOT NULL",
        "tableoid > 0 AND now() > '2000-01-01'",
        "id IN (SELECT 1)",
        "missing",
    ],
)
def test_where_clause_equals_postgres(oracle, condition):
    oracle.execute(f"CREATE TABLE t (id int, v text NOT NULL, d int DEFAULT 7); {SMALL_CHUNKS}")
    data = make_rows(0, 500)
    for extra_line in [b"", b"501,\n", b"x,y\n"]:
        assert_same_copy(oracle, "FORMAT csv", data + extra_line, "(id, v)", f"WHERE {condition}")


def test_replicated_table_has_equal_copies(cluster, connection):
    connection.execute(f"""
        CREATE TABLE t (id int PRIMARY KEY, v text, d serial) WITH (mpp.replicated);
        CREATE TABLE facts AS SELECT generate_series(0, 999) AS id; {SMALL_CHUNKS}""")
    assert run_copy(connection, "FORMAT csv", make_rows(0, 1000), "(id, v)")[0] == "COPY 1000"
    assert run_copy(connection, "FORMAT csv", make_rows(999, 99), "(id, v)")[0][0] == "23505"
    connection.execute("DELETE FROM t WHERE id % 2 = 0")
    query = "SELECT count(*), sum(d) FROM facts JOIN t USING (id)"
    assert connection.execute(query).fetchone() == (500, sum(range(2, 1001, 2)))


def encode_tuples(rows):
    def encode_value(value):
        return b"\xff" * 4 if value is None else len(value).to_bytes(4) + value

    return b"".join(len(row).to_bytes(2) + b"".join(map(encode_value, row)) for row in rows)


def export_binary_values(connection, type_name):
    """Returns the valid VALUES of the type, in the binary form of its type without a modifier."""
    base_name = type_name.partition("(")[0].replace("char", "text").replace("vartext", "text")
    fields = []
    for value in VALUES[type_name]:
        with contextlib.suppress(psycopg.DataError):
            cursor = connection.execute(f"SELECT %s::text::{base_name}", [value], binary=True)
            fields.append(cursor.pgresult.get_value(0, 0))
    return fields


@pytest.mark.parametrize("type_name", [name for name in VALUES if not name.endswith("[]")])
def test_binary_values_equal_postgres(oracle, type_name):
    generator = random.Random(type_name)
    oracle.execute(f"CREATE TABLE t (id int, v {type_name}); {SMALL_CHUNKS}")
    values = export_binary_values(oracle.reference, type_name)
    for value in generator.choices(values, k=10):
        damaged_value = bytearray(value)
        damaged_value[generator.randrange(len(value))] = generator.choice([0, 1, 0x40, 0x7F, 0xFF])
        values.append(bytes(damaged_value))
    padding = [(index.to_bytes(4), None) for index in range(8)]
    for value in [*values, b"", values[0] + b"0"]:
        data = BINARY_HEADER + encode_tuples([*padding, (None, value), *padding]) + b"\xff\xff"
        assert run_copy(oracle.mpp, "FORMAT binary", data) == run_copy(
            oracle.reference, "FORMAT binary", data
        ), value
    oracle.assert_same_result("SELECT t::text FROM t")


def test_damaged_binary_input_equals_postgres(oracle):
    generator = random.Random(0)
    oracle.execute(f"CREATE TABLE t (id int, v text, d serial); {SMALL_CHUNKS}")
    rows = encode_tuples((index.to_bytes(4), b"v" * (index % 9)) for index in range(30))
    valid_data = BINARY_HEADER[:-1] + b"\x02ab" + rows + b"\xff\xff"
    inputs = [valid_data + b"x", *(valid_data[: len(valid_data) - cut] for cut in range(20))]
    for _ in range(60):
        data = bytearray(valid_data)
        data[generator.randrange(len(data))] = generator.choice([0, 1, 0x7F, 0xFF])
        inputs.append(bytes(data))
    for data in inputs:
        expected = run_copy(oracle.reference, "FORMAT binary", data, "(id, v)")
        assert run_copy(oracle.mpp, "FORMAT binary", data, "(id, v)") == expected, data
    oracle.assert_same_result("SELECT * FROM t")


def test_binary_files_on_nodes(cluster, connection):
    connection.execute(f"CREATE TABLE t (id int); {SMALL_CHUNKS}")
    rows = encode_tuples([index.to_bytes(4)] for index in range(100))
    paths = [node.data_directory / f"bin{index}" for index, node in enumerate(cluster.data_nodes)]
    for path, data in zip(
        paths, [BINARY_HEADER + rows, BINARY_HEADER + rows + b"\xff\xff", b""], strict=True
    ):
        path.write_bytes(data)
    statement = "COPY t FROM 'bin{node_index}' (FORMAT binary, ON_NODES) WHERE id < 90"
    assert connection.execute(statement).rowcount == 180
    for data, message in [(rows, "signature"), (BINARY_HEADER + rows[:-1], "unexpected EOF")]:
        paths[2].write_bytes(data)
        with pytest.raises(psycopg.errors.BadCopyFileFormat, match=message):
            connection.execute(statement)
    assert connection.execute("SELECT count(*), max(id) FROM t").fetchone() == (180, 89)


@pytest.mark.parametrize(
    ("definition", "options", "where"),
    [
        ("(id int, v text, d serial)", "FORMAT csv", ""),
        ("(id int, v text, d uuid DEFAULT gen_random_uuid() PRIMARY KEY)", "FORMAT csv", ""),
        ("(id int, v text)", "FORMAT csv", "WHERE id >= 0"),
        ("(id int, v text) WITH (mpp.replicated)", "FORMAT csv", ""),
        ("(id int, v jsonb)", "FORMAT binary", ""),
    ],
)
def test_data_nodes_parse_the_input(connection, definition, options, where):
    connection.execute(f"CREATE TABLE t {definition}; {SMALL_CHUNKS}")
    connection.execute("SET client_min_messages = debug1")
    tuples = encode_tuples((index.to_bytes(4), b"\x01[]") for index in range(100))
    is_binary = options == "FORMAT binary"
    data = BINARY_HEADER + tuples if is_binary else make_rows(0, 100)
    outcome, notices = run_copy(connection, options, data, "(id, v)", where)
    assert outcome == "COPY 100"
    # The first line of text is the coordinator's.
    assert f"loaded {100 if is_binary else 99} rows parsed by the data nodes" in notices[-1]


def test_every_date_equals_postgres(oracle):
    oracle.execute("CREATE TABLE t (day date, original text); SET mpp.copy_chunk_size = '4kB'")
    years = [1, 4, 100, 400, 1600, 1900, 1999, 2000, 2023, 2024, 2100, 9999]
    days = [
        f"{y:04}-{m:02}-{d:02}" for y in years for m in range(14) for d in (0, 1, *range(28, 33))
    ]
    data = "".join(f"{day},{day}\n" for day in days)
    assert assert_same_copy(oracle, "FORMAT csv, ON_ERROR ignore", data) == "COPY 641"


@pytest.mark.parametrize("key", ["id", "d"])
def test_partitioned_table_with_a_sequence_equals_postgres(oracle, key):
    oracle.execute(f"""
        CREATE TABLE t (id int, v text NOT NULL, d serial) PARTITION BY RANGE ({key});
        CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (200);
        CREATE TABLE high PARTITION OF t FOR VALUES FROM (200) TO (5000); {SMALL_CHUNKS}""")
    data = make_rows(0, 500)
    assert assert_same_copy(oracle, "FORMAT csv", data, "(id, v)", "WHERE id % 5 > 0") == "COPY 400"
    assert assert_same_copy(oracle, "FORMAT csv", data + b"7,\n", "(id, v)")[0] == "23502"
    oracle.assert_same_result("TABLE low")
    oracle.mpp.execute("SET client_min_messages = debug1")
    _, notices = run_copy(oracle.mpp, "FORMAT csv", data, "(id, v)")
    assert "loaded 499 rows parsed by the data nodes" in notices[-1]


@pytest.mark.parametrize(
    "placement", ["", "WITH (mpp.distributed_by = 'id')", "WITH (mpp.replicated)"]
)
def test_inputs_of_a_few_chunks_are_loaded_completely(oracle, placement):
    oracle.execute(f"CREATE TABLE t (id int) {placement}; {SMALL_CHUNKS}")
    # A chunk has 8 lines, and the number of parsers changes at 3, 6 and 9 chunks.
    for line_count in (8, 9, 23, 24, 48, 71, 72, 73):
        data = "".join(f"{number:07}\n" for number in range(line_count))
        assert run_copy(oracle.mpp, "FORMAT text", data) == (f"COPY {line_count}", [])
        run_copy(oracle.reference, "FORMAT text", data)
    oracle.assert_same_result("TABLE t")
