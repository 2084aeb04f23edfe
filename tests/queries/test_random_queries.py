import pytest

from random_sql.comparison import compare_random_queries
from random_sql.features import FeatureGenerator


@pytest.mark.parametrize("seed", range(6))
def test_random_queries_equal_postgresql(connection, seed):
    outcome = compare_random_queries(connection, seed, query_count=150)
    assert outcome.differences == []
    assert outcome.nonempty_count >= 60
    assert outcome.distributed_count >= 100


def test_random_queries_on_a_large_table_equal_postgresql(connection):
    outcome = compare_random_queries(connection, 0, query_count=25, large_row_count=20_000)
    assert outcome.differences == []
    assert outcome.nonempty_count >= 10


@pytest.mark.parametrize("seed", range(2))
def test_random_features_equal_postgresql(connection, seed):
    outcome = compare_random_queries(connection, seed, 150, generator_class=FeatureGenerator)
    assert outcome.differences == []
    assert outcome.nonempty_count >= 100
