"""mppctl commands that a test interrupts, and backups that it alters."""

import hashlib
import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from harness.cluster import run_mppctl
from harness.paths import BIN_DIRECTORY


@contextmanager
def spawn_mppctl(*arguments: object) -> Iterator[subprocess.Popen[str]]:
    """Runs the command in the background, and kills it at the end of the block."""
    command = [str(argument) for argument in (BIN_DIRECTORY / "mppctl", *arguments)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def get_mppctl_error(*arguments: object) -> str:
    result = run_mppctl(*arguments, check=False)
    assert result.returncode == 1
    return result.stderr


@contextmanager
def edit_manifest(backup_directory: Path) -> Iterator[dict[str, Any]]:
    """Yields the manifest's content, and stores it with a valid checksum."""
    path = backup_directory / "manifest.json"
    manifest = json.loads(path.read_text())
    yield manifest["content"]
    content = json.dumps(manifest["content"], separators=(",", ":"), sort_keys=True)
    manifest["sha256"] = hashlib.sha256(content.encode()).hexdigest()
    path.write_text(json.dumps(manifest))
