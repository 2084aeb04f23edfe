"""Queries of Parquet files, with inferred columns."""

import datetime
import random
import re
from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest


@pytest.fixture
def files(connection, directory):
    """A call for 3 files of 4 row groups, whose rows the heap table `expected` has too."""
    for day in range(3):
        ids = range(400 * day, 400 * day + 400)
        columns = {
            "ID": ids,
            "amount": pa.array([Decimal(n - 600) / 4 for n in ids], pa.decimal128(9, 2)),
            "name": [f"n{n:04}" if n % 7 else None for n in ids],
            "at": [datetime.datetime(2026, 1, 1) + datetime.timedelta(hours=n) for n in ids],
            "ratio": [float("nan") if n % 100 == 50 else n / 2 for n in ids],
        }
        if day == 2:
            columns["fee"] = pa.array(ids, pa.int32())
        (directory / f"day=2026-12-0{day + 1}").mkdir()
        path = directory / f"day=2026-12-0{day + 1}" / "0.parquet"
        pq.write_table(pa.table(columns), path, row_group_size=100)
    connection.execute(
        f"""CREATE TABLE expected (id bigint, amount numeric(9,2), name text, at timestamp,
            ratio float8, fee int, day date) USING heap;
        COPY expected FROM '{directory}/*/*.parquet' (FORMAT parquet, ALLOW_MISSING_COLUMNS)"""
    )
    return f"read_parquet('{directory}/*/*.parquet')"


def fetch_texts(connection, query, parameters=None):
    return sorted(map(str, connection.execute(query, parameters)))


def test_queries_equal_those_of_a_table(connection, files):
    connection.execute("CREATE TABLE ids AS SELECT generate_series(1, 1000, 9) AS id")
    for query in [
        "SELECT * FROM {}",
        "SELECT count(*), count(fee) FROM {}",
        "SELECT fee FROM {}",
        "SELECT day, sum(amount) FROM {} WHERE name > 'n01' GROUP BY day ORDER BY day",
        "SELECT f.name, f::text FROM {} f JOIN ids ON ids.id = f.id",
        "SELECT id FROM ids WHERE id IN (SELECT fee FROM {})",
        "WITH c AS (SELECT * FROM {}) SELECT max(at) FROM c",
        "SELECT a.id FROM {0} a LEFT JOIN {0} b ON a.id = b.fee WHERE b.id IS NULL",
        "SELECT id FROM {} ORDER BY id DESC LIMIT 3",
        "SELECT id FROM {} LIMIT 3 OFFSET 150",
        "SELECT id FROM {} WHERE id % 100 = 0 LIMIT 3",
        "SELECT DISTINCT day FROM {} LIMIT 3",
    ]:
        actual = fetch_texts(connection, query.format(files))
        assert actual == fetch_texts(connection, query.format("expected")), query
    assert fetch_texts(connection, f"SELECT id FROM {files} WHERE id = %s", [5]) == ["(5,)"]


def test_statements_that_contain_a_query(connection, directory, files):
    connection.execute(
        f"""SELECT 1; CREATE TABLE created AS SELECT * FROM {files};
        CREATE VIEW lake AS SELECT * FROM {files};
        CREATE TABLE inserted (LIKE expected);
        INSERT INTO inserted SELECT id, amount, name, at, ratio, fee, day FROM {files};
        PREPARE lookup (int) AS SELECT name FROM {files} WHERE id = $1;
        COPY (SELECT sum(amount) FROM {files}) TO '{directory}/sum' (FORMAT parquet);
        DO $$DECLARE n int := 5; BEGIN
            SELECT count(*) INTO n FROM {files} WHERE id < n; ASSERT n = 5; END$$;
        EXPLAIN (VERBOSE) SELECT id FROM {files} WHERE id = 1"""
    )
    (definition,) = connection.execute("SELECT pg_get_viewdef('lake')").fetchone()
    for query in ("TABLE created", "TABLE lake", "TABLE inserted", definition):
        assert fetch_texts(connection, query) == fetch_texts(connection, "TABLE expected")
    assert connection.execute("EXECUTE lookup (5)").fetchall() == [("n0005",)]
    assert pq.read_table(directory / "sum")[0][0].as_py() == Decimal("-150.00")
    query = """SELECT attname, atttypid, atttypmod FROM pg_attribute
        WHERE attrelid = %s::regclass AND attnum > 0"""
    assert fetch_texts(connection, query, ["created"]) == fetch_texts(
        connection, query, ["expected"]
    )


def test_filters_skip_row_groups(connection, files):
    messages = []
    connection.add_notice_handler(lambda notice: messages.append(notice.message_primary))
    connection.execute("SET client_min_messages = debug1")
    for clause, expected_count in [
        ("WHERE id = 250", 1),
        ("WHERE 1000 <= id", 2),
        ("WHERE amount < -140 AND ratio > 1", 1),
        ("WHERE name = 'n0404'", 1),
        ("WHERE at >= '2026-02-19'", 1),
        ("WHERE day = '2026-12-02'", 4),
        ("WHERE ratio > 1000", 12),
        ("LIMIT 101", 2),
    ]:
        messages.clear()
        connection.execute(f"SELECT id FROM {files} {clause}")
        assert re.findall(r"read (\d+) row groups", str(messages)) == [str(expected_count)], clause


def test_random_filters(connection, files):
    generator = random.Random(1)
    for _ in range(150):
        number = generator.choice([0, 100, 400, 800, 1200]) + generator.choice([-1, 0, 1])
        column, value = generator.choice(
            [
                ("id", number),
                ("id", number + 0.5),
                ("fee", f"{number}::int8"),
                ("amount", (number - 600) / 4),
                ("name", f"'n{number:04}'"),
                ("at", f"timestamp '2026-01-01' + interval '{number} h'"),
                ("at", f"date '2026-01-01' + {number // 24}"),
                ("ratio", generator.choice([number, "'NaN'"])),
                ("day", f"date '2026-12-01' + {number // 400}"),
            ]
        )
        operands = generator.sample([column, str(value)], 2)
        condition = generator.choice([" < ", " <= ", " = ", " >= ", " > ", " <> "]).join(operands)
        query = f"SELECT count(*), sum(id) FROM {{}} WHERE {condition}"
        actual = fetch_texts(connection, query.format(files))
        assert actual == fetch_texts(connection, query.format("expected")), condition


def test_nested_values_from_a_store(connection, object_store, prefix):
    table = pa.table({"tags": [["a", None]], "point": [{"x": 1}], "grid": [[[1], [2, 3]]]})
    output = pa.BufferOutputStream()
    pq.write_table(table, output)
    object_store.write_object(f"{prefix}/zip=01234/n=7/f", output.getvalue().to_pybytes())
    rows = connection.execute(f"SELECT * FROM read_parquet('{prefix}/**')").fetchall()
    assert rows == [(["a", None], {"x": 1}, [[1], [2, 3]], "01234", 7)]


def test_refused_calls(connection, directory, files):
    scan = f"SELECT * FROM mpp.scan_parquet('{directory}/*/*.parquet')"
    assert len(connection.execute(f"{scan} AS (id int, day text)").fetchall()) == 1200
    for query, message in [
        (f"SELECT {files}", "FROM clause"),
        (f"SELECT * FROM ROWS FROM ({files}, generate_series(1, 2))", "FROM clause"),
        ("SELECT * FROM read_parquet('a'::text::mpp.parquet_url)", "string literal"),
        (f"SELECT absent FROM {files}", "does not exist"),
        (f"{scan} AS (fee int)", "has no column"),
        (f"{scan} AS (amount int)", "does not fit"),
        (f"SET LOCAL ROLE pg_monitor; SELECT * FROM {files}", "permission denied"),
        (f"SET LOCAL ROLE pg_monitor; {scan} AS (id int)", "permission denied"),
    ]:
        with pytest.raises(psycopg.Error, match=message):
            connection.execute(query)
