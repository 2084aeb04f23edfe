"""A split puts every row where its key is routed, and keeps row ids of any size."""

import struct

import pytest

# By table name: the key's type, and its value for the integer n.
KEYS = {
    "int2_keys": ("int2", "n"),
    "int8_keys": ("int8", "n * 1000003::int8"),
    "money_keys": ("numeric(12, 2)", "n / 4.0"),
    "numeric_keys": ("numeric", "10::numeric ^ (n % 50) + n * 0.00010"),
    "float4_keys": ("float4", "n / 7.0"),
    "float8_keys": ("float8", "n / 8.0"),
    "text_keys": ("text", "'key' || n"),
    "padded_keys": ("char(12)", "n::text"),
    "uuid_keys": ("uuid", "md5(n::text)"),
    "bytea_keys": ("bytea", "sha224(n::text::bytea)"),
    "date_keys": ("date", "date '2020-01-01' + n"),
    "timestamp_keys": ("timestamptz", "to_timestamp(n * 977)"),
    "interval_keys": ("interval", "n * interval '25 hours'"),
}
ROW_COUNT = 3000
SHARD_COUNT = "SELECT count(DISTINCT shard) FROM mpp.shards WHERE shard >= 0"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=1, max_node_count=3)


def test_rows_are_found_by_their_keys_after_a_split(cluster):
    inserts = {
        table: f"INSERT INTO {table} SELECT ({value})::{key_type}, n % 2 = 0"
        f" FROM generate_series(1, {ROW_COUNT}) n UNION ALL SELECT NULL, NULL"
        " ON CONFLICT DO NOTHING"
        for table, (key_type, value) in KEYS.items()
    }
    for index, (table, (key_type, _)) in enumerate(KEYS.items()):
        columns = "flag, key" if index % 2 else "key"
        cluster.execute(
            f"CREATE TABLE {table} (key {key_type}, flag bool,"
            " UNIQUE NULLS NOT DISTINCT (key, flag))"
            f" WITH (mpp.distributed_by = '{columns}')"
        )
        cluster.execute(inserts[table])
    cluster.resize(3)
    assert cluster.fetch_value(SHARD_COUNT) > 4
    for table, insert in inserts.items():
        cluster.execute(insert)
        assert cluster.fetch_value(f"SELECT count(*) FROM {table}") == ROW_COUNT + 1, table


def test_tables_keep_their_distribution_through_ddl_and_a_split(cluster):
    changes = {
        "added_key": "ALTER TABLE {} ADD PRIMARY KEY (id)",
        "new_option": "ALTER TABLE {} SET (mpp.distributed_by = 'id')",
        "dropped_column": "ALTER TABLE {0} ADD PRIMARY KEY (id); ALTER TABLE {0} DROP extra",
        "wider_type": "ALTER TABLE {0} ADD PRIMARY KEY (id); ALTER TABLE {0} ALTER id TYPE text",
    }
    for table, change in changes.items():
        cluster.execute(f"CREATE TABLE {table} (extra int, id varchar(9))")
        cluster.execute(f"INSERT INTO {table} SELECT n, n FROM generate_series(1, 100) n")
        cluster.execute(change.format(table))
        cluster.execute(f"INSERT INTO {table} (id) SELECT generate_series(101, 200)")
        cluster.execute(f"VACUUM {table}")
    cluster.resize(3)
    connection = cluster.connect()
    for table in changes:
        for key in map(str, range(1, 201)):
            rows = connection.execute(f"SELECT id FROM {table} WHERE id = %s", [key]).fetchall()
            assert rows == [(key,)], table


def advance_row_ids(cluster, next_row_id):
    """Sets `next_row_id` in each table record."""
    node = cluster.data_nodes[0]
    statement = (
        "UPDATE mpp_internal.records"
        f" SET value = overlay(value PLACING '\\x{struct.pack('<q', next_row_id).hex()}' FROM 18)"
        " WHERE get_byte(value, 1) = 3 RETURNING true"
    )
    # VACUUM flushes the table record.
    cluster.execute("VACUUM counters")
    assert cluster.execute(statement, node)
    # The next start then computes a new checksum of the records.
    cluster.execute("COMMENT ON TABLE mpp_internal.records IS NULL", node)
    cluster.restart(node)


def test_row_ids_beyond_the_range_of_a_ctid(cluster):
    cluster.execute("CREATE TABLE counters (id int PRIMARY KEY, value int)")
    cluster.execute("INSERT INTO counters SELECT n, 0 FROM generate_series(1, 1000) n")
    advance_row_ids(cluster, 2**49)
    statements = [
        "UPDATE counters SET value = value + 1",
        "UPDATE counters SET value = value + 1"
        " WHERE ctid IN (SELECT ctid FROM counters FOR UPDATE)",
        "INSERT INTO counters SELECT n, 0 FROM generate_series(1, 1000) n"
        " ON CONFLICT (id) DO UPDATE SET value = counters.value + 1",
        "VACUUM counters",
    ]
    for node_count in (1, 3):
        cluster.resize(node_count)
        for statement in statements:
            cluster.execute(statement)
    query = "SELECT count(DISTINCT ctid::text), min(value), max(value) FROM counters"
    assert cluster.execute(query) == [(1000, 6, 6)]
    # The split has rewritten every table record.
    counters = cluster.execute(
        "SELECT substring(value FROM 18 FOR 8) FROM mpp_internal.records"
        " WHERE get_byte(value, 1) = 3",
        cluster.data_nodes[2],
    )
    assert min(struct.unpack("<q", counter) for (counter,) in counters) > (2**49,)
