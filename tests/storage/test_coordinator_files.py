"""A damaged, missing or old file of the coordinator is detected, and causes no other change."""

import os
import random

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.accounts import create_accounts, make_balance_query
from harness.manual_hosts import ManualHosts

PAGE_BYTES = 8192
BALANCE = make_balance_query()
DEPOSIT = "UPDATE accounts SET balance = balance + 1"
POSITION_FILE = "global/9884"
FILES = ["global/9876", "global/9880", "global/9882"]


def replace_pages(content, other_content, block_numbers):
    result = bytearray(content)
    other_content = other_content.ljust(len(content), b"\0")
    for number in block_numbers:
        page = slice(number * PAGE_BYTES, (number + 1) * PAGE_BYTES)
        result[page] = other_content[page]
    return bytes(result)


def list_damaged_contents(content, old_content):
    """Returns contents of a file by the name of the damage; None stands for its absence."""
    later_blocks = range(1, len(content) // PAGE_BYTES)
    return {
        "missing": None,
        "empty": b"",
        "truncated": content[:PAGE_BYTES],
        "zeroed header": replace_pages(content, b"", [0]),
        "zeroed payload": replace_pages(content, b"", later_blocks),
        "old": old_content,
        "old header": replace_pages(content, old_content, [0]),
        "old payload": replace_pages(content, old_content, later_blocks),
    }


def store_content(path, content):
    owner = path.parent.stat()
    path.unlink(missing_ok=True)
    if content is not None:
        path.write_bytes(content)
        os.chown(path, owner.st_uid, owner.st_gid)


def read_files(server):
    paths = {name: server.data_directory / name for name in [*FILES, POSITION_FILE]}
    return {name: path.read_bytes() if path.exists() else None for name, path in paths.items()}


def fetch_old_balance(target):
    with target.connect() as connection:
        connection.execute("SET mpp.read_as_of = 'base'")
        return connection.execute(BALANCE).fetchone()[0]


def expect_refusal(cluster, name):
    """Starts the coordinator, expects an error that names the file, and stops it again."""
    coordinator = cluster.coordinator
    log_offset = len(coordinator.read_log())
    arguments = ("--dir", cluster.directory, "--node=coordinator", "--timeout=1")
    assert run_mppctl("start", *arguments, check=False).returncode != 0
    wait_until(lambda: f'"{name}"' in coordinator.read_log()[log_offset:])
    query = f"SELECT 1 FROM mpp.nodes WHERE last_error ~ '{name}'"
    wait_until(lambda: cluster.execute(query), ignored_errors=(psycopg.OperationalError,))
    cluster.stop(coordinator)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(2, has_mirrors=True)
    create_accounts(cluster)
    cluster.execute("SELECT mpp.create_snapshot('first')")
    return cluster


@pytest.mark.parametrize("name", FILES)
@pytest.mark.parametrize("has_positions", [True, False], ids=["current", "earlier_release"])
def test_damaged_file_is_refused(cluster, name, has_positions):
    coordinator = cluster.coordinator
    cluster.stop(coordinator)
    old_content = read_files(coordinator)[name]
    cluster.start()
    cluster.execute("SELECT mpp.create_snapshot('base')")
    cluster.execute(DEPOSIT)
    cluster.stop(coordinator)
    if not has_positions:
        (coordinator.data_directory / POSITION_FILE).unlink()
    intact_files = read_files(coordinator)
    for damage, content in list_damaged_contents(intact_files[name], old_content).items():
        if damage.startswith("old") and not has_positions:
            continue
        store_content(coordinator.data_directory / name, content)
        expect_refusal(cluster, name)
        # Without positions, the read of an intact block logs that block.
        assert not has_positions or read_files(coordinator)[name] == content, damage
        store_content(coordinator.data_directory / name, intact_files[name])
        if not has_positions:
            store_content(coordinator.data_directory / POSITION_FILE, None)
    cluster.start()
    assert cluster.fetch_value(BALANCE) == 1
    assert fetch_old_balance(cluster) == 0


def test_damaged_positions_are_recorded_again(cluster):
    coordinator, generator = cluster.coordinator, random.Random(1)
    cluster.stop(coordinator)
    old_files = read_files(coordinator)
    cluster.start()
    cluster.execute("SELECT mpp.create_snapshot('base')")
    for content in (old_files[POSITION_FILE], generator.randbytes(4 * PAGE_BYTES), None):
        cluster.stop(coordinator)
        store_content(coordinator.data_directory / POSITION_FILE, content)
        cluster.start()
        assert fetch_old_balance(cluster) == 0
    cluster.stop(coordinator)
    store_content(coordinator.data_directory / "global/9882", old_files["global/9882"])
    expect_refusal(cluster, "global/9882")


@pytest.fixture
def hosts(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        hosts.start()
        create_accounts(hosts)
        hosts.execute("SELECT mpp.create_snapshot('base')")
        hosts.execute(DEPOSIT)
        yield hosts


def test_damaged_cluster_file_does_not_reach_the_standby(hosts):
    coordinator = hosts.coordinator
    hosts.run("stop", coordinator)
    store_content(coordinator.data_directory / "global/9876", None)
    hosts.run("start", coordinator, "--timeout=1", check=False)
    wait_until(lambda: '"global/9876" is missing' in coordinator.read_log())
    coordinator.kill()
    hosts.promote()
    assert hosts.fetch_balance() == 1


@pytest.mark.parametrize("name", FILES)
def test_standby_with_a_damaged_file_is_not_promoted(hosts, name):
    standby = hosts.standby
    # Otherwise the replay would restore the blocks.
    hosts.coordinator.arm_fault("resolver_before_round", "pause")
    hosts.coordinator.wait_for_fault("resolver_before_round")
    hosts.execute("CHECKPOINT")
    hosts.wait_for_replay()
    hosts.run("stop", standby)
    store_content(standby.data_directory / name, b"")
    hosts.coordinator.kill()
    hosts.coordinator.disarm_all_faults()
    hosts.run("start", standby)
    wait_until(lambda: "this standby cannot be promoted" in standby.read_log())
    assert hosts.run("promote", standby, "--force", "--timeout=3", check=False).returncode != 0
    hosts.run("start", standby)
    hosts.run("start", hosts.coordinator, check=False)
    hosts.run("attach-standby", standby)
    hosts.promote()
    assert hosts.fetch_balance() == 1
    assert fetch_old_balance(hosts) == 0


def test_coordinator_keeps_its_standby_without_one_succession_file(hosts):
    coordinator = hosts.coordinator
    paths = [coordinator.data_directory / f"mpp_succession{suffix}" for suffix in ("", ".copy")]
    hosts.run("detach-standby", coordinator)
    old_contents = [path.read_bytes() for path in paths]
    hosts.run("attach-standby", hosts.standby)
    for path, old_content in zip(paths, old_contents, strict=True):
        for content in (None, b"", old_content):
            hosts.run("stop", coordinator)
            store_content(path, content)
            hosts.run("start", coordinator)
            hosts.wait_for_attachment()
    hosts.execute(DEPOSIT)
    hosts.promote()
    assert hosts.fetch_balance() == 2


def test_promoted_server_with_a_damaged_name_does_not_start(hosts):
    hosts.promote()
    hosts.run("attach-standby", hosts.standby)
    hosts.run("stop", hosts.coordinator)
    store_content(hosts.coordinator.data_directory / "mpp_replica_name_suffix", b"_0")
    assert "mpp_replica_name_suffix" in hosts.run("start", hosts.coordinator, check=False).stderr
    hosts.promote()
    assert hosts.fetch_balance() == 1
