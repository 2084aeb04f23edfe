"""Seeded random sequences of writes, DDL and savepoints, compared with heap tables."""

import os
import random

import pytest
from psycopg.pq import TransactionStatus

SEED_COUNT = int(os.environ.get("MPP_TABLE_SEEDS", "4"))
STEP_COUNT = 120
KEY_COUNT = 400
PLACEMENTS = ["mpp.distributed_by = 'id'", "mpp.replicated", "mpp.order_by = 'value'"]
ADD_EXCLUDED = "ON CONFLICT (id) DO UPDATE SET value = t.value + excluded.value"


def draw_statement(generator):
    """Returns a statement whose outcome does not depend on the order of the rows."""
    key = generator.randrange(KEY_COUNT)
    last_key = key + generator.choice([0, 3, 100])
    keys = f"generate_series({key}, {last_key}) n"
    condition = generator.choice(
        [f"id = {key}", f"id BETWEEN {key} AND {last_key}", f"value % 7 = {key % 7}"]
    )
    return generator.choice(
        [
            f"INSERT INTO t SELECT n, n FROM {keys}",
            f"INSERT INTO t SELECT n / 2, 1 FROM {keys} ON CONFLICT DO NOTHING",
            f"INSERT INTO t SELECT n, 0.5 FROM {keys} {ADD_EXCLUDED} RETURNING *",
            f"UPDATE t SET value = value + 1 WHERE {condition} RETURNING old.*, new.*",
            f"UPDATE t SET value = value + 1 WHERE id = {key % 5}",
            f"UPDATE t SET id = -id - 1 WHERE id >= 0 AND {condition}",
            f"UPDATE t SET value = 1 / (id - {key}) WHERE {condition}",
            f"DELETE FROM t WHERE id < 0 OR {condition}",
            f"DELETE FROM t WHERE {condition} RETURNING *",
            f"SELECT * FROM t WHERE {condition} FOR {generator.choice(['UPDATE', 'KEY SHARE'])}",
            f"MERGE INTO t USING {keys} ON id = n WHEN MATCHED AND n % 3 = 0 THEN DELETE WHEN"
            " MATCHED THEN UPDATE SET value = n WHEN NOT MATCHED THEN INSERT VALUES (n, 0)",
            generator.choice(["SAVEPOINT s", "ROLLBACK TO s", "RELEASE s"]),
            generator.choice(["BEGIN; SAVEPOINT s", "COMMIT", "ROLLBACK"]),
            generator.choice(
                [
                    "TRUNCATE t",
                    "VACUUM t",
                    "ANALYZE t",
                    f"ALTER TABLE t ADD extra int DEFAULT {key}",
                    "ALTER TABLE t DROP extra",
                    f"ALTER TABLE t ALTER id TYPE {generator.choice(['int', 'bigint'])}",
                    "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id)",
                ]
            ),
        ]
    )


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_statements_match_heap(oracle, seed):
    generator = random.Random(seed)
    oracle.mpp.prepare_threshold = oracle.reference.prepare_threshold = None
    oracle.mpp.execute(f"SET mpp.bulk_modification_rows = {[0, 100, -1][seed % 3]}")
    placement = generator.choice(PLACEMENTS)
    oracle.execute(f"CREATE TABLE t (id int PRIMARY KEY, value numeric) WITH ({placement})")
    for _ in range(STEP_COUNT):
        oracle.assert_same_outcome(draw_statement(generator))
        if oracle.reference.info.transaction_status == TransactionStatus.INERROR:
            if oracle.assert_same_outcome("ROLLBACK TO s").error:
                oracle.execute("ROLLBACK")
        elif generator.random() < 0.02:
            oracle.mpp.execute(f"ALTER TABLE t SET ({generator.choice(PLACEMENTS)})")
        # A read flushes all buffers, so most statements follow each other without one.
        if generator.random() < 0.2:
            oracle.assert_same_result("TABLE t")
    oracle.execute("COMMIT")
    oracle.assert_same_result("TABLE t")
