"""Upserts that the coordinator runs in batches have the outcome of a heap table's row order."""

import random

import pytest

SETUP = """
    CREATE TABLE users (
        id int PRIMARY KEY, dropped int, email text UNIQUE, visits int,
        domain text GENERATED ALWAYS AS (upper(email) || visits) STORED
    ) WITH (mpp.replicated);
    ALTER TABLE users DROP dropped;
    INSERT INTO users SELECT n, 'user' || n, 0 FROM generate_series(1, 600, 7) n
"""


@pytest.fixture
def users(oracle):
    oracle.mpp.execute("SET mpp.bulk_modification_rows = -1")
    oracle.execute(SETUP)
    return oracle


def make_upsert(keys, action):
    rows = ", ".join(f"({user_id}, 'user' || {email}::int, 1)" for user_id, email in keys)
    return f"INSERT INTO users VALUES {rows} ON CONFLICT {action} RETURNING *"


@pytest.mark.parametrize("seed", range(4))
def test_first_row_wins_among_conflicts_in_two_keys(users, seed):
    generator = random.Random(seed)
    keys = [(generator.randrange(600), generator.randrange(600)) for _ in range(900)]
    if seed % 2 == 1:
        keys[300] = (keys[500][0], "NULL")
    users.assert_same_result(make_upsert(keys, "DO NOTHING"))
    users.assert_same_result("TABLE users")


def test_chain_of_conflicts_in_alternating_keys(users):
    keys = [(1000 + n // 2, 1000 + (n + 1) // 2) for n in range(300)]
    users.assert_same_result(make_upsert(keys, "DO NOTHING"))
    users.assert_same_result("TABLE users")


@pytest.mark.parametrize(
    "action",
    ["DO NOTHING", "DO UPDATE SET visits = users.visits + 5", "DO UPDATE SET id = -users.id"],
)
def test_conflict_in_the_key_that_is_no_arbiter(users, action):
    keys = [(1000 + n, n) for n in range(2, 500)]
    assert users.assert_same_error(make_upsert([*keys, (1, 999)], f"(email) {action}")) == "23505"
    users.assert_same_result("TABLE users")


@pytest.mark.parametrize("action", ["DO NOTHING", "DO UPDATE SET visits = length(excluded.domain)"])
def test_one_arbiter_of_two_keys(users, action):
    keys = [(1000 + n, n if n % 50 else "NULL") for n in range(500)]
    users.assert_same_result(make_upsert(keys, f"(email) {action}"))
    users.assert_same_result("TABLE users")


@pytest.mark.parametrize("action", ["DO NOTHING", "DO UPDATE SET name = words.name || '!'"])
def test_generated_arbiter(users, action):
    users.execute("""
        CREATE TABLE words (name text, folded text GENERATED ALWAYS AS (lower(name)) STORED UNIQUE);
        INSERT INTO words SELECT 'W' || n FROM generate_series(1, 300, 3) n""")
    users.assert_same_result(
        f"INSERT INTO words SELECT 'w' || n FROM generate_series(1, 400) n"
        f" ON CONFLICT (folded) {action} RETURNING *"
    )
    users.assert_same_result("TABLE words")


PARTITIONED_SETUP = """
    CREATE TABLE totals (item text, day int, total int, PRIMARY KEY (item, day))
        PARTITION BY RANGE (day);
    CREATE TABLE early PARTITION OF totals FOR VALUES FROM (0) TO (10) PARTITION BY HASH (day);
    CREATE TABLE early0 PARTITION OF early FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE early1 PARTITION OF early FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    CREATE TABLE late (total int, day int NOT NULL, item text NOT NULL);
    ALTER TABLE totals ATTACH PARTITION late FOR VALUES FROM (10) TO (20);
    INSERT INTO totals SELECT 'item' || n / 20, n % 20, 1 FROM generate_series(1, 9000, 3) n
"""
PARTITIONED_UPSERT = (
    "INSERT INTO totals SELECT 'item' || n % {} / 20, n % {}, n FROM generate_series(1, 9000) n"
    " ON CONFLICT (item, day) DO {}"
)
ADD_TOTAL = "UPDATE SET total = totals.total + excluded.total"


@pytest.mark.parametrize(
    ("key_count", "action"),
    [(4000, "NOTHING"), (10000, ADD_TOTAL), (10000, f"{ADD_TOTAL} WHERE excluded.total % 2 = 0")],
)
def test_rows_are_routed_to_partitions(oracle, key_count, action):
    oracle.execute(PARTITIONED_SETUP)
    upsert = PARTITIONED_UPSERT.format(key_count, 20, action)
    oracle.assert_same_result(f"{upsert} RETURNING old.total, new.*")
    oracle.assert_same_result("SELECT tableoid::regclass::text, * FROM totals")


@pytest.mark.parametrize(
    ("key_count", "day_count", "sqlstate"), [(4000, 20, "21000"), (10000, 21, "23514")]
)
def test_errors_in_partitions(oracle, key_count, day_count, sqlstate):
    oracle.execute(PARTITIONED_SETUP)
    upsert = PARTITIONED_UPSERT.format(key_count, day_count, ADD_TOTAL)
    assert oracle.assert_same_error(upsert) == sqlstate
    oracle.assert_same_result("TABLE totals")


def test_trigger_of_one_partition_sees_only_earlier_rows(oracle):
    oracle.execute(f"""{PARTITIONED_SETUP};
        CREATE FUNCTION count_early_rows() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN new.total = (SELECT count(*) FROM early); RETURN new; END';
        CREATE TRIGGER counter BEFORE INSERT ON late
            FOR EACH ROW EXECUTE FUNCTION count_early_rows()""")
    oracle.assert_same_result("""
        INSERT INTO totals SELECT 'new' || n, n % 11, 0 FROM generate_series(1, 100) n
        ON CONFLICT DO NOTHING RETURNING *""")


@pytest.mark.parametrize("bulk_row_count", [-1, 0])
@pytest.mark.parametrize(
    "trigger_body",
    [
        "new.total = (SELECT count(*) FROM counters)",
        "new.id = new.id + 1",
        "DELETE FROM counters WHERE id = new.id + 3",
        "DELETE FROM counters WHERE id BETWEEN new.id + 1 AND new.id + 4",
        "UPDATE counters SET id = -id WHERE id = new.id + 3 AND pg_trigger_depth() = 1",
        "INSERT INTO counters VALUES (new.id + 1, 7)",
    ],
)
def test_update_trigger_affects_later_rows(oracle, trigger_body, bulk_row_count):
    oracle.mpp.execute(f"SET mpp.bulk_modification_rows = {bulk_row_count}")
    oracle.execute(f"""
        CREATE TABLE counters (id int PRIMARY KEY, total int);
        INSERT INTO counters SELECT n, 0 FROM generate_series(3, 90, 3) n;
        CREATE FUNCTION change_counters() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN {trigger_body}; RETURN new; END';
        CREATE TRIGGER changer BEFORE UPDATE ON counters
            FOR EACH ROW EXECUTE FUNCTION change_counters()""")
    oracle.assert_same_result("""
        INSERT INTO counters SELECT n, 1 FROM generate_series(1, 130) n WHERE n % 3 <> 1
        ON CONFLICT (id) DO UPDATE SET total = counters.total + 1 RETURNING *""")
    oracle.assert_same_result("TABLE counters")


def test_update_frees_the_key_of_a_later_row(oracle):
    oracle.execute("""
        CREATE TABLE counters (id int PRIMARY KEY, total int);
        INSERT INTO counters SELECT n, 0 FROM generate_series(1, 50) n""")
    oracle.mpp.execute("SET mpp.bulk_modification_rows = -1")
    oracle.assert_same_result("""
        INSERT INTO counters SELECT 1 + n % 50, n FROM generate_series(1, 100) n
        ON CONFLICT (id) DO UPDATE SET id = -counters.id RETURNING *""")
    oracle.assert_same_result("TABLE counters")
