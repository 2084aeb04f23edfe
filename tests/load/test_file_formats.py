"""COPY FROM with Parquet files, compressed files and globs."""

import gzip
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

TIMESTAMPS = [datetime(1969, 12, 31, 23, 59, 59, 999000), datetime(2024, 2, 29, 1, 2, 3)]
FAR_TIMESTAMPS = [datetime(1, 1, 1), datetime(9999, 12, 31, 23, 59, 59, 999999)]
COLUMNS = [
    ("int8", pa.int64(), [-(2**63), 2**63 - 1]),
    ("numeric", pa.uint64(), [0, 2**64 - 1]),
    ("bool", pa.bool_(), [True, False]),
    ("float8", pa.float64(), [0.1 + 0.2, float("-inf")]),
    ("float8", pa.float32(), [0.10000000149011612, 0.5]),
    ("numeric(9,2)", pa.decimal128(9, 2), [Decimal("-0.01"), Decimal("9999999.99")]),
    ("numeric(18,2)", pa.decimal128(18, 4), [Decimal("1.25"), Decimal("0")]),
    ("numeric", pa.decimal256(60, 20), [Decimal("-1e-20"), Decimal("9" * 40)]),
    ("date", pa.date32(), [date(1, 1, 1), date(2024, 2, 29)]),
    ("time", pa.time32("ms"), [time(0), time(23, 59, 59, 1000)]),
    ("timestamp", pa.timestamp("ms"), TIMESTAMPS),
    ("timestamp", pa.timestamp("ns"), TIMESTAMPS),
    ("timestamp", pa.timestamp("us"), FAR_TIMESTAMPS),
    ("timestamptz", pa.timestamp("us", "UTC"), [t.replace(tzinfo=UTC) for t in TIMESTAMPS]),
    ("text", pa.string(), ["\\N", "é\t\r\n\\."]),
    ("text", pa.dictionary(pa.int32(), pa.string()), ["", "b"]),
    ("bytea", pa.binary(), [b"\0\xff\\", b""]),
    ("text[]", pa.list_(pa.string()), [['a"\\,', None, "null", ""], []]),
    ("int[]", pa.list_(pa.list_(pa.int32())), [[[1, 2], [3, None]], []]),
    ("jsonb", pa.list_(pa.struct({"k": pa.string()})), [[{"k": 'a\n"'}, None], [{"k": None}]]),
]


def load_rows(connection, path, options="FORMAT parquet"):
    connection.execute(f"COPY t FROM '{path}' ({options})")
    return connection.execute("SELECT * FROM t ORDER BY 1").fetchall()


def get_load_error(connection, path, options="FORMAT parquet"):
    with pytest.raises(psycopg.Error) as error:
        load_rows(connection, path, options)
    assert connection.execute("SELECT count(*) FROM t").fetchone() == (0,)
    return str(error.value)


@pytest.mark.parametrize("chunk_size", ["16B", "256kB"])
@pytest.mark.parametrize(
    "options",
    [
        {},
        {"use_deprecated_int96_timestamps": True, "store_schema": False, "version": "1.0"},
        {"store_decimal_as_integer": True, "compression": "zstd", "data_page_version": "2.0"},
    ],
)
def test_values_from_pyarrow(connection, directory, options, chunk_size):
    columns = {f"C{i}": pa.array([*values, None], t) for i, (_, t, values) in enumerate(COLUMNS)}
    table = pa.table({"unused": [1, 2, 3]} | dict(reversed(columns.items())))
    pq.write_table(table, directory / "f", row_group_size=2, **options)
    definitions = ", ".join(f"c{index} {column[0]}" for index, column in enumerate(COLUMNS))
    connection.execute(f"CREATE TABLE t ({definitions})")
    connection.execute(f"SET mpp.copy_chunk_size = '{chunk_size}'; SET timezone = 'Asia/Tokyo'")
    connection.execute("SET array_nulls = off")
    expected_rows = list(zip(*([*values, None] for _, _, values in COLUMNS), strict=True))
    assert load_rows(connection, directory / "f") == expected_rows


@pytest.mark.parametrize("version", ["V1", "V2"])
def test_values_from_duckdb(connection, directory, version):
    values = """-12.34::decimal(4,2) a, 1234567890123456789.01::decimal(30,2) b, 'infinity'::date c,
        '-infinity'::timestamp d, 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid e,
        date '0001-01-01' - 400 f, ARRAY[1.5, NULL] g"""
    duckdb.connect().execute(
        f"""COPY (SELECT {values}, MAP {{1: 'x'}} h, '{{"a": 1}}'::json i)
        TO '{directory}/f' (FORMAT parquet, PARQUET_VERSION {version})"""
    )
    query = f"""SELECT {values}, '{{"1": "x"}}'::jsonb h, '{{"a": 1}}'::jsonb i"""
    connection.execute(f"CREATE TABLE t AS {query}")
    connection.execute(f"COPY t FROM '{directory}/f' (FORMAT parquet)")
    first_row, second_row = connection.execute("SELECT t::text FROM t").fetchall()
    assert first_row == second_row


def test_duration_needs_its_unit(connection, directory):
    connection.execute("CREATE TABLE t (duration interval)")
    durations = [timedelta(microseconds=-1), timedelta(days=3)]
    pq.write_table(pa.table({"duration": durations}), directory / "f", store_schema=False)
    assert "has no unit" in get_load_error(connection, directory / "f")
    pq.write_table(pa.table({"duration": durations}), directory / "f")
    assert load_rows(connection, directory / "f") == [(value,) for value in durations]


def test_parquet_glob_and_errors(connection, directory):
    connection.execute("CREATE TABLE t (id int)")
    for day in range(5):
        path = directory / f"day={day}" / "f.parquet"
        path.parent.mkdir()
        pq.write_table(pa.table({"id": range(day * 30000, (day + 1) * 30000)}), path)
    pattern = directory / "day=*/*.parquet"
    assert load_rows(connection, pattern) == [(index,) for index in range(150000)]
    connection.execute("TRUNCATE t")
    for columns, expected_text in [
        ({"id": [1, 2**40]}, f'file "{path}", row 2'),
        ({"id": [Decimal("1.0"), Decimal("1.5")]}, f'file "{path}", row 2, column "id"'),
        ({"key": [1]}, f'file "{path}" has no column "id"'),
        ({"Id": [1], "ID": [1]}, 'has 2 columns named "id"'),
    ]:
        pq.write_table(pa.table(columns), path)
        assert expected_text in get_load_error(connection, pattern)
    pq.write_table(pa.table({"id": range(1000)}), path, write_page_checksum=True)
    content = path.read_bytes()
    for damaged_content in (content[:-9], b"", content[:500] + b"damage" + content[506:]):
        path.write_bytes(damaged_content)
        assert f'could not read file "{path}"' in get_load_error(connection, pattern)
    assert "no file matches" in get_load_error(connection, directory / "*.csv")
    assert "not a regular file" in get_load_error(connection, directory / "*")
    assert '"header" with FORMAT' in get_load_error(connection, path, "FORMAT parquet, HEADER")
    assert '"gs:/" is not supported' in get_load_error(connection, "gs://bucket/f")


def test_csv_files_with_different_conventions(connection, directory):
    connection.execute("CREATE TABLE t (id int, name text)")
    (directory / "0.csv").write_bytes(b"")
    (directory / "1.csv").write_bytes(b'\xef\xbb\xbfid,name\r\n1,"a\r\nb"')
    (directory / "2.csv.gz").write_bytes(gzip.compress(b"id,name\n2,") + gzip.compress(b"c\n"))
    (directory / "3.csv.zst").write_bytes(pa.compress(b"id,name\r3,d\r", "zstd", asbytes=True))
    arguments = (connection, directory / "*", "FORMAT csv, HEADER")
    assert load_rows(*arguments) == [(1, "a\r\nb"), (2, "c"), (3, "d")]
    connection.execute("TRUNCATE t")
    path = directory / "2.csv.gz"
    for content, expected_text in [
        (gzip.compress(b"id,name\n2,c\nx,c\n"), f'file "{path}", line 3'),
        (gzip.compress(b'id,name\n2,"c\n'), f'line 2 of file "{path}" has an unterminated'),
        (gzip.compress(b"name,id\n2,3\n"), f'the header of file "{path}" differs'),
        (gzip.compress(b"id,name\n2,c\n")[:-3], f'could not read file "{path}"'),
        (b"", f'could not read file "{path}"'),
    ]:
        path.write_bytes(content)
        assert expected_text in get_load_error(*arguments)


@pytest.mark.parametrize("codec", ["gzip", "zstd"])
@pytest.mark.parametrize("format_name", ["text", "binary"])
def test_compression_option(connection, directory, codec, format_name):
    connection.execute("CREATE TABLE t (id int)")
    statement = f"COPY (SELECT generate_series(1, 50000)) TO STDOUT (FORMAT {format_name})"
    with connection.cursor().copy(statement) as copy:
        content = pa.compress(b"".join(copy), codec, asbytes=True)
    (directory / "a").write_bytes(content)
    (directory / "b").write_bytes(content[:-1])
    arguments = (connection, directory / "?", f"FORMAT {format_name}, COMPRESSION {codec}")
    assert "could not read file" in get_load_error(*arguments)
    (directory / "b").write_bytes(content)
    assert load_rows(*arguments) == [(index // 2,) for index in range(2, 100002)]


def test_existing_name_is_no_glob(connection, directory):
    connection.execute("CREATE TABLE t (name text)")
    pq.write_table(pa.table({"name": ["\ufeffliteral"]}), directory / "[a]")
    pq.write_table(pa.table({"name": ["match"]}), directory / "a")
    assert load_rows(connection, directory / "[a]") == [("\ufeffliteral",)]


def test_glob_needs_the_file_privilege(connection, directory):
    connection.execute("CREATE TABLE t (id int)")
    connection.execute("SET ROLE pg_write_all_data")
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="pg_read_server_files"):
        load_rows(connection, directory / "*")


def test_client_only_encoding_is_refused(connection, directory):
    connection.execute("CREATE TABLE t (name text)")
    (directory / "f").write_bytes("表".encode("sjis"))
    assert "the encoding SJIS" in get_load_error(connection, directory / "*", "ENCODING sjis")


def test_files_on_the_nodes(connection, directory):
    connection.execute("CREATE TABLE t (id int)")
    for index in range(3):
        ids = pa.array(range(index * 10000), pa.int32())
        pq.write_table(pa.table({"id": ids}), directory / str(index), row_group_size=3000)
        (directory / f"{index}.gz").write_bytes(gzip.compress(b"-1\n" * index))
    load_rows(connection, directory / "{node_index}", "FORMAT parquet, ON_NODES")
    rows = load_rows(connection, directory / "{node_index}.gz", "ON_NODES")
    assert [row[0] for row in rows] == sorted([-1, -1, -1, *range(10000), *range(20000)])


def test_expansion_is_limited(start_cluster, directory):
    connection = start_cluster(1, {"mpp.memory_limit": "128MB"}).connect()
    connection.execute("CREATE TABLE t (name text)")
    (directory / "f.gz").write_bytes(gzip.compress(b"a" * 2**20) * 2000)
    assert "longer than 67108864 bytes" in get_load_error(
        connection, directory / "f.gz", "FORMAT text"
    )
    pq.write_table(pa.table({"name": ["a" * 2**27]}), directory / "f", compression="zstd")
    for chunk_size in ("16B", "1MB"):
        connection.execute(f"SET mpp.copy_chunk_size = '{chunk_size}'")
        assert "needs more than 67108864 bytes" in get_load_error(connection, directory / "f")


def test_session_loads_arrow_on_demand(connection, directory):
    query = "SELECT pg_read_file('/proc/self/maps') LIKE '%libarrow%'"
    connection.execute("CREATE TABLE t (id int)")
    (directory / "f").write_text("1\n")
    load_rows(connection, directory / "*", "FORMAT csv")
    assert connection.execute(query).fetchone() == (False,)
    pq.write_table(pa.table({"id": [1]}), directory / "f")
    load_rows(connection, directory / "f")
    assert connection.execute(query).fetchone() == (True,)
