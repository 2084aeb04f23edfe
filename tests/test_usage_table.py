"""The sampler's output becomes a table of where the time goes."""

import json
import subprocess
import sys

from bench.usage.sampler import CPU_STATES, print_samples, record_phase
from bench.usage.table import print_table


def write_samples(path, busy_seconds):
    """A machine of two cores, one of which runs the executor for `busy_seconds`."""
    lines = []
    for time in range(101):
        busy = min(time, busy_seconds)
        machine = dict.fromkeys([*CPU_STATES, "sent", "written"], 0)
        machine |= {"user": busy, "idle": 2 * time - busy, "read": 5e6 * time}
        sample = {"role": "data", "time": time, "machine": machine, "cpu": {"mpp executor": busy}}
        lines.append(json.dumps(sample | {"read": {"mpp loader": 5e6 * time}}))
    path.write_text("\n".join([*lines, '{"role": "da']))
    return path


def test_table_has_the_shares_and_the_tail(tmp_path, capsys):
    phase_path = tmp_path / "phases"
    phase_path.write_text('["load", 0, 100]\n')
    print_table(phase_path, [write_samples(tmp_path / str(n), n) for n in (20, 100)])
    output = capsys.readouterr().out
    assert "| load | 2 data | 100 | 19; 95; 95 | 30 | 0 | 0 | 0 | 0 | 70 (50 to 90) |" in output
    assert "| mpp executor 30 |  | mpp loader 5 | 0; 5; 0 |" in output


def test_sampler_sees_a_busy_process(capsys):
    program = "import time\nwhile time.process_time() < 0.3: pass\nprint(flush=True); input()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", program], **pipes) as process:
        process.stdout.readline()
        print_samples("client", 0.1, 0.1)
        process.communicate(b"\n")
    sample = json.loads(capsys.readouterr().out.splitlines()[0])
    assert sample["role"] == "client" and sample["cpu"]["python"] >= 0.2


def test_failed_phase_is_marked(tmp_path):
    assert record_phase(tmp_path / "phases", "load", ["false"]) == 1
    assert json.loads((tmp_path / "phases").read_text())[0] == "load (failed)"
