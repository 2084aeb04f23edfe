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
