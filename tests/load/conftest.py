import tempfile
from pathlib import Path

import pytest


@pytest.fixture
def directory():
    """Unlike tmp_path, it is accessible for servers that run as another user."""
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o777)
        yield Path(name)
