"""TLS for clients on other machines, and the superuser's password on data nodes."""

import psycopg
import pytest

from harness.cluster import run_mppctl
from harness.hosts import Hosts
from harness.waiting import wait_until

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


def can_log_in(cluster, node, password):
    try:
        cluster.connect(node, password=password).close()
    except psycopg.OperationalError as error:
        assert "password authentication failed" in str(error)
        return False
    return True


def test_data_nodes_adopt_the_password_of_the_coordinator(start_cluster, tmp_path):
    cluster = start_cluster(2)
    running_node, stopped_node = cluster.data_nodes
    password_path = cluster.directory / "password"
    old_password = password_path.read_text().strip()
    cluster.stop(stopped_node)
    cluster.execute("ALTER ROLE postgres PASSWORD 'replacement'")
    wait_until(lambda: not can_log_in(cluster, running_node, old_password))

    password_path.write_text("replacement\n")
    cluster.start()
    wait_until(lambda: not can_log_in(cluster, stopped_node, old_password))
    assert all(cluster.fetch_value("SELECT true", node) for node in cluster.nodes)
    run_mppctl("backup", "--dir", cluster.directory, "--to", tmp_path / "backup")


@pytest.mark.parametrize("change", ["PASSWORD NULL", "VALID UNTIL '2000-01-01'", "NOLOGIN"])
def test_data_node_refuses_a_superuser_that_cannot_log_in(start_cluster, change):
    cluster = start_cluster(1)
    password = (cluster.directory / "password").read_text().strip()
    assert can_log_in(cluster, cluster.data_nodes[0], password)
    cluster.execute(f"ALTER ROLE postgres {change}")
    wait_until(lambda: not can_log_in(cluster, cluster.data_nodes[0], password))
