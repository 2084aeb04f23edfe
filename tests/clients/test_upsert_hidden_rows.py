"""An upsert neither reads nor changes a conflicting row that a view or a policy hides."""

import pytest

from harness.oracle import capture_outcome

TABLES = {
    "distributed": "",
    "heap": "USING heap",
    "partitioned": """PARTITION BY RANGE (id);
        CREATE TABLE part (salary int, team text, id int NOT NULL);
        ALTER TABLE salaries ATTACH PARTITION part DEFAULT""",
}
VIEWS = {
    "barrier": "CREATE VIEW target WITH (security_barrier) AS TABLE sales",
    "check_option": "CREATE VIEW target AS TABLE sales WITH CHECK OPTION",
    "outer_condition": """CREATE VIEW renamed (s, t, i) AS SELECT salary, team, id FROM salaries;
        CREATE VIEW target AS SELECT i AS id, t AS team, s AS salary FROM renamed WHERE s < 500""",
    "subquery": """CREATE TABLE teams AS SELECT 'sales' AS name; CREATE VIEW names AS TABLE teams;
        CREATE VIEW target AS SELECT * FROM salaries WHERE team IN (TABLE names)""",
}
UPSERT = """INSERT INTO target AS t VALUES ({}, 'sales', 1)
    ON CONFLICT (id) DO UPDATE SET salary = t.salary + 1 {} RETURNING salary"""
CONDITIONS = ["", "WHERE report_value(t.salary)", "WHERE NOT report_value(t.salary)"]


def open_clerk_session(connect, table, definitions):
    """Returns a session that may use only the relation `target`, and its notices."""
    session = connect()
    (schema,) = session.execute("SELECT current_schema()").fetchone()
    session.execute(f"""
        CREATE TABLE salaries (id int PRIMARY KEY, team text, salary int) {TABLES[table]};
        INSERT INTO salaries VALUES (1, 'sales', 100), (2, 'board', 999), (3, NULL, 999);
        CREATE VIEW sales AS SELECT * FROM salaries WHERE team = 'sales'; {definitions};
        CREATE FUNCTION report_value(value int) RETURNS bool LANGUAGE plpgsql COST 0.001
            AS $$ BEGIN RAISE INFO '%', value; RETURN true; END $$;
        CREATE ROLE clerk_{schema}; GRANT USAGE ON SCHEMA {schema} TO clerk_{schema};
        GRANT SELECT, INSERT, UPDATE ON target TO clerk_{schema}; SET ROLE clerk_{schema}""")
    notices = []
    session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    return session, notices


def check_upserts(session, notices, expected_sqlstate):
    for condition in CONDITIONS:
        for row_id in (2, 3):
            upsert = UPSERT.format(row_id, condition)
            for statement in (upsert, f"WITH changed AS ({upsert}) TABLE changed"):
                assert capture_outcome(session, statement).sqlstate == expected_sqlstate, statement
    assert notices == []
    results = [session.execute(UPSERT.format(1, condition)).fetchall() for condition in CONDITIONS]
    assert results == [[(101,)], [(102,)], []]
    assert session.execute(UPSERT.format(4, "")).fetchall() == [(1,)]
    session.execute("INSERT INTO target VALUES (2, 'sales', 1) ON CONFLICT DO NOTHING")
    session.execute("RESET ROLE")


@pytest.mark.parametrize("view", VIEWS)
@pytest.mark.parametrize("table", TABLES)
def test_view_hides_the_conflicting_row(connect, table, view):
    session, notices = open_clerk_session(connect, table, VIEWS[view])
    check_upserts(session, notices, "55000")
    assert session.execute("SELECT sum(salary) FROM salaries").fetchone() == (2101,)


@pytest.mark.parametrize("table", TABLES)
def test_policy_is_checked_before_the_condition(connect, table):
    definitions = """
        ALTER TABLE salaries RENAME TO target; ALTER TABLE target ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own_team ON target USING (team = (SELECT 'sales'))"""
    check_upserts(*open_clerk_session(connect, table, definitions), "42501")


def test_stored_and_bulk_upserts_are_checked(connect):
    definitions = f"""{VIEWS["barrier"]};
        CREATE FUNCTION raise_salary(int) RETURNS int BEGIN ATOMIC {UPSERT.format("$1", "")}; END"""
    session, _ = open_clerk_session(connect, "distributed", definitions)
    assert session.execute("SELECT raise_salary(1)").fetchone() == (101,)
    assert capture_outcome(session, "SELECT raise_salary(2)").sqlstate == "55000"
    bulk_upsert = """INSERT INTO target SELECT n, 'sales', 0 FROM generate_series(1, 5000) n
        ON CONFLICT (id) DO UPDATE SET salary = 0"""
    assert capture_outcome(session, bulk_upsert).sqlstate == "55000"


def test_rule_of_a_view_adds_no_check_to_an_upsert_of_its_table(connect):
    definitions = """CREATE VIEW target AS TABLE sales;
        CREATE RULE upsert AS ON INSERT TO target DO INSTEAD INSERT INTO salaries VALUES (NEW.*)
            ON CONFLICT (id) DO UPDATE SET team = EXCLUDED.team"""
    session, _ = open_clerk_session(connect, "distributed", definitions)
    session.execute("INSERT INTO target VALUES (2, 'sales', 0)")
    assert session.execute("SELECT count(*) FROM target").fetchone() == (2,)
