"""Privileges and row security for incremental views that a query names or matches."""

import pytest
from psycopg import errors

from harness.derived_storage import get_storage_name
from harness.explain import explain, find_nodes

DEFINITION = "SELECT k, sum(n) AS total FROM t WHERE k <> 3 GROUP BY k"
ALL_ROWS = [(0, 180), (1, 190), (2, 200)]
RESTRICTION = "CREATE POLICY low ON t USING (n <= 8); ALTER TABLE t ENABLE ROW LEVEL SECURITY"
PERMITTED_ROWS = [(0, 12), (1, 6), (2, 8)]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(2)
    cluster.execute("CREATE ROLE owner; CREATE ROLE reader; CREATE ROLE auditor BYPASSRLS")
    return cluster


@pytest.fixture
def session(connection):
    ((schema,),) = connection.execute("SELECT current_schema")
    connection.execute(f"""
        GRANT ALL ON SCHEMA {schema} TO PUBLIC; SET ROLE owner; SET mpp.force_view_rewrite = on;
        CREATE TABLE t AS SELECT i % 4 AS k, i AS n FROM generate_series(0, 39) AS i;
        CREATE MATERIALIZED VIEW v WITH (mpp.incremental) AS {DEFINITION};
        GRANT SELECT ON v TO reader, auditor;
        SET plan_cache_mode = force_generic_plan; PREPARE read_view AS TABLE v; EXECUTE read_view;
        RESET ROLE""")
    connection.execute("SELECT mpp.advance_view('v')")
    yield connection
    connection.execute("RESET ROLE")


def fetch_rows(session, role, query):
    session.execute(f"SET ROLE {role}")
    try:
        return sorted(session.execute(query))
    finally:
        session.execute("RESET ROLE")


def check_denied(session, role, query):
    with pytest.raises(errors.InsufficientPrivilege):
        fetch_rows(session, role, query)


@pytest.mark.parametrize("query", ["TABLE v", "EXECUTE read_view"])
def test_policies_of_the_owner_apply_to_every_reader(session, query):
    session.execute(RESTRICTION)
    for expected_rows, action in [(ALL_ROWS, "NO FORCE"), (PERMITTED_ROWS, "FORCE")]:
        session.execute(f"ALTER TABLE t {action} ROW LEVEL SECURITY; SELECT mpp.advance_view('v')")
        for role in ("NONE", "owner", "reader", "auditor"):
            assert fetch_rows(session, role, query) == expected_rows
    for attribute, expected_rows in [("BYPASSRLS", ALL_ROWS), ("NOBYPASSRLS", PERMITTED_ROWS)]:
        session.execute(f"ALTER ROLE owner {attribute}")
        assert fetch_rows(session, "auditor", query) == expected_rows


def test_policies_of_the_reader_apply_to_a_matching_query(session):
    session.execute(f"{RESTRICTION}; GRANT SELECT ON t TO reader, auditor")
    session.execute(f"PREPARE read_table AS {DEFINITION}")
    for role, expected_rows in [("auditor", ALL_ROWS), ("reader", PERMITTED_ROWS)] * 2:
        assert fetch_rows(session, role, "EXECUTE read_table") == expected_rows
    both = f"SELECT k, v.total - q.total FROM v JOIN ({DEFINITION}) AS q USING (k)"
    assert fetch_rows(session, "reader", both) == [(0, 168), (1, 184), (2, 192)]


def test_privileges_are_checked_at_each_execution(session):
    assert fetch_rows(session, "reader", "EXECUTE read_view") == ALL_ROWS
    check_denied(session, "reader", DEFINITION)
    check_denied(session, "reader", f"TABLE {get_storage_name(session, 'v')}")
    session.execute("REVOKE SELECT ON v FROM reader; GRANT SELECT (k) ON v TO reader")
    assert fetch_rows(session, "reader", "SELECT k FROM v") == [(0,), (1,), (2,)]
    for query in [
        "EXECUTE read_view",
        "SELECT v FROM v",
        "SELECT k FROM v WHERE total > 0",
        "EXPLAIN TABLE v",
        "COPY v TO STDOUT",
    ]:
        check_denied(session, "reader", query)
    session.execute("REVOKE SELECT ON t FROM owner")
    check_denied(session, "auditor", "EXECUTE read_view")


def test_function_of_a_reader_sees_only_the_view_rows(session):
    values = []
    session.add_notice_handler(lambda notice: values.append(notice.message_primary))
    session.execute("""
        CREATE FUNCTION report(k integer) RETURNS boolean IMMUTABLE COST 0.001 LANGUAGE plpgsql
            AS 'BEGIN RAISE NOTICE ''%'', k; RETURN true; END';
        PREPARE reveal AS SELECT * FROM v WHERE report(k);
        PREPARE divide AS SELECT * FROM v WHERE 3 / (k - 3) < 0""")
    # The owner's plans have no barrier.
    session.execute("SET ROLE owner; EXECUTE reveal; EXECUTE divide")
    values.clear()
    assert fetch_rows(session, "reader", "EXECUTE reveal") == ALL_ROWS
    assert sorted(values) == ["0", "1", "2"]
    assert fetch_rows(session, "reader", "EXECUTE divide") == ALL_ROWS


def test_statistics_of_the_stored_rows_are_hidden(session):
    session.execute(f"ANALYZE {get_storage_name(session, 'v')}")
    query = "SELECT attname FROM pg_stats WHERE schemaname = 'pg_mpp_derived'"
    assert fetch_rows(session, "NONE", query)
    assert not fetch_rows(session, "reader", query)


def has_counters(session, role, query):
    session.execute(f"SET ROLE {role}")
    scans = find_nodes(explain(session, query, ", ANALYZE"), "Scan")
    session.execute("RESET ROLE")
    assert scans
    return any("Actual Rows" in scan for scan in scans)


@pytest.mark.parametrize(
    "query",
    ["SELECT * FROM v WHERE k = 1", "SELECT k, (SELECT count(*) FROM pg_am WHERE oid > k) FROM v"],
)
def test_counters_of_a_named_view_need_the_privilege_on_its_table(session, query):
    assert has_counters(session, "owner", query)
    assert not has_counters(session, "reader", query)
    session.execute("GRANT SELECT ON t TO reader")
    assert has_counters(session, "reader", query)


def test_counters_of_a_matched_view_need_the_privilege_on_its_table(session):
    query = "SELECT count(*) FROM t WHERE k = 3"
    session.execute("GRANT SELECT (k) ON t TO reader")
    assert has_counters(session, "reader", query)
    session.execute(
        "CREATE MATERIALIZED VIEW w WITH (mpp.incremental) AS SELECT FROM t GROUP BY k, n"
    )
    assert has_counters(session, "owner", query)
    assert not has_counters(session, "reader", query)
    assert fetch_rows(session, "reader", query) == [(10,)]
