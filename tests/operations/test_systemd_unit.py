"""The example unit, with this checkout's paths."""

import json
import re
import shlex
import shutil
import subprocess

import pytest

from harness import BIN_DIRECTORY, REPOSITORY_DIRECTORY, Node, PortReservation, run_mppctl


@pytest.fixture
def unit_path(tmp_path):
    text = (REPOSITORY_DIRECTORY / "tools/systemd/pg_mpp.service").read_text()
    path = tmp_path / "pg_mpp.service"
    text = text.replace("/opt/pg_mpp/bin", str(BIN_DIRECTORY))
    path.write_text(text.replace("/etc/pg_mpp", str(tmp_path)))
    return path


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
def test_systemd_accepts_the_unit(unit_path):
    result = subprocess.run(
        ["systemd-analyze", "verify", unit_path], capture_output=True, text=True
    )
    # Unknown keys and invalid values are only warnings. Other units may have warnings too.
    assert "pg_mpp.service" not in result.stdout + result.stderr
    assert result.returncode == 0


def test_commands_of_the_unit_start_and_stop_the_servers(unit_path, tmp_path):
    ports = PortReservation(3)
    directory = tmp_path / "state"
    config_path = tmp_path / "cluster.toml"
    config_path.write_text(
        f"""
        directory = "{directory}"
        coordinator = {{ host = "127.0.0.1", port = {ports.first_port} }}
        data = [{{ host = "127.0.0.1", port = {ports.first_port + 1} }}]
        settings = {{ "mpp.executor_threads" = 1, max_connections = 20, shared_buffers = "16MB" }}
        """
    )

    def run_command(key):
        for line in re.findall(rf"^{key}=-?(.*)", unit_path.read_text(), re.MULTILINE):
            command = shlex.split(line.replace("${MPP_HOST}", "127.0.0.1"))
            # A system service has neither a home directory nor a locale.
            subprocess.run(command, cwd="/", env={"PATH": "/usr/bin:/bin"}, check=True, timeout=300)
        servers = json.loads(run_mppctl("status", "--config", config_path, "--json").stdout)
        return [server["state"] for server in servers]

    try:
        assert run_command("ExecStart") == ["running", "running"]
        assert run_command("ExecStop") == ["stopped", "stopped"]
    finally:
        for name in ["coordinator", "data0"]:
            Node(name, 0, directory / name, directory / "logs" / f"{name}.log").destroy()
        ports.release()
