"""Backups in an object store: each segment is stored once, and the expiry keeps what is needed."""

import threading

import pytest

from harness import run_mppctl, wait_until
from harness.accounts import create_accounts, make_balance_query
from harness.backups import restore_backup
from harness.commands import get_mppctl_error, spawn_mppctl
from harness.object_store import SECRET_ACCESS_KEY, get_store_environment
from harness.shards import list_segment_files, wait_for_balance

BALANCE = make_balance_query()
DEPOSIT = "UPDATE accounts SET balance = balance + 1"
NOTES = "SELECT count(*), sum(hashtext(note)) FROM notes"
SETTINGS = {"mpp.segment_file_min_rows": 4, "log_statement": "all"}


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    return start_module_cluster(2, SETTINGS, has_mirrors=True)


@pytest.fixture
def cluster(module_cluster):
    create_accounts(module_cluster)
    replace_notes(module_cluster)
    return module_cluster


@pytest.fixture
def url(object_store, monkeypatch):
    for name, value in get_store_environment(object_store.endpoint).items():
        monkeypatch.setenv(name, value)
    return object_store.make_prefix()


def replace_notes(cluster):
    cluster.execute(
        """DROP TABLE IF EXISTS notes;
        CREATE TABLE notes AS SELECT gen_random_uuid()::text note FROM generate_series(1, 99999)"""
    )
    cluster.execute("VACUUM notes")


def back_up(cluster, url):
    """Returns the time of the backup."""
    output = run_mppctl("backup", "--dir", cluster.directory, "--to", url).stdout
    return output.rpartition("up to ")[2].rstrip(".\n")


def list_segments(object_store, url):
    objects = object_store.list_objects(f"{url}/objects")
    return {name: size for name, size in objects.items() if not name.endswith(".zst")}


def list_backups(url):
    return run_mppctl("list-backups", "--from", url).stdout.splitlines()


def expire_backups(url, day_count=0):
    run_mppctl("expire-backups", "--from", url, "--keep-days", day_count)


def test_backups_share_objects_and_restore_by_time(cluster, object_store, url, tmp_path):
    times = [back_up(cluster, url)]
    first_bytes = sum(object_store.list_objects(url).values())
    cluster.execute(DEPOSIT)
    times.append(back_up(cluster, f"{url}/"))
    assert sum(object_store.list_objects(url).values()) < 1.5 * first_bytes
    assert list_backups(url) == times
    assert not [
        node for node in cluster.nodes if SECRET_ACCESS_KEY.encode().hex() in node.read_log()
    ]
    between = cluster.fetch_value(f"SELECT (timestamptz '{times[1]}' - interval '1 us')::text")
    with restore_backup(url, tmp_path / "old", "--target-time", between, "--nodes", 3) as restored:
        assert restored.fetch_value(BALANCE) == 0
        assert restored.execute(NOTES) == cluster.execute(NOTES)
        error = get_mppctl_error("backup", "--dir", restored.directory, "--to", url)
        assert "another cluster" in error
    restore = ("restore", "--from", url, "--dir", tmp_path / "refused", "--target-time")
    assert times[0] in get_mppctl_error(*restore, "2001-01-01 00:00:00+00")
    assert "with a zone" in get_mppctl_error(*restore, "2100-01-01 00:00:00")
    assert "no complete backup" in get_mppctl_error("verify-backup", "--from", f"{url}/other")
    assert list_backups(url) == times


def test_expiry_removes_only_what_is_unused(cluster, object_store, url, tmp_path):
    back_up(cluster, url)
    replace_notes(cluster)
    cluster.execute(DEPOSIT)
    object_store.write_object(f"{url}/objects/notes.txt.zst", b"not an object of a backup")
    last_time = back_up(cluster, url)
    segments = list_segments(object_store, url)
    expire_backups(url, 1)
    assert len(list_backups(url)) == 2
    assert list_segments(object_store, url) == segments
    expire_backups(url)
    assert list_backups(url) == [last_time]
    assert sum(list_segments(object_store, url).values()) < sum(segments.values())
    assert f"{url}/objects/notes.txt.zst" in object_store.list_objects(url)
    with restore_backup(url, tmp_path / "restored") as restored:
        assert restored.fetch_value(BALANCE) == 1
        assert restored.execute(NOTES) == cluster.execute(NOTES)
    object_store.delete_object(*object_store.list_objects(f"{url}/points"))
    error = get_mppctl_error("expire-backups", "--from", url, "--keep-days", 0)
    assert "no complete backup" in error
    assert list_segments(object_store, url)


def test_expiry_keeps_the_objects_of_a_running_backup(cluster, url, store_proxy, monkeypatch):
    base_time = back_up(cluster, url)
    cluster.execute("CREATE TABLE extra AS SELECT generate_series(1, 10000)")
    is_held, may_continue = threading.Event(), threading.Event()

    def hold_point(method, path):
        if method == "PUT" and "/points/" in path:
            is_held.set()
            may_continue.wait()

    store_proxy.choose_fault = hold_point
    # Another spelling of the directory stands for another machine.
    other_directory = cluster.directory.with_name("other")
    other_directory.mkdir()
    for name in ("cluster.toml", "secret", "password", "coordinator"):
        (other_directory / name).symlink_to(cluster.directory / name)
    with monkeypatch.context() as context:
        context.setenv("AWS_ENDPOINT_URL", store_proxy.endpoint)
        with spawn_mppctl("backup", "--dir", other_directory, "--to", url) as held_backup:
            context.undo()
            try:
                wait_until(lambda: is_held.is_set() or held_backup.poll() is not None, 120)
                cluster.execute("DROP TABLE extra")
                replace_notes(cluster)
                back_up(cluster, url)
                expire_backups(url)
            finally:
                may_continue.set()
            assert held_backup.wait() == 0, held_backup.stderr.read()
    times = list_backups(url)
    assert len(times) == 3
    assert times[0] == base_time
    run_mppctl("verify-backup", "--from", url, "--target-time", times[1])


def test_damaged_object_is_found_and_replaced(cluster, object_store, url, tmp_path):
    back_up(cluster, url)
    segments = list_segments(object_store, url)
    name = max(segments, key=segments.get)
    content = object_store.read_object(name)
    object_store.write_object(name, content[:-1] + bytes([content[-1] ^ 1]))
    assert name in get_mppctl_error("verify-backup", "--from", url)
    object_store.delete_object(name)
    restore = ("restore", "--from", url, "--dir", tmp_path, "--port", cluster.port + 8)
    assert f'"{name}" is missing' in get_mppctl_error(*restore)
    assert not (tmp_path / "coordinator").exists()
    back_up(cluster, url)
    run_mppctl("verify-backup", "--from", url)


def test_killed_commands_are_repeated(
    cluster, object_store, url, store_proxy, monkeypatch, tmp_path
):
    def kill_at_request(method, text, *arguments):
        has_request = threading.Event()

        def hold_request(request_method, path):
            if has_request.is_set() or (request_method == method and text in path):
                has_request.set()
                return "throttle"

        store_proxy.choose_fault = hold_request
        with monkeypatch.context() as context:
            context.setenv("AWS_ENDPOINT_URL", store_proxy.endpoint)
            with spawn_mppctl(*arguments) as command:
                wait_until(lambda: has_request.is_set() or command.poll() is not None, 120)
                assert has_request.is_set(), command.stderr.read()

    backup = ("backup", "--dir", cluster.directory, "--to", url)
    back_up(cluster, url)
    replace_notes(cluster)
    for step in ("/uploads/", "/objects/", ".zst", "/points/"):
        kill_at_request("PUT", step, *backup)
        expire_backups(url)
        assert len(list_backups(url)) == 1
    segments = list_segments(object_store, url)
    kill_at_request("DELETE", "/uploads/", *backup)
    # The attempts have resumed one upload.
    assert len({name.rpartition("/")[2][:18] for name in list_segments(object_store, url)}) == 2
    back_up(cluster, url)
    for step in ("/points/", "/objects/"):
        kill_at_request("DELETE", step, "expire-backups", "--from", url, "--keep-days", 0)
    expire_backups(url)
    assert len(list_backups(url)) == 1
    assert sum(list_segments(object_store, url).values()) < sum(segments.values())
    assert not object_store.list_objects(f"{url}/uploads")
    restore = ("restore", "--from", url, "--dir", tmp_path / "restored", "--port", cluster.port + 8)
    segments = list_segments(object_store, url)
    segment_name = max(segments, key=segments.get).rpartition("/")[2]
    for step in ("/points/", segment_name):
        kill_at_request("GET", step, *restore)
    with restore_backup(url, tmp_path / "restored") as restored:
        assert restored.execute(NOTES) == cluster.execute(NOTES)


def test_damaged_segment_is_read_from_its_mirror(start_cluster, url):
    cluster = start_cluster(2, SETTINGS, has_mirrors=True)
    replace_notes(cluster)
    wait_for_balance(cluster)
    for path in list_segment_files(cluster.data_nodes[0]):
        with path.open("r+b") as file:
            file.seek(path.stat().st_size // 2)
            file.write(b"damage")
    result = run_mppctl("backup", "--dir", cluster.directory, "--to", url)
    assert "Retrying with other replicas" in result.stderr
    run_mppctl("verify-backup", "--from", url)


def test_url_needs_keys(cluster):
    error = get_mppctl_error("backup", "--dir", cluster.directory, "--to", "s3://lake/backups")
    assert "AWS_ACCESS_KEY_ID" in error
