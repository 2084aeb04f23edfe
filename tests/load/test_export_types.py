"""Parquet exports have decimals for computed numbers, and lists for arrays."""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest


def export_query(connection, path, query, options=""):
    connection.execute(f"COPY ({query}) TO '{path}' (FORMAT parquet{options})")
    return pq.read_table(path)


@pytest.mark.parametrize("method", ["mpp", "heap"])
def test_computed_numbers_are_decimals(connection, directory, method):
    connection.execute(
        f"""CREATE TABLE t USING {method} AS SELECT id::bigint, (id * -1.01)::numeric(14,2) charge,
            0.075::numeric(4,3) AS rate, id / 3.0 AS plain FROM generate_series(1, 1000) id;
        CREATE VIEW totals AS SELECT id % 2 AS odd, sum(charge) AS total FROM t GROUP BY 1"""
    )
    for query, scale in [
        ("SELECT sum(charge) FROM t", 2),
        ("SELECT sum(id) FROM t", 0),
        ("SELECT round(avg(charge), 4) FROM t", 4),
        ("SELECT round(sum(charge), -1) FROM t", 0),
        ("SELECT sum(charge * (1 + rate)) - 1 FROM t", 5),
        ("SELECT coalesce(sum(CASE WHEN id > 5 THEN -charge ELSE 0.001 END), 0) FROM t", 3),
        ("SELECT sum(charge) OVER (ORDER BY id) FROM t", 2),
        ("SELECT charge * 2 FROM t GROUP BY 1", 2),
        ("SELECT max(total) FROM totals JOIN t ON odd = id", 2),
        ("WITH c AS (TABLE totals) SELECT (SELECT sum(total) FROM c)", 2),
        ("SELECT total FROM totals UNION ALL SELECT rate FROM t UNION ALL SELECT 1", 3),
        ("SELECT avg(charge) FROM t", None),
        ("SELECT sum(plain) FROM t", None),
        ("SELECT total FROM totals UNION ALL SELECT plain FROM t", None),
    ]:
        column = export_query(connection, directory / "f", query).column(0)
        assert column.type == (pa.string() if scale is None else pa.decimal128(38, scale)), query
        expected = [value for (value,) in connection.execute(query)]
        expected = [str(value) for value in expected] if scale is None else expected
        assert sorted(column.to_pylist()) == sorted(expected), query
    for value in ("round(1e37 * id, 2)", "round(1e40 * id, 2)", "round('NaN' * plain, 2)"):
        with pytest.raises(psycopg.errors.NumericValueOutOfRange, match="Cast the column"):
            export_query(connection, directory / "f", f"SELECT {value} FROM t WHERE id = 1")


@pytest.mark.parametrize("method", ["mpp", "heap"])
def test_arrays_are_lists(connection, directory, method):
    elements = [
        "n % 2 = 0",
        "-n::int2",
        "n",
        "n * 10000000000",
        "(n / 4.0)::real",
        "n / 7::float8",
        "((n - 5) * 10000.0001 ^ (n % 4 - 1))::numeric(30,9)",
        "(n / 1000.0)::numeric(9,3)",
        "date '1969-12-30' + n",
        "time '01:00' + n * interval '1 us'",
        "timestamp '2026-01-01' + n * interval '1 s'",
        "timestamptz '2026-01-01' + n * interval '1 s'",
        "md5(n::text)::uuid",
        "repeat('é\"', n * n)",
        "substr(int4send(n), n % 5)",
    ]
    columns = ", ".join(
        f"""CASE WHEN id > 0 THEN ARRAY(SELECT CASE WHEN n <> 9 THEN {element} END
            FROM generate_series(2, id % 14) n) END AS c{index}"""
        for index, element in enumerate(elements)
    )
    connection.execute(
        f"""CREATE TABLE t USING {method} AS SELECT id, {columns} FROM generate_series(0, 3000) id;
        ALTER TABLE t ALTER c6 TYPE numeric(30,9)[], ALTER c7 TYPE numeric(9,3)[];
        CREATE TABLE loaded (LIKE t)"""
    )
    table = export_query(connection, directory / "f", "TABLE t")
    assert all(pa.types.is_list(field.type) for field in list(table.schema)[1:])
    expected_rows = connection.execute("TABLE t ORDER BY id").fetchall()
    assert sorted(tuple(row.values()) for row in table.to_pylist()) == expected_rows
    connection.execute(f"COPY loaded FROM '{directory}/f' (FORMAT parquet)")
    assert connection.execute("TABLE loaded ORDER BY id").fetchall() == expected_rows


@pytest.mark.parametrize("text", ["{{1},{2}}", "[0:1]={1,2}"])
def test_irregular_array_needs_the_text_form(connection, directory, text):
    query = f"SELECT '{text}'::int[]"
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="ARRAYS text"):
        export_query(connection, directory / "f", query)
    assert export_query(connection, directory / "f", query, ", ARRAYS text")[0][0].as_py() == text
