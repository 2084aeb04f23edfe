import pytest

from harness import Oracle
from harness.view_oracle import ViewOracle


@pytest.fixture
def views(oracle: Oracle) -> ViewOracle:
    return ViewOracle(oracle)
