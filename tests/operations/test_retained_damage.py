"""A command that fails on a damaged file names the snapshots that retain it."""

from harness import run_mppctl, wait_until
from harness.shards import flip_middle_bit, list_segment_files

LOAD = "INSERT INTO facts SELECT generate_series(1, 20000)"
HINT = 'snapshots retain them: 1 named (close) in database "postgres"'


def test_error_names_the_snapshots_of_a_damaged_file(start_cluster, tmp_path):
    cluster = start_cluster(1, {"mpp.segment_file_min_rows": 16})
    cluster.execute(f"CREATE TABLE facts (id int PRIMARY KEY); {LOAD}")
    cluster.execute("VACUUM facts")
    cluster.execute("SELECT mpp.create_snapshot('close')")
    paths = list_segment_files(cluster.data_nodes[0])
    for path in paths:
        flip_middle_bit(path)

    def run_backup(name):
        return run_mppctl(
            "backup", "--dir", cluster.directory, "--to", tmp_path / name, check=False
        )

    error = run_backup("before").stderr
    assert "is corrupt" in error
    assert "snapshots retain" not in error
    cluster.execute(f"TRUNCATE facts; {LOAD}")
    cluster.execute("SELECT mpp.create_snapshot('later')")
    assert HINT in run_backup("retained").stderr
    cluster.execute("SELECT mpp.drop_snapshot('close')")
    wait_until(lambda: not any(path.exists() for path in paths))
    assert run_backup("released").returncode == 0
