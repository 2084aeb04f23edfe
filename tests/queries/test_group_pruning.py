"""GROUP BY below a LIMIT aggregates only the groups that can be returned, or else restarts."""

import random

import pytest

from harness.explain import explain, set_estimated_row_counts

KEYS = ["visitor", "page", "amount", "ratio", "code", "token", "visitor / 2", "tags"]
COUNTS = ["count(*)", "count(note)", "count(DISTINCT id % 50)", "count(*) FILTER (WHERE id > 900)"]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(3)


@pytest.fixture(autouse=True)
def create_visits(oracle):
    """Half of the rows have keys with a Zipf distribution. Equal keys differ in representation."""
    oracle.execute(
        """
        CREATE TABLE visits WITH (autovacuum_enabled = false) AS
        SELECT id, nullif(k, 2) AS visitor, repeat('p', k % 30) || nullif(k, 3) AS page,
               round(k, id % 3) AS amount,
               (k - 1) * (1 - id % 2 * 2 * (k = 1)::int)::float8 AS ratio,
               rpad(k::text, 6 + id % 2)::bpchar AS code, md5(k::text)::uuid AS token,
               ARRAY[k] AS tags, nullif(id % 4, 0) AS note
        FROM generate_series(1, 12000) id,
             floor(500 ^ (id * 37 % 1009 / 1009.0::float8)) frequent_key,
             int4(CASE WHEN id % 3 = 0 OR id > 9000 THEN id ELSE frequent_key END) k;
        ANALYZE visits
        """
    )
    set_estimated_row_counts(oracle.mpp, {"visits": 5_000_000})


def is_pruned(connection, query, options=""):
    return "check_pruned_groups" in str(explain(connection, query, options))


def test_largest_groups_equal_postgresql(oracle, subtests):
    generator = random.Random(1)
    pruned_count = 0
    for _ in range(40):
        keys = ", ".join(generator.sample(KEYS, generator.randint(1, 2)))
        query = (
            f"SELECT min(id), {generator.choice(COUNTS)}, sum(note) FROM visits"
            f" WHERE id > {generator.choice([0, 0, 0, 4000, 8990, 12000])} GROUP BY {keys}"
            f" ORDER BY 2 DESC, 1 LIMIT {generator.choice([1, 10, 100])}"
            f" OFFSET {generator.choice([0, 0, 5, 700])}"
        )
        with subtests.test(query):
            oracle.assert_same_result(query, is_ordered=True)
            pruned_count += is_pruned(oracle.mpp, query)
    assert pruned_count >= 10


def test_query_restarts_only_if_a_pruned_group_may_be_returned(oracle):
    query = "SELECT page, count(*) FROM visits GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {}"
    for row_limit, is_verified in [(10, True), (600, False)]:
        assert is_pruned(oracle.mpp, query.format(row_limit))
        assert is_pruned(oracle.mpp, query.format(row_limit), ", ANALYZE") == is_verified
        oracle.execute(f"CREATE TABLE top_{row_limit} AS {query.format(row_limit)}")
        assert len(oracle.assert_same_result(f"TABLE top_{row_limit}")) == row_limit


@pytest.mark.parametrize(("row_limit", "is_verified"), [(3, True), (1500, False)])
def test_unordered_limit_returns_complete_groups(oracle, row_limit, is_verified):
    groups = "SELECT page, count(*), sum(id) FROM visits GROUP BY 1"
    query = f"{groups} LIMIT {row_limit}"
    assert is_pruned(oracle.mpp, query)
    assert is_pruned(oracle.mpp, query, ", ANALYZE") == is_verified
    rows = set(oracle.mpp.execute(query))
    assert len(rows) == row_limit
    assert rows <= set(oracle.mpp.execute(groups))
