"""Schema changes that keep a table's storage: constraints, wider integers and sort orders."""

import psycopg
import pytest

from harness import wait_until
from harness.derived_storage import check_no_orphans, get_storage_name
from harness.explain import count_row_groups

ROWS = "SELECT i, i % 100 - 50, i * 7919 % 1000, 'v' || i FROM generate_series(1, 20000) AS i"


def fetch_value(connection, query):
    return connection.execute(query).fetchone()[0]


@pytest.fixture
def items(oracle):
    oracle.execute("CREATE TABLE items (id int PRIMARY KEY, small smallint, day int, label text)")
    oracle.execute(f"INSERT INTO items {ROWS}")
    oracle.execute("INSERT INTO items VALUES (-1, NULL, 5, 'x')")
    return oracle


def test_constraints_have_the_outcome_of_postgres(items):
    for command in [
        "ALTER day SET NOT NULL",
        "ALTER small SET NOT NULL",
        "ADD CHECK (small < 50)",
        "ADD CHECK (small < 49)",
        "ADD CHECK (false)",
        "ADD CHECK (true)",
        "ADD CHECK (100 / small < 1000)",
        "ADD CHECK (small = 0 OR 100 / small < 1000)",
        "ADD CHECK (id < 20000 + random() * 0)",
        "ADD CHECK (day >= 0), ADD CHECK (label LIKE 'v%')",
        "ADD CONSTRAINT positive CHECK (id > 0) NOT VALID, ALTER label SET NOT NULL",
        "VALIDATE CONSTRAINT positive",
        "ADD CONSTRAINT present NOT NULL small NOT VALID",
        "VALIDATE CONSTRAINT present",
        "ALTER small SET NOT NULL, ADD CHECK (day < 5000)",
        "ADD extra int NOT NULL",
        "ADD extra int NOT NULL DEFAULT 3 CHECK (extra > 3)",
        "ADD extra int NOT NULL DEFAULT 3 CHECK (extra > 2)",
        "ALTER day TYPE numeric, ADD CHECK (day < 1000)",
    ]:
        items.assert_same_outcome(f"ALTER TABLE items {command}")
    items.assert_same_result("SELECT * FROM items")


def test_partition_bounds_have_the_outcome_of_postgres(items):
    items.execute("CREATE TABLE days (LIKE items) PARTITION BY RANGE (day)")
    items.execute("CREATE TABLE others PARTITION OF days DEFAULT")
    items.execute("INSERT INTO days VALUES (0, 0, 1500)")
    attach = "ALTER TABLE days ATTACH PARTITION items FOR VALUES FROM (0) TO ({})"
    items.assert_same_error(attach.format(999))
    items.assert_same_error(attach.format(2000))
    items.execute(attach.format(1000))
    items.execute("ALTER TABLE days ALTER small TYPE bigint")
    items.assert_same_result("SELECT id, small * 4000000000 FROM days")


def test_validation_runs_on_the_nodes(items, connection):
    connection.execute("CREATE TABLE days (LIKE items) PARTITION BY RANGE (day)")
    messages = []
    connection.add_notice_handler(lambda notice: messages.append(notice.message_primary))
    connection.execute("SET client_min_messages = debug1")
    connection.execute("ALTER TABLE items ALTER day SET NOT NULL")
    connection.execute("DO $$ BEGIN ALTER TABLE items ADD CHECK (small < 50); END $$")
    connection.execute("ALTER TABLE days ATTACH PARTITION items FOR VALUES FROM (0) TO (1000)")
    assert messages.count('verifying table "items" on the data nodes') == 3


def test_other_scans_of_the_statement_see_all_rows(items):
    items.execute("CREATE TABLE days (day int PRIMARY KEY)")
    items.execute("INSERT INTO days SELECT generate_series(0, 998)")
    items.execute(
        """CREATE FUNCTION count_items() RETURNS bigint STABLE LANGUAGE plpgsql AS $$
        DECLARE item record; row_count bigint := 0;
        BEGIN
          FOR item IN SELECT ctid FROM items LOOP row_count := row_count + 1; END LOOP;
          RETURN row_count;
        END $$"""
    )
    for command in [
        "ADD row_count bigint DEFAULT count_items()",
        "ADD FOREIGN KEY (day) REFERENCES days",
        "ADD UNIQUE (id, day)",
        "ADD random_value float DEFAULT random()",
        "SET ACCESS METHOD heap",
    ]:
        items.assert_same_outcome(f"ALTER TABLE items ADD CHECK (id < 30000), {command}")
    items.assert_same_result("SELECT id, small, day, label, row_count FROM items")


def test_validation_sees_rows_committed_after_the_snapshot(items, connect):
    session = connect()
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    session.execute("SELECT count(*) FROM items")
    items.execute("INSERT INTO items (id) VALUES (0)")
    with pytest.raises(psycopg.errors.NotNullViolation):
        session.execute("ALTER TABLE items ALTER day SET NOT NULL")


def test_wider_integers_keep_the_storage(items, connection):
    file_query = "SELECT pg_relation_filenode('items')"
    file_number = fetch_value(connection, file_query)
    items.execute("ALTER TABLE items ADD extra smallint DEFAULT -7")
    for statement in [
        "BEGIN",
        "INSERT INTO items VALUES (-2, -2, -2)",
        "SAVEPOINT narrow",
        "ALTER TABLE items ALTER id TYPE bigint",
        "INSERT INTO items VALUES (5000000000, 1, 1)",
        "ROLLBACK TO narrow",
        "INSERT INTO items VALUES (-3, -3, -3)",
        "ALTER TABLE items ALTER small TYPE int, ALTER id TYPE bigint USING id::bigint",
        "INSERT INTO items VALUES (5000000000, 100000, 1)",
        "COMMIT",
        "ALTER TABLE items ALTER small TYPE bigint, ALTER extra TYPE bigint",
        "INSERT INTO items VALUES (77)",
        "UPDATE items SET small = small * 4000000000 WHERE id % 7 = 0",
        "VACUUM items",
        "ALTER TABLE items ALTER id TYPE int",
        "ALTER TABLE items ALTER day TYPE bigint, ALTER label TYPE char(9)",
    ]:
        assert fetch_value(connection, file_query) == file_number
        items.assert_same_outcome(statement)
        items.assert_same_result("SELECT items::text FROM items WHERE id = 77")
        items.assert_same_result("SELECT items::text FROM items WHERE id > 19990 OR id < 0")
        items.assert_same_result("SELECT small::text, sum(id)::text FROM items GROUP BY small")


def test_widened_keys_find_the_older_rows(items):
    items.execute("CREATE TABLE parts (id int PRIMARY KEY REFERENCES items, amount smallint)")
    items.execute("INSERT INTO parts SELECT id, small FROM items WHERE id % 3 <> 0")
    for table in ["items", "parts"]:
        items.execute(f"ALTER TABLE {table} ALTER id TYPE bigint")
        for statement in [
            f"INSERT INTO {table} VALUES (-1)",
            f"INSERT INTO {table} VALUES (4294967297)",
            "INSERT INTO parts VALUES (3)",
            "DELETE FROM items WHERE id = 4",
            f"INSERT INTO {table} SELECT generate_series(1, 300) ON CONFLICT DO NOTHING",
            "INSERT INTO items SELECT * FROM items ON CONFLICT (id) DO UPDATE SET day = items.id",
            "UPDATE parts SET amount = amount + 1 WHERE id IN (-1, 7, 4294967297)",
        ]:
            items.assert_same_outcome(statement)
        items.assert_same_result("SELECT * FROM items FULL JOIN parts USING (id)")
        items.assert_same_result("SELECT * FROM items WHERE id IN (1, 4294967298)")


def test_snapshots_read_a_widened_column(items, connection):
    rows_query = "SELECT id, small FROM items"
    old_rows = set(connection.execute(rows_query))
    connection.execute("SELECT mpp.create_snapshot('narrow')")
    connection.execute("DELETE FROM items WHERE id % 5 = 0")
    connection.execute("ALTER TABLE items ALTER id TYPE bigint, ALTER small TYPE bigint")
    connection.execute("UPDATE items SET small = small - 5000000000 WHERE id % 7 = 0")
    connection.execute("ALTER TABLE items SET (mpp.order_by = 'small')")
    connection.execute("VACUUM items")
    new_rows = set(connection.execute(rows_query))
    changes = "SELECT (data).id, (data).small FROM mpp.get_changes(NULL::items, 'narrow')"
    assert set(connection.execute(f"{changes} WHERE sign < 0")) == old_rows - new_rows
    assert set(connection.execute(f"{changes} WHERE sign > 0")) == new_rows - old_rows
    with connection.transaction():
        connection.execute("SET LOCAL mpp.read_as_of = 'narrow'")
        assert set(connection.execute(rows_query)) == old_rows
    connection.execute("SELECT mpp.drop_snapshot('narrow')")


def test_incremental_view_beside_a_widened_column(items, connection):
    query = "SELECT day, count(*), sum(small) FROM items GROUP BY day"
    connection.execute(f"CREATE MATERIALIZED VIEW totals WITH (mpp.incremental) AS {query}")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute("ALTER TABLE items ALTER small TYPE bigint")
    items.execute("DELETE FROM items WHERE id % 5 = 0")
    items.execute("ALTER TABLE items ALTER id TYPE bigint")
    for _ in range(2):
        items.execute("UPDATE items SET id = id + 5000000000, day = 1 WHERE id % 7 = 0")
        items.assert_same_result(query)
        assert set(connection.execute("TABLE totals")) == set(connection.execute(query))
        connection.execute("SELECT mpp.advance_view('totals')")


@pytest.mark.parametrize("column", ["id", "day", "small"])
def test_copy_of_a_widened_column(items, connection, column):
    connection.execute("CREATE INDEX by_day ON items USING mpp_copy (day) INCLUDE (small)")
    items.execute(f"ALTER TABLE items ALTER {column} TYPE bigint")
    for _ in range(2):
        items.execute(f"UPDATE items SET {column} = {column} + 5000000000 WHERE label LIKE 'v39%'")
        items.assert_same_result("SELECT id, day, small FROM items WHERE day = 5")
        connection.execute("SELECT mpp.advance_view('by_day')")
        items.assert_same_result("SELECT id, day, small FROM items WHERE day IN (5, 5000000005)")
    stored_types = connection.execute(
        "SELECT atttypid::regtype::text FROM pg_attribute WHERE attname = %s"
        " AND attrelid = %s::regclass",
        [column, get_storage_name(connection, "by_day")],
    ).fetchall()
    assert stored_types == [("bigint",)]
    check_no_orphans(connection)


def test_compaction_applies_a_new_sort_order(connection):
    connection.execute(
        "CREATE TABLE events AS SELECT i AS id, i % 1000 AS day, i * 7 % 997 AS code"
        " FROM generate_series(1, 600000) AS i"
    )
    file_number = fetch_value(connection, "SELECT pg_relation_filenode('events')")

    def are_row_groups_skipped(query):
        scanned_count, pruned_count = count_row_groups(connection, query)
        return pruned_count >= scanned_count

    for column in ["day", "code"]:
        query = f"SELECT sum(id) FROM events WHERE {column} = 500"
        expected_sum = fetch_value(connection, query)
        assert not are_row_groups_skipped(query)
        connection.execute(f"ALTER TABLE events SET (mpp.order_by = '{column}')")
        assert fetch_value(connection, query) == expected_sum
        wait_until(lambda query=query: are_row_groups_skipped(query))
        assert fetch_value(connection, query) == expected_sum
    assert fetch_value(connection, "SELECT pg_relation_filenode('events')") == file_number


def test_create_table_as_takes_the_order_of_its_query(items, connection):
    for definition, expected_order in [
        ("(a, b) AS SELECT id, day FROM items ORDER BY day DESC, 1", "b,a"),
        ("AS SELECT id, day FROM items ORDER BY day, small, id", "day"),
        ("AS SELECT id, ARRAY[day] FROM items ORDER BY 2, 1", ""),
        ("WITH (mpp.order_by = 'id') AS SELECT * FROM items ORDER BY day", "id"),
    ]:
        connection.execute(f"CREATE TABLE sorted {definition}")
        assert expected_order == fetch_value(
            connection,
            "SELECT coalesce(array_to_string(order_by, ','), '') FROM mpp.tables"
            " WHERE table_name = 'sorted'::regclass",
        )
        connection.execute("DROP TABLE sorted")


def test_sort_order_ends_before_a_column_of_an_unsortable_type(items, connection):
    items.execute("CREATE TABLE staged AS SELECT day, small::text, id FROM items ORDER BY 1, 2, 3")
    items.execute("ALTER TABLE staged ALTER small TYPE jsonb USING small::jsonb")
    items.execute("VACUUM staged")
    items.assert_same_result("SELECT * FROM staged")
    order_query = "SELECT order_by::text FROM mpp.tables WHERE table_name = 'staged'::regclass"
    assert fetch_value(connection, order_query) == "{day}"


def test_wider_key_keeps_the_storage_of_partitions(oracle, connection):
    oracle.execute(
        """CREATE TABLE events (id int, day int, code int, PRIMARY KEY (id, day))
          PARTITION BY LIST (day);
        CREATE TABLE first_day PARTITION OF events FOR VALUES IN (0);
        CREATE TABLE other_days PARTITION OF events DEFAULT PARTITION BY RANGE (day);
        CREATE TABLE last_days PARTITION OF other_days DEFAULT;
        INSERT INTO events SELECT i, i % 3, 1 FROM generate_series(1, 1000) AS i"""
    )
    files_query = "SELECT array_agg(pg_relation_filenode(relid)) FROM pg_partition_tree('events')"
    file_numbers = fetch_value(connection, files_query)
    oracle.execute("ALTER TABLE events ALTER id TYPE bigint")
    assert fetch_value(connection, files_query) == file_numbers
    oracle.assert_same_error("INSERT INTO events VALUES (4, 1)")
    oracle.assert_same_error("ALTER TABLE events ALTER id TYPE bigint USING 0")
    oracle.execute("ALTER TABLE events DROP CONSTRAINT events_pkey")
    oracle.execute("INSERT INTO events VALUES (4, 1, 1)")
    oracle.assert_same_error("ALTER TABLE events ALTER code TYPE bigint, ADD PRIMARY KEY (id, day)")


def test_new_primary_key_reports_a_duplicate_before_a_null(oracle):
    oracle.execute("CREATE TABLE t AS SELECT * FROM (VALUES (1), (1), (NULL)) AS keys (id)")
    oracle.assert_same_error("ALTER TABLE t ADD PRIMARY KEY (id)")


@pytest.mark.parametrize("last_id", [1, 20001], ids=["duplicate", "distinct"])
@pytest.mark.parametrize(
    "change",
    [
        "ADD PRIMARY KEY (id, part)",
        "ALTER id TYPE bigint, ADD CHECK (id < 5), ADD UNIQUE (id, part)",
        "ALTER id TYPE numeric, ADD CHECK (id < 5), ADD UNIQUE (id, part)",
        "ALTER note TYPE varchar, ADD CHECK (id < 5), ADD UNIQUE (id, part)",
        "ADD CHECK (id < 5), ADD UNIQUE (part, id) INCLUDE (note)",
        "ALTER id SET NOT NULL, ADD UNIQUE NULLS NOT DISTINCT (id, part)",
    ],
)
def test_new_key_is_validated_before_the_constraints_of_all_partitions(oracle, change, last_id):
    oracle.execute(
        f"""CREATE TABLE t (note text, id int, part int) PARTITION BY LIST (part);
        CREATE TABLE t_1 PARTITION OF t FOR VALUES IN (1);
        CREATE TABLE t_2 PARTITION OF t FOR VALUES IN (2);
        INSERT INTO t SELECT 'a', id, 2 FROM generate_series(1, 20000) id;
        INSERT INTO t VALUES ('b', {last_id}, 2), ('c', NULL, 1);
        SET maintenance_work_mem = '64kB'"""
    )
    oracle.assert_same_error(f"ALTER TABLE t {change}")
