"""A function in a parallel plan over a heap table may read a distributed table."""

import pytest


@pytest.fixture
def staging(oracle):
    oracle.execute(
        """
        CREATE TABLE rates AS SELECT generate_series(1, 6) AS id;
        CREATE TABLE staging USING heap AS SELECT generate_series(1, 10) AS id;
        CREATE TABLE totals (total numeric) USING heap;
        CREATE FUNCTION count_rates(minimum int) RETURNS bigint STABLE PARALLEL SAFE
            LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM rates WHERE id > minimum); END';
        CREATE FUNCTION get_total() RETURNS numeric STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT sum(count_rates(id)) FROM staging WHERE id < 4); END';
        SET parallel_setup_cost = 0;
        SET parallel_tuple_cost = 0;
        SET min_parallel_table_scan_size = 0;
        """
    )
    return oracle


def test_function_reads_after_the_transaction_has_written(staging):
    staging.execute("SET parallel_leader_participation = off")
    staging.execute("CREATE TABLE result USING heap AS SELECT sum(count_rates(id)) FROM staging")
    staging.execute("BEGIN; UPDATE rates SET id = id + 1")
    staging.assert_same_result("SELECT get_total(), * FROM result")


# The second body needs a subtransaction for its speculative error.
@pytest.mark.parametrize(
    "condition", ["id > minimum", "id = (SELECT id FROM rates r WHERE r.id = rates.id)"]
)
def test_leader_reads_in_the_parallel_plan_of_a_writing_statement(staging, condition):
    staging.execute(
        f"""CREATE OR REPLACE FUNCTION count_rates(minimum int) RETURNS bigint
            STABLE PARALLEL RESTRICTED LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT count(*) FROM rates WHERE {condition}); END'"""
    )
    staging.execute("BEGIN")
    staging.assert_same_result("INSERT INTO totals VALUES (get_total()) RETURNING total")
    is_locked = "SELECT count(*) FROM pg_locks WHERE relation = 'rates'::regclass"
    assert staging.assert_same_result(is_locked) == [("1",)]
