"""Dependencies between the directories of src point one way."""

import graphlib
import re
from collections import defaultdict
from pathlib import PurePath

from harness import REPOSITORY_DIRECTORY

SOURCE_DIRECTORY = REPOSITORY_DIRECTORY / "src"
POSTGRES_LAYERS = ["extension", "coordinator", "datanode", "postgres"]
LAYERS = [
    *POSTGRES_LAYERS,
    *("engine", "planner", "execution", "storage", "transaction", "network", "formats", "common"),
]


def list_includes():
    """Yields each source file with each header that it includes, relative to src."""
    for path in [*SOURCE_DIRECTORY.rglob("*.h"), *SOURCE_DIRECTORY.rglob("*.cc")]:
        for header in re.findall(r'^#include "(.+)"', path.read_text(), re.MULTILINE):
            is_own_header = (SOURCE_DIRECTORY / header).exists()
            yield (
                path.relative_to(SOURCE_DIRECTORY),
                PurePath(header) if is_own_header else PurePath("postgres", PurePath(header).name),
            )


def is_test_code(path):
    return path.name.startswith("test_") or path.name.endswith("_test.cc")


def test_includes_point_downward():
    violations = [
        f"{path} includes {header}"
        for path, header in list_includes()
        if LAYERS.index(header.parts[0]) < LAYERS.index(path.parts[0])
    ]
    assert not violations


def test_subdirectories_form_no_cycle():
    dependencies = defaultdict(set)
    for path, header in list_includes():
        if not is_test_code(path) and header.parent != path.parent:
            dependencies[path.parent].add(header.parent)
    # static_order raises CycleError with the directories of a cycle.
    order = list(graphlib.TopologicalSorter(dependencies).static_order())
    assert order[0] == PurePath("common")


def test_sibling_directories_form_no_cycle():
    """A directory counts with all its subdirectories. Files directly in the parent are exempt."""
    dependencies = defaultdict(set)
    for path, header in list_includes():
        pairs = zip(path.parent.parts, header.parent.parts, strict=False)
        depth = next((index for index, (left, right) in enumerate(pairs) if left != right), None)
        if depth is not None and not is_test_code(path):
            dependencies[path.parts[: depth + 1]].add(header.parts[: depth + 1])
    assert next(graphlib.TopologicalSorter(dependencies).static_order()) == ("common",)


def test_coordinator_includes_follow_the_order_of_its_readme():
    readme = (SOURCE_DIRECTORY / "coordinator/README.md").read_text()
    order = re.findall(r"^\| `(\w+)/` \|", readme, re.MULTILINE)
    violations = [
        f"{path} includes {header}"
        for path, header in list_includes()
        if path.parts[0] == header.parts[0] == "coordinator"
        and min(len(path.parts), len(header.parts)) > 2
        and order.index(header.parts[1]) > order.index(path.parts[1])
    ]
    assert not violations


def test_only_the_analysis_module_classifies_expressions():
    pattern = re.compile(r"\b(contain_(volatile|mutable)_functions|func_volatile)\(")
    paths = [path for path in SOURCE_DIRECTORY.rglob("*.cc") if pattern.search(path.read_text())]
    assert {path.parent.name for path in paths} == {"analysis"}, "call analyze_expression()"


def test_readmes_name_existing_source_paths():
    """A name with a slash or a C++ suffix must end an existing path."""
    paths = [
        f"{path}/" if path.is_dir() else str(path)
        for root in ("src", "tests", "tools", "bench", "docs", "journal")
        for path in (REPOSITORY_DIRECTORY / root, *(REPOSITORY_DIRECTORY / root).rglob("*"))
    ]
    missing_names = [
        f"{readme.relative_to(SOURCE_DIRECTORY)}: {name}"
        for readme in SOURCE_DIRECTORY.rglob("README.md")
        for name in re.findall(
            r"`(?:\.\./)*(?!mpp\.)([a-z_/]+(?:/|\.cc|\.h|\.\*))`", readme.read_text()
        )
        if not any(
            path.endswith(("/" + name.replace(".*", ".h"), "/" + name.replace(".*", ".cc")))
            for path in paths
        )
    ]
    assert not missing_names


def test_the_guides_to_the_code_name_existing_files():
    source_paths = [f"/{path}" for path in SOURCE_DIRECTORY.rglob("*")]
    for guide in ("walkthrough.md", "porting.md"):
        text = (REPOSITORY_DIRECTORY / "docs" / guide).read_text()
        names = re.findall(r"`([\w/]+\.cc)`", text)
        assert names
        missing_names = [
            name for name in names if not any(path.endswith(f"/{name}") for path in source_paths)
        ]
        assert not missing_names, guide
