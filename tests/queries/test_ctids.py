"""A statement that addresses rows by ctid has PostgreSQL's result, or fails."""

import psycopg
import pytest

from harness.cleanup import wait_for_cleanup

ROW_COUNT = 20_000
NEWEST_ROW = """SELECT id, amount FROM items
    WHERE ctid = (SELECT currtid2('items', row_address) FROM keyset)"""
KEYSET = """CREATE TABLE items (id int PRIMARY KEY, amount int);
    INSERT INTO items VALUES (1, 10), (2, 20);
    CREATE TABLE keyset USING heap AS SELECT ctid AS row_address FROM items WHERE id = 1"""
UPDATE = "UPDATE items SET amount = amount + 1 WHERE id = 1"


@pytest.mark.parametrize(
    "changes",
    [
        [UPDATE],
        [UPDATE, UPDATE],
        ["BEGIN", UPDATE],
        [UPDATE, "BEGIN", UPDATE, UPDATE],
        ["BEGIN", UPDATE, "ROLLBACK"],
        [UPDATE, "DELETE FROM items WHERE id = 1"],
        ["BEGIN", "DELETE FROM items WHERE id = 1"],
        ["UPDATE items SET amount = 0 WHERE id = 2"],
    ],
)
def test_currtid2_follows_updates(oracle, connect, changes):
    oracle.execute(KEYSET)
    # The snapshot keeps cleanup from removing the first version.
    connect().execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE items")
    for statement in changes:
        oracle.execute(statement)
    oracle.assert_same_result(NEWEST_ROW)


def test_currtid2_ignores_an_uncommitted_update(connection, connect):
    connection.execute(KEYSET)
    connect().execute(f"BEGIN; {UPDATE}")
    assert connection.execute(NEWEST_ROW).fetchall() == [(1, 10)]


def test_currtid2_does_not_miss_a_row_whose_old_version_is_removed(start_cluster):
    cluster = start_cluster(1)
    cluster.execute(KEYSET)
    cluster.execute("UPDATE items SET amount = amount + 1")
    wait_for_cleanup(cluster)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="newest version"):
        cluster.execute(NEWEST_ROW)


@pytest.fixture
def events(connection):
    connection.execute(
        f"""CREATE TABLE events AS
          SELECT id, md5(id::text) AS label FROM generate_series(1, {ROW_COUNT}) id"""
    )
    return connection


def count_blocks(connection):
    return connection.execute("SELECT pg_relation_size('events') / 8192").fetchone()[0]


@pytest.mark.parametrize(
    "condition",
    [
        "ctid >= '(0,0)' AND ctid < '({},0)'",
        "ctid BETWEEN '(0,0)' AND '({},65535)'",
        "'({},1)' > ctid AND id > 0",
        "ctid < (SELECT format('(%s,0)', {})::tid)",
    ],
)
@pytest.mark.parametrize("command", ["SELECT count(*) FROM events", "UPDATE events SET id = 0"])
def test_block_range_that_ends_at_the_size_is_refused(events, command, condition):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="ctid range"):
        events.execute(f"{command} WHERE {condition.format(count_blocks(events) + 1)}")


def test_each_block_range_of_a_correlated_subquery_is_checked(events):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="ctid range"):
        events.execute(
            f"""SELECT (SELECT count(*) FROM events WHERE ctid < format('(%s,0)', block)::tid)
            FROM unnest(ARRAY[1, {count_blocks(events) + 1}]) block"""
        )


@pytest.mark.parametrize("last_bound", ["", "AND ctid < '(4294967295,0)'"])
def test_block_ranges_with_an_open_end_have_all_rows(events, last_bound):
    conditions = ["ctid < '(2,0)'", f"ctid >= '(2,0)' {last_bound}"]
    counts = [events.execute(f"SELECT FROM events WHERE {each}").rowcount for each in conditions]
    assert sum(counts) == ROW_COUNT


def test_range_may_end_at_the_ctid_of_a_row(events):
    query = "SELECT FROM events WHERE ctid <= (SELECT max(ctid) FROM events)"
    assert events.execute(query).rowcount == ROW_COUNT


BLOCK = "(ctid::text::point)[0]"
# Each counts the rows up to the block {end}, which follows the table's size.
CLOSED_EXTRACTIONS = {
    "any": "SELECT count(*) FROM events WHERE ctid < ANY (ARRAY['({end},0)'::tid])",
    "any_subquery": "SELECT count(*) FROM events WHERE ctid < ANY (SELECT '({end},0)'::tid)",
    "filter": "SELECT count(*) FILTER (WHERE ctid < '({end},0)') FROM events",
    "case": "SELECT sum(CASE WHEN ctid >= '({end},0)' THEN 0 ELSE 1 END) FROM events",
    "negation": "SELECT count(*) FROM events WHERE NOT ctid >= '({end},0)'",
    "is_false": "SELECT count(*) FROM events WHERE (ctid >= '({end},0)') IS FALSE",
    "row": "SELECT count(*) FROM events WHERE (ctid, id) < ('({end},0)', 0)",
    "last_offset": "SELECT count(*) FROM events WHERE ctid <= '({end},291)'",
    "any_offset": "SELECT count(*) FROM events WHERE ctid <= '({end},1000)'",
    "least": "SELECT count(*) FROM events WHERE least(ctid, '({end},0)') = ctid",
    "block": f"SELECT count(*) FROM events WHERE {BLOCK}::bigint BETWEEN 0 AND {{end}}",
    "each_block": f"SELECT count(*) FROM events, generate_series(0, {{end}}) n WHERE {BLOCK} = n",
    "block_list": f"SELECT count(*) FROM events WHERE {BLOCK} IN (0, {{end}})",
    "chunk": f"SELECT count(*) FROM events WHERE floor({BLOCK} / {{end}}) = 0",
    "text": "SELECT count(*) FROM events WHERE split_part(ctid::text, ',', 1) = '(0'",
    "pattern": "SELECT count(*) FROM events WHERE ctid::text LIKE '(0,%'",
    "enumeration": """SELECT count(*) FROM events WHERE ctid = ANY (ARRAY(
        SELECT format('(%s,%s)', b, n)::tid
        FROM generate_series(0, {end}) b, generate_series(1, 291) n))""",
    "subquery": """SELECT count(*) FROM (SELECT ctid AS address FROM events OFFSET 0) rows
        WHERE address < '({end},0)'""",
    "cte": """WITH rows AS MATERIALIZED (SELECT ctid::text AS address FROM events)
        SELECT count(*) FROM rows WHERE address::tid < '({end},0)'""",
    "union": """SELECT count(*) FROM (SELECT NULL::tid UNION SELECT ctid FROM events) rows (address)
        WHERE address < '({end},0)'""",
    "group": "SELECT count(*) FROM (SELECT FROM events GROUP BY ctid HAVING ctid < '({end},0)') g",
    "outer_row": "SELECT count(*) FROM events WHERE EXISTS (SELECT WHERE ctid < '({end},0)')",
    "view": "SELECT count(*) FROM addresses WHERE address < '({end},0)'",
    "set_function": "SELECT count(*) FROM read_blocks('({end},0)')",
    "stored_set_function": "SELECT count(*) FROM read_stored_blocks('({end},0)')",
    "scalar_function": "SELECT count(*) FROM events WHERE get_block(ctid) < {end}",
    "tablesample": """SELECT count(*) FROM events TABLESAMPLE BERNOULLI (100)
        WHERE ctid < '({end},0)'""",
    "join": """SELECT count(*) FROM events JOIN generate_series(0, {end}, 100) block
        ON ctid >= format('(%s,0)', block)::tid AND ctid < format('(%s,0)', block + 100)::tid""",
}
READERS = """CREATE VIEW addresses AS SELECT ctid AS address FROM events;
    CREATE FUNCTION read_blocks(tid) RETURNS SETOF int STABLE LANGUAGE sql
        AS 'SELECT id FROM events WHERE ctid < $1';
    CREATE FUNCTION read_stored_blocks(tid) RETURNS SETOF int STABLE
        BEGIN ATOMIC SELECT id FROM events WHERE ctid < $1; END;
    CREATE FUNCTION get_block(tid) RETURNS float8 IMMUTABLE RETURN ($1::text::point)[0]"""


def is_refused(connection, query):
    try:
        connection.execute(query)
    except psycopg.errors.FeatureNotSupported as error:
        return "ctid" in str(error)
    return False


def test_block_ranges_in_a_join_miss_no_row(events):
    assert is_refused(events, CLOSED_EXTRACTIONS["join"].format(end=count_blocks(events)))


def test_every_form_of_a_closed_extraction_is_refused(events):
    events.execute(READERS)
    end = count_blocks(events) + 1
    accepted_names = [
        name
        for name, query in CLOSED_EXTRACTIONS.items()
        if not is_refused(events, query.format(end=end))
    ]
    assert accepted_names == []


@pytest.mark.parametrize("is_same_session", [True, False])
def test_last_range_is_refused_after_the_table_has_grown(events, connect, is_same_session):
    end = count_blocks(events) + 1
    events.execute("INSERT INTO events SELECT id, md5(label) FROM events")
    if is_same_session:
        connect().execute("ANALYZE events")
    reader = events if is_same_session else connect()
    assert is_refused(reader, f"SELECT count(*) FROM events WHERE ctid < '({end},0)'")


def test_size_of_the_main_fork_is_that_of_the_table(events):
    query = """SELECT pg_relation_size('events', 'main') > 8192, pg_relation_size('events', 'fsm'),
        pg_relation_size('pg_class', 'main') = pg_relation_size('pg_class')"""
    assert events.execute(query).fetchone() == (True, 0, True)


def test_block_range_of_a_partitioned_table_is_checked(connection):
    connection.execute(
        """CREATE TABLE parts (id int) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF parts DEFAULT;
        INSERT INTO parts SELECT generate_series(1, 1000)"""
    )
    assert is_refused(connection, "SELECT count(*) FROM parts WHERE ctid < '(100,0)'")


def test_uses_that_do_not_depend_on_the_size_have_the_results_of_postgres(oracle):
    oracle.execute(
        """CREATE TABLE events AS SELECT id % 100 AS id FROM generate_series(1, 300) id;
        CREATE TABLE pages USING heap AS SELECT generate_series(1, 300) AS id"""
    )
    for query in [
        "SELECT count(*) FROM events a JOIN events b ON a.id = b.id AND a.ctid < b.ctid",
        "SELECT count(*) FROM events WHERE ctid NOT IN (SELECT min(ctid) FROM events GROUP BY id)",
        "SELECT count(*) FROM events WHERE ctid = ANY (ARRAY(SELECT ctid FROM events LIMIT 7))",
        "SELECT count(*) FROM events WHERE ctid::text IN (SELECT ctid::text FROM events LIMIT 7)",
        """SELECT count(*) FROM events WHERE tableoid || ':' || ctid IN
            (SELECT min(tableoid || ':' || ctid) FROM events GROUP BY id)""",
        """SELECT id FROM (SELECT id, ctid, row_number() OVER (PARTITION BY id ORDER BY ctid) n
            FROM events) rows WHERE n > 1""",
        "SELECT id FROM events GROUP BY id HAVING count(ctid) > 1 AND min(ctid) < max(ctid)",
        "SELECT id FROM events GROUP BY id HAVING (array_agg(id ORDER BY ctid))[1] < 5",
        "SELECT id FROM events GROUP BY id HAVING string_agg(id::text, '' ORDER BY ctid) < '2'",
        "SELECT count(*) FROM events GROUP BY ROLLUP (ctid) HAVING grouping(ctid) = 1",
        "SELECT count(*) FROM events WHERE nullif(ctid, '(0,0)') IS NOT NULL",
        "SELECT count(*) FROM events WHERE (id, ctid) < (5, '(0,0)')",
        """SELECT i FROM (SELECT array_agg(ctid) AS list FROM events) rows,
            generate_subscripts(list, 1) i WHERE i < 3""",
        """SELECT n FROM (SELECT array_agg(ctid::text) AS list FROM events) rows,
            unnest(list) WITH ORDINALITY AS element (address, n) WHERE n < 3""",
        "SELECT id FROM events GROUP BY id HAVING cardinality(array_agg(ctid)) = 3",
        """SELECT count(*) FROM events WHERE ctid IN
            (SELECT unnest((array_agg(ctid))[2:]) FROM events GROUP BY id)""",
        f"SELECT count(*) FROM events, generate_series(0, 3) n WHERE {BLOCK}::bigint % 4 = n",
        """SELECT count(*) FROM events, generate_series(0, 3) n
            WHERE abs(hashtext(ctid::text) % 4) = n""",
        f"SELECT count(*) FROM events WHERE {BLOCK} >= 0 AND (ctid > '(0,0)' OR id = 1)",
        "SELECT count(*) FROM events, generate_series(1, 2) n WHERE ctid <> '(0,0)'",
        """SELECT count(*) FROM events JOIN pages USING (id)
            WHERE events.ctid IS NOT NULL AND pages.ctid < '(1,0)'
                AND pages.ctid::text LIKE '(0%'""",
        """WITH RECURSIVE chain (address) AS (SELECT (SELECT min(ctid) FROM events) UNION ALL
            SELECT (SELECT min(ctid) FROM events WHERE ctid > address) FROM chain
            WHERE address IS NOT NULL) SELECT count(*) FROM chain""",
    ]:
        oracle.assert_same_result(query)


def test_ranges_between_the_ctids_of_rows_have_all_rows(connection):
    connection.execute("CREATE TABLE events AS SELECT generate_series(1, 100) AS id")
    ranges = connection.execute(
        """SELECT min(ctid), max(ctid)
        FROM (SELECT ctid, ntile(20) OVER (ORDER BY ctid) AS tile FROM events) rows GROUP BY tile"""
    ).fetchall()
    statement = "DELETE FROM events WHERE ctid BETWEEN %s AND %s"
    assert sum(connection.execute(statement, bounds).rowcount for bounds in ranges) == 100


def test_stored_ctids_of_rows_are_valid_bounds(connection):
    connection.execute(
        """CREATE TABLE events AS SELECT true FROM generate_series(1, 4000);
        CREATE TABLE kept USING heap AS SELECT ctid AS address FROM events"""
    )
    # Every bound is then in the last block.
    assert count_blocks(connection) == 1
    query = "SELECT FROM events JOIN kept ON events.ctid = address WHERE events.ctid < address"
    assert connection.execute(query).rowcount == 0


def test_table_with_rows_has_a_block_to_walk(connection):
    connection.execute("CREATE TABLE events (id int)")
    assert count_blocks(connection) == 0
    connection.execute("INSERT INTO events VALUES (1)")
    assert count_blocks(connection) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the range is on another table")
def test_block_range_of_copied_ctids_misses_no_row(events):
    events.execute("CREATE TABLE addresses AS SELECT ctid AS address FROM events")
    query = f"SELECT FROM addresses WHERE address < '({count_blocks(events) + 1},0)'"
    assert is_refused(events, query) or events.execute(query).rowcount == ROW_COUNT


def test_long_chain_of_ctid_columns_does_not_exhaust_the_stack(events):
    chain = ", ".join(f"c{n + 1} AS (TABLE c{n})" for n in range(12_000))
    with pytest.raises(psycopg.errors.StatementTooComplex):
        events.execute(f"WITH c0 AS (SELECT ctid FROM events), {chain} TABLE c12000")
