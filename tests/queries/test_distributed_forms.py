"""Reports whose rows must stay on the data nodes, whatever the estimates are."""

import re

import pytest

from harness.explain import explain, find_nodes

ROW_COUNT = 30_000


def explain_analyze(connection, query):
    return "\n".join(line for (line,) in connection.execute(f"EXPLAIN ANALYZE {query}".encode()))


def count_gathered_rows(plan):
    return sum(map(int, re.findall(r"Gather .* to coordinator.*actual.* rows=(\d+)", plan)))


def set_estimated_rows(connection, table, row_count):
    connection.execute(
        "SELECT pg_restore_relation_stats('schemaname', current_schema::text, 'relname', %s::text,"
        " 'reltuples', %s::real)",
        [table, row_count],
    )


def assert_stays_on_nodes(oracle, query, max_gathered_count=ROW_COUNT // 4):
    assert oracle.assert_same_result(query)
    plan = explain_analyze(oracle.mpp, query)
    assert 0 < count_gathered_rows(plan) < max_gathered_count, plan
    return plan


@pytest.fixture
def events(oracle):
    oracle.execute(
        f"""
        CREATE TYPE level AS ENUM ('low', 'medium', 'high');
        CREATE TABLE events WITH (mpp.distributed_by = 'id') AS
        SELECT i AS id, i % 7 AS kind, 0 AS dropped, nullif(i * 31 % 23, 5) AS amount,
            nullif(i * 7919 % 1009, 3) / 4::float8 AS reading, 'Label ' || i % 11 AS label,
            (enum_range(NULL::level))[i * 13 % 5] AS level, i % 97 * interval '1 min' AS duration,
            date '2024-01-01' + nullif(i * 17 % 300, 9) AS day
        FROM generate_series(1, {ROW_COUNT}) i;
        ALTER TABLE events DROP dropped;
        CREATE TABLE rates WITH (mpp.replicated) AS
        SELECT i AS id, i % 6 AS kind, date '2024-01-20' + nullif(i * 11 % 200, 0) AS since
        FROM generate_series(1, 700) i;
        ANALYZE events, rates;
        """
    )
    return oracle


def test_any_mix_of_aggregates(events, subtests):
    for aggregates in [
        "percentile_disc(0.9) WITHIN GROUP (ORDER BY reading), var_samp(reading)::real",
        "mode() WITHIN GROUP (ORDER BY amount DESC), count(*), sum(amount)",
        "percentile_cont(ARRAY[0, 0.37, 1]) WITHIN GROUP (ORDER BY duration), max(day),"
        " percentile_disc(0.5) WITHIN GROUP (ORDER BY level) FILTER (WHERE amount > 9)::text",
        'min(level)::text, max(level)::text, min(label COLLATE "unicode"),'
        " any_value(amount ORDER BY -id)",
        "count(DISTINCT (amount, label)), count(DISTINCT (amount, level)) FILTER (WHERE id > 99),"
        " count(DISTINCT events), stddev(DISTINCT reading)::real",
        "corr(reading, amount)::real, regr_intercept(reading, amount)::real, regr_count(1, amount)",
        'max(chr(90 + amount) COLLATE "unicode"), min(chr(85 + amount)::char(3) COLLATE "unicode")',
        "mode() WITHIN GROUP (ORDER BY label), corr(reading, amount)::real",
        "percentile_cont(0.3) WITHIN GROUP (ORDER BY amount), count(*)",
        "rank(9) WITHIN GROUP (ORDER BY amount), cume_dist(9) WITHIN GROUP (ORDER BY amount DESC),"
        " percent_rank(NULL, 'low') WITHIN GROUP (ORDER BY day, level) FILTER (WHERE id > 99),"
        " dense_rank('Label 3', 7.5) WITHIN GROUP (ORDER BY label::varchar, amount NULLS FIRST),"
        " cume_dist(NULL, NULL) WITHIN GROUP (ORDER BY amount DESC, day DESC NULLS LAST),"
        " rank('label 3') WITHIN GROUP (ORDER BY label COLLATE \"unicode\")",
        "sum(amount + 1), sum(amount + -7) FILTER (WHERE id < 9), sum(DISTINCT amount + 2)",
    ]:
        for grouping in ["kind", "ROLLUP (kind), label"]:
            query = f"SELECT kind, {aggregates} FROM events GROUP BY {grouping}"
            with subtests.test(query):
                set_estimated_rows(events.mpp, "events", 1e9)
                events.assert_same_result(query)
                assert "Fallback" not in explain_analyze(events.mpp, query)
        events.assert_same_result(f"SELECT {aggregates} FROM events WHERE id < 0")
    assert events.assert_same_error("SELECT sum(id + 2147483000) FROM events") == "22003"


def test_rows_are_deduplicated_below_postgres(events):
    for query in [
        "SELECT kind, bit_or(amount::bit(16)), count(DISTINCT label) FROM events GROUP BY kind",
        "SELECT DISTINCT int4range(kind, kind + amount), amount / 2.0 FROM events",
        "SELECT ARRAY[kind / 2.0], max(amount) FROM events GROUP BY 1",
    ]:
        assert "Fallback" in assert_stays_on_nodes(events, query)
    events.assert_same_result("SELECT bit_xor(amount::bit(16)), count(*) FROM events")


def test_rows_are_aggregated_below_expressions_of_the_coordinator(events):
    events.execute(
        "CREATE FUNCTION describe(value numeric) RETURNS text STABLE LANGUAGE plpgsql"
        " AS 'BEGIN RETURN value || current_user; END'"
    )
    for query in [
        "SELECT describe(round(kind, amount % 2)), count(*), avg(id) FROM events GROUP BY 1",
        "SELECT count(*), max(describe(amount)) FROM events WHERE describe(kind) > '3'",
        "SELECT describe(kind), count(DISTINCT describe(amount)) FROM events GROUP BY 1",
    ]:
        assert "coordinator[" in assert_stays_on_nodes(events, query)
    events.assert_same_result(
        "SELECT count(*), sum(9 / kind) FROM events WHERE describe(kind) = ''"
    )
    events.assert_same_result("SELECT sum(length(describe(amount))) FROM events")


def test_whole_rows(events, subtests):
    for query in [
        "SELECT max(md5(e::text)), min(to_jsonb(e)::text), max(row_to_json(e)::text) FROM events e",
        "SELECT count(DISTINCT to_json(r)::text), count(r::text) FROM events e"
        " LEFT JOIN (SELECT id, 1 AS one FROM rates) r USING (id)",
        "SELECT DISTINCT s FROM (SELECT kind, amount FROM events) s",
        "SELECT kind, json_agg(r ORDER BY id), jsonb_object_agg(id, r) FROM rates r GROUP BY 1",
        "SELECT ARRAY[e]::text, e IS NULL, (e).kind FROM events e WHERE id < 9",
        "SELECT tableoid::regclass, count(*) FROM events GROUP BY 1",
    ]:
        with subtests.test(query):
            events.execute("ALTER TABLE events DROP IF EXISTS level")
            assert "Fallback" not in assert_stays_on_nodes(events, query)


@pytest.mark.parametrize(
    "order",
    ["reading, id", "day DESC, id", "label NULLS FIRST, -id", "amount / 3.0 DESC NULLS LAST, id"],
)
def test_windows_without_partition(events, subtests, order):
    set_estimated_rows(events.mpp, "events", 1e9)
    peers = order.split(",")[0]
    for call in [
        f"row_number() OVER (ORDER BY {order})",
        f"rank() OVER (ORDER BY {peers}) + dense_rank() OVER (ORDER BY {peers})",
        f"percent_rank() OVER (ORDER BY {peers}) + cume_dist() OVER (ORDER BY {peers})",
        f"ntile(7) OVER (ORDER BY {order}) + ntile(50000) OVER (ORDER BY {order})",
        f"avg(amount) FILTER (WHERE kind > 2) OVER (ORDER BY {peers})",
        # PostgreSQL takes quadratic time for min() if the frame's start moves.
        f"min(id) OVER (ORDER BY {order} ROWS UNBOUNDED PRECEDING)",
        f"sum(id) OVER (ORDER BY {order} ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
        f"lag(id) OVER (ORDER BY {order}) + lead(amount, 2, -1) OVER (ORDER BY {order})",
        f"sum(reading) OVER (ORDER BY {order} ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING)",
        f"round(var_pop(reading) OVER (ORDER BY {order} ROWS 2 PRECEDING) + 0.001)",
    ]:
        query = f"SELECT sum(hashtext(id || ' ' || v)) FROM (SELECT id, {call} AS v FROM events) s"
        with subtests.test(query):
            events.assert_same_result(query)
            assert "key_sample" in explain_analyze(events.mpp, "VERBOSE " + query)


def test_functions_of_partition_totals(events):
    events.assert_same_result(
        """SELECT id, round((amount - avg(amount) OVER w) / stddev(amount) OVER w, 9),
                  sqrt(sum(amount * 1.0) FILTER (WHERE kind > 0) OVER w), md5(max(label) OVER w)
           FROM events WINDOW w AS (PARTITION BY kind, label)"""
    )


def test_runs_of_equal_arguments_keep_their_representations(oracle):
    oracle.execute(
        """CREATE TABLE runs WITH (mpp.order_by = 'id') AS
           SELECT i AS id, (ARRAY[1.0, 1.00, NULL, 0])[1 + i / 50 % 4] AS amount,
                  (ARRAY['0', '-0', 'NaN']::float8[])[1 + i / 70 % 3] AS reading
           FROM generate_series(1, 5000) i"""
    )
    oracle.assert_same_result(
        "SELECT id, amount::text, power(reading, 3), format('%s %s', amount, reading) FROM runs"
    )


def test_as_of_joins_have_one_match_per_row(events, subtests):
    for subquery in [
        "id FROM rates r WHERE r.kind = e.kind AND since <= day ORDER BY since DESC, id LIMIT 1",
        "id FROM rates r WHERE day < since ORDER BY since, id DESC LIMIT 1",
        "max(since) - day FROM rates r WHERE r.kind = e.kind AND since < day",
        "min(id) FROM rates r WHERE r.id >= e.id - amount",
    ]:
        query = f"SELECT sum(id * (SELECT {subquery})) FROM events e WHERE id < 3000"
        with subtests.test(query):
            plan = assert_stays_on_nodes(events, query)
            assert max(map(int, re.findall(r"actual.* rows=(\d+)", plan))) < 3000, plan


def test_samples_equal_those_of_postgres(events):
    connection = events.mpp
    for table, method in [("events", "BERNOULLI"), ("events", "SYSTEM"), ("rates", "BERNOULLI")]:
        query = f"SELECT count(*), sum(id) FROM {table} TABLESAMPLE {method} (50) REPEATABLE (3)"
        assert count_gathered_rows(explain_analyze(connection, query)) in (1, 3)
        sample = connection.execute(query).fetchone()
        (row_count,) = connection.execute(f"SELECT count(*) FROM {table}").fetchone()
        assert 0.4 < sample[0] / row_count < 0.6
        with connection.transaction():
            connection.execute("SET LOCAL mpp.enable_query_pushdown = off")
            assert connection.execute(query).fetchone() == sample
    events.assert_same_error("SELECT * FROM events TABLESAMPLE BERNOULLI (101)")
    events.assert_same_result(
        "WITH s AS (SELECT id FROM events TABLESAMPLE BERNOULLI (9)) TABLE s EXCEPT TABLE s"
    )


def test_chained_ctes_have_a_linear_plan(events):
    steps = "".join(
        f", c{n + 1} AS (SELECT a.id, a.n + b.n AS n FROM c{n} a JOIN c{n} b USING (id))"
        for n in range(20)
    )
    query = f"WITH c0 AS (SELECT id, kind AS n FROM rates){steps} SELECT sum(n) FROM c20"
    assert assert_stays_on_nodes(events, query).count("Join") < 100


def test_shared_cte_computes_only_the_rows_that_a_reference_needs(events):
    plan = assert_stays_on_nodes(
        events,
        "WITH totals AS (SELECT kind, label, sum(reading) FROM events GROUP BY 1, 2)"
        " SELECT * FROM totals a JOIN totals b USING (label) WHERE a.kind = 1 AND b.kind = 2",
    )
    assert re.findall(r"Scan on events.*actual.* rows=(\d+)", plan) == ["8572"]


def test_ordered_union_stops_at_its_limit(events):
    query = "SELECT * FROM (SELECT 1 FROM events UNION ALL SELECT 2) s LIMIT 3"
    assert assert_stays_on_nodes(events, query, 10).count("Limit") > 2


@pytest.mark.parametrize("pair_count", [5, 200])
def test_disjunctions_of_pairs(events, pair_count):
    pairs = ", ".join(f"({n % 29}, 'Label {n % 13}')" for n in range(pair_count))
    for extra_branch in ["", " OR amount = 3 AND id < 99", " OR amount IS NULL"]:
        query = f"SELECT count(*) FROM events WHERE (amount, label) IN ({pairs}){extra_branch}"
        assert_stays_on_nodes(events, query)


@pytest.fixture
def misestimated(oracle):
    """The filter on `visits` is estimated to leave a few rows, and leaves all."""
    oracle.execute(
        """
        CREATE TABLE clicks WITH (mpp.distributed_by = 'id') AS
        SELECT i AS id, 200001 - i AS page, i / 2 AS session,
            CASE i % 4 WHEN 0 THEN i WHEN 1 THEN NULL ELSE 7 END AS referrer
        FROM generate_series(1, 200000) i;
        CREATE VIEW visits AS SELECT * FROM clicks WHERE id + page = 200001;
        ANALYZE clicks;
        """
    )
    return oracle


def test_underestimated_rows_are_not_gathered_or_broadcast(misestimated, subtests):
    for query in [
        "SELECT max(n), count(*) FROM (SELECT sum(id) AS n FROM visits GROUP BY session) s",
        "SELECT sum(n) FROM (SELECT max(id) OVER (PARTITION BY session) AS n FROM visits) s",
        "SELECT sum(a.id + b.id) FROM visits a JOIN visits b ON a.page = b.session",
    ]:
        with subtests.test(query):
            plan = assert_stays_on_nodes(misestimated, query, 100)
            assert "Replanned" in plan
            assert "Broadcast" not in plan
    for statement in [
        "CREATE TABLE totals AS SELECT session, sum(id) AS n FROM visits GROUP BY 1",
        "INSERT INTO totals SELECT a.id, b.id FROM visits a JOIN visits b ON a.page = b.session",
        "SELECT count(*), sum(n) FROM totals",
    ]:
        misestimated.assert_same_result(statement)


def test_frequent_join_keys_are_spread(misestimated):
    joins = ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
    queries = [
        f"SELECT count(*), sum(a.id), sum(b.id)"
        f" FROM clicks a {join} clicks b ON b.page = a.referrer"
        for join in joins
    ]
    plans = [assert_stays_on_nodes(misestimated, query) for query in queries]
    assert ["Spread Keys: 2" in plan for plan in plans] == [True, True, False, False]


@pytest.fixture
def partitioned(oracle):
    oracle.execute("CREATE TABLE logs (id int, day int, size int) PARTITION BY RANGE (day)")
    for day in range(20):
        oracle.execute(
            f"CREATE TABLE logs_{day} PARTITION OF logs FOR VALUES FROM ({day}) TO ({day + 1})"
            f" WITH (mpp.distributed_by = '{'size' if day == 5 else 'id'}')"
        )
    oracle.execute(
        """
        CREATE TABLE other_logs (size int, day int, id int) PARTITION BY LIST ((size % 2));
        CREATE TABLE odd_logs PARTITION OF other_logs FOR VALUES IN (1);
        CREATE TABLE even_logs PARTITION OF other_logs DEFAULT;
        ALTER TABLE logs ATTACH PARTITION other_logs DEFAULT;
        INSERT INTO logs SELECT i, nullif(i % 24, 23), i % 17 FROM generate_series(1, 3000) i;
        ANALYZE logs;
        """
    )
    return oracle


def test_partitions_with_one_layout_share_a_scan(partitioned):
    for condition, partition_counts, scan_count in [
        ("true", ["19"], 4),
        ("day BETWEEN 7 AND 18", ["12"], 1),
        ("day IN (3, 22) AND size % 2 = 1", [], 2),
        ("day IS NULL", [], 2),
        ("day = 1 AND day = 2", [], 1),
    ]:
        query = f"SELECT count(*), sum(id * size) FROM logs WHERE {condition}"
        plan = assert_stays_on_nodes(partitioned, query)
        assert re.findall(r"Partitions: (\d+)", plan) == partition_counts
        assert plan.count("Scan on") == scan_count
    join = "SELECT count(*) FROM logs a JOIN logs b ON a.size = b.id WHERE b.day BETWEEN 6 AND 19"
    for statement in [join, "DELETE FROM logs WHERE id = 9", join]:
        partitioned.assert_same_result(statement)


def test_a_shared_scan_of_partitions_reads_tableoid(partitioned):
    query = "SELECT tableoid::regclass::text, count(*), sum(id) FROM logs GROUP BY tableoid"
    assert "Partitions: 19" in assert_stays_on_nodes(partitioned, query)
    partitioned.mpp.execute("SET mpp.bulk_modification_rows = 0")
    for statement in [
        "UPDATE logs SET size = size + 2, day = day + 1 WHERE id % 3 = 0 AND day BETWEEN 6 AND 18",
        """DELETE FROM logs a USING logs b
           WHERE a.id = b.id + 1 AND b.size = 4 AND a.day BETWEEN 6 AND 19""",
    ]:
        scans = find_nodes(explain(partitioned.mpp, statement), "Scan")
        assert any(int(scan.get("Partitions", 0)) in (13, 14) for scan in scans)
        partitioned.assert_same_result(statement)
        partitioned.assert_same_result("SELECT tableoid::regclass::text, * FROM logs")


def test_row_security_of_the_parent_hides_the_row_counts_of_partitions(partitioned):
    connection = partitioned.mpp
    with connection.transaction(force_rollback=True):
        connection.execute(
            "ALTER TABLE logs ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON logs USING (id = 1);"
            " SET LOCAL ROLE pg_read_all_data"
        )
        plan = explain_analyze(connection, "SELECT count(*) FROM logs")
    assert "Scan on" in plan
    assert not re.search(r"Scan on.*actual", plan), plan
