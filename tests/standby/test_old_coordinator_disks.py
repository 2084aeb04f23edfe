"""An old disk of the coordinator or its standby never serves, and never harms the current one."""

import shutil
import signal
import subprocess
import time
from contextlib import ExitStack, closing, suppress
from threading import Event

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.accounts import create_accounts, make_balance_query, run_in_background
from harness.manual_hosts import ManualHosts
from harness.node import send_signal
from harness.shards import wait_for_balance, wait_for_removal

BALANCE = make_balance_query()
DEPOSIT = "UPDATE accounts SET balance = balance + 1"
NOTES = "SELECT id FROM notes"


@pytest.fixture
def hosts(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=3) as hosts:
        hosts.start()
        create_accounts(hosts)
        hosts.execute("CREATE TABLE notes (id int) USING heap")
        yield hosts


def stop_resolver(coordinator):
    """Keeps the periodic rounds from telling the nodes about later commits."""
    coordinator.arm_fault("resolver_before_round", "pause")
    coordinator.wait_for_fault("resolver_before_round")


def start_with_disk(hosts, node, disk=None):
    if disk:
        node.restore_disk(disk)
    hosts.run("start", node, "--timeout=2", check=False)


def wait_for_sessions(hosts):
    wait_until(lambda: hosts.execute("SELECT 1"), ignored_errors=(psycopg.Error,))


def remove_node(cluster, node):
    node.kill()
    wait_until(lambda: cluster.execute(DEPOSIT) == [], ignored_errors=(psycopg.Error,))


@pytest.mark.parametrize("statement", [DEPOSIT, "INSERT INTO notes VALUES (1)"])
def test_disk_that_lacks_only_the_last_commit_is_refused(start_cluster, statement):
    cluster = start_cluster(2)
    coordinator = cluster.coordinator
    create_accounts(cluster)
    cluster.execute("CREATE TABLE notes (id int) USING heap")
    with cluster.connect(autocommit=False) as connection:
        connection.execute(statement)
        # This commit makes the id of the open transaction durable.
        cluster.execute("CREATE SCHEMA later")
        stop_resolver(coordinator)
        old_disk = coordinator.copy_disk()
    cluster.kill()
    coordinator.restore_disk(old_disk)
    run_mppctl("start", "--dir", cluster.directory, check=False)
    for query in (BALANCE, NOTES, "INSERT INTO notes VALUES (2)"):
        with pytest.raises(psycopg.OperationalError, match="disk is an old copy"):
            cluster.execute(query)


@pytest.mark.parametrize("is_current_node_running", [True, False])
def test_old_disk_does_not_serve_from_a_stale_replica(start_cluster, is_current_node_running):
    cluster = start_cluster(2, has_mirrors=True)
    coordinator, (stale_node, current_node) = cluster.coordinator, cluster.data_nodes
    create_accounts(cluster)
    # The node learns nothing after the copy, whose map still lists it.
    with coordinator.pause():
        stale_node.kill()
        old_disk = coordinator.copy_disk()
    remove_node(cluster, stale_node)
    coordinator.destroy()
    current_disk = coordinator.copy_disk("current_disk")
    coordinator.restore_disk(old_disk)
    if not is_current_node_running:
        current_node.kill()
    selection = ("--node", "coordinator", "--node", stale_node.name)
    run_mppctl("start", "--dir", cluster.directory, *selection, check=False)
    state = "refused" if is_current_node_running else "connecting"
    query = f"SELECT state FROM mpp.nodes WHERE name = '{stale_node.name}'"
    wait_until(lambda: cluster.fetch_value(query) == state)
    with pytest.raises(psycopg.OperationalError, match="disk is"):
        cluster.execute(BALANCE)
    coordinator.restore_disk(current_disk)
    cluster.start()
    assert cluster.fetch_value(BALANCE) == 1


def test_forced_start_continues_with_half_of_the_nodes(start_cluster):
    cluster = start_cluster(2, has_mirrors=True)
    create_accounts(cluster)
    cluster.coordinator.kill()
    cluster.data_nodes[0].kill()
    arguments = ("start", "--dir", cluster.directory, "--node", "coordinator")
    assert "start --force" in run_mppctl(*arguments).stderr
    run_mppctl(*arguments, "--force")
    wait_until(lambda: cluster.execute(DEPOSIT) == [], ignored_errors=(psycopg.Error,))
    assert cluster.fetch_value(BALANCE) == 1


def test_minority_of_the_nodes_continues_only_when_forced(start_cluster):
    """The stale majority would otherwise confirm a coordinator disk that still lists it."""
    cluster = start_cluster(3, {"mpp.failover_delay": "100ms", "mpp.peer_timeout": "2s"})
    cluster.execute("CREATE TABLE rates (rate int) WITH (mpp.replicated = true)")
    with cluster.coordinator.pause():
        for node in cluster.data_nodes[1:]:
            node.kill()
    wait_until(
        lambda: cluster.fetch_value("SELECT count(*) FROM mpp.nodes WHERE state = 'up'") == 1
    )
    with pytest.raises(psycopg.OperationalError):
        cluster.execute("INSERT INTO rates VALUES (1)")
    run_mppctl("start", "--dir", cluster.directory, "--node", "coordinator", "--force")
    wait_until(
        lambda: cluster.execute("INSERT INTO rates VALUES (2)") == [],
        ignored_errors=(psycopg.Error,),
    )
    assert cluster.execute("TABLE rates") == [(2,)]


def test_standby_that_lacks_only_the_last_heap_commit_is_not_promoted(hosts):
    stop_resolver(hosts.coordinator)
    hosts.execute("CREATE SCHEMA later")
    old_disk = hosts.standby.copy_disk()
    hosts.execute("INSERT INTO notes VALUES (1)")
    hosts.coordinator.kill()
    hosts.standby.restore_disk(old_disk)
    hosts.run("start", hosts.standby)
    refusal = hosts.run("promote", hosts.standby, "--timeout=3", check=False)
    assert "did not get enough votes" in refusal.stderr


def test_disk_that_lacks_only_a_prepared_transaction_is_refused(start_cluster):
    cluster = start_cluster(1, {"max_prepared_transactions": 1})
    with cluster.connect() as connection:
        connection.execute("BEGIN; CREATE SCHEMA prepared")
        cluster.execute("CREATE SCHEMA later")
        stop_resolver(cluster.coordinator)
        old_disk = cluster.coordinator.copy_disk()
        connection.execute("PREPARE TRANSACTION 'schema'")
    cluster.kill()
    cluster.coordinator.restore_disk(old_disk)
    assert "old copy" in run_mppctl("start", "--dir", cluster.directory, check=False).stderr


@pytest.mark.parametrize("command", ["detach-standby", "stop"])
def test_disk_from_a_time_without_the_standby_is_replaced(hosts, command):
    old = hosts.coordinator
    if command == "stop":
        hosts.set_setting("mpp.detachment_delay", "500ms")
        hosts.run("stop", hosts.standby)
        hosts.wait_for_state("lost")
    else:
        hosts.run(command, old)
    old_disk = old.copy_disk()
    hosts.set_setting("mpp.detachment_delay", "0")
    hosts.run("start" if command == "stop" else "attach-standby", hosts.standby)
    hosts.wait_for_attachment()
    hosts.execute(f"{DEPOSIT}; INSERT INTO notes VALUES (1)")
    start_with_disk(hosts, old, old_disk)
    wait_until(lambda: "old copy" in old.read_log())
    for statement in (NOTES, "INSERT INTO notes VALUES (2)"):
        with pytest.raises(psycopg.OperationalError):
            hosts.execute(statement)
    hosts.promote()
    assert hosts.execute(NOTES) == [(1,)]
    wait_until(lambda: not old.get_pid())
    hosts.run("attach-standby", old)
    assert hosts.fetch_balance() == 1


@pytest.mark.parametrize("history", ["started_twice", "earlier_election"])
def test_old_disk_wins_no_detachment(hosts, history):
    old = hosts.coordinator
    old_disk = old.copy_disk()
    if history == "earlier_election":
        hosts.set_setting("mpp.detachment_delay", "500ms")
        hosts.run("stop", hosts.standby)
        hosts.wait_for_state("lost")
        hosts.set_setting("mpp.detachment_delay", "0")
        hosts.run("start", hosts.standby)
        hosts.wait_for_attachment()
    hosts.execute("INSERT INTO notes VALUES (1)")
    old.kill()
    hosts.standby.kill()
    start_with_disk(hosts, old, old_disk)
    wait_until(
        lambda: hosts.execute("SELECT 1 FROM mpp.nodes WHERE last_error ~ 'standby'"),
        ignored_errors=(psycopg.Error,),
    )
    hosts.execute("SELECT pg_logical_emit_message(false, '', repeat('x', 2000000), true)")
    old.kill()
    start_with_disk(hosts, old)
    wait_for_sessions(hosts)
    refusal = hosts.run("detach-standby", old, "--timeout=3", check=False)
    assert "did not get enough votes" in refusal.stderr
    old.kill()
    hosts.run("start", hosts.standby)
    hosts.promote()
    assert hosts.execute(NOTES) == [(1,)]


def test_half_of_the_nodes_and_an_old_standby_do_not_confirm_an_old_disk(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=2) as hosts:
        hosts.start()
        hosts.execute("CREATE TABLE notes (id int) USING heap")
        stale_node, current_node = hosts.data_nodes
        with hosts.coordinator.pause():
            stale_node.kill()
        old_standby_disk, old_disk = hosts.standby.copy_disk(), hosts.coordinator.copy_disk()
        hosts.execute("INSERT INTO notes VALUES (1)")
        current_node.kill()
        hosts.coordinator.restore_disk(old_disk)
        start_with_disk(hosts, hosts.standby, old_standby_disk)
        start_with_disk(hosts, stale_node)
        start_with_disk(hosts, hosts.coordinator)
        answered = "SELECT 1 FROM mpp.nodes WHERE state = 'up' OR last_error ~ 'waits for most'"
        wait_until(lambda: hosts.execute(answered), ignored_errors=(psycopg.Error,))
        with pytest.raises(psycopg.OperationalError, match="have not confirmed"):
            hosts.execute(NOTES)


@pytest.mark.parametrize(
    ("node_count", "command"), [(4, "promote"), (2, "detach-standby"), (2, "promote")]
)
def test_old_disk_wins_no_tied_election(tmp_path, node_count, command):
    with ManualHosts(tmp_path / "hosts", node_count) as hosts:
        hosts.start()
        hosts.execute("CREATE TABLE notes (id int) USING heap")
        candidate = hosts.standby if command == "promote" else hosts.coordinator
        half_count = node_count // 2
        with ExitStack() as pauses:
            for node in hosts.data_nodes[:half_count]:
                pauses.enter_context(node.pause())
            down_nodes = "SELECT 1 FROM mpp.nodes WHERE state = 'down'"
            wait_until(lambda: len(hosts.execute(down_nodes)) == half_count)
            hosts.execute("CREATE SCHEMA later")
            hosts.wait_for_attachment()
            old_disk = candidate.copy_disk()
            hosts.execute("INSERT INTO notes VALUES (1)")
            for node in (hosts.coordinator, hosts.standby, *hosts.data_nodes[half_count:]):
                node.kill()
        start_with_disk(hosts, candidate, old_disk)
        wait_until(lambda: hosts.execute("SELECT 1", candidate), ignored_errors=(psycopg.Error,))
        result = hosts.run(command, candidate, "--timeout=3", check=False)
        with suppress(psycopg.OperationalError):
            assert hosts.execute(NOTES, candidate) == [(1,)]
        if command == "promote":
            assert "did not get enough votes" in result.stderr
            for node in (*hosts.data_nodes[half_count:], hosts.coordinator):
                start_with_disk(hosts, node)
            wait_until(lambda: hosts.execute(NOTES) == [(1,)], ignored_errors=(psycopg.Error,))


def test_removed_node_confirms_no_read_of_the_standby(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=3, has_mirrors=True) as hosts:
        hosts.start()
        create_accounts(hosts)
        removed_node, stale_node, current_node = hosts.data_nodes
        remove_node(hosts, removed_node)
        stale_node.kill()
        hosts.execute("CREATE TABLE notes (id int) USING heap")
        hosts.wait_for_attachment()
        old_disk = hosts.standby.copy_disk()
        hosts.execute("INSERT INTO notes VALUES (1)")
        hosts.coordinator.kill()
        current_node.kill()
        start_with_disk(hosts, removed_node)
        start_with_disk(hosts, stale_node)
        start_with_disk(hosts, hosts.standby, old_disk)
        wait_until(
            lambda: hosts.execute("SELECT 1", hosts.standby), ignored_errors=(psycopg.Error,)
        )
        with pytest.raises(psycopg.OperationalError, match="may lack commits"):
            hosts.execute(NOTES, hosts.standby)


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_node_that_has_lost_a_commit_confirms_no_read_of_the_standby(hosts, is_disk_empty):
    stale_node, replaced_node, current_node = hosts.data_nodes
    with stale_node.pause():
        wait_until(lambda: hosts.execute("SELECT 1 FROM mpp.nodes WHERE state = 'down'"))
        hosts.execute("CREATE SCHEMA later")
        hosts.wait_for_attachment()
        with hosts.coordinator.pause():
            old_standby_disk, old_disk = hosts.standby.copy_disk(), replaced_node.copy_disk()
        hosts.execute("INSERT INTO notes VALUES (1)")
        for node in (hosts.coordinator, hosts.standby, current_node):
            node.kill()
    if is_disk_empty:
        replaced_node.destroy()
        shutil.rmtree(replaced_node.data_directory)
    start_with_disk(hosts, replaced_node, None if is_disk_empty else old_disk)
    start_with_disk(hosts, hosts.standby, old_standby_disk)
    wait_until(lambda: hosts.execute("SELECT 1", hosts.standby), ignored_errors=(psycopg.Error,))
    with pytest.raises(psycopg.OperationalError, match="may lack commits"):
        hosts.execute(NOTES, hosts.standby)


def test_nodes_that_store_no_commits_elect_no_old_disk(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=3, has_mirrors=True) as hosts:
        hosts.start()
        removed_node, stale_node, current_node = hosts.data_nodes
        with removed_node.pause():
            wait_for_removal(hosts, removed_node)
            with stale_node.pause():
                wait_until(
                    lambda: len(hosts.execute("SELECT 1 FROM mpp.nodes WHERE state = 'down'")) == 2
                )
                hosts.execute("CREATE TABLE notes (id int) USING heap")
                old_disk = hosts.standby.copy_disk()
                hosts.execute("INSERT INTO notes VALUES (1)")
                for node in (hosts.coordinator, hosts.standby, current_node):
                    node.kill()
        start_with_disk(hosts, hosts.standby, old_disk)
        wait_until(
            lambda: hosts.execute("SELECT 1", hosts.standby), ignored_errors=(psycopg.Error,)
        )
        refusal = hosts.run("promote", hosts.standby, "--timeout=3", check=False)
        assert "did not get enough votes" in refusal.stderr


@pytest.mark.parametrize("calls_pg_promote", [False, True])
def test_node_that_has_lost_its_vote_elects_no_detached_standby(tmp_path, calls_pg_promote):
    with ManualHosts(tmp_path / "hosts", has_mirrors=True) as hosts:
        hosts.start()
        hosts.execute("CREATE TABLE notes (id int) USING heap")
        first_node, second_node = hosts.data_nodes
        with hosts.standby.pause():
            termination = "SELECT pg_terminate_backend(pid) FROM pg_stat_replication"
            wait_until(lambda: not hosts.execute(termination))
            second_node.kill()
            hosts.run("detach-standby", hosts.coordinator)
            hosts.run("start", second_node)
            wait_for_balance(hosts)
            first_node.destroy()
            shutil.rmtree(first_node.data_directory)
            hosts.run("start", first_node)
            hosts.execute("INSERT INTO notes VALUES (1)")
            hosts.coordinator.kill()
        if calls_pg_promote:
            with suppress(psycopg.OperationalError):
                hosts.execute("SELECT pg_promote(false)", hosts.standby)
            wait_until(lambda: not hosts.standby.get_pid())
        else:
            refusal = hosts.run("promote", hosts.standby, "--timeout=3", check=False)
            assert refusal.returncode != 0
        assert "is being promoted" not in hosts.standby.read_log()


def restore_without_standby(hosts, backup):
    nodes = [hosts.coordinator, *hosts.data_nodes]
    for node in nodes:
        node.destroy()
        shutil.rmtree(node.data_directory.parent)
    for run in [run_in_background(hosts.run, "restore", node, "--from", backup) for node in nodes]:
        run.result()


def test_rejected_partner_does_not_prevent_a_start(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        hosts.start()
        hosts.execute("CREATE TABLE notes (id int) USING heap")
        hosts.run("backup", hosts.coordinator, "--to", tmp_path / "backup")
        hosts.run("promote", hosts.standby)
        hosts.standby.kill()
        restore_without_standby(hosts, tmp_path / "backup")
        hosts.run("stop", hosts.coordinator)
        start_with_disk(hosts, hosts.standby)
        rejections = "SELECT 1 FROM mpp.nodes WHERE last_error ~ 'old copy'"
        wait_until(
            lambda: hosts.execute(rejections, hosts.standby), ignored_errors=(psycopg.Error,)
        )
        # The partner publishes its rejection at its next tick.
        wait_until(
            lambda: "was replaced" not in hosts.run("start", hosts.coordinator, check=False).stderr
        )
        assert hosts.execute(NOTES) == []


@pytest.mark.parametrize("is_restarted", [False, True])
def test_restored_nodes_do_not_confirm_the_original_standby(tmp_path, is_restarted):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        hosts.start()
        standby = hosts.standby
        hosts.execute("CREATE TABLE notes (id int) USING heap")
        hosts.run("backup", hosts.coordinator, "--to", tmp_path / "backup")
        # The original's transaction ids and WAL position stay ahead of the restored ones.
        hosts.execute("""
            DO $$ BEGIN FOR id IN 1..10000 LOOP
                BEGIN INSERT INTO notes VALUES (id); EXCEPTION WHEN OTHERS THEN RAISE; END;
            END LOOP; END $$""")
        for _ in range(4):
            hosts.execute("SELECT pg_switch_wal(); INSERT INTO notes VALUES (0)")
        hosts.execute(NOTES, standby)
        with standby.pause():
            restore_without_standby(hosts, tmp_path / "backup")
            if is_restarted:
                standby.kill()
        if is_restarted:
            start_with_disk(hosts, standby)
        wait_until(lambda: hosts.execute("SELECT 1", standby), ignored_errors=(psycopg.Error,))
        with pytest.raises(psycopg.OperationalError, match="may lack commits"):
            hosts.execute(NOTES, standby)
        refusal = hosts.run("promote", standby, "--timeout=3", check=False)
        assert refusal.returncode != 0
        assert "is being promoted" not in standby.read_log()


def test_coordinator_that_restarts_without_half_of_the_nodes_is_replaced(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=4) as hosts:
        hosts.start()
        hosts.execute("CREATE TABLE notes (id int) USING heap")
        hosts.wait_for_replay()
        hosts.execute(NOTES, hosts.standby)
        for node in (hosts.coordinator, *hosts.data_nodes[2:]):
            node.kill()
        start_with_disk(hosts, hosts.coordinator)
        waiting_nodes = "SELECT 1 FROM mpp.nodes WHERE last_error ~ 'waits for most'"
        wait_until(lambda: len(hosts.execute(waiting_nodes)) == 2, ignored_errors=(psycopg.Error,))
        hosts.execute("ALTER SYSTEM SET mpp.promotion_delay = '3s'", hosts.standby)
        hosts.execute("SELECT pg_reload_conf()", hosts.standby)
        wait_until(
            lambda: hosts.execute("INSERT INTO notes VALUES (1)", hosts.standby) == [],
            ignored_errors=(psycopg.Error,),
        )
        wait_until(lambda: not hosts.coordinator.get_pid())


def test_old_disk_that_has_written_more_wal_does_not_overwrite_the_standbys(hosts):
    old = hosts.coordinator
    old_disk = old.copy_disk()
    hosts.execute(f"{DEPOSIT}; INSERT INTO notes VALUES (1)")
    with hosts.standby.pause():
        start_with_disk(hosts, old, old_disk)
        wait_for_sessions(hosts)
        hosts.execute("SELECT pg_logical_emit_message(false, '', repeat('x', 2000000), true)")
        old.kill()
        start_with_disk(hosts, old)
    wait_until(lambda: not old.get_pid())
    hosts.standby.kill()
    hosts.run("start", hosts.standby)
    assert hosts.execute(NOTES, hosts.standby) == [(1,)]
    hosts.promote()
    assert hosts.fetch_balance() == 1


def test_lost_standby_does_not_confirm_an_old_disk(hosts):
    hosts.set_setting("mpp.detachment_delay", "500ms")
    hosts.standby.kill()
    hosts.wait_for_state("lost")
    old_disk = hosts.coordinator.copy_disk()
    hosts.execute("INSERT INTO notes VALUES (1)")
    for node in hosts.data_nodes:
        node.kill()
    start_with_disk(hosts, hosts.coordinator, old_disk)
    start_with_disk(hosts, hosts.standby)
    streams = "SELECT 1 FROM pg_stat_replication WHERE state = 'streaming'"
    wait_until(lambda: hosts.execute(streams), ignored_errors=(psycopg.Error,))
    for statement in (NOTES, "INSERT INTO notes VALUES (2)"):
        with pytest.raises(psycopg.OperationalError, match="have not confirmed"):
            hosts.execute(statement)


def test_old_standby_is_not_elected_with_the_wal_of_an_old_coordinator(hosts):
    coordinator, standby = hosts.coordinator, hosts.standby
    old_standby_disk, old_disk = standby.copy_disk(), coordinator.copy_disk()
    hosts.execute("INSERT INTO notes VALUES (1)")
    coordinator.destroy()
    current_disk = coordinator.copy_disk("current_disk")
    start_with_disk(hosts, standby, old_standby_disk)
    start_with_disk(hosts, coordinator, old_disk)
    hosts.wait_for_state("detached", standby)
    assert hosts.run("promote", standby, "--timeout=3", check=False).returncode != 0
    start_with_disk(hosts, coordinator, current_disk)
    wait_for_sessions(hosts)
    hosts.run("detach-standby", coordinator)
    assert hosts.execute(NOTES) == [(1,)]


def test_standby_that_has_followed_an_old_disk_does_not_stop_the_current_one(hosts):
    coordinator, standby = hosts.coordinator, hosts.standby
    old_standby_disk, old_disk = standby.copy_disk(), coordinator.copy_disk()
    hosts.execute(DEPOSIT)
    coordinator.destroy()
    current_disk = coordinator.copy_disk("current_disk")
    start_with_disk(hosts, standby, old_standby_disk)
    start_with_disk(hosts, coordinator, old_disk)
    wait_until(lambda: "old copy" in coordinator.read_log())
    start_with_disk(hosts, coordinator, current_disk)
    wait_until(lambda: "lacks the standby's WAL record" in coordinator.read_log())
    hosts.run("attach-standby", standby)
    assert hosts.fetch_balance() == 1


@pytest.mark.needs_release_build
def test_old_disk_that_has_run_apart_from_the_cluster_is_refused(start_cluster):
    cluster = start_cluster(1)
    coordinator, directory = cluster.coordinator, cluster.coordinator.data_directory
    create_accounts(cluster)
    old_disk = coordinator.copy_disk()
    cluster.execute(DEPOSIT)
    coordinator.restore_disk(old_disk)
    (directory / "postmaster.pid").unlink(missing_ok=True)
    program = (directory / "postmaster.opts").read_text().partition(' "')[0]
    command = [program, "-D", "/proc/self/cwd", "--mpp.role=none"]
    with subprocess.Popen(command, cwd=directory, user=directory.stat().st_uid) as server:
        try:
            wait_until(lambda: cluster.execute("SELECT 1"), ignored_errors=(psycopg.Error,))
            for index in range(30):
                cluster.execute(f"CREATE TABLE check_{index} (id int) USING heap")
        finally:
            server.send_signal(signal.SIGINT)
    assert "old copy" in run_mppctl("start", "--dir", cluster.directory, check=False).stderr


def test_failed_commit_prepared_stores_no_asynchronous_position(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("CREATE TABLE notes (id int) USING heap")
    stop_resolver(cluster.coordinator)
    connection = cluster.connect()
    # The WAL writer must not be paused within a flush.
    connection.execute("CHECKPOINT")
    with cluster.coordinator.pause("walwriter"):
        connection.execute("BEGIN; SAVEPOINT s")
        with pytest.raises(psycopg.errors.ActiveSqlTransaction):
            connection.execute("COMMIT PREPARED 'x'")
        connection.execute("ROLLBACK TO s; SET LOCAL synchronous_commit = off")
        connection.execute("INSERT INTO notes VALUES (1); COMMIT")
        cluster.coordinator.kill()
    cluster.coordinator.disarm_all_faults()
    cluster.start()
    assert cluster.fetch_value("SELECT state FROM mpp.nodes") == "up"


def test_local_promotion_checks_the_standbys_disk(start_cluster):
    cluster = start_cluster(2)
    standby = cluster.add_standby()
    create_accounts(cluster)
    old_disk = standby.copy_disk()
    cluster.execute(DEPOSIT)
    cluster.coordinator.kill()
    standby.restore_disk(old_disk)
    cluster.start(standby)
    refusal = run_mppctl("promote", "--dir", cluster.directory, "--timeout=3", check=False)
    assert "did not get enough votes" in refusal.stderr
    cluster.start()
    assert cluster.fetch_value(BALANCE) == 1


def test_empty_coordinator_is_not_created_beside_used_data_nodes(start_cluster):
    cluster = start_cluster(2)
    standby = cluster.add_standby()
    create_accounts(cluster)
    for node in (cluster.coordinator, standby):
        node.destroy()
        shutil.rmtree(node.data_directory)
    refusal = run_mppctl("start", "--dir", cluster.directory, "--timeout=2", check=False)
    assert "no new cluster is created" in refusal.stderr
    assert not cluster.coordinator.data_directory.exists()


def test_refused_coordinator_releases_the_data_nodes(hosts):
    hosts.run("stop", hosts.coordinator)
    foreign = hosts.start_foreign_coordinator("127.0.0.9")
    wait_until(lambda: foreign.read_log().count("belongs to another cluster") >= 3)
    hosts.run("start", hosts.coordinator, "--timeout=60")
    assert hosts.fetch_balance() == 0


def test_standby_that_is_ahead_through_the_archive_does_not_stop_the_coordinator(hosts):
    archive = hosts.coordinator.data_directory.parent.parent / "archive"
    archive.mkdir()
    archive.chmod(0o777)
    hosts.set_setting("archive_mode", "on")
    hosts.set_setting("archive_command", "cp %p ../../archive/%f")
    hosts.set_setting("restore_command", "cp ../../archive/%f %p")
    hosts.set_setting("mpp.detachment_delay", "500ms")
    hosts.run("stop", hosts.standby)
    hosts.wait_for_state("lost")
    hosts.run("stop", hosts.coordinator)
    hosts.run("start", hosts.coordinator)
    hosts.execute(DEPOSIT)
    ((name,),) = hosts.execute("SELECT pg_walfile_name(pg_switch_wal() - 1)")
    wait_until(
        lambda: hosts.execute(f"SELECT 1 FROM pg_stat_archiver WHERE last_archived_wal >= '{name}'")
    )
    hosts.run("start", hosts.standby)
    assert "restored log file" in hosts.standby.read_log()
    hosts.wait_for_attachment()
    assert hosts.fetch_balance() == 1


def test_slow_wal_switch_does_not_stop_the_coordinator(hosts):
    """The standby replays a switch record to the segment's end before the padding is flushed."""
    is_done = Event()

    def commit_rows():
        with hosts.connect() as connection:
            while not is_done.is_set():
                connection.execute("INSERT INTO notes VALUES (1)")

    writers = [run_in_background(commit_rows) for _ in range(4)]
    with hosts.connect() as connection:
        for index in range(20):
            switch = run_in_background(connection.execute, "SELECT pg_switch_wal()")
            time.sleep(0.001 * (index + 1))
            send_signal([connection.info.backend_pid], signal.SIGSTOP)
            time.sleep(0.3)
            send_signal([connection.info.backend_pid], signal.SIGCONT)
            switch.result()
    is_done.set()
    for writer in writers:
        writer.result()
    assert hosts.fetch_balance() == 0


def test_removed_node_elects_no_old_standby_without_sessions(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=3, has_mirrors=True) as hosts:
        hosts.start()
        hosts.execute("CREATE TABLE notes (id int) USING heap")
        removed_node, stale_node, current_node = hosts.data_nodes
        with closing(hosts.connect()) as loader, removed_node.pause():
            wait_for_removal(hosts, removed_node)
            with stale_node.pause():
                query = "SELECT 1 FROM mpp.nodes WHERE state = 'down'"
                wait_until(lambda: len(hosts.execute(query)) == 2)
                loader.execute("BEGIN" + "; SAVEPOINT batch; INSERT INTO notes VALUES (1)" * 100)
                hosts.execute("CHECKPOINT")
                hosts.wait_for_replay()
                hosts.execute("CHECKPOINT", hosts.standby)
                old_disk = hosts.standby.copy_disk()
                hosts.execute("INSERT INTO notes VALUES (2)")
                for node in (hosts.coordinator, hosts.standby, current_node):
                    node.kill()
        hosts.standby.restore_disk(old_disk)
        with (hosts.standby.data_directory / "postgresql.auto.conf").open("a") as file:
            file.write("mpp.promotion_delay = '300ms'\nwal_retrieve_retry_interval = '500ms'\n")
        offset = len(hosts.standby.read_log())
        hosts.run("start", hosts.standby, "--timeout=1", check=False)

        def has_tried_elections():
            log = hosts.standby.read_log()[offset:]
            return "promote request" in log or log.count("could not connect to the primary") > 20

        wait_until(has_tried_elections)
        assert "promote request" not in hosts.standby.read_log()
