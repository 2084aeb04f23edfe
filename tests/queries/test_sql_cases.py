"""Each script in sql_cases/ prints what plain PostgreSQL prints, in every cluster configuration."""

import subprocess
from pathlib import Path

import pytest

from harness.paths import BIN_DIRECTORY

CASE_PATHS = sorted((Path(__file__).parent / "sql_cases").glob("*.sql"))

# Node count and settings.
CONFIGURATIONS = {
    "one_node": (1, {}),
    "three_nodes": (3, {}),
    "eight_nodes": (8, {}),
    # Clusters of 9 or more nodes choose such plans by cost.
    "consolidated": (3, {"mpp.consolidated_node_count": 2, "mpp.force_view_rewrite": "on"}),
    "segment_files": (3, {"mpp.segment_file_min_rows": 1, "mpp.force_group_join": "on"}),
    "spilling": (3, {"mpp.memory_limit": "64kB", "mpp.stream_window": 1}),
    "no_pushdown": (3, {"mpp.enable_query_pushdown": "off"}),
}


def run_case(cluster, path):
    script = f"CREATE SCHEMA {path.stem}; SET search_path = {path.stem};\n{path.read_text()}"
    return subprocess.run(
        [BIN_DIRECTORY / "psql", "-XqAt", "-v", "VERBOSITY=sqlstate"],
        input=script,
        env=cluster.get_client_environment() | {"PGTZ": "UTC", "PGDATESTYLE": "ISO, MDY"},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        encoding="utf-8",
        timeout=120,
        check=True,
    ).stdout


@pytest.mark.parametrize("configuration", CONFIGURATIONS)
def test_cases_print_the_expected_output(start_cluster, configuration):
    cluster = start_cluster(*CONFIGURATIONS[configuration])
    assert CASE_PATHS
    actual = {path.stem: run_case(cluster, path) for path in CASE_PATHS}
    assert actual == {path.stem: path.with_suffix(".out").read_text() for path in CASE_PATHS}
