"""The shapes of distributed plans, with results checked against PostgreSQL."""

import itertools

import pytest

from harness.explain import explain, find_nodes, set_estimated_row_counts

SCHEMA = """
CREATE TABLE accounts (id integer PRIMARY KEY, name text NOT NULL, tier integer)
    WITH (mpp.distributed_by = 'id');
CREATE TABLE regions (id integer PRIMARY KEY, name text NOT NULL) WITH (mpp.replicated);
CREATE TABLE orders (id integer PRIMARY KEY, account_id integer, region_id integer,
    amount numeric(10, 2)) WITH (mpp.distributed_by = 'id');
CREATE TABLE payments (order_id integer, amount numeric(10, 2))
    WITH (mpp.distributed_by = 'order_id');
INSERT INTO accounts SELECT n, 'account ' || n, n % 100 FROM generate_series(1, 300) n;
INSERT INTO regions SELECT n, 'region ' || n FROM generate_series(0, 4) n;
INSERT INTO orders SELECT n, n % 301, n % 5, n % 301 FROM generate_series(1, 1000) n;
INSERT INTO payments SELECT n % 700, n FROM generate_series(1, 1000) n;
ANALYZE accounts, regions, orders, payments
"""
STATED_ROW_COUNTS = {"accounts": 1e6, "orders": 1e8, "payments": 1e8}


@pytest.fixture
def get_operators(oracle, connection):
    """get_operators(query) checks the result, and returns the plan's node types, root first."""
    for statement in SCHEMA.split(";"):
        oracle.execute(statement)
    set_estimated_row_counts(connection, STATED_ROW_COUNTS)

    def list_operators(node):
        return [node["Node Type"]] + [n for c in node.get("Plans", []) for n in list_operators(c)]

    def get_operators(query):
        oracle.assert_same_result(query)
        plan = connection.execute(f"EXPLAIN (FORMAT JSON) {query}").fetchone()[0][0]["Plan"]
        return list_operators(plan["Distributed Plan"])

    return get_operators


def test_colocated_and_replicated_joins_move_no_rows(get_operators):
    operators = get_operators(
        "SELECT r.name, sum(p.amount) FROM regions r, payments p, orders o"
        " WHERE p.order_id = o.id AND o.region_id = r.id GROUP BY 1"
    )
    assert "Repartition" not in operators
    assert "Broadcast" not in operators
    assert operators.index("Gather") < operators.index("Partial Aggregate")


def test_keys_that_other_keys_determine_are_computed_per_group(oracle, get_operators):
    for keys, key_count in [
        ("account_id, account_id - 1, 'x' || account_id, 7 AS seven", 1),
        ("account_id + region_id, account_id, region_id, amount", 3),
        ("-account_id, abs(account_id), region_id, 1 / (region_id + 1)", 3),
        ("id::float8, -(id::float8), region_id, region_id * 2", 3),
    ]:
        query = f"SELECT {keys}, sum(account_id - 1) FROM orders GROUP BY 1, 2, 3, 4"
        assert "Aggregate" in get_operators(query)
        (aggregate,) = find_nodes(explain(oracle.mpp, query), "Aggregate")
        assert len(aggregate["Group Key"].split(", ")) == key_count, query
    for targets in ["count(*)", "1 / region_id"]:
        query = f"SELECT {targets} FROM orders GROUP BY region_id, 1 / region_id"
        assert oracle.assert_same_error(query) == "22012"


@pytest.mark.parametrize("link", ["<", "<=", ">", ">=", "<>"])
@pytest.mark.parametrize("bound", ["<", ">=", "="])
def test_bounds_pass_through_inequality_conditions(oracle, get_operators, link, bound):
    for query in [
        """SELECT o.id, EXISTS (SELECT FROM payments p
                                WHERE p.order_id {} o.id AND p.amount = o.amount)
           FROM orders o WHERE o.id {} 150""",
        """SELECT o.id, p.order_id FROM orders o LEFT JOIN payments p
           ON p.order_id {} o.id AND p.amount = o.amount WHERE o.id {} 150""",
    ]:
        assert "Scan" in get_operators(query.format(link, bound))
        scans = find_nodes(explain(oracle.mpp, query.format(link, bound)), "Scan")
        assert sum("150" in str(scan.get("Filter")) for scan in scans) == 1 + (
            link[0] == bound[0] and link != "<>"
        )


def test_left_joins_without_an_effect_are_removed(get_operators):
    account = "LEFT JOIN accounts a ON a.id = o.account_id"
    totals = "(SELECT order_id, amount, count(*) FROM payments GROUP BY 1, 2) p"
    for target, joins, scan_count in [
        ("o.id", account, 1),
        ("o.id", f"{account} AND a.tier > o.id LEFT JOIN regions r ON r.id = a.tier", 1),
        ("r.name", f"{account} LEFT JOIN regions r ON r.id = o.region_id", 2),
        ("r.name", f"{account} LEFT JOIN regions r ON r.id = a.tier", 3),
        ("o.id", f"{account} WHERE a.id IS NULL", 2),
        ("o.id", "LEFT JOIN accounts a ON a.id = a.tier + o.region_id", 2),
        ("o.id", "LEFT JOIN accounts a ON a.tier = o.region_id", 2),
        ("o.id", "JOIN accounts a ON a.id = o.account_id", 2),
        ("o.id", f"LEFT JOIN {totals} ON p.order_id = o.id AND p.amount = o.amount", 1),
        ("o.id", f"LEFT JOIN {totals} ON p.order_id = o.id", 2),
    ]:
        query = f"SELECT {target} FROM orders o {joins}"
        assert get_operators(query).count("Scan") == scan_count, query


def test_a_selective_dimension_is_broadcast(get_operators):
    operators = get_operators(
        "SELECT count(*) FROM orders o JOIN accounts a ON a.id = o.account_id WHERE a.tier = 7"
    )
    assert "Broadcast" in operators
    assert "Repartition" not in operators


def test_a_large_join_is_repartitioned(get_operators):
    operators = get_operators(
        "SELECT count(*) FROM orders o LEFT JOIN payments p ON p.amount = o.account_id"
    )
    assert operators.count("Repartition") == 2


def test_a_dimension_that_names_the_groups_is_joined_after_aggregation(get_operators):
    operators = get_operators(
        "SELECT a.name, count(*), sum(o.amount * 2) FROM orders o"
        " JOIN accounts a ON a.id = o.account_id GROUP BY 1"
    )
    assert "Aggregate" in operators[operators.index("Hash Join") :]


def test_early_aggregation_does_not_evaluate_unmatched_rows(get_operators):
    operators = get_operators(
        "SELECT a.name, sum(1 / o.amount) FROM orders o"
        " JOIN accounts a ON a.id = o.account_id GROUP BY 1"
    )
    assert "Aggregate" not in operators[operators.index("Hash Join") :]


def test_an_excluded_union_branch_is_not_scanned(get_operators):
    operators = get_operators(
        "SELECT sum(amount) FROM (SELECT 'o' AS kind, amount FROM orders"
        " UNION ALL SELECT 'p', amount FROM payments) u WHERE kind = 'p'"
    )
    assert operators.count("Scan") == 1


def test_a_join_of_seventy_tables_is_planned(get_operators):
    joins = " ".join(f"JOIN regions r{n} ON r{n}.id = r{n - 1}.id" for n in range(1, 70))
    assert get_operators(f"SELECT count(*) FROM regions r0 {joins}").count("Scan") == 70


@pytest.mark.parametrize("column_type", ["date", "timestamp"])
def test_year_comparisons_become_ranges(oracle, connection, column_type):
    oracle.execute(f"CREATE TABLE t (d {column_type})")
    oracle.execute(
        "INSERT INTO t VALUES (NULL), ('0001-12-31 BC'), ('0001-01-01'), ('2023-12-31 23:59:59.9'),"
        " ('2024-01-01'), ('2024-12-31 23:59:59.9'), ('2025-01-01'), ('12000-01-01')"
    )
    operands = ["extract(year FROM d)", "date_part('year', d)", "extract(year FROM d)::integer"]
    for tested_operands in (operands, operands[:2]):
        for operand, operator, year in itertools.product(
            tested_operands, ["=", "<>", "<", "<=", ">", ">="], [-1, 0, 1, 2024, 2024.5, 12000]
        ):
            oracle.assert_same_result(f"SELECT d FROM t WHERE {operand} {operator} {year}")
        oracle.execute("INSERT INTO t VALUES ('infinity'), ('-infinity')")
    plan = connection.execute(f"EXPLAIN SELECT d FROM t WHERE 2024 = {operands[2]}").fetchall()
    assert "t.d >= '2024-01-01" in str(plan).replace("\\'", "'")
    for operand in [operands[2], f"{operands[1]}::bigint"]:
        for operator in ["=", ">="]:
            oracle.assert_same_error(f"SELECT d FROM t WHERE {operand} {operator} 2024")
        assert oracle.assert_same_result(f"SELECT d FROM t WHERE isfinite(d) AND {operand} = 2024")


def test_integer_year_comparison_prunes_row_groups(connection):
    connection.execute(
        "CREATE TABLE t WITH (mpp.order_by = 'd')"
        " AS SELECT date '2000-01-01' + n / 20 AS d FROM generate_series(0, 149999) n"
    )
    query = "SELECT count(*) FROM t WHERE extract(year FROM d)::integer = 2001"
    assert connection.execute(query).fetchone() == (365 * 20,)
    (scan,) = find_nodes(explain(connection, query, ", ANALYZE"), "Scan")
    assert scan["Row Groups Pruned"] > scan["Row Groups Scanned"]


def test_analyze_after_a_load_counts_rows_once(connection):
    connection.execute("CREATE TABLE days AS SELECT generate_series(1, 700) AS day_id")
    connection.execute("ANALYZE days")
    assert "rows=700)" in str(connection.execute("EXPLAIN SELECT * FROM days").fetchall())
