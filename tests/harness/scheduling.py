"""Selects and orders tests by their durations, so that all pytest workers finish soon and together.

Run as a program, it rewrites durations.json from the JUnit reports that its arguments name.
"""

import json
import math
import statistics
import sys
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from xml.etree import ElementTree

import pytest

DURATIONS_PATH = Path(__file__).parents[1] / "durations.json"
# For the test functions that durations.json omits, because they are new or quick.
DEFAULT_SECONDS = 1
MIN_RECORDED_SECONDS = 3
# Long enough to amortize the start of a module's shared cluster.
MAX_GROUP_SECONDS = 60


@dataclass
class Group:
    """Consecutive tests of one module, which one worker runs."""

    items: list[pytest.Item] = field(default_factory=list)
    seconds: int = 0


def make_duration_key(module_name: str, test_name: str) -> str:
    """Omits the module's package, and the test's parameters and group."""
    return f"{module_name.rpartition('.')[2]}::{test_name.partition('[')[0].partition('@')[0]}"


def estimate_seconds(durations: dict[str, int], item: pytest.Item) -> int:
    return durations.get(make_duration_key(item.path.stem, item.name), DEFAULT_SECONDS)


def select_quick_subset(items: list[pytest.Item]) -> None:
    """Keeps the tests that durations.json omits, and the shortest other test of each module."""
    durations = json.loads(DURATIONS_PATH.read_text())
    shortest_items: dict[Path, pytest.Item] = {}
    for item in sorted(items, key=lambda item: estimate_seconds(durations, item)):
        if estimate_seconds(durations, item) > DEFAULT_SECONDS:
            shortest_items.setdefault(item.path, item)
    items[:] = [
        item
        for item in items
        if estimate_seconds(durations, item) == DEFAULT_SECONDS or item is shortest_items[item.path]
    ]


def schedule_longest_first(items: list[pytest.Item]) -> None:
    """Reorders `items`, and marks their groups for --dist loadgroup."""
    durations = json.loads(DURATIONS_PATH.read_text())
    groups: list[Group] = []
    for item in items:
        seconds = estimate_seconds(durations, item)
        if (
            not groups
            or groups[-1].items[0].path != item.path
            or groups[-1].seconds + seconds > MAX_GROUP_SECONDS
        ):
            groups.append(Group())
        groups[-1].items.append(item)
        groups[-1].seconds += seconds
        item.add_marker(pytest.mark.xdist_group(len(groups)))
    groups.sort(key=lambda group: -group.seconds)
    items[:] = [item for group in groups for item in group.items]


def record_durations(report_paths: list[str]) -> None:
    samples = defaultdict(list)
    for path in report_paths:
        for case in ElementTree.parse(path).iter("testcase"):
            key = make_duration_key(case.attrib["classname"], case.attrib["name"])
            samples[key].append(float(case.attrib["time"]))
    means = {key: math.ceil(statistics.mean(values)) for key, values in samples.items()}
    durations = {key: mean for key, mean in means.items() if mean >= MIN_RECORDED_SECONDS}
    DURATIONS_PATH.write_text(json.dumps(durations, indent=0, sort_keys=True) + "\n")


if __name__ == "__main__":
    record_durations(sys.argv[1:])
