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
@pytest.mark.parametrize("command", ["SELECT FROM events", "UPDATE events SET id = 0"])
def test_block_range_that_ends_at_the_size_has_all_rows(events, command, condition):
    statement = f"{command} WHERE {condition.format(count_blocks(events))}"
    assert events.execute(statement).rowcount == ROW_COUNT


def test_block_ranges_of_a_correlated_subquery_have_all_rows(events):
    query = f"""SELECT sum((SELECT count(*) FROM events
            WHERE ctid BETWEEN format('(%s,0)', block)::tid AND format('(%s,65535)', block)::tid))
        FROM generate_series(0, {count_blocks(events) - 1}) block"""
    assert events.execute(query).fetchone() == (ROW_COUNT,)


@pytest.mark.parametrize("last_bound", ["", "AND ctid < '(4294967295,0)'"])
def test_block_ranges_with_an_open_end_have_all_rows(events, last_bound):
    conditions = ["ctid < '(2,0)'", f"ctid >= '(2,0)' {last_bound}"]
    counts = [events.execute(f"SELECT FROM events WHERE {each}").rowcount for each in conditions]
    assert sum(counts) == ROW_COUNT


def test_range_may_end_at_the_ctid_of_a_row(events):
    query = "SELECT FROM events WHERE ctid <= (SELECT max(ctid) FROM events)"
    assert events.execute(query).rowcount == ROW_COUNT


BLOCK = "(ctid::text::point)[0]"
# Each counts the rows before the block {end}, which is the table's size.
CLOSED_EXTRACTIONS = {
    "any": "SELECT count(*) FROM events WHERE ctid < ANY (ARRAY['({end},0)'::tid])",
    "any_subquery": "SELECT count(*) FROM events WHERE ctid < ANY (SELECT '({end},0)'::tid)",
    "filter": "SELECT count(*) FILTER (WHERE ctid < '({end},0)') FROM events",
    "case": "SELECT sum(CASE WHEN ctid >= '({end},0)' THEN 0 ELSE 1 END) FROM events",
    "negation": "SELECT count(*) FROM events WHERE NOT ctid >= '({end},0)'",
    "is_false": "SELECT count(*) FROM events WHERE (ctid >= '({end},0)') IS FALSE",
    "row": "SELECT count(*) FROM events WHERE (ctid, id) < ('({end},0)', 0)",
    "least": "SELECT count(*) FROM events WHERE least(ctid, '({end},0)') = ctid",
    "block": f"SELECT count(*) FROM events WHERE {BLOCK}::bigint BETWEEN 0 AND {{end}}",
    "each_block": f"SELECT count(*) FROM events, generate_series(0, {{end}}) n WHERE {BLOCK} = n",
    "block_list": f"""SELECT count(*) FROM events
        WHERE {BLOCK} IN (SELECT generate_series(0, {{end}}))""",
    "chunk": f"SELECT count(*) FROM events WHERE floor({BLOCK} / {{end}}) = 0",
    "text": """SELECT count(*) FROM events
        WHERE substr(split_part(ctid::text, ',', 1), 2)::int < {end}""",
    "pattern": """SELECT count(*) FROM events
        WHERE ctid::text LIKE ANY (SELECT '(' || generate_series(0, {end}) || ',%')""",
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
    "except": """SELECT count(*) FROM
        (SELECT id FROM events EXCEPT SELECT id FROM events WHERE ctid >= '({end},0)') rows""",
    "not_exists": """SELECT count(*) FROM events a
        WHERE NOT EXISTS (SELECT FROM events b WHERE b.id = a.id AND b.ctid >= '({end},0)')""",
    "volatile_function": "SELECT count(*) FROM list_addresses() a WHERE a < '({end},0)'",
    "json": """SELECT count(*) FROM read_rows() r
        WHERE (to_jsonb(r) ->> 'id')::int > 0 AND (to_jsonb(r) ->> 'address')::tid < '({end},0)'""",
}
# Each assumes that no row of block 0 has an offset above that of a heap's row.
OFFSET_EXTRACTIONS = {
    "last_offset": "SELECT count(*) FROM events WHERE ctid <= '(0,291)'",
    "any_offset": "SELECT count(*) FROM events WHERE ctid BETWEEN '(0,0)' AND '(0,1000)'",
    "negation": "SELECT count(*) FILTER (WHERE NOT ctid > '(0,291)') FROM events",
    "row": "SELECT count(*) FROM events WHERE (ctid, id) <= ('(0,291)', 0)",
    "outer_row": "SELECT count(*) FROM events WHERE EXISTS (SELECT WHERE ctid <= '(0,291)')",
    "cte": """WITH rows AS MATERIALIZED (SELECT ctid::text AS address FROM events)
        SELECT count(*) FROM rows WHERE address::tid <= '(0,291)'""",
    "view": "SELECT count(*) FROM addresses WHERE address <= '(0,291)'",
    "set_function": "SELECT count(*) FROM read_blocks('(0,292)')",
    "stored_set_function": "SELECT count(*) FROM read_stored_blocks('(0,292)')",
    "function_result": "SELECT count(*) FROM read_rows() WHERE address <= '(0,291)'",
    "join": """SELECT count(*) FROM events, unnest('{"(0,291)"}'::tid[]) last WHERE ctid <= last""",
    "enumeration": """SELECT count(*) FROM events WHERE ctid = ANY (ARRAY(
        SELECT format('(0,%s)', n)::tid FROM generate_series(1, 291) n))""",
    "joined_enumeration": """SELECT count(*) FROM events
        WHERE ctid IN (SELECT format('(0,%s)', n)::tid FROM generate_series(1, 291) n)""",
    "sent_enumeration": "SELECT count(*) FROM events WHERE ctid IN "
    + str(tuple(f"(0,{offset})" for offset in range(1, 292))),
}
READERS = """CREATE VIEW addresses AS SELECT ctid AS address FROM events;
    CREATE FUNCTION read_blocks(tid) RETURNS SETOF int STABLE LANGUAGE sql
        AS 'SELECT id FROM events WHERE ctid < $1';
    CREATE FUNCTION read_stored_blocks(tid) RETURNS SETOF int STABLE
        BEGIN ATOMIC SELECT id FROM events WHERE ctid < $1; END;
    CREATE FUNCTION read_rows() RETURNS TABLE (address tid, id int) STABLE LANGUAGE sql
        AS 'SELECT ctid, id FROM events';
    CREATE FUNCTION list_addresses() RETURNS SETOF tid LANGUAGE sql AS 'SELECT ctid FROM events';
    CREATE FUNCTION get_block(tid) RETURNS float8 IMMUTABLE RETURN ($1::text::point)[0]"""


def is_refused(connection, query):
    try:
        connection.execute(query)
    except psycopg.errors.FeatureNotSupported as error:
        return "ctid" in str(error)
    return False


def test_block_ranges_in_a_join_miss_no_row(events):
    query = CLOSED_EXTRACTIONS["join"].format(end=count_blocks(events))
    assert events.execute(query).fetchone() == (ROW_COUNT,)


def test_every_form_of_a_closed_extraction_has_all_rows(events):
    events.execute(READERS)
    end = count_blocks(events)
    row_counts = {
        name: events.execute(query.format(end=end)).fetchone()[0]
        for name, query in CLOSED_EXTRACTIONS.items()
    }
    assert row_counts == dict.fromkeys(CLOSED_EXTRACTIONS, ROW_COUNT)


def test_offset_at_the_end_of_a_heap_block_is_refused(events):
    events.execute(READERS)
    assert [
        name for name, query in OFFSET_EXTRACTIONS.items() if not is_refused(events, query)
    ] == []


def test_heap_offsets_are_accepted_for_a_heap_table(oracle):
    oracle.execute(
        """CREATE TABLE events AS SELECT generate_series(1, 300) AS id;
        CREATE TABLE pages USING heap AS TABLE events;
        CREATE TABLE parts (id int) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (500) USING heap;
        CREATE TABLE high PARTITION OF parts DEFAULT;
        INSERT INTO parts SELECT generate_series(1, 600)"""
    )
    for query in [
        """SELECT count(events.ctid) FROM events JOIN pages USING (id)
            WHERE pages.ctid <= '(0,291)'""",
        """SELECT count(*) FROM parts WHERE tableoid || ctid::text IN
            (SELECT tableoid || ctid::text FROM parts
            WHERE ctid <= (SELECT max(ctid) FROM parts))""",
        "SELECT id FROM parts WHERE tableoid = 'low'::regclass AND ctid = '(0,226)'",
        "SELECT count(*) FROM events WHERE ctid <= '(4294967295,291)'",
    ]:
        oracle.assert_same_result(query)


def test_heap_offsets_are_accepted_without_a_distributed_ctid(oracle):
    oracle.execute(
        """CREATE TABLE parts (id int) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF parts DEFAULT USING heap;
        INSERT INTO parts SELECT generate_series(1, 600);
        CREATE TABLE bounds AS SELECT format('(0,%s)', id)::tid AS bound FROM parts"""
    )
    oracle.assert_same_result("SELECT id FROM parts WHERE ctid <= '(0,291)'")
    oracle.assert_same_result("SELECT bound FROM bounds WHERE bound <= '(0,291)' FOR UPDATE")


def test_constant_ctids_are_checked_once(events):
    plan = events.execute("EXPLAIN SELECT FROM events WHERE ctid IN ('(0,32769)', '(0,32770)')")
    assert "check_ctid_bound" not in str(plan.fetchall())


@pytest.mark.parametrize("condition", ["true", "id > 0"])
def test_heap_offset_is_accepted_for_a_union_with_a_heap_table(oracle, condition):
    oracle.execute(
        f"""CREATE TABLE events AS SELECT generate_series(1, 300) AS id;
        CREATE TABLE pages USING heap AS SELECT NULL::int AS id FROM events;
        CREATE VIEW addresses AS SELECT ctid AS address FROM pages
            UNION ALL SELECT ctid FROM events WHERE {condition}"""
    )
    assert oracle.assert_same_result("SELECT 1 FROM addresses WHERE address = '(0,291)'")


def test_ranges_have_all_rows_of_a_table_with_more_blocks_than_bytes(connection):
    connection.execute(f"CREATE TABLE events AS SELECT generate_series(1, {ROW_COUNT}) AS id")
    end = count_blocks(connection)
    assert connection.execute("SELECT pg_table_size('events') / 8192").fetchone()[0] < end
    assert connection.execute(f"SELECT FROM events WHERE ctid < '({end},0)'").rowcount == ROW_COUNT


@pytest.mark.parametrize("is_same_session", [True, False])
def test_last_range_has_the_old_rows_after_the_table_has_grown(events, connect, is_same_session):
    end = count_blocks(events)
    events.execute("INSERT INTO events SELECT -id, md5(label) FROM events")
    connect().execute("ANALYZE events")
    reader = events if is_same_session else connect()
    query = f"SELECT FROM events WHERE ctid < '({end},0)' AND id > 0"
    assert reader.execute(query).rowcount == ROW_COUNT


@pytest.mark.parametrize(
    "statement",
    [
        "ANALYZE flags",
        "VACUUM flags",
        "VACUUM FULL flags",
        "ALTER TABLE flags SET (mpp.replicated)",
        "ALTER TABLE flags SET (mpp.distributed_by = 'is_set')",
    ],
)
def test_relpages_covers_rows_that_take_few_bytes(connection, statement):
    connection.execute("CREATE TABLE flags AS SELECT true AS is_set FROM generate_series(1, 50000)")
    connection.execute(statement)
    query = f"""SELECT count(*) FROM flags
        WHERE {BLOCK} < (SELECT relpages FROM pg_class WHERE oid = 'flags'::regclass)"""
    assert connection.execute(query).fetchone() == (50000,)


def test_main_fork_of_an_ordinary_table_has_its_bytes(events):
    query = """SELECT pg_relation_size('events'), pg_table_size('events'), sum(byte_count)
        FROM mpp.get_node_sizes('events')"""
    assert len(set(events.execute(query).fetchone())) == 1


def test_size_of_the_main_fork_is_that_of_the_table(events):
    query = """SELECT pg_relation_size('events', 'main') > 8192, pg_relation_size('events', 'fsm'),
        pg_relation_size('pg_class', 'main') = pg_relation_size('pg_class')"""
    assert events.execute(query).fetchone() == (True, 0, True)


def test_block_range_of_a_partitioned_table_has_all_rows(connection):
    connection.execute(
        """CREATE TABLE parts (id int) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF parts DEFAULT;
        INSERT INTO parts SELECT generate_series(1, 1000)"""
    )
    query = "SELECT FROM parts WHERE ctid < format('(%s,0)', pg_relation_size('part') / 8192)::tid"
    assert connection.execute(query).rowcount == 1000
    assert is_refused(connection, "SELECT FROM parts WHERE ctid <= '(0,291)'")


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
    query = "SELECT FROM events JOIN kept ON events.ctid = address WHERE events.ctid < address"
    assert connection.execute(query).rowcount == 0


def test_table_with_rows_has_a_block_to_walk(connection):
    connection.execute("CREATE TABLE events (id int)")
    assert count_blocks(connection) == 0
    connection.execute("INSERT INTO events VALUES (1)")
    assert count_blocks(connection) == 1


def test_block_range_of_copied_ctids_misses_no_row(events):
    events.execute("CREATE TABLE addresses AS SELECT ctid AS address FROM events")
    query = f"SELECT FROM addresses WHERE address < '({count_blocks(events)},0)'"
    assert events.execute(query).rowcount == ROW_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the range is on another table")
def test_offset_range_of_copied_ctids_misses_no_row(events):
    events.execute("CREATE TABLE addresses AS SELECT ctid AS address FROM events")
    query = f"""SELECT FROM addresses, generate_series(0, {count_blocks(events)}) block
        WHERE address BETWEEN format('(%s,0)', block)::tid AND format('(%s,291)', block)::tid"""
    assert is_refused(events, query) or events.execute(query).rowcount == ROW_COUNT


def test_long_chain_of_ctid_columns_does_not_exhaust_the_stack(events):
    chain = ", ".join(f"c{n + 1} AS (TABLE c{n})" for n in range(12_000))
    with pytest.raises(psycopg.errors.StatementTooComplex):
        events.execute(f"WITH c0 AS (SELECT ctid FROM events), {chain} TABLE c12000")
