"""Fixtures for tests on real clusters.

Tests that only run SQL use `connection`, `connect` or `oracle`, which work in a schema of their
own on one shared cluster. Tests that need settings or inject faults use `start_cluster`.
"""

import itertools
import os
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

pytest.register_assert_rewrite("harness")

from harness import Cluster, Oracle  # noqa: E402
from harness.object_store import ObjectStore, StoreProxy, isolate_aws_environment  # noqa: E402
from harness.scheduling import schedule_longest_first, select_quick_subset  # noqa: E402

CRASH_PATTERN = re.compile(r"terminated by signal (?!9\b)\d+.*|PANIC: .*")
LOG_TAIL_LENGTH = 3000

isolate_aws_environment()
schema_numbers = itertools.count()
running_clusters = []
# Removing a cluster's files takes seconds of disk waits, during which the next test can run.
removal_executor = ThreadPoolExecutor(1)


def open_cluster(directory, node_count=3, settings=None, **options):
    cluster = Cluster(directory / "cluster", node_count, settings, **options)
    running_clusters.append(cluster)
    return cluster


def destroy_cluster(cluster):
    """Removes all but the logs, and fails if a process died of anything but SIGKILL."""
    running_clusters.remove(cluster)
    cluster.close()
    # The files of at most one cluster are pending.
    removal_executor.submit(lambda: None).result()
    for node in cluster.nodes:
        removal_executor.submit(shutil.rmtree, node.data_directory, ignore_errors=True)
    crashes = [
        f"{node.log_path}: {line}"
        for node in cluster.nodes
        for line in CRASH_PATTERN.findall(node.read_log())
    ]
    assert not crashes


def pytest_addoption(parser):
    parser.addoption(
        "--quick", action="store_true", help="run the quick tests, and one more of each module"
    )


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    if config.getoption("quick"):
        select_quick_subset(items)
    # pytest-xdist sets this option in its workers, and reads the groups in its own hook.
    if config.getoption("loadgroup", False):
        schedule_longest_first(items)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    report = yield
    if report.skipped and os.environ.get("CI") == "true" and not hasattr(report, "wasxfail"):
        report.outcome = "failed"
        report.longrepr = f"with CI=true, every test must run. {report.longrepr[2]}"
    if report.failed:
        for node in (node for cluster in running_clusters for node in cluster.nodes):
            report.sections.append((str(node.log_path), node.read_log()[-LOG_TAIL_LENGTH:]))
    return report


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    """Three data nodes, shared by the tests of one pytest process. Inject no faults into it."""
    cluster = open_cluster(tmp_path_factory.mktemp("shared"))
    try:
        cluster.start()
        yield cluster
    finally:
        destroy_cluster(cluster)


def provide_cluster_factory(tmp_path_factory):
    clusters = []

    def start_cluster(node_count=3, settings=None, **options):
        clusters.append(
            open_cluster(tmp_path_factory.mktemp("fresh"), node_count, settings, **options)
        )
        clusters[-1].start()
        return clusters[-1]

    yield start_cluster
    for cluster in clusters:
        cluster.close()
    for cluster in clusters:
        destroy_cluster(cluster)


@pytest.fixture
def start_cluster(tmp_path_factory):
    """start_cluster(node_count=3, settings=None, has_mirrors=False) returns a new cluster."""
    yield from provide_cluster_factory(tmp_path_factory)


@pytest.fixture(scope="module")
def start_module_cluster(tmp_path_factory):
    """As `start_cluster`, for fixtures that the tests of one module share."""
    yield from provide_cluster_factory(tmp_path_factory)


@pytest.fixture
def cluster(shared_cluster):
    """The cluster behind `connect`, `connection` and `oracle`. A module may override it."""
    return shared_cluster


@pytest.fixture
def create_schema(cluster):
    """create_schema() returns the name of a new schema that is dropped after the test."""
    names = []

    def create_schema():
        names.append(f"test_{next(schema_numbers)}")
        cluster.execute(f"CREATE SCHEMA {names[-1]}")
        return names[-1]

    # An earlier test may have crashed a server of the cluster.
    cluster.wait_until_available()
    yield create_schema
    cluster.close_connections()
    for name in names:
        cluster.execute(f"SET lock_timeout = '60s'; DROP SCHEMA IF EXISTS {name} CASCADE")


@pytest.fixture
def connect(cluster, create_schema):
    """connect(autocommit=True, **libpq_parameters) opens a session in the test's schema."""
    schema = create_schema()
    return lambda **arguments: cluster.connect(options=f"-c search_path={schema}", **arguments)


@pytest.fixture
def connection(connect):
    return connect()


@pytest.fixture
def connect_reference(cluster, create_schema):
    """As `connect`, in another schema, where tables are plain PostgreSQL heap tables."""
    options = f"-c search_path={create_schema()} -c default_table_access_method=heap"
    return lambda **arguments: cluster.connect(options=options, **arguments)


@pytest.fixture
def oracle(connection, connect_reference):
    return Oracle(connection, connect_reference())


@pytest.fixture(scope="session")
def object_store(tmp_path_factory):
    """An S3-compatible store on loopback, shared by the tests of one pytest process."""
    directory = tmp_path_factory.mktemp("store")
    with closing(ObjectStore(directory)) as store:
        store.wait_until_ready()
        yield store
    shutil.rmtree(directory)


@pytest.fixture
def store_proxy(object_store):
    with closing(StoreProxy(object_store)) as proxy:
        yield proxy
