"""A statement passes a hidden row to a user's function only if PostgreSQL does."""

import pytest

from harness.oracle import capture_outcome

FUNCTIONS = """
    CREATE ROLE writer;
    CREATE FUNCTION report(value text) RETURNS text IMMUTABLE LANGUAGE plpgsql COST 0.001
        AS $$ BEGIN RAISE INFO '%', value; RETURN value; END $$;
    CREATE DOMAIN reported AS text CHECK (report(VALUE) <> '');
    CREATE TYPE pair AS (first reported, second int)"""
TABLES = """
    CREATE TABLE accounts (
        id int PRIMARY KEY, secret reported, secrets reported[], fields pair, amount int,
        CHECK (report(secret) <> '')) {options};
    {indexes}
    CREATE INDEX ON accounts (report(secret)) WHERE report(secret) <> '';
    CREATE STATISTICS ON (report(secret)) FROM accounts;
    CREATE TABLE entries (id int REFERENCES accounts ON UPDATE CASCADE ON DELETE SET NULL,
                          secret reported, copy text GENERATED ALWAYS AS (report(secret)) STORED);
    INSERT INTO accounts
        SELECT n, name, ARRAY[name], ROW(name, n)::pair, n
        FROM generate_series(1, 20) n, concat(CASE WHEN n > 10 THEN 'hidden' END, n) name;
    INSERT INTO entries SELECT id, secret FROM accounts; ANALYZE accounts, entries;
    CREATE VIEW visible WITH (security_barrier) AS SELECT * FROM accounts WHERE amount + 0 <= 10;
    ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own_rows ON accounts USING (amount + 0 <= 10);
    GRANT ALL ON accounts, visible TO writer; GRANT INSERT ON entries TO writer"""
SOURCE = "SELECT n AS id, 'new' || n AS secret FROM generate_series(5, 25) n"
STATEMENTS = [
    "SELECT * FROM accounts WHERE report(secret) <> '' FOR UPDATE",
    "SELECT * FROM accounts WHERE id = 15 AND report(secret) <> ''",
    "SELECT * FROM visible WHERE report(secret) <> '' ORDER BY report(secret) LIMIT 3 FOR SHARE",
    "SELECT mpp.approx_count_distinct(report(secret)) FROM accounts",
    "INSERT INTO entries SELECT n, 'new' FROM generate_series(1, 20) n",
    "INSERT INTO accounts (id, secret, amount) SELECT n, n, 0 FROM generate_series(21, 40) n",
    f"INSERT INTO accounts (id, secret, amount) SELECT *, 0 FROM ({SOURCE}) ON CONFLICT DO NOTHING",
    f"""INSERT INTO accounts (id, secret, amount) SELECT *, 0 FROM ({SOURCE})
        ON CONFLICT (id) DO UPDATE SET secret = report(accounts.secret)""",
    "UPDATE accounts SET id = id + 100, secret = report(secret) WHERE report(secret) <> ''",
    "UPDATE accounts SET id = id + length(report(secret)) * 10",
    "UPDATE accounts SET id = id + 1",
    "UPDATE visible SET id = -id - length(report(secret)) * 100 WHERE report(secret) <> ''",
    "DELETE FROM accounts WHERE report(secret) <> '' RETURNING report(secret)",
    "DELETE FROM visible WHERE report(secret) <> ''",
    *(
        f"""MERGE INTO {target} t USING ({SOURCE}) s ON t.id = s.id AND report(t.secret) <> ''
            WHEN MATCHED AND report(t.secret) <> ''
                THEN UPDATE SET id = -length(report(t.secret)) * 100 - t.id
            WHEN NOT MATCHED BY SOURCE AND report(t.secret) <> '' THEN DELETE"""
        for target in ["accounts", "visible"]
    ),
    f"""MERGE INTO accounts t USING ({SOURCE}) s ON t.id = s.id
        WHEN MATCHED AND report(t.secret) <> '' THEN UPDATE SET secret = report(t.secret)""",
]


@pytest.mark.parametrize(
    ("options", "indexes"),
    [
        ("USING heap", "CREATE UNIQUE INDEX ON accounts (report(secret));"),
        ("", ""),
        ("WITH (mpp.replicated)", "CREATE UNIQUE INDEX ON accounts (report(secret));"),
    ],
    ids=["heap", "distributed", "replicated"],
)
def test_functions_receive_only_visible_rows(start_cluster, options, indexes):
    cluster = start_cluster(2)
    cluster.execute(f"{FUNCTIONS}; {TABLES.format(options=options, indexes=indexes)}")
    session = cluster.connect()
    notices = []
    session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    for statement in STATEMENTS:
        session.execute("BEGIN; SET LOCAL ROLE writer")
        outcome = capture_outcome(session, statement)
        session.execute("ROLLBACK")
        assert outcome.sqlstate in {None, "23505", "42501"}, statement
        assert "hidden" not in f"{notices} {outcome.error}", statement
    assert notices
