"""The sequences of statements with which dbt's PostgreSQL adapter materializes models.

dbt stages rows in temporary tables, and replaces a relation by
renaming inside a transaction.
"""

import pytest

from harness import wait_until
from harness.accounts import run_in_background

MODEL = "SELECT id, region, amount, updated_at FROM source"


@pytest.fixture(autouse=True)
def create_source(oracle):
    oracle.execute(
        "CREATE TABLE source AS SELECT id, 'r' || id % 4 AS region, id / 4.0 AS amount,"
        " timestamp '2024-01-01' AS updated_at FROM generate_series(1, 3000) id"
    )


def change_source(oracle, day):
    oracle.execute(
        f"""
        UPDATE source SET amount = amount + 1, updated_at = '2024-02-0{day}' WHERE id % 3 = 0;
        DELETE FROM source WHERE id % 100 = {day};
        INSERT INTO source SELECT {day} * 10000 + n, NULL, n, '2024-02-0{day}'
            FROM generate_series(1, 500) n
        """
    )


def make_swap(kind, creation, is_replacement=True):
    backup = f"ALTER {kind} model RENAME TO model__dbt_backup;" if is_replacement else ""
    return f"""
        BEGIN; {creation}; {backup}
        ALTER {kind} model__dbt_tmp RENAME TO model;
        COMMENT ON {kind} model IS $dbt_comment_literal_block$A model$dbt_comment_literal_block$;
        COMMIT;
        DROP {kind} IF EXISTS model__dbt_backup CASCADE
    """


@pytest.mark.parametrize(
    ("kind", "creation"),
    [
        ("TABLE", f"CREATE TABLE model__dbt_tmp AS ({MODEL})"),
        ("TABLE", f"CREATE UNLOGGED TABLE model__dbt_tmp AS ({MODEL})"),
        (
            "TABLE",
            f"CREATE TABLE model__dbt_tmp AS ({MODEL});"
            " CREATE UNIQUE INDEX ON model__dbt_tmp (id);"
            " CREATE INDEX ON model__dbt_tmp USING hash (region)",
        ),
        (
            "TABLE",
            "CREATE TABLE model__dbt_tmp (id integer NOT NULL, region text, amount numeric"
            " CHECK (amount > 0), updated_at timestamp, PRIMARY KEY (id));"
            " INSERT INTO model__dbt_tmp (id, region, amount, updated_at)"
            f" (SELECT id, region, amount, updated_at FROM ({MODEL}) AS model_subq)",
        ),
        ("VIEW", f"CREATE VIEW model__dbt_tmp AS ({MODEL})"),
        ("MATERIALIZED VIEW", f"CREATE MATERIALIZED VIEW IF NOT EXISTS model__dbt_tmp AS {MODEL}"),
    ],
    ids=["table", "unlogged", "indexes", "contract", "view", "materialized_view"],
)
def test_model_is_replaced_by_renaming(oracle, kind, creation):
    for day in [1, 2]:
        change_source(oracle, day)
        oracle.execute(make_swap(kind, creation, is_replacement=day > 1))
        oracle.assert_same_result("TABLE model")
    oracle.assert_same_result(
        "SELECT column_name, data_type, numeric_precision FROM information_schema.columns"
        " WHERE table_name = 'model' AND table_schema = current_schema()"
    )
    oracle.assert_same_result(
        "SELECT count(*) AS failures, count(*) != 0 AS should_error FROM (SELECT id FROM model"
        " WHERE id IS NOT NULL GROUP BY id HAVING count(*) > 1) dbt_internal_test"
    )


def test_reader_that_waits_for_a_swap_reads_the_new_table(connect, connection):
    connection.execute("CREATE TABLE model AS SELECT 1 AS id")
    reader = connect()
    report = "SELECT count(*) FROM model"
    assert reader.execute(report, prepare=True).fetchall() == [(1,)]
    before_commit, _, after_commit = make_swap(
        "TABLE", f"CREATE TABLE model__dbt_tmp AS ({MODEL})"
    ).partition("COMMIT;")
    connection.execute(before_commit)
    future = run_in_background(lambda: reader.execute(report, prepare=True).fetchall())
    blockers = f"SELECT pg_blocking_pids({reader.info.backend_pid})"
    wait_until(lambda: connection.execute(blockers).fetchone()[0])
    connection.execute("COMMIT")
    connection.execute(after_commit)
    assert future.result() == [(3000,)]


INSERT = "INSERT INTO model (id, region, amount, updated_at) (SELECT * FROM model__dbt_tmp)"


@pytest.mark.parametrize(
    "strategy",
    [
        INSERT,
        f"DELETE FROM model WHERE (id) IN (SELECT DISTINCT id FROM model__dbt_tmp); {INSERT}",
        "DELETE FROM model USING model__dbt_tmp WHERE model__dbt_tmp.id = model.id"
        f" AND model__dbt_tmp.region = model.region; {INSERT}",
        "MERGE INTO model AS DBT_INTERNAL_DEST USING model__dbt_tmp AS DBT_INTERNAL_SOURCE"
        " ON (DBT_INTERNAL_SOURCE.id = DBT_INTERNAL_DEST.id) WHEN MATCHED THEN UPDATE SET"
        " id = DBT_INTERNAL_SOURCE.id, amount = DBT_INTERNAL_SOURCE.amount,"
        " updated_at = DBT_INTERNAL_SOURCE.updated_at WHEN NOT MATCHED THEN"
        " INSERT (id, region, amount, updated_at) VALUES (id, region, amount, updated_at)",
    ],
    ids=["append", "delete_insert", "composite_key", "merge"],
)
def test_incremental_model(oracle, strategy):
    oracle.execute(f"CREATE TABLE model AS ({MODEL})")
    for day in [1, 2]:
        change_source(oracle, day)
        oracle.execute(
            f"CREATE TEMPORARY TABLE model__dbt_tmp AS ({MODEL}"
            " WHERE updated_at > (SELECT max(updated_at) FROM model))"
        )
        oracle.execute(f"BEGIN; {strategy}; COMMIT; DROP TABLE model__dbt_tmp")
        oracle.assert_same_result("TABLE model")


def test_incremental_model_with_a_changed_column_type(oracle):
    oracle.execute(f"CREATE TABLE model AS ({MODEL})")
    oracle.execute(
        """
        BEGIN;
        ALTER TABLE model ADD COLUMN region__dbt_alter character varying(256);
        UPDATE model SET region__dbt_alter = region;
        ALTER TABLE model DROP COLUMN region CASCADE;
        ALTER TABLE model RENAME COLUMN region__dbt_alter TO region;
        ALTER TABLE model ADD COLUMN channel text, DROP COLUMN amount;
        INSERT INTO model (id, region, channel) (SELECT -id, region, 'web' FROM source);
        COMMIT
        """
    )
    assert len(oracle.assert_same_result("TABLE model")) == 6000


def test_snapshot_with_hard_deletes(oracle):
    version = (
        "md5(coalesce(cast(id AS varchar), '') || '|' || coalesce(cast(updated_at AS varchar), ''))"
        " AS dbt_scd_id, updated_at AS dbt_valid_from, nullif(updated_at, updated_at)"
        " AS dbt_valid_to"
    )
    oracle.execute(f"CREATE TABLE history AS (SELECT *, {version} FROM ({MODEL}) sbq)")
    for day in [1, 2]:
        change_source(oracle, day)
        oracle.execute(
            f"""
            BEGIN;
            CREATE TEMPORARY TABLE staging AS (
                WITH current AS (SELECT * FROM history WHERE dbt_valid_to IS NULL),
                latest AS (SELECT *, {version} FROM ({MODEL}) snapshot_query)
                SELECT 'insert' AS dbt_change_type, latest.* FROM latest
                LEFT OUTER JOIN current ON current.id = latest.id
                WHERE current.id IS NULL OR current.dbt_valid_from < latest.updated_at
                UNION ALL
                SELECT 'update', latest.id, latest.region, latest.amount, latest.updated_at,
                       current.dbt_scd_id, latest.updated_at, latest.updated_at
                FROM latest JOIN current ON current.id = latest.id
                WHERE current.dbt_valid_from < latest.updated_at
                UNION ALL
                SELECT 'delete', latest.id, latest.region, latest.amount, latest.updated_at,
                       current.dbt_scd_id, '2024-03-01', '2024-03-01'
                FROM current LEFT JOIN latest ON current.id = latest.id WHERE latest.id IS NULL
            );
            UPDATE history SET dbt_valid_to = staging.dbt_valid_to FROM staging
            WHERE staging.dbt_scd_id::text = history.dbt_scd_id::text
                AND staging.dbt_change_type::text IN ('update'::text, 'delete'::text)
                AND history.dbt_valid_to IS NULL;
            INSERT INTO history
            SELECT id, region, amount, updated_at, dbt_scd_id, dbt_valid_from, dbt_valid_to
            FROM staging WHERE dbt_change_type::text = 'insert'::text;
            COMMIT;
            DROP TABLE staging
            """
        )
        oracle.assert_same_result("TABLE history")
    open_versions = "SELECT id, region, amount, updated_at FROM history WHERE dbt_valid_to IS NULL"
    assert set(oracle.assert_same_result(open_versions)) == set(oracle.assert_same_result(MODEL))


def test_seed_is_reloaded(oracle):
    oracle.execute('CREATE TABLE seed ("id" integer, "name" text, "rate" float8, "day" date)')
    rows = ",".join(f"({id},'n''{id}',{id / 8},'2024-01-02'::date)" for id in range(10000))
    for reset in ["", "TRUNCATE TABLE seed;"]:
        oracle.execute(
            f"""BEGIN; {reset} INSERT INTO seed ("id", "name", "rate", "day") VALUES {rows};
            COMMENT ON COLUMN seed.name IS 'A name'; COMMIT"""
        )
        assert len(oracle.assert_same_result("TABLE seed")) == 10000
