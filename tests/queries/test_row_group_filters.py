"""Equality lookups on columns without an index, before and after their filters are built."""

import random

import pytest

from harness import wait_until
from harness.explain import count_row_groups

VALUES = {
    "customer_id": "nullif({0} * 7919::bigint % 100003, 5)::integer",
    "reference": "'R' || {0} * 7919::bigint % 1000003",
    "token": "md5(({0} % 50021)::text)::uuid",
    "amount": "({0} * 7919::bigint % 90001 / 100.0)::numeric(8, 2)",
}
ROW_COUNT = 150_000


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(1, {"mpp.row_group_filter_scans": 1})


def test_lookups_skip_row_groups_and_equal_postgresql(oracle, subtests):
    columns = ", ".join(f"{value.format('id')} AS {name}" for name, value in VALUES.items())
    oracle.execute(
        "CREATE TABLE orders WITH (mpp.distributed_by = 'tenant_id', mpp.order_by = 'id') AS"
        f" SELECT 1 AS tenant_id, id, {columns} FROM generate_series(1, {ROW_COUNT}) id"
    )
    oracle.execute("VACUUM orders")
    generator = random.Random(1)

    def draw_lookup(column, key_count):
        ids = [generator.randrange(2 * ROW_COUNT) for _ in range(key_count)]
        keys = ", ".join(VALUES[column].format(each) for each in ids)
        return f"SELECT id FROM orders WHERE {column} IN ({keys})"

    def prunes_most_groups(column):
        scanned_count, pruned_count = count_row_groups(oracle.mpp, draw_lookup(column, 1))
        return 3 * scanned_count < pruned_count

    for column in ("customer_id", "reference", "amount"):
        wait_until(lambda column=column: prunes_most_groups(column))
    oracle.execute("UPDATE orders SET customer_id = 7919, amount = 79.19 WHERE id % 30000 = 0")
    for column in VALUES:
        for key_count in (1, 1, 1, 3, 30):
            query = draw_lookup(column, key_count)
            with subtests.test(query):
                oracle.assert_same_result(query)
    for condition in (
        "customer_id = 7919::bigint",
        "customer_id IN (7919, NULL)",
        "amount = 79.190",
    ):
        assert oracle.assert_same_result(f"SELECT id FROM orders WHERE {condition}")
