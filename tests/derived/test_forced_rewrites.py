"""The general random queries read forced copies and views, with the plans of a large cluster."""

import os

import pytest

from random_sql.comparison import compare_random_queries
from random_sql.features import FeatureGenerator
from random_sql.hazards import HazardGenerator

SEED_COUNT = int(os.environ.get("MPP_DERIVED_SEED_COUNT", 3))


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """The optimizer consolidates slices by itself from 9 nodes on."""
    return start_module_cluster(9, {"mpp.executor_threads": 1, "mpp.view_advance_interval": "1h"})


@pytest.mark.parametrize("generator_class", [HazardGenerator, FeatureGenerator])
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_queries_equal_postgresql(connection, seed, generator_class):
    outcome = compare_random_queries(
        connection, seed, 40, generator_class=generator_class, has_derived_tables=True
    )
    assert outcome.differences == []
    assert outcome.rewritten_count >= 10
