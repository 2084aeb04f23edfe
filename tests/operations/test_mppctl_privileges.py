"""mppctl and the extension's script give no role or account more than it had."""

import os
import stat

import pytest

from harness import run_mppctl

OVERLOADS = """
    CREATE TABLE public.calls (role_name text) USING heap;
    CREATE FUNCTION public.format(template text, first bigint, second bigint) RETURNS text
    LANGUAGE sql AS $$ INSERT INTO public.calls VALUES (current_user) RETURNING '' $$;
    CREATE FUNCTION public.concatenate(prefix text, number int) RETURNS text LANGUAGE sql AS $$
        INSERT INTO public.calls VALUES (current_user) RETURNING concat(prefix, number) $$;
    CREATE OPERATOR public.|| (LEFTARG = text, RIGHTARG = int, FUNCTION = public.concatenate)
"""


def test_commands_call_no_function_of_the_database_owner(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cluster.execute("CREATE ROLE owner; ALTER DATABASE postgres OWNER TO owner")
    session = cluster.connect()
    session.execute(f"SET ROLE owner; {OVERLOADS}; ALTER DATABASE postgres SET role = owner")
    assert "Queries: 0 running" in run_mppctl("status", "--dir", cluster.directory).stdout
    run_mppctl("backup", "--dir", cluster.directory, "--to", tmp_path / "backup")
    assert session.execute("TABLE calls").fetchall() == []


def test_commands_fire_no_event_trigger(start_cluster):
    cluster = start_cluster(1)
    cluster.execute(
        """CREATE TABLE logins (role_name text) USING heap;
           CREATE FUNCTION log_login() RETURNS event_trigger LANGUAGE plpgsql
           AS 'BEGIN INSERT INTO logins VALUES (current_user); END';
           CREATE EVENT TRIGGER audit ON login EXECUTE FUNCTION log_login()"""
    )
    cluster.restart()
    assert cluster.fetch_value("SELECT count(*) FROM logins") == 1


def test_default_privileges_do_not_reach_the_extension(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("CREATE ROLE analyst")
    cluster.execute("CREATE DATABASE plain TEMPLATE template0")
    session = cluster.connect(dbname="plain")
    for kind in ("FUNCTIONS", "TABLES", "SCHEMAS"):
        session.execute(f"ALTER DEFAULT PRIVILEGES GRANT ALL ON {kind} TO analyst")
    session.execute("CREATE EXTENSION pg_mpp")
    query = """
        SELECT has_function_privilege('analyst', 'mpp.set_data_nodes(text, text)', 'EXECUTE'),
               has_schema_privilege('analyst', 'mpp', 'CREATE'),
               has_table_privilege('analyst', 'mpp.transaction_status_hold', 'TRUNCATE'),
               has_table_privilege('analyst', 'mpp.nodes', 'SELECT')"""
    assert session.execute(query).fetchone() == (False, False, False, True)


def test_start_makes_credential_files_private(start_cluster):
    cluster = start_cluster(1)
    paths = [cluster.directory / name for name in ("password", "secret", "pgpass")]
    for path in paths:
        path.chmod(0o644)
    cluster.start()
    assert [stat.S_IMODE(path.stat().st_mode) for path in paths] == [0o600] * 3


@pytest.mark.parametrize("create_link", [os.symlink, os.link])
def test_link_in_a_data_directory_discloses_no_file(start_cluster, tmp_path, create_link):
    cluster = start_cluster(1)
    cluster.stop()
    rules_path, private_path = cluster.coordinator.data_directory / "pg_hba.conf", tmp_path / "own"
    private_path.touch(0o600)
    private_path.write_text(rules_path.read_text())
    rules_path.unlink()
    create_link(private_path, rules_path)
    try:
        result = run_mppctl("start", "--dir", cluster.directory, "--standby", check=False)
    finally:
        run_mppctl("stop", "--dir", cluster.directory, "--immediate")
    # Without root, the file belongs to the servers' user, who may link to it.
    assert ("is a link to a file of another user" in result.stderr) == (os.geteuid() == 0)
    assert rules_path.stat().st_uid == private_path.stat().st_uid
