"""An expression that takes minutes for one row blocks no other query, and ends with its own."""

import contextlib
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background

# Unless it is cancelled, each of these takes many minutes for a body of 20 MB.
SLOW_KERNELS = [
    f"body LIKE '%{'a_' * 20_000}b%'",
    f"body LIKE '%{'a' * 1_000_000}ba%'",
    f"btrim(body, '{'b' * 1_000_000}a') = ''",
    "regexp_count(body, 'a*b|a') = 0",
]
SLOW_ROW_QUERY = r"SELECT count(*) FROM notes WHERE note ~ '^(.*)(.*)(.*)(.*)\1\2\3\4z$'"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, {"mpp.executor_threads": 1})


def count_running_queries(cluster):
    return cluster.fetch_value("SELECT count(*) FROM mpp.query_progress")


def test_slow_string_kernel(cluster):
    connection = cluster.connect(options="-c statement_timeout=60s")
    connection.execute("CREATE TABLE documents AS SELECT repeat('a', 20000000) AS body")
    for condition in SLOW_KERNELS:
        slow_connection = cluster.connect()
        future = run_in_background(
            slow_connection.execute, f"SELECT count(*) FROM documents WHERE {condition}".encode()
        )
        wait_until(lambda: count_running_queries(cluster) > 0)
        for _ in range(10):
            assert connection.execute("SELECT max(length(body)) FROM documents").fetchone()
        slow_connection.cancel_safe()
        assert isinstance(future.exception(), psycopg.errors.QueryCanceled)
        wait_until(lambda: count_running_queries(cluster) == 0)
    needle = "a" * 1_000_000 + "b"
    assert connection.execute(
        "SELECT strpos(body, %(n)s), length(split_part(body, %(n)s, 1)),"
        " length(replace(body, %(n)s, '')) FROM documents",
        {"n": needle},
    ).fetchone() == (0, 20_000_000, 20_000_000)


def test_slow_row_blocks_queries(cluster):
    connection, slow_connection = cluster.connect(), cluster.connect()
    connection.execute("""
        CREATE FUNCTION add_integers(step_count int) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$
        DECLARE total bigint = 0;
        BEGIN FOR step IN 1..step_count LOOP total = total + step; END LOOP; RETURN total; END $$;
        CREATE TABLE jobs AS SELECT 2000000 AS step_count;
        CREATE TABLE notes AS SELECT 'b' || repeat('a', 3000) || 'z' AS note;
        SET statement_timeout = '200s'""")
    future = run_in_background(slow_connection.execute, SLOW_ROW_QUERY)
    wait_until(lambda: count_running_queries(cluster) > 0)
    for _ in range(2):
        total = connection.execute("SELECT sum(add_integers(step_count)) FROM jobs").fetchone()
        assert total == (2_000_001_000_000,)
    slow_connection.cancel_safe()
    assert isinstance(future.exception(), psycopg.errors.QueryCanceled)


def test_paused_evaluator_hang(cluster):
    connection = cluster.connect(options="-c statement_timeout=200s")
    connection.execute("CREATE TABLE items AS SELECT generate_series(1, 100) AS id")
    query = "SELECT count(*) FROM items WHERE jsonb_build_object('id', id) ? 'id'"
    assert connection.execute(query).fetchone() == (100,)
    with (
        cluster.data_nodes[0].pause("pg_mpp evaluator"),
        pytest.raises(psycopg.errors.IoError, match="evaluator"),
    ):
        connection.execute(query)
    assert connection.execute(query).fetchone() == (100,)


# RE2's automaton has too many states for this pattern on a random text of its two letters.
SLOW_PATTERN = "a[ab]{250}[ab]{250}[ab]{250}[ab]{200}c"
RANDOM_LETTERS = """(SELECT translate(string_agg(md5(n::text), ''), '0123456789abcdef',
                                     'aaaaaaaabbbbbbbb') FROM generate_series(1, 10000) n)"""


@pytest.mark.parametrize(
    ("condition", "copy_count"),
    [("translate(body, alphabet, '') = ''", 10), (f"body ~ '{SLOW_PATTERN}'", 100)],
    ids=["translate", "regular_expression"],
)
def test_uninterruptible_call_blocks_queries(cluster, condition, copy_count):
    cluster.execute(f"""
        CREATE TABLE items AS SELECT 1 AS id;
        CREATE TABLE documents AS SELECT repeat({RANDOM_LETTERS}, {copy_count}) AS body,
            repeat('c', 1000000) AS alphabet""")
    connection = cluster.connect(options="-c statement_timeout=2s")
    for _ in range(4):
        with contextlib.suppress(psycopg.errors.QueryCanceled):
            connection.execute(f"SELECT count(*) FROM documents WHERE {condition}")
    connection.execute("SET statement_timeout = '120s'")
    assert connection.execute(
        "SELECT jsonb_build_object('id', id) ? 'id' FROM items"
    ).fetchall() == [(True,)]


def test_cancelled_searches_do_not_accumulate(cluster):
    cluster.execute(f"CREATE TABLE documents AS SELECT {RANDOM_LETTERS} AS body")
    connection = cluster.connect(options="-c statement_timeout=300ms")
    query = f"SELECT count(*) FROM documents WHERE repeat(body, 30) ~ '{SLOW_PATTERN}'"
    for _ in range(16):
        with contextlib.suppress(psycopg.errors.QueryCanceled):
            connection.execute(query)
    (pid,) = cluster.data_nodes[0].get_worker_pids("pg_mpp engine")
    names = []
    for path in Path(f"/proc/{pid}/task").glob("*/comm"):
        with contextlib.suppress(OSError):
            names.append(path.read_text())
    # Two searches, four spare threads, and a few whose cancellation is still on its way.
    assert 1 <= names.count("mpp executor\n") <= 10


def test_long_search_on_the_coordinator_can_be_cancelled(start_cluster):
    # A single node would also run the expressions above the aggregate.
    cluster = start_cluster(2)
    cluster.execute(f"CREATE TABLE documents AS SELECT {RANDOM_LETTERS} AS body")
    connection = cluster.connect(options="-c statement_timeout=2s")
    future = run_in_background(
        connection.execute, f"SELECT repeat(max(body), 75) ~ '{SLOW_PATTERN}' FROM documents"
    )
    wait_until(future.done)
    assert isinstance(future.exception(), psycopg.errors.QueryCanceled)


def test_results_of_a_long_search_on_the_coordinator(start_cluster):
    connection = start_cluster(2).connect()
    body = "repeat('äB€ab😀 ', 40000)"
    # Its many RE2 instructions make the search count as long. PostgreSQL's automaton, which is
    # allocated for each match, has few states.
    unused_pattern = "[!#%)+/13579;=?ACEGIKMOQSUWY]{30}"
    connection.execute(f"CREATE TABLE documents AS SELECT {body} AS body")
    for call in [
        "{0} ~ 'äb|{1}'",
        "{0} ~* 'Äb|{1}'",
        "regexp_count({0}, '€a|{1}')",
        "regexp_substr({0}, 'b😀 ä|{1}')",
        "md5(regexp_replace({0}, 'b*|{1}', '<\\&>', 'gi'))",
        "md5(regexp_replace({0}, '(€)(x?)(a)(?:{1})?', '\\3\\2\\1', 'g'))",
        "md5(regexp_replace({0}, '(B)(.)y{{0,250}}z{{0,250}}', '\\2\\1', 'g'))",
    ]:
        actual, expected = (call.format(text, unused_pattern) for text in ["max(body)", body])
        query = f"SELECT {actual} = {expected} FROM documents"
        assert connection.execute(query).fetchone() == (True,), call


def test_translate_of_a_long_text(oracle):
    oracle.execute("""
        CREATE TABLE documents AS SELECT repeat('aä€😀b', n * 1000) AS body,
            repeat('c', 5000) || 'ä😀a€' AS alphabet, repeat('d', 5000) || '😀äö' AS replacements
        FROM generate_series(0, 3) n""")
    oracle.assert_same_result("SELECT translate(body, alphabet, replacements) FROM documents")
