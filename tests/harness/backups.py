"""Restores a backup into a temporary cluster."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.cluster import Cluster, run_mppctl


@contextmanager
def restore_backup(
    backup_directory: Path, directory: Path, *arguments: object
) -> Iterator[Cluster]:
    # The additional nodes only reserve ports, for mirrors and a standby.
    restored = Cluster(directory, 5)
    try:
        layout = ("--dir", directory, "--port", restored.port)
        run_mppctl("restore", "--from", backup_directory, *layout, *arguments)
        yield restored
    finally:
        run_mppctl("stop", "--dir", directory, "--immediate", check=False)
        restored.close()
        shutil.rmtree(directory, ignore_errors=True)
