"""A hanging disk or a closed port promotes the standby early, and a blocked promotion is logged."""

import os
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack, suppress

import psycopg
import pytest

from harness import wait_until
from harness.accounts import create_accounts, run_in_background
from harness.disks import Disk
from harness.hosts import Hosts
from harness.manual_hosts import ManualHosts

DEPOSIT = "UPDATE accounts SET balance = balance + 1"


def wait_for_promotion(hosts):
    wait_until(lambda: "is being promoted" in hosts.standby.read_log())
    hosts.coordinator, hosts.standby = hosts.standby, hosts.coordinator


def test_coordinator_with_a_hanging_disk_is_replaced(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=3) as hosts, ExitStack() as cleanup:
        hosts.start()
        old = hosts.coordinator
        try:
            disk = Disk(old.data_directory / "disk", 128)
        except (OSError, subprocess.CalledProcessError) as error:
            pytest.skip(f"cannot mount a file system: {error}")
        cleanup.callback(disk.close)
        create_accounts(hosts)
        hosts.execute(DEPOSIT)
        old.kill()
        wal_directory = old.data_directory / "pg_wal"
        subprocess.run(["cp", "-a", wal_directory, disk.directory], check=True)
        shutil.rmtree(wal_directory)
        wal_directory.symlink_to("disk/pg_wal")
        hosts.start()
        hosts.wait_for_attachment()
        hosts.set_setting("mpp.promotion_delay", "11s")
        with disk.block_writes():
            deposit = run_in_background(hosts.execute, DEPOSIT, old)
            wait_for_promotion(hosts)
            assert "this coordinator's disk hangs" in old.read_log()
            assert hosts.fetch_balance() == 1
        assert deposit.exception(60)
        wait_until(lambda: not old.get_pid())


def test_standby_logs_why_it_does_not_replace_a_killed_coordinator(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=3) as hosts:
        hosts.start()
        create_accounts(hosts)
        hosts.execute(DEPOSIT)
        hosts.coordinator.kill()
        wait_until(lambda: "because mpp.promotion_delay is 0" in hosts.standby.read_log())
        with hosts.data_nodes[0].pause(), hosts.data_nodes[1].pause():
            hosts.set_setting("mpp.promotion_delay", "11s")
            wait_until(lambda: "because too few data nodes" in hosts.standby.read_log())
        wait_for_promotion(hosts)
        assert hosts.fetch_balance() == 1


def test_refusal_at_one_of_two_addresses_does_not_shorten_the_promotion_delay(tmp_path):
    settings = {
        "mpp.peer_timeout": "30s",
        "mpp.promotion_delay": "12s",
        "mpp.detachment_delay": "0",
    }
    with Hosts(tmp_path / "hosts", node_count=3, settings=settings) as hosts:
        hosts.start()
        start_time = time.monotonic()
        # libpq tries a list of hosts like the addresses of one name. No server has the first.
        ((parameters,),) = hosts.execute("SHOW primary_conninfo", hosts.standby)
        parameters += " host=127.0.0.9,127.0.0.1"
        hosts.execute(f"ALTER SYSTEM SET primary_conninfo = $${parameters}$$", hosts.standby)
        link_query = "SELECT pid FROM pg_stat_replication WHERE state = 'startup'"
        old_links = set(wait_until(lambda: hosts.execute(link_query)))
        hosts.execute("SELECT pg_reload_conf()", hosts.standby)
        wait_until(lambda: set(hosts.execute(link_query)) - old_links)
        hosts.wait_for_attachment()

        rules_path = hosts.coordinator.data_directory / "pg_hba.conf"
        rules_path.write_text(f"host replication all all reject\n{rules_path.read_text()}")
        hosts.execute("SELECT pg_reload_conf()")

        def pause_links_and_check_promotion():
            # Terminating the link's process would announce an orderly shutdown.
            with suppress(psycopg.OperationalError, ProcessLookupError):
                for (pid,) in hosts.execute(link_query):
                    os.kill(pid, signal.SIGSTOP)
            return "is being promoted" in hosts.standby.read_log()

        wait_until(pause_links_and_check_promotion)
        # Load can only increase this time. With the short delay, it is about 5 s.
        assert time.monotonic() - start_time > 8
