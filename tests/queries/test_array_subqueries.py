"""ARRAY(subquery) and the bit aggregates run on the data nodes."""

import pytest


@pytest.fixture
def loaded_oracle(oracle):
    oracle.execute("""
        CREATE TABLE parents AS SELECT id FROM generate_series(1, 40) AS id;
        CREATE TABLE children AS
        SELECT id, nullif(id % 30, 4) AS parent_id, nullif('n' || id % 7, 'n2') AS name,
               nullif(hashint8extended(id, 1) | -4611686018427387001, 0) AS flags
        FROM generate_series(1, 200) AS id;
        ANALYZE parents, children""")
    return oracle


def assert_same_on_nodes(oracle, query):
    plan = [line for (line,) in oracle.mpp.execute(f"EXPLAIN {query}".encode())]
    assert "MppQuery" in plan[0] and "SubPlan" not in str(plan), query
    oracle.assert_same_result(query)


def test_array_subqueries(loaded_oracle):
    for subquery in [
        "SELECT name FROM children WHERE parent_id = parents.id ORDER BY id DESC",
        "SELECT id FROM children WHERE parent_id < parents.id ORDER BY name DESC, id LIMIT 3",
        "SELECT DISTINCT name FROM children WHERE parent_id = parents.id ORDER BY 1",
        "SELECT count(*) FROM children WHERE parent_id = parents.id GROUP BY name ORDER BY name",
        "SELECT id + parents.id FROM children ORDER BY flags, id OFFSET 190",
        "SELECT name FROM children WHERE id = -parents.id",
        "SELECT DISTINCT unnest(ARRAY[id, 7, NULL]) ORDER BY 1",
        "SELECT value FROM generate_series(id, 1, -7) AS value",
    ]:
        assert_same_on_nodes(loaded_oracle, f"SELECT id, ARRAY({subquery}) FROM parents")
    loaded_oracle.assert_same_result(
        "SELECT ARRAY(SELECT ARRAY[id] FROM children WHERE parent_id = parents.id ORDER BY id)"
        " FROM parents"
    )


@pytest.mark.parametrize(
    "value", ["flags", "(flags >> 32)::int", "(flags % 32768)::int2", "nullif(id, 34)"]
)
def test_bit_aggregates(loaded_oracle, value):
    for name in ("bit_and", "bit_or", "bit_xor"):
        call = f"{name}({value})"
        for query in [
            f"SELECT {call} FROM children WHERE id < 0",
            f"SELECT {call} FILTER (WHERE id > 150) FROM children GROUP BY ROLLUP (parent_id)",
            f"SELECT {call} OVER (PARTITION BY name ORDER BY id ROWS 2 PRECEDING) FROM children",
        ]:
            assert_same_on_nodes(loaded_oracle, query)
        loaded_oracle.assert_same_result(
            f"SELECT {name}(DISTINCT {value}) FROM children GROUP BY name"
        )
