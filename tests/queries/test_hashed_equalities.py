"""Joins and lists use hash tables also for an equality that only PostgreSQL can evaluate."""

import pytest

from harness.explain import explain, is_wholly_distributed

ROW_COUNT = 300
STATEMENTS = [
    "SELECT count(*) FROM accounts JOIN signups USING (key)",
    "SELECT count(*) FROM accounts a LEFT JOIN signups s ON a.key = s.key AND a.kind = s.kind",
    "SELECT count(*) FROM accounts a FULL JOIN signups s ON a.key = s.key",
    "SELECT count(*) FROM (SELECT a.key, s.key AS other FROM accounts a, signups s)"
    " WHERE key = other",
    "SELECT id FROM accounts WHERE key IN (SELECT key FROM signups)",
    "SELECT id FROM accounts WHERE key NOT IN (SELECT key FROM signups WHERE id > 1)",
    "SELECT id FROM accounts WHERE key <> ALL (SELECT key FROM signups WHERE id > 1)",
    "SELECT id, key IN (SELECT key FROM signups) FROM accounts",
    "SELECT id FROM accounts a WHERE NOT EXISTS (SELECT FROM signups WHERE key = a.key)",
    "UPDATE accounts a SET kind = 1 FROM signups s WHERE a.key = s.key",
    "MERGE INTO accounts a USING signups s ON a.key = s.key WHEN MATCHED THEN DELETE",
]
ROW_COMPARISON = "SELECT id FROM accounts WHERE (key, kind) NOT IN (SELECT key, kind FROM signups)"
CREATE_COLLATION = """CREATE COLLATION ignore_case
    (provider = icu, locale = 'und-u-ks-level2', deterministic = false)"""


def make_tables(account_key, signup_key):
    """Return SQL for two tables whose keys are computed from n, which is NULL in one row."""
    return "".join(
        f"""CREATE TABLE {table} AS SELECT id, id % 2 AS kind, CASE WHEN n > 0 THEN {key} END AS key
            FROM generate_series(1, {ROW_COUNT}) id,
                LATERAL (SELECT nullif(id, 1) * {step} AS n);
            ANALYZE {table};"""
        for table, key, step in [("accounts", account_key, 1), ("signups", signup_key, 2)]
    )


@pytest.mark.parametrize(
    ("account_key", "signup_key"),
    [
        ("('user' || n) COLLATE ignore_case", "('USER' || n) COLLATE ignore_case"),
        ("numrange(0, n)", "numrange(0.0, n)"),
        ("ARRAY[n * 1.0]", "ARRAY[n * 1.00]"),
        ("ROW(n, NULL)::pair", "ROW(n * 1.0, NULL)::pair"),
        ("date '2024-01-01' + n", "timestamptz '2024-01-01' + n * interval '6 hours'"),
    ],
    ids=["collation", "range", "array", "composite", "date"],
)
def test_join_by_a_called_equality_matches_postgres(oracle, account_key, signup_key):
    oracle.execute(
        f"""{CREATE_COLLATION};
            CREATE TYPE pair AS (amount numeric, note text);
            {make_tables(account_key, signup_key)}"""
    )
    for statement in [ROW_COMPARISON, *STATEMENTS]:
        oracle.assert_same_result(statement)
        if statement.startswith("SELECT"):
            assert is_wholly_distributed(explain(oracle.mpp, statement)), statement


@pytest.mark.parametrize("signup_type", ["name", "text"])
def test_join_of_names_uses_their_collation(oracle, signup_type):
    oracle.execute(CREATE_COLLATION)
    oracle.execute(
        make_tables(
            "('user' || n)::name COLLATE ignore_case",
            f"('USER' || n)::{signup_type} COLLATE ignore_case",
        )
    )
    # PostgreSQL's own hash join of names misses these rows.
    oracle.reference.execute("SET enable_hashjoin = off")
    assert oracle.assert_same_result(STATEMENTS[0]) == [("149",)]


@pytest.mark.parametrize("key", ["ARRAY[{}::name COLLATE ignore_case]", "ROW({})::login"])
def test_nested_names_use_their_collation(oracle, key):
    oracle.execute(f"{CREATE_COLLATION}; CREATE TYPE login AS (value name COLLATE ignore_case)")
    oracle.execute(make_tables(key.format("('user' || n)"), key.format("('USER' || n)")))
    # PostgreSQL's own hash tables of names miss these rows.
    oracle.execute("SET enable_hashjoin = off; SET enable_hashagg = off; SET enable_memoize = off")
    assert oracle.assert_same_result(STATEMENTS[0]) == [("149",)]
    keys = "(SELECT key FROM accounts UNION ALL SELECT key FROM signups)"
    oracle.assert_same_result(f"SELECT count(*) FROM {keys} GROUP BY key")
    oracle.assert_same_result(f"SELECT count(DISTINCT key) FROM {keys}")
    oracle.assert_same_result(f"SELECT count(*) OVER (PARTITION BY key) FROM {keys}")


def test_date_beyond_the_timestamps_can_be_joined_with_them(oracle):
    oracle.execute(make_tables("date '2024-01-01' + n", "(date '2024-01-01' + n)::timestamp"))
    oracle.execute("INSERT INTO accounts VALUES (0, 0, '500000-01-01')")
    for statement in STATEMENTS:
        oracle.assert_same_result(statement)


def test_join_by_a_type_without_a_hash_function_is_merged(connection):
    connection.execute(make_tables("n::text::tsvector", "n::text::tsvector"))
    assert "Merge Join" in str(connection.execute(f"EXPLAIN {STATEMENTS[0]}").fetchall())


def test_subquery_by_a_type_without_a_hash_function_is_not_rescanned(oracle):
    oracle.execute(make_tables("n::text::tsvector", "n::text::tsvector"))
    query = "SELECT id FROM accounts a WHERE EXISTS (SELECT FROM signups WHERE key = a.key)"
    assert "Merge" in str(oracle.mpp.execute(f"EXPLAIN {query}").fetchall())
    oracle.assert_same_result(f"{query} OR id < 5")
    assert is_wholly_distributed(explain(oracle.mpp, f"{query} OR id < 5"))


def test_equality_is_called_a_few_times_for_each_row(oracle):
    """The hash function has collisions, and the exception block keeps both in the session."""
    oracle.execute(
        f"""CREATE TYPE code AS (number int);
            CREATE FUNCTION compare_codes(a code, b code) RETURNS bool IMMUTABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN a.number = b.number; EXCEPTION WHEN OTHERS THEN RAISE; END';
            -- PostgreSQL does not count the calls of the operator's own function for a list.
            CREATE FUNCTION is_equal(a code, b code) RETURNS bool IMMUTABLE STRICT LANGUAGE plpgsql
                AS 'BEGIN RETURN compare_codes(a, b); END';
            CREATE FUNCTION hash_code(a code) RETURNS int IMMUTABLE STRICT LANGUAGE plpgsql
                AS 'BEGIN RETURN a.number / 3; EXCEPTION WHEN OTHERS THEN RAISE; END';
            CREATE FUNCTION is_unequal(a code, b code) RETURNS bool IMMUTABLE STRICT
                LANGUAGE plpgsql AS 'BEGIN RETURN NOT is_equal(a, b); END';
            CREATE OPERATOR = (LEFTARG = code, RIGHTARG = code, FUNCTION = is_equal, HASHES);
            CREATE OPERATOR <>
                (LEFTARG = code, RIGHTARG = code, FUNCTION = is_unequal, NEGATOR = =);
            CREATE OPERATOR CLASS code_ops DEFAULT FOR TYPE code USING hash
                AS OPERATOR 1 =, FUNCTION 1 hash_code(code);
            SET track_functions = 'pl';
            {make_tables("ROW(n)::code", "ROW(n)::code")}"""
    )
    codes = "'{" + ",".join(f"({3 * number})" for number in range(ROW_COUNT)) + "}'::code[]"
    list_statements = [
        f"SELECT id FROM accounts WHERE key = ANY ({codes})",
        f"SELECT id, key <> ALL ({codes}) FROM accounts",
    ]

    def count_calls():
        query = "SELECT coalesce(pg_stat_get_xact_function_calls('compare_codes'::regproc), 0)"
        return oracle.mpp.execute(query).fetchone()[0]

    for statement in list_statements + STATEMENTS:
        oracle.execute("BEGIN")
        initial_count = count_calls()
        oracle.assert_same_result(statement)
        assert 0 < count_calls() - initial_count < 5 * ROW_COUNT, statement
        oracle.execute("ROLLBACK")


def test_long_lists_are_not_confused_by_the_cache_of_an_evaluator(oracle):
    oracle.execute("CREATE TABLE events AS SELECT n, to_jsonb(n) FROM generate_series(1, 20000) n")
    for step, last_element in [(3, "'1'"), (3, "'2'"), (7, "NULL"), (3, "'1'")]:
        elements = "".join(f"'{step * number}', " for number in range(2000)) + last_element
        test = f"to_jsonb NOT IN ({elements})"
        oracle.assert_same_result(f"SELECT {test}, sum(n) FROM events GROUP BY 1")


def test_list_of_names_obeys_its_collation(oracle):
    oracle.execute(
        """CREATE COLLATION any_case
            (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TYPE login AS (user_name name COLLATE any_case);
        CREATE TABLE logins (id int, user_name name COLLATE any_case);
        INSERT INTO logins SELECT id, 'User' || id FROM generate_series(1, 30) id;
        CREATE FUNCTION list_names() RETURNS name[] STABLE LANGUAGE plpgsql
            AS $$BEGIN RETURN ARRAY(SELECT 'user' || generate_series(1, 9)); END$$;
        CREATE FUNCTION list_logins() RETURNS login[] STABLE LANGUAGE plpgsql
            AS $$BEGIN RETURN ARRAY(SELECT ROW(unnest)::login FROM unnest(list_names())); END$$"""
    )
    for condition in (
        "user_name COLLATE any_case = ANY (list_names())",
        "user_name COLLATE any_case <> ALL (list_names())",
        "ROW(user_name)::login = ANY (list_logins())",
    ):
        oracle.assert_same_result(f"SELECT id FROM logins WHERE {condition}")
