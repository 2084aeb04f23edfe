"""A comparison with a very long array gives PostgreSQL's result in bounded memory."""

import pytest

from harness.memory import get_peak_memory_mb

LENGTH = 100_001


@pytest.mark.parametrize(
    ("operand", "element"),
    [
        ("n::smallint", "n::bigint * 3"),
        ("n::text", "(n * 3)::text"),
        ("n * 0.50", "n * 1.5"),
        ("n::text::char(6)", "(n * 3)::text::char(8)"),
        ("md5(n::text)::uuid", "md5((n * 3)::text)::uuid"),
        ("n::text::bytea", "(n * 3)::text::bytea"),
        ("n::float8", "n::float8 * 3"),
    ],
)
def test_long_list_matches_postgresql(oracle, operand, element):
    oracle.execute(f"""
        CREATE TABLE items AS SELECT n, {operand} AS value FROM generate_series(1, 20) n;
        INSERT INTO items VALUES (0, NULL)""")
    query = f"SELECT array_agg({element})::text, pg_typeof(array_agg({element}))::text"
    array, type_name = oracle.mpp.execute(f"{query} FROM generate_series(1, {LENGTH}) n").fetchone()
    for text in (array, array.replace("}", ",NULL}")):
        literal = f"'{text}'::{type_name.replace('character', 'bpchar')}"
        oracle.assert_same_result(
            f"SELECT n, value = ANY ({literal}), value <> ALL ({literal}) FROM items"
        )


@pytest.mark.needs_release_build
def test_array_parameter_memory(start_cluster):
    cluster = start_cluster(1)
    connection = cluster.connect()
    connection.execute("CREATE TABLE items AS SELECT generate_series(1, 90000) AS id")
    array = "{" + ",".join(map(str, range(0, 6_000_000, 3))) + "}"
    query = "SELECT count(*) FROM items WHERE id = ANY (%s::int[])"
    assert connection.execute(query, [array]).fetchone() == (30000,)
    assert get_peak_memory_mb(cluster.data_nodes[0]) < 400
