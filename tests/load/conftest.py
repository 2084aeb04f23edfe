import tempfile
from pathlib import Path

import pytest

from harness.object_store import create_server


@pytest.fixture
def directory():
    """Unlike tmp_path, it is accessible for servers that run as another user."""
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o777)
        yield Path(name)


@pytest.fixture
def use_store(cluster, connection):
    """use_store(endpoint) makes that the store of `connection`, and returns the server's name."""
    names = []

    def use_store(endpoint):
        names.append(create_server(connection, endpoint))
        connection.execute(f"SET mpp.object_store = {names[-1]}")
        return names[-1]

    yield use_store
    for name in names:
        cluster.execute(f"DROP SERVER {name} CASCADE")


@pytest.fixture
def prefix(object_store, use_store):
    """An unused URL in the store of `connection`."""
    use_store(object_store.endpoint)
    return object_store.make_prefix()
