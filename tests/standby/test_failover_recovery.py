"""From every stored state of the coordinator's pair, one command brings the cluster back."""

from contextlib import ExitStack, closing

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.accounts import create_accounts, make_balance_query, run_in_background
from harness.manual_hosts import ManualHosts

BALANCE = make_balance_query()
DEPOSIT = "UPDATE accounts SET balance = balance + 1"


@pytest.fixture
def hosts(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=3) as hosts:
        hosts.start()
        create_accounts(hosts)
        hosts.execute(f"{DEPOSIT}; CREATE TABLE notes (id int) USING heap")
        yield hosts


def swap_roles(hosts):
    hosts.coordinator, hosts.standby = hosts.standby, hosts.coordinator


def assert_detachment_succeeds(hosts):
    hosts.standby.kill()
    hosts.run("detach-standby", hosts.coordinator)
    hosts.execute(DEPOSIT)
    assert hosts.execute(BALANCE) == [(2,)]


def test_detachment_needs_no_valid_configuration_file(hosts):
    with (hosts.coordinator.data_directory / "postgresql.conf").open("a") as file:
        file.write("work_mme = '8MB'\n")
    assert_detachment_succeeds(hosts)


def test_detachment_needs_no_checkpointer(hosts):
    with hosts.coordinator.pause("checkpointer"):
        assert_detachment_succeeds(hosts)


def test_detachment_needs_no_catalog(hosts):
    hosts.set_setting("mpp.detachment_delay", "500ms")
    with hosts.connect() as connection:
        # This removes the role from each process's cache.
        connection.execute("ALTER ROLE postgres CREATEDB")
        connection.execute("BEGIN; INSERT INTO notes VALUES (1)")
        connection.execute("LOCK pg_authid")
        hosts.standby.kill()
        run_in_background(connection.execute, "COMMIT").result(timeout=60)
    assert hosts.fetch_balance() == 1


def test_standby_that_crashed_in_its_promotion_starts(hosts):
    hosts.coordinator.kill()
    with hosts.standby.pause("startup"):
        promotion = run_in_background(hosts.run, "promote", hosts.standby)
        wait_until(lambda: not (hosts.standby.data_directory / "mpp_standby_attached").exists())
        hosts.standby.kill()
    assert promotion.exception()
    hosts.run("start", hosts.standby, "--timeout=60")
    swap_roles(hosts)
    assert hosts.fetch_balance() == 1


def test_query_on_the_standby_does_not_delay_the_promotion(hosts):
    hosts.set_setting("max_standby_streaming_delay", "-1")
    hosts.set_setting("max_standby_archive_delay", "-1")
    hosts.wait_for_replay()
    with closing(hosts.connect(hosts.standby)) as reader:
        reader.execute("BEGIN; TABLE notes")
        hosts.execute("ALTER TABLE notes ADD COLUMN body text")
        hosts.coordinator.kill()
        hosts.run("promote", hosts.standby, "--timeout=60")
    swap_roles(hosts)
    assert hosts.execute("SELECT body FROM notes") == []


def crash_after_checkpoint_with_savepoints(hosts):
    with closing(hosts.connect()) as loader:
        loader.execute("BEGIN" + "; SAVEPOINT batch; INSERT INTO notes VALUES (1)" * 100)
        hosts.execute("CHECKPOINT")
        hosts.wait_for_replay()
        hosts.execute("CHECKPOINT", hosts.standby)
        hosts.coordinator.kill()
        hosts.standby.kill()


def test_standby_without_sessions_stays_in_recovery_without_the_votes(hosts):
    hosts.execute("ALTER SYSTEM SET mpp.promotion_delay = '100ms'", hosts.standby)
    crash_after_checkpoint_with_savepoints(hosts)
    for node in hosts.data_nodes:
        node.kill()
    log_length = len(hosts.standby.read_log())
    hosts.run("start", hosts.standby, "--timeout=1", check=False)

    def has_decided():
        log = hosts.standby.read_log()[log_length:]
        return "promote request" in log or log.count("could not connect to the primary") >= 3

    wait_until(has_decided)
    assert "promote request" not in hosts.standby.read_log()


@pytest.mark.parametrize("remedy", ["coordinator_start", "command", "delay"])
def test_standby_starts_after_a_checkpoint_with_many_savepoints(hosts, remedy):
    if remedy == "delay":
        hosts.execute("ALTER SYSTEM SET mpp.promotion_delay = '500ms'", hosts.standby)
    crash_after_checkpoint_with_savepoints(hosts)
    hosts.run("start", hosts.standby, "--timeout=1", check=False)
    if remedy == "command":
        hosts.promote()
    elif remedy == "delay":
        swap_roles(hosts)
    else:
        hosts.run("start", hosts.coordinator, "--timeout=60")
        hosts.wait_for_attachment()
    assert hosts.fetch_balance() == 1


def test_standby_with_a_lower_limit_than_its_coordinator_is_promoted(hosts):
    hosts.execute("ALTER SYSTEM SET max_locks_per_transaction = 256")
    hosts.run("stop", hosts.coordinator)
    hosts.run("start", hosts.coordinator)
    hosts.execute(DEPOSIT)
    hosts.wait_for_state("attaching", hosts.standby)
    hosts.wait_for_state("attaching")
    hosts.coordinator.kill()
    hosts.promote()
    assert hosts.fetch_balance() == 2


def test_limit_is_lowered_on_both_servers(start_cluster):
    cluster = start_cluster(1)
    cluster.add_standby()
    cluster.stop()
    run_mppctl("start", "--dir", cluster.directory, "--set=max_connections=50")
    assert cluster.fetch_value("SHOW max_connections") == "50"
    wait_until(lambda: cluster.fetch_value("SELECT state FROM mpp.standby") == "attached")


def test_pg_promote_of_a_detached_standby_does_not_replace_the_coordinator(hosts):
    hosts.run("detach-standby", hosts.coordinator)
    hosts.wait_for_state("detached", hosts.standby)
    hosts.execute(DEPOSIT)
    hosts.coordinator.kill()
    hosts.execute("SELECT pg_promote(false)", hosts.standby)
    wait_until(lambda: not (hosts.standby.data_directory / "standby.signal").exists())
    hosts.run("start", hosts.coordinator)
    assert hosts.coordinator.get_pid()
    hosts.run("attach-standby", hosts.standby)
    hosts.wait_for_attachment()
    assert hosts.fetch_balance() == 2


def test_start_skips_the_local_coordinator_after_an_automatic_promotion(start_cluster):
    cluster = start_cluster(3)
    standby = cluster.add_standby()
    create_accounts(cluster)
    cluster.execute("ALTER SYSTEM SET mpp.promotion_delay = '1s'", standby)
    cluster.coordinator.kill()
    cluster.execute("SELECT pg_reload_conf()", standby)
    wait_until(lambda: cluster.execute(BALANCE, standby), ignored_errors=(psycopg.Error,))
    cluster.stop()
    assert "was replaced" in run_mppctl("start", "--dir", cluster.directory).stderr
    assert not cluster.coordinator.get_pid()
    assert cluster.fetch_value(BALANCE, standby) == 0


def test_forced_start_accepts_only_a_coordinator_that_was_not_replaced(hosts):
    """Release 0.2.0 could mark a healthy coordinator as replaced."""
    old = hosts.coordinator
    arguments = ("--force", "--node", old.name, "--timeout=30")
    old.kill()
    (old.data_directory / "mpp_superseded").touch()
    hosts.run("start", old, *arguments)
    assert hosts.fetch_balance() == 1
    old.kill()
    hosts.promote()
    hosts.execute(DEPOSIT)
    assert "was replaced" in hosts.run("start", old, *arguments, check=False).stderr
    assert hosts.fetch_balance() == 2


def test_status_link_of_a_silent_standby_frees_its_wal_sender(hosts):
    query = "SELECT 1 FROM pg_stat_replication WHERE application_name = 'mpp_link'"
    wait_until(lambda: hosts.execute(query))
    with hosts.standby.pause():
        wait_until(lambda: not hosts.execute(query))
    hosts.wait_for_attachment()


def test_coordinator_whose_succession_worker_hangs_redirects_new_clients(hosts):
    def is_reported_as_standby():
        with hosts.connect() as connection:
            return connection.info.parameter_status("in_hot_standby") == "on"

    with hosts.coordinator.pause("pg_mpp succession"):
        wait_until(is_reported_as_standby)
    wait_until(lambda: not is_reported_as_standby())


def test_other_replicas_leave_the_standby_its_wal_senders(hosts):
    hosts.standby.kill()
    coordinator = hosts.coordinator
    parameters = f"host=127.0.0.1 port={coordinator.port} user=postgres password=password"
    with ExitStack() as connections:
        with pytest.raises(psycopg.OperationalError, match="reserved for the standby"):
            for _ in range(8):
                connections.enter_context(psycopg.connect(f"{parameters} replication=database"))
        hosts.run("start", hosts.standby)
        hosts.execute(DEPOSIT)
    assert hosts.fetch_balance() == 2


def test_standby_is_attached_without_alter_system(start_cluster):
    cluster = start_cluster(1, {"allow_alter_system": "off"})
    cluster.add_standby()
    assert cluster.fetch_value("SELECT state FROM mpp.standby") == "attached"


def restore_standby_without_wal(hosts):
    old_disk = hosts.standby.copy_disk()
    oldest_file = "SELECT min(name) FROM pg_ls_waldir()"
    ((needed_file,),) = hosts.execute("SELECT pg_walfile_name(pg_current_wal_lsn())")

    def remove_wal():
        hosts.execute("INSERT INTO notes VALUES (1); SELECT pg_switch_wal()")
        hosts.execute("CHECKPOINT")
        return hosts.execute(oldest_file)[0][0] > needed_file

    wait_until(remove_wal)
    expected_rows = hosts.execute("TABLE notes")
    hosts.standby.restore_disk(old_disk)
    return expected_rows


def test_standby_whose_wal_is_gone_is_not_detached_beside_a_refused_node(hosts):
    hosts.set_data_nodes(3, drained_index=1)
    hosts.run("resize", hosts.coordinator)
    drained = hosts.data_nodes[1]
    foreign_disk = hosts.data_nodes[0].copy_disk()
    (foreign_disk / "postmaster.pid").unlink()
    drained.restore_disk(foreign_disk)
    hosts.run("start", drained, "--timeout=10", check=False)
    wait_until(lambda: hosts.execute("SELECT 1 FROM mpp.nodes WHERE state = 'refused'"))
    restore_standby_without_wal(hosts)
    assert "needs WAL" in hosts.run("start", hosts.standby).stderr
    assert hosts.execute("SELECT state FROM mpp.standby") != [("detached",)]


def test_old_standby_disk_whose_wal_is_gone_is_replaced_at_its_start(hosts):
    expected_rows = restore_standby_without_wal(hosts)
    hosts.data_nodes[0].kill()
    wait_until(lambda: hosts.execute("SELECT 1 FROM mpp.nodes WHERE state = 'down'"))
    assert (
        "synchronous standby"
        not in hosts.run("start", hosts.standby, "--timeout=10", check=False).stdout
    )
    hosts.run("start", hosts.data_nodes[0], "--timeout=10", check=False)

    wait_until(lambda: hosts.execute("SELECT bool_and(state = 'up') FROM mpp.nodes") == [(True,)])
    assert "synchronous standby" in hosts.run("start", hosts.standby).stdout
    hosts.wait_for_attachment()
    # The standby raises 08006 until it has heard of the coordinator's position.
    rows = wait_until(
        lambda: hosts.execute("TABLE notes", hosts.standby),
        ignored_errors=(psycopg.errors.ConnectionFailure,),
    )
    assert rows == expected_rows


def test_restarted_standby_with_an_apply_delay_is_promoted(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=3) as hosts:
        hosts.start()
        hosts.execute("CREATE TABLE notes (id int) USING heap")
        hosts.wait_for_replay()
        hosts.execute("ALTER SYSTEM SET recovery_min_apply_delay = '1h'", hosts.standby)
        hosts.execute("SELECT pg_reload_conf()", hosts.standby)
        hosts.execute("ALTER SYSTEM SET mpp.promotion_delay = '1s'", hosts.standby)
        for index in range(5):
            hosts.execute(f"INSERT INTO notes VALUES ({index})")
        hosts.coordinator.kill()
        hosts.standby.kill()
        hosts.run("start", hosts.standby)
        query = "SELECT 1 WHERE NOT pg_is_in_recovery()"
        wait_until(lambda: hosts.execute(query, hosts.standby), ignored_errors=(psycopg.Error,))
        count = wait_until(
            lambda: hosts.execute("SELECT count(*) FROM notes", hosts.standby),
            ignored_errors=(psycopg.Error,),
        )
        assert count == [(5,)]
