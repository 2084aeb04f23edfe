"""COPY TO with Parquet, JSON lines and compression."""

import gzip
import json

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

NATIVE_VALUES = """i::int8 - 9223372036854775807 a, (i % 100)::int2 b, nullif(i % 3, 0) = 1 c,
    (i / 4.0)::float4 d, i / 7::float8 e, (nullif(i % 5, 0) * -1.01)::numeric(9,2) f,
    (i * 1e25 - 1e27 + 0.001)::numeric(38,3) g, date '1969-01-01' + i h,
    timestamp '1969-12-31 23:59:59.000001' + i * interval '1 s' j, time '23:59:59.5' k,
    md5(i::text)::uuid l, nullif(repeat(E'é"\\\\\\n', i % 4), '') m, int4send(i) n"""
OTHER_VALUES = """i / 3.0 o, interval '1 mon 1 s' * i p, ARRAY['a"', NULL, i::text] q,
    jsonb_build_object('k', ARRAY[i]) r, 'x'::char(3) s, to_jsonb('t'::text) u, 'NaN'::float8 v,
    '-infinity'::date w, 'infinity'::timestamp x, timestamptz '2024-01-01 00:00+05' y"""


def create_table(connection, values, row_count, method="mpp"):
    connection.execute(
        f"""CREATE TABLE t USING {method} AS
        SELECT i AS id, {values} FROM generate_series(1, {row_count}) i"""
    )


@pytest.mark.parametrize(
    "source, method", [("t", "mpp"), ("t", "heap"), ("(SELECT * FROM t ORDER BY id)", "mpp")]
)
def test_other_readers_get_equal_values(connection, directory, source, method):
    create_table(connection, NATIVE_VALUES, 3000, method)
    path = directory / "f"
    assert connection.execute(f"COPY {source} TO '{path}' (FORMAT parquet)").rowcount == 3000
    expected_rows = connection.execute("SELECT * FROM t ORDER BY id").fetchall()
    table = pq.ParquetFile(path, page_checksum_verification=True).read()
    rows = [tuple(row.values()) for row in table.to_pylist()]
    assert (rows if "ORDER BY" in source else sorted(rows)) == expected_rows
    query = f"SELECT * FROM read_parquet('{path}') WHERE a < 0 AND id > 1000 ORDER BY id"
    assert duckdb.connect().execute(query).fetchall() == expected_rows[1000:]


@pytest.mark.parametrize("method", ["mpp", "heap"])
@pytest.mark.parametrize(
    "suffix, options",
    [
        ("parquet", "FORMAT parquet, COMPRESSION zstd"),
        ("jsonl", "FORMAT jsonl"),
        ("jsonl.zst", "FORMAT jsonl"),
        ("csv.gz", "FORMAT csv, HEADER"),
        ("gz", "FORMAT binary"),
    ],
)
def test_round_trip(connection, directory, suffix, options, method):
    create_table(connection, f"{NATIVE_VALUES}, {OTHER_VALUES}", 3000, method)
    connection.execute("CREATE TABLE loaded (LIKE t); SET timezone = 'Asia/Tokyo'")
    expected_rows = connection.execute("SELECT t::text FROM t ORDER BY id").fetchall()
    targets = [(f"f.{suffix}", "")]
    if method == "mpp" and "binary" not in options:
        targets.append((f"{{node_index}}.{suffix}", ", ON_NODES"))
    for name, option in targets:
        for source, row_count in [("t", 3000), ("(SELECT * FROM t WHERE id < 0)", 0)]:
            connection.execute("TRUNCATE loaded")
            export = f"COPY {source} TO '{directory}/{name}' ({options}{option})"
            assert connection.execute(export).rowcount == row_count
            load_options = options.replace(", COMPRESSION zstd", "")
            connection.execute(f"COPY loaded FROM '{directory}/{name}' ({load_options}{option})")
            rows = connection.execute("SELECT loaded::text FROM loaded ORDER BY id").fetchall()
            assert rows == expected_rows[:row_count]


def test_nodes_encode_many_row_groups(connection, directory):
    create_table(connection, "(i % 1000)::text AS name", 500000)
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    connection.execute("SET client_min_messages = debug1")
    with connection.cursor().copy("COPY t TO STDOUT (FORMAT parquet)") as copy:
        file = pq.ParquetFile(pa.BufferReader(b"".join(copy)))
    assert "the data nodes encode the rows of COPY" in notices
    assert file.num_row_groups > 3
    table = file.read().to_pydict()
    expected_rows = [(index, str(index % 1000)) for index in range(1, 500001)]
    assert sorted(zip(table["id"], table["name"], strict=True)) == expected_rows
    statement = f"COPY (SELECT id FROM t ORDER BY id) TO '{directory}/f' (HEADER, COMPRESSION gzip)"
    connection.execute(statement)
    lines = gzip.decompress((directory / "f").read_bytes()).decode().split()
    assert lines == ["id", *map(str, range(1, 500001))]


@pytest.mark.parametrize("method", ["mpp", "heap"])
def test_json_spelling(connection, method):
    values = """E'{\\n"a": 1}'::json AS "j""k", 1.50 n, true b, '-Infinity'::float8 f, 't' s,
        date '2024-02-01' d, ARRAY[1, NULL] a, NULL::int z"""
    create_table(connection, values, 1, method)
    connection.execute("SET datestyle = 'SQL, DMY'")
    with connection.cursor().copy("COPY t TO STDOUT (FORMAT jsonl)") as copy:
        (line,) = b"".join(copy).splitlines()
    assert json.loads(line, parse_float=str) == {
        **{"id": 1, 'j"k': {"a": 1}, "n": "1.50", "b": True, "f": "-Infinity", "s": "t"},
        **{"d": "2024-02-01", "a": [1, None], "z": None},
    }


@pytest.mark.parametrize(
    "statement, message",
    [
        ("t TO '{}' (FORMAT parquet)", 'column "n" has NaN'),
        ("(SELECT id, id FROM t) TO '{}' (FORMAT jsonl)", 'two columns named "id"'),
        ("(SELECT timestamp '294276-01-01') TO '{}' (FORMAT parquet)", "after the year"),
        ("t TO '{}' (COMPRESSION snappy)", "must be gzip, zstd or none"),
        ("t TO STDOUT (COMPRESSION gzip)", "requires a file"),
        ("t TO 'gs://bucket/f' (FORMAT parquet)", '"gs:/" is not supported'),
    ],
)
def test_refusals(connection, directory, statement, message):
    create_table(connection, "'NaN'::numeric(9,2) n", 1)
    with pytest.raises(psycopg.Error, match=message):
        connection.execute("COPY " + statement.format(directory / "f"))


def test_export_needs_the_file_privilege(connection, directory):
    create_table(connection, "1 n", 1)
    connection.execute("SET ROLE pg_read_all_data")
    for target in ("f.gz'", "f' (FORMAT parquet)"):
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="pg_write_server_files"):
            connection.execute(f"COPY t TO '{directory}/{target}")
    assert not list(directory.iterdir())


@pytest.mark.parametrize("method", ["mpp", "heap"])
@pytest.mark.parametrize("format_name", ["jsonl", "parquet"])
def test_arrays_load_back_unchanged(connection, directory, format_name, method):
    values = """'{{1,2},{3,4}}'::jsonb[] a, '{"null",1}'::jsonb[] b, '[0:1]={5,6}'::int[] c,
        '{"[1]",NULL,"\\"null\\""}'::jsonb[] d, ARRAY['\\x01ff'::bytea] e, '1 2'::int2vector f,
        '{{1},{2}}'::int[] g, '{}'::json[] h, '{"{1,2}","{3}"}'::numbers[] j"""
    connection.execute("CREATE DOMAIN numbers AS int[]")
    create_table(connection, values, 3, method)
    options = "FORMAT parquet, ARRAYS text" if format_name == "parquet" else "FORMAT jsonl"
    connection.execute(f"CREATE TABLE loaded (LIKE t); COPY t TO '{directory}/f' ({options})")
    connection.execute(f"COPY loaded FROM '{directory}/f' (FORMAT {format_name})")
    rows = connection.execute("SELECT loaded::text FROM loaded ORDER BY id").fetchall()
    assert rows == connection.execute("SELECT t::text FROM t ORDER BY id").fetchall()


@pytest.mark.parametrize("method", ["mpp", "heap"])
def test_each_json_line_is_one_message(connection, method):
    create_table(connection, "repeat('ü', CASE i WHEN 7 THEN 70000 ELSE 40 END) note", 3000, method)
    with connection.cursor().copy("COPY t TO STDOUT (FORMAT jsonl)") as copy:
        ids = [json.loads(bytes(message))["id"] for message in copy]
    assert sorted(ids) == list(range(1, 3001))
