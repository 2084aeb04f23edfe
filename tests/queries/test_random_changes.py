"""Compares mpp.get_changes with the differences between copies of a heap table."""

import itertools
import random

import pytest

from harness.oracle import capture_outcome

# An update assigns a new `version`, so the difference of two copies has exactly the changed rows.
COLUMNS = "(id int PRIMARY KEY, kind int, amount numeric(12, 2), note text, version int)"
PARTITIONS = "".join(
    f"; CREATE TABLE items_{index} PARTITION OF items"
    f" FOR VALUES WITH (MODULUS 10, REMAINDER {index})"
    for index in range(10)
)
LAYOUTS = {
    "hash": f"{COLUMNS} WITH (mpp.order_by = 'kind')",
    "round_robin": COLUMNS.replace(" PRIMARY KEY", ""),
    "replicated": f"{COLUMNS} WITH (mpp.replicated = true)",
    "partitioned": f"{COLUMNS} PARTITION BY HASH (id){PARTITIONS}",
}
# {c} and {d} are the changes of two intervals, and {n} is a number below 7.
QUERIES = [
    "SELECT * FROM {c} c",
    "SELECT change_type, sign, (data).* FROM {c} c",
    "SELECT count(*), sum(sign), sum(sign * (data).amount) FROM {c} c",
    "SELECT (data).id, count(*) FROM {c} c GROUP BY 1",
    "SELECT DISTINCT (data).id FROM {c} c WHERE (data).kind <> {n}",
    "SELECT sign, (data).version FROM {c} c WHERE (data).id = 100 + {n}",
    "SELECT (data).note FROM {c} c WHERE change_type = 'delete' AND (data).note LIKE '%{n}%'",
    "SELECT (data).id, sign FROM {c} c ORDER BY 1 DESC, 2 LIMIT 1 + {n}",
    "SELECT sign FROM {c} c ORDER BY 1 LIMIT 1 + {n}",
    "SELECT to_jsonb(c) FROM {c} c WHERE (data).kind = {n}",
    """SELECT name, sum(sign) FROM {c} c JOIN kinds ON kind = (data).kind
       WHERE kind > {n} GROUP BY 1""",
    "SELECT count(*) FROM items LEFT JOIN {c} c ON (data).id = id",
    "SELECT id, sign, (data).kind, data IS NULL FROM items FULL JOIN {c} c ON (data).id = id",
    "SELECT id, sign, (data).kind FROM items FULL JOIN {c} c ON (data).id = id",
    "SELECT count(*) FROM items WHERE NOT EXISTS (SELECT FROM {c} c WHERE (data).id = id)",
    "SELECT kind, (SELECT sum(sign) FROM {c} c WHERE (data).kind = kinds.kind) FROM kinds",
    """SELECT c.sign, d.sign, count(*) FROM {c} c JOIN {d} d ON (c.data).id = (d.data).id
       GROUP BY 1, 2""",
    """SELECT (data).kind, count(*) FROM {c} c GROUP BY 1
       UNION ALL SELECT (data).kind, count(*) FROM {d} d GROUP BY 1
       UNION ALL SELECT kind, count(*) FROM items GROUP BY 1""",
    """WITH c AS (SELECT * FROM {c} c)
       SELECT (new.data).id, (new.data).amount - (old.data).amount
       FROM c old JOIN c new ON (old.data).id = (new.data).id AND old.sign < new.sign""",
    "SELECT (r).note FROM (SELECT data AS r FROM {c} c ORDER BY (data).id, sign LIMIT 20) s",
    "SELECT r.* FROM {c} c, LATERAL (SELECT (c.data).*) r WHERE r.amount IS NULL",
]


def draw_write(generator, version):
    rows = f"id % {generator.randint(2, 40)} = {generator.randint(0, 1)}"
    first_id = version * 10_000
    return generator.choice(
        [
            f"""INSERT INTO items
                SELECT n, n % 7, nullif(n % 50, 0) * 1.25, md5(n::text), {version}
                FROM generate_series({first_id}, {first_id + generator.choice([0, 20, 300])}) n""",
            f"DELETE FROM items WHERE {rows} AND kind = {generator.randrange(7)}",
            f"UPDATE items SET amount = amount + 1, version = {version} WHERE {rows}",
            f"UPDATE items SET kind = (kind + 1) % 7, version = {version} WHERE {rows}",
            f"UPDATE items SET id = -id, version = {version} WHERE {rows}",
        ]
    )


def format_changes(from_snapshot, to_snapshot):
    """Returns a FROM item for the distributed table, and one for the heap tables."""
    arguments = f"'{from_snapshot}'" + (f", '{to_snapshot}'" if to_snapshot else "")
    old, new = from_snapshot, to_snapshot or "items"
    return (
        f"mpp.get_changes(NULL::items, {arguments})",
        f"""(SELECT 'insert' AS change_type, 1 AS sign, ROW(r.*)::items AS data
             FROM (TABLE {new} EXCEPT TABLE {old}) r UNION ALL
             SELECT 'delete', -1, ROW(r.*)::items FROM (TABLE {old} EXCEPT TABLE {new}) r)""",
    )


def compare_random_query(oracle, generator, template, snapshots):
    def draw_changes():
        index = generator.randrange(len(snapshots))
        return format_changes(snapshots[index], generator.choice([None, None, *snapshots[index:]]))

    number = generator.randrange(7)
    query, reference_query = (
        template.format(c=first, d=second, n=number)
        for first, second in zip(draw_changes(), draw_changes(), strict=True)
    )
    oracle.mpp.execute(f"SET mpp.enable_query_pushdown = {generator.random() < 0.8}")
    actual = capture_outcome(oracle.mpp, query)
    oracle.mpp.execute("RESET mpp.enable_query_pushdown")
    expected = capture_outcome(oracle.reference, reference_query)
    assert (actual.error, expected.error) == (None, None), query
    assert sorted(actual.rows, key=str) == sorted(expected.rows, key=str), query


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(3, has_mirrors=True)


@pytest.mark.parametrize("layout", LAYOUTS)
def test_changes_equal_the_difference_of_heap_copies(oracle, layout):
    generator = random.Random(layout)
    oracle.execute(f"""
        CREATE TABLE items {LAYOUTS[layout]};
        INSERT INTO items SELECT n, n % 7, n, md5(n::text), 0 FROM generate_series(1, 500) n;
        CREATE TABLE kinds (kind int PRIMARY KEY, name text);
        INSERT INTO kinds SELECT n, 'kind ' || n FROM generate_series(0, 5) n""")
    snapshots = []
    versions = itertools.count(1)
    for step in range(12):
        if step % 2 == 0:
            snapshots.append(f"{layout}_{step}")
            oracle.mpp.execute("SELECT mpp.create_snapshot(%s)", [snapshots[-1]])
            oracle.reference.execute(f"CREATE TABLE {snapshots[-1]} AS TABLE items")
        if len(snapshots) > 3:
            name = snapshots.pop(generator.randrange(3))
            oracle.mpp.execute("SELECT mpp.drop_snapshot(%s)", [name])
        oracle.execute(draw_write(generator, next(versions)))
        if step % 3 == 0:
            oracle.mpp.execute("VACUUM ANALYZE items")
        oracle.execute("BEGIN")
        for _ in range(generator.randrange(4)):
            ending = generator.choice(["RELEASE", "RELEASE", "ROLLBACK TO"])
            oracle.execute(f"SAVEPOINT s; {draw_write(generator, next(versions))}; {ending} s")
        for template in QUERIES[step % 2 :: 2]:
            compare_random_query(oracle, generator, template, snapshots)
        oracle.execute(generator.choice(["COMMIT", "COMMIT", "ROLLBACK"]))
