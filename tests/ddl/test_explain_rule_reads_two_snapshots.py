"""The actions of a rule read one snapshot under EXPLAIN ANALYZE, also after a wait."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.oracle import capture_outcome


@pytest.mark.parametrize("prefix", ["EXPLAIN ANALYZE", ""], ids=["explain", "control"])
def test_rule_actions_see_a_balanced_transfer(cluster, connect, prefix):
    operator, reader = connect(), connect()
    operator.execute(
        """CREATE TABLE checking AS SELECT 100 AS amount;
           CREATE TABLE savings AS SELECT 0 AS amount, 1 AS code;
           CREATE TABLE balances (amount int); CREATE TABLE closings (id int);
           CREATE RULE copy_balances AS ON INSERT TO closings DO INSTEAD (
               INSERT INTO balances TABLE checking;
               INSERT INTO balances SELECT amount FROM savings)"""
    )
    with ThreadPoolExecutor(1) as executor:
        operator.execute(
            """BEGIN; UPDATE checking SET amount = 70; UPDATE savings SET amount = 30;
               ALTER TABLE savings ALTER code TYPE text"""
        )
        result = executor.submit(
            capture_outcome, reader, f"{prefix} INSERT INTO closings VALUES (1)"
        )
        wait_until(
            lambda: cluster.fetch_value(f"SELECT pg_blocking_pids({reader.info.backend_pid})")
        )
        operator.execute("COMMIT")
    total = reader.execute("SELECT sum(amount) FROM balances").fetchone()[0]
    assert result.result().sqlstate == "40001" or total == 100
