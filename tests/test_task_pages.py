"""Runs the examples of the manual's task pages."""

import re

from harness.paths import REPOSITORY_DIRECTORY


def read_examples(page, language):
    text = (REPOSITORY_DIRECTORY / "docs" / page).read_text()
    return "".join(re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL))


def run_sql_examples(connection, page):
    """Returns the text of all plans."""
    plans = []
    for statement in filter(str.strip, read_examples(page, "sql").split(";\n")):
        cursor = connection.execute(statement.encode())
        if cursor.statusmessage == "EXPLAIN":
            plans += [line for (line,) in cursor]
    return "\n".join(plans)


def test_dbt_page(connection):
    run_sql_examples(connection, "dbt.md")
    assert connection.execute("SELECT sum(order_count) FROM store_days").fetchone() == (10000,)
    query = "SELECT order_by::text FROM mpp.tables WHERE table_name = 'order_facts'::regclass"
    assert "order_date" in connection.execute(query).fetchone()[0]


def test_bi_tools_page(start_cluster):
    cluster = start_cluster(2)
    assert "Derived Tables: " in run_sql_examples(cluster.connect(), "bi-tools.md")
    names = {}
    exec(read_examples("bi-tools.md", "python"), names)
    session = cluster.connect(user="dashboards", password="replace this")
    assert names["read_table"](session, "TABLE reporting.sales").num_rows == 100000
