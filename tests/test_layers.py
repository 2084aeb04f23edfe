"""Dependencies between the directories of src point one way."""

import re

from harness import REPOSITORY_DIRECTORY

HOST_LAYERS = ["extension", "coordinator", "datanode", "host"]
LAYERS = [
    *HOST_LAYERS,
    *("engine", "planner", "execution", "storage", "transaction", "network", "common"),
]


def test_includes_point_downward():
    source_directory = REPOSITORY_DIRECTORY / "src"
    violations = []
    for path in [*source_directory.rglob("*.h"), *source_directory.rglob("*.cc")]:
        layer = path.relative_to(source_directory).parts[0]
        for header in re.findall(r'^#include "(.+)"', path.read_text(), re.MULTILINE):
            is_own_header = (source_directory / header).exists()
            included_layer = header.partition("/")[0] if is_own_header else "host"
            if LAYERS.index(included_layer) < LAYERS.index(layer):
                violations.append(f"{path} includes {header}")
    assert not violations
