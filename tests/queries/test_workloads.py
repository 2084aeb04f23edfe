"""The secondary benchmarks run on a cluster and give DuckDB's answers."""

import dataclasses

import pytest

from bench.comparison import ComparisonOptions, compare_latency
from bench.csv_load import CsvLoadOptions, compare_csv_load
from bench.key_access import KeyAccessOptions, compare_key_access
from bench.loading import LoadOptions, load_warehouse
from bench.workload import REPORT_SETS

ROW_COUNT = 100000


@pytest.mark.parametrize("workload", ["events", "billing"])
def test_reports_equal_reference(start_cluster, tmp_path, workload):
    target = start_cluster().get_connection_string()
    reference = str(tmp_path / "reference.duckdb")
    for destination in (target, reference):
        load_warehouse(LoadOptions(destination, ROW_COUNT, workload=workload))
    options = ComparisonOptions(target, reference, ROW_COUNT, repeat_count=1, workload=workload)
    for report_set in REPORT_SETS:
        assert compare_latency(dataclasses.replace(options, report_set=report_set))


def test_csv_load_and_key_access(start_cluster):
    target = start_cluster().get_connection_string()
    assert compare_csv_load(CsvLoadOptions(target, 20000, repeat_count=1))
    options = KeyAccessOptions(target, target, 1000, repeat_count=1, client_count=4, duration=1)
    assert compare_key_access(options)
