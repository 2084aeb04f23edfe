"""What release 0.3.0 has stored wrongly is safe after the upgrade, or can be found."""

import re

import pytest
from test_upgrade import run_previous_mppctl, start_previous_release, upgraded

from harness import REPOSITORY_DIRECTORY, Cluster, run_mppctl, wait_until
from harness.shards import list_segment_files, wait_for_balance

__all__ = ["upgraded"]

pytestmark = pytest.mark.previous_release

RELEASE = "0.3.0"
TOTALS = "SELECT count(*), sum(id) FROM shipments"


def test_documented_query_finds_duplicate_keys(upgraded):
    start_previous_release(upgraded, release=RELEASE)
    upgraded.execute("""
        CREATE TABLE events (at timestamp PRIMARY KEY) WITH (mpp.replicated);
        INSERT INTO events SELECT CASE WHEN n < 130 THEN timestamp '2026-03-01'
            + n * interval '1.000001 s' ELSE '1900-01-01' END FROM generate_series(1, 130) n;
        CREATE TABLE "Intact" (id int, "Code" text, UNIQUE (id, "Code")) PARTITION BY LIST (id);
        CREATE TABLE leaf PARTITION OF "Intact" DEFAULT;
        INSERT INTO "Intact" VALUES (1, NULL), (1, NULL), (1, 'a')""")
    upgraded.execute("INSERT INTO events VALUES ('1900-01-01')")
    run_previous_mppctl(upgraded, "stop", release=RELEASE)
    upgraded.start()
    page = (REPOSITORY_DIRECTORY / "docs/upgrade.md").read_text()
    (script,) = re.findall(r"## Duplicate keys.*?```sql(.*?)```", page, re.DOTALL)
    assert upgraded.run_psql(script) == 'events_pkey|("1900-01-01 00:00:00")|2\n'
    upgraded.execute(
        "DELETE FROM events WHERE ctid = (SELECT max(ctid) FROM events WHERE at = '1900-01-01')"
    )
    assert upgraded.run_psql(script) == ""
    assert upgraded.fetch_value("SELECT count(*) FROM events") == 130


def test_relpages_covers_the_new_ctids(upgraded):
    start_previous_release(upgraded, release=RELEASE)
    upgraded.execute("""CREATE TABLE events AS SELECT generate_series(1, 100000) AS id;
        CREATE TABLE "Copied" WITH (mpp.replicated) AS TABLE events""")
    upgraded.execute("ANALYZE")
    run_previous_mppctl(upgraded, "stop", release=RELEASE)
    upgraded.start()
    for table in ("events", "Copied"):
        query = f"""SELECT count(*) FROM "{table}" WHERE ctid <
            (SELECT format('(%s,0)', relpages)::tid FROM pg_class WHERE relname = '{table}')"""
        assert upgraded.fetch_value(query) == 100000


def test_locked_table_does_not_prevent_the_repair_of_relpages(upgraded):
    upgraded.settings["max_prepared_transactions"] = "10"
    start_previous_release(upgraded, release=RELEASE)
    for table in ("earlier", "locked", "later"):
        upgraded.execute(f"CREATE TABLE {table} AS SELECT generate_series(1, 100000) AS id")
        upgraded.execute(f"ANALYZE {table}")
    upgraded.execute("BEGIN; LOCK locked IN SHARE MODE; PREPARE TRANSACTION 'holder'")
    run_previous_mppctl(upgraded, "stop", release=RELEASE)
    warnings = run_mppctl("start", "--dir", upgraded.directory).stderr
    assert "run ANALYZE" in warnings
    assert "DO $$" not in warnings
    for table in ("earlier", "later"):
        query = f"""SELECT count(*) FROM {table} WHERE ctid <
            (SELECT format('(%s,0)', relpages)::tid FROM pg_class WHERE relname = '{table}')"""
        assert upgraded.fetch_value(query) == 100000

    upgraded.execute("ROLLBACK PREPARED 'holder'")
    assert "run ANALYZE" not in run_mppctl("start", "--dir", upgraded.directory).stderr
    assert upgraded.fetch_value(query.replace("later", "locked")) == 100000


def check_source_outlives_its_clone(cluster, expected_totals):
    cluster.execute("DROP TABLE scratch")
    cluster.execute("VACUUM")
    cluster.restart()
    assert cluster.execute(TOTALS) == expected_totals
    cluster.execute("DROP TABLE shipments")
    wait_until(lambda: not any(map(list_segment_files, cluster.data_nodes)))


def test_tables_that_share_files_are_independent(upgraded, tmp_path):
    upgraded.settings["mpp.segment_file_min_rows"] = 10000
    start_previous_release(upgraded, release=RELEASE)
    upgraded.execute("CREATE TABLE shipments AS SELECT generate_series(1, 20000) AS id")
    upgraded.execute("SELECT mpp.clone_table('shipments', 'scratch')")
    expected_totals = upgraded.execute(TOTALS)
    run_previous_mppctl(upgraded, "stop", release=RELEASE)
    # The parts of the segments without a file then get files.
    upgraded.settings["mpp.segment_file_min_rows"] = 100
    start_previous_release(upgraded, release=RELEASE)
    run_previous_mppctl(upgraded, "resize", "--nodes=4", release=RELEASE)
    upgraded.set_node_count(4)
    wait_for_balance(upgraded)
    run_previous_mppctl(upgraded, "backup", "--to", tmp_path / "backup", release=RELEASE)
    run_previous_mppctl(upgraded, "stop", release=RELEASE)
    upgraded.start()
    check_source_outlives_its_clone(upgraded, expected_totals)

    restored = Cluster(tmp_path / "restored", 4, upgraded.settings)
    try:
        layout = ("--dir", restored.directory, "--port", restored.port)
        run_mppctl("restore", "--from", tmp_path / "backup", *layout)
        check_source_outlives_its_clone(restored, expected_totals)
    finally:
        restored.close()
