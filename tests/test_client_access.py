"""TLS for clients on other machines, and the superuser's password on data nodes."""

import psycopg
import pytest

from harness.hosts import Hosts

TLS_QUERY = "SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()"
REMOTE_RULES_QUERY = "SELECT DISTINCT type FROM pg_hba_file_rules WHERE address = 'all'"


def test_one_root_certificate_verifies_every_host(tmp_path):
    with Hosts(tmp_path / "hosts") as hosts:
        hosts.start()
        parameters = {
            "user": "postgres",
            "password": "password",
            "sslmode": "verify-full",
            "sslrootcert": hosts.standby.data_directory.parent / "root.crt",
        }
        for node in (hosts.coordinator, *hosts.data_nodes):
            address = node.data_directory.parent.name
            with psycopg.connect(host=address, port=node.port, **parameters) as connection:
                assert connection.execute(TLS_QUERY).fetchall() == [(True,)]
            with pytest.raises(psycopg.OperationalError, match="does not match host name"):
                psycopg.connect(host="other", hostaddr=address, port=node.port, **parameters)


def test_remote_sessions_need_tls_also_after_an_upgrade(start_cluster):
    cluster = start_cluster(1)
    assert cluster.execute(REMOTE_RULES_QUERY) == [("hostssl",)]
    cluster.stop()
    rules_path = cluster.coordinator.data_directory / "pg_hba.conf"
    rules_path.write_text("# The rule of release 0.1.0.\nhost all all all scram-sha-256\n")
    cluster.settings["listen_addresses"] = "*"
    cluster.start()
    root_path = cluster.directory / "root.crt"
    connection = cluster.connect(sslmode="verify-full", sslrootcert=root_path)
    assert connection.execute(REMOTE_RULES_QUERY).fetchall() == [("hostssl",)]
