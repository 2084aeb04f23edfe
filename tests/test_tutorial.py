"""Runs the SQL of docs/tutorial.md, and checks what the page says about its plans."""

import re

from harness.paths import REPOSITORY_DIRECTORY


def read_statements():
    page = (REPOSITORY_DIRECTORY / "docs" / "tutorial.md").read_text()
    script = "".join(re.findall(r"```sql\n(.*?)```", page, re.DOTALL))
    return [statement.strip() for statement in script.split(";\n") if statement.strip()]


def count_pruned_row_groups(plan):
    return sum(map(int, re.findall(r"Row Groups Pruned: (\d+)", plan)))


def test_tutorial_gives_postgresql_results_and_the_described_plans(oracle):
    plans = []
    for statement in read_statements():
        if statement.startswith("EXPLAIN"):
            plans.append("\n".join(line for (line,) in oracle.mpp.execute(statement)))
        elif "mpp.table_sizes" in statement:
            skews = dict(oracle.mpp.execute(statement).fetchall())
            assert 1 <= skews["order_lines"] < 1.05
        elif re.match(r"ALTER TABLE \w+ SET \(mpp|CREATE MATERIALIZED VIEW", statement):
            oracle.mpp.execute(statement)
        elif statement.startswith("SELECT"):
            assert oracle.assert_same_result(statement, is_ordered=True)
        else:
            oracle.execute(statement)
    moving_join, local_join, unordered_scan, ordered_scan, view_scan = plans
    assert re.search("Repartition|Broadcast", moving_join)
    assert not re.search("Repartition|Broadcast", local_join)
    assert count_pruned_row_groups(ordered_scan) > count_pruned_row_groups(unordered_scan)
    assert "Derived Tables: status_totals" in view_scan
