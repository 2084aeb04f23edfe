"""Parquet as a lake has it: from any source, in Hive's directories, and with added columns."""

import datetime
from decimal import Decimal

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest


@pytest.mark.parametrize("row_count", [0, 3, 200_000])
def test_parquet_from_client_and_program(cluster, connection, directory, row_count):
    connection.execute("CREATE TABLE t (id bigint, note text)")
    path = directory / "f.parquet"
    table = pa.table({"id": range(row_count), "note": [f"\\.\n{n}" for n in range(row_count)]})
    pq.write_table(table, path, row_group_size=50_000)
    with connection.cursor().copy("COPY t FROM STDIN (FORMAT parquet)") as copy:
        copy.write(path.read_bytes())
    connection.execute(f"COPY t FROM PROGRAM 'cat {path}' (FORMAT parquet)")
    command = f"cat {path} # {{part_index}}"
    connection.execute(f"COPY t FROM PROGRAM '{command}' (FORMAT parquet, ON_NODES, PARTS 2)")
    (schema,) = connection.execute("SELECT current_schema").fetchone()
    cluster.run_psql(f"\\copy {schema}.t FROM '{path}' (FORMAT parquet)")
    query = "SELECT count(*), count(DISTINCT id) FROM t WHERE note = E'\\\\.\\n' || id"
    assert connection.execute(query).fetchone() == (5 * row_count, row_count)


def test_failures_of_a_parquet_stream(connection, directory):
    connection.execute("CREATE TABLE t (id bigint)")
    pq.write_table(pa.table({"id": range(100_000)}), directory / "f")
    for command, message in [
        (f"cat {directory}/f; exit 3", "exit code 3"),
        (f"head -c 99 {directory}/f", "could not read file"),
    ]:
        with pytest.raises(psycopg.Error, match=message):
            connection.execute(f"COPY t FROM PROGRAM '{command}' (FORMAT parquet)")
    with (
        pytest.raises(psycopg.Error, match='file "STDIN"'),
        connection.cursor().copy("COPY t FROM STDIN (FORMAT parquet)") as copy,
    ):
        copy.write(b"1,2\n")
    connection.execute("SET temp_file_limit = '200kB'")
    with pytest.raises(psycopg.Error, match="temp_file_limit"):
        connection.execute(f"COPY t FROM PROGRAM 'cat {directory}/f' (FORMAT parquet)")
    assert connection.execute("TABLE t").fetchall() == []


@pytest.mark.parametrize("chunk_size", ["16B", "256kB"])
def test_hive_directories_supply_columns(connection, directory, chunk_size):
    connection.execute(
        f"""CREATE TABLE t (id int, day date, region text);
        SET mpp.copy_chunk_size = '{chunk_size}'"""
    )
    day = datetime.date(2026, 12, 1)
    rows = [(1, day, "a/b=c d+é%"), (2, None, "x"), (3, day, None), (4, day, "x"), (5, day, "x")]
    with duckdb.connect() as writer:
        writer.execute('CREATE TABLE t (id int, "Day" date, region text)')
        writer.executemany("INSERT INTO t VALUES (?, ?, ?)", rows)
        writer.execute(f"COPY t TO '{directory}/t' (FORMAT parquet, PARTITION_BY (Day, region))")
    connection.execute(f"COPY t FROM '{directory}/t/**/*.parquet' (FORMAT parquet)")
    assert sorted(connection.execute("DELETE FROM t RETURNING *")) == rows
    connection.execute(f"COPY t (day) FROM '{directory}/t/**/*.parquet' (FORMAT parquet)")
    assert connection.execute("SELECT count(*), count(day) FROM t").fetchone() == (5, 4)


@pytest.mark.parametrize("chunk_size", ["16B", "256kB"])
def test_older_files_may_lack_a_column(connection, directory, chunk_size):
    connection.execute(
        f"CREATE TABLE t (id int, fee int); SET mpp.copy_chunk_size = '{chunk_size}'"
    )
    pq.write_table(pa.table({"id": [1]}), directory / "old")
    pq.write_table(pa.table({"fee": [5], "id": [2]}), directory / "new")
    with pytest.raises(psycopg.Error, match="ALLOW_MISSING_COLUMNS"):
        connection.execute(f"COPY t FROM '{directory}/*' (FORMAT parquet)")
    statement = f"COPY t FROM '{directory}/*' (FORMAT parquet, ALLOW_MISSING_COLUMNS)"
    connection.execute(statement)
    assert sorted(connection.execute("TABLE t")) == [(1, None), (2, 5)]
    pq.write_table(pa.table({"other": [1]}), directory / "unrelated")
    with pytest.raises(psycopg.Error, match="has none of the columns"):
        connection.execute(statement)


@pytest.mark.parametrize("chunk_size", ["16B", "256kB"])
def test_whole_number_is_exact_in_a_float_or_refused(connection, directory, chunk_size):
    connection.execute(f"SET mpp.copy_chunk_size = '{chunk_size}'")
    for type_name, value, is_exact in [
        ("real", 123456790, False),
        ("real", -123456790, False),
        ("real", 123456792, True),
        ("real", 10**11, False),
        ("real", 2**60, True),
        ("real", Decimal("123456790.00"), False),
        ("real", Decimal("0.1"), True),
        ("real", Decimal("8388607.5"), True),
        ("real", Decimal("1234567.125"), True),
        ("real", Decimal("1234567.13"), False),
        ("real", Decimal(10**50), False),
        ("real[]", [1, 123456790], False),
        ("float8", 1700000000001000000, False),
        ("float8", 2**60, True),
        ("float8", Decimal(10**23), False),
        ("float8", 0, True),
    ]:
        pq.write_table(pa.table({"v": [value]}), directory / "f")
        connection.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t (v {type_name})")
        statement = f"COPY t FROM '{directory}/f' (FORMAT parquet, ON_ERROR ignore)"
        if is_exact:
            connection.execute(statement)
            assert connection.execute(f"SELECT v = '{value}' FROM t").fetchall() == [(True,)]
        else:
            with pytest.raises(psycopg.errors.NumericValueOutOfRange):
                connection.execute(statement)
