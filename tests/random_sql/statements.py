"""Random reads and writes that combine the features which a fast path could overlook.

They have stable and volatile functions in every clause, a linguistic collation, FILTER, several
windows, the forms of RETURNING, partitions with their own triggers and constraints, and wrong
statistics. No compared outcome depends on an order of rows that SQL leaves open.
"""

from dataclasses import dataclass

COLUMN_DEFINITIONS = """
    id int NOT NULL, account int, amount numeric(12, 2), day date, city text COLLATE "en-x-icu" """
FUNCTIONS = """
    CREATE SEQUENCE numbers;
    CREATE TABLE limits USING heap AS SELECT 7 AS account;
    CREATE FUNCTION get_limit() RETURNS int STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT account FROM limits); END';
    CREATE FUNCTION is_small(account int) RETURNS bool STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN account < (SELECT limits.account FROM limits); END';
    CREATE FUNCTION add_tax(amount numeric) RETURNS numeric IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN amount * 1.25; END';
    CREATE FUNCTION get_identity(value int) RETURNS int VOLATILE LANGUAGE plpgsql
        AS 'BEGIN RETURN value; END';
    CREATE FUNCTION count_sales(int) RETURNS int VOLATILE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT count(*) FROM sales WHERE account = $1); END';
    CREATE FUNCTION list_any_ids(int) RETURNS TABLE (id int) STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN QUERY SELECT sales.id FROM sales LIMIT $1; END';
    CREATE FUNCTION double_amount() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN NEW.amount = NEW.amount * 2; RETURN NEW; END';
    CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN RETURN CASE WHEN NEW.id % 5 > 0 THEN NEW END; END'"""
ROWS = """
    SELECT n, n * 7 % 13, n * 37 % 101 * 0.25, date '2020-01-01' + n % 9,
           (ARRAY['adams', 'Miller', 'Zimmer', 'émile', NULL])[1 + n % 5] || n % 4
    FROM generate_series({}, {}) n"""
CHECKS = [
    "day <= current_date",
    "amount < 1000",
    "amount < get_limit() * 100",
    "add_tax(amount) >= 0",
    "city > 'a'",
]
PREDICATES = [
    "true",
    "account < get_limit()",
    "is_small(account)",
    "get_identity(account) > 3",
    "city >= 'M'",
    "day < current_date",
    "day::text::date > '2020-01-04'",
    "add_tax(amount) > 10",
    "id % 3 = 0",
    "account IN (SELECT account FROM limits)",
    "account NOT IN (SELECT account FROM staging WHERE id % 50 = 0)",
    "CASE WHEN account > 0 THEN 100 / account > 20 END",
    "CASE WHEN account > 99 THEN 1 / (get_limit() - 7) > 0 ELSE true END",
]
AMOUNTS = [
    "amount + 1",
    "add_tax(amount)",
    "amount * 100",
    "get_limit()",
    "get_identity(account)",
    "(SELECT max(account) FROM limits) + amount",
]
DAYS = ["day", "day", "day + 1", "current_date + 1"]
AGGREGATES = ["count(*)", "sum(amount)", "min(city)", "max(city)", "count(DISTINCT city)", "sum(1)"]
EMPTY_WINDOW_CALLS = [
    "row_number()",
    "lag(id)",
    "rank()",
    "count(*)",
    "first_value(id)",
    "ntile(4)",
]
FRAMES = ["", "ROWS UNBOUNDED PRECEDING", "ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING"]
RETURNED_VALUES = [
    "*",
    "old.amount, new.amount",
    "to_jsonb(s)",
    "new::text, old::text",
    "s.tableoid::regclass::text",
    "add_tax(s.amount), get_limit()",
    "(SELECT count(*) FROM staging WHERE staging.account = s.account)",
]
# Each divides by zero for account 0.
RATIO_QUERIES = [
    "SELECT account, sum(id) / sum(account) AS ratio FROM staging GROUP BY account",
    "SELECT account, max(id / account) AS ratio FROM staging GROUP BY account ORDER BY 2",
    "SELECT DISTINCT account, 100 / account AS ratio FROM staging",
    "SELECT DISTINCT account, 999 / sum(account) OVER (PARTITION BY account) AS ratio FROM staging",
]


@dataclass(frozen=True)
class Statement:
    sql: str
    # The statement changes any of several rows, so only their number can be compared.
    is_arbitrary: bool = False


def draw_partition_change(rng, name):
    return rng.choice(
        [
            f"ALTER TABLE {name} ADD CHECK ({rng.choice(CHECKS)}) NOT VALID",
            f"CREATE TRIGGER own BEFORE INSERT OR UPDATE ON {name}"
            f" FOR EACH ROW EXECUTE FUNCTION {rng.choice(['double_amount', 'skip_row'])}()",
            f"ANALYZE {name}",
            f"ANALYZE {name}",
        ]
    )


def draw_schema(rng):
    """Yields the statements that create the tables `sales` and `staging`."""
    yield FUNCTIONS
    yield f"CREATE TABLE staging ({COLUMN_DEFINITIONS}) WITH (mpp.distributed_by = 'account')"
    yield f"INSERT INTO staging {ROWS.format(201, 500)}"
    definition = f"CREATE TABLE sales (dropped int, {COLUMN_DEFINITIONS}, PRIMARY KEY (id))"
    is_partitioned = rng.random() < 0.5
    if is_partitioned:
        yield f"{definition} PARTITION BY RANGE (id); ALTER TABLE sales DROP dropped"
        yield """
            CREATE TABLE low PARTITION OF sales FOR VALUES FROM (MINVALUE) TO (250);
            CREATE TABLE high PARTITION OF sales DEFAULT"""
    else:
        options = rng.choice(["mpp.replicated", "mpp.order_by = 'day'", "mpp.order_by = 'id'"])
        yield f"{definition} WITH ({options}); ALTER TABLE sales DROP dropped"
    yield f"INSERT INTO sales {ROWS.format(1, 300)}"
    yield f"ALTER TABLE sales ADD CHECK ({rng.choice(CHECKS)}) NOT VALID"
    for name in ["low", "high"] if is_partitioned else ["sales"]:
        yield draw_partition_change(rng, name)
    for name in ["staging", "low" if is_partitioned else "sales"]:
        yield (
            "SELECT pg_restore_relation_stats('schemaname', current_schema::text,"
            f" 'relname', '{name}', 'reltuples', {10 ** rng.choice([0, 2, 4, 7])}::real)"
        )


class StatementGenerator:
    def __init__(self, rng):
        self.rng = rng

    def draw_statement(self):
        return self.rng.choice(
            [
                self.draw_aggregation,
                self.draw_unordered_windows,
                self.draw_ordered_windows,
                self.draw_insert,
                self.draw_copy,
                self.draw_upsert,
                self.draw_update,
                self.draw_merge,
                self.draw_arbitrary_change,
                self.draw_subquery_lookup,
                self.draw_sorted_groups,
            ]
        )()

    def draw_predicate(self):
        first, second = self.rng.sample(PREDICATES, 2)
        return self.rng.choice([first, f"({first} AND {second})", f"({first} OR {second})"])

    def draw_returning(self):
        return self.rng.choice(["", f" RETURNING {self.rng.choice(RETURNED_VALUES)}"])

    def draw_aggregation(self):
        calls = [
            self.rng.choice([call, f"{call} FILTER (WHERE {self.draw_predicate()})"])
            for call in self.rng.sample(AGGREGATES, self.rng.randint(1, 3))
        ]
        grouping = self.rng.choice(["", "GROUP BY day", "GROUP BY ROLLUP (city)"])
        return Statement(
            f"SELECT {', '.join(calls)} FROM sales WHERE {self.draw_predicate()} {grouping}"
        )

    def draw_unordered_windows(self):
        calls = ", ".join(f"{call} OVER ()" for call in self.rng.sample(EMPTY_WINDOW_CALLS, 2))
        order = self.rng.choice(["amount", "city DESC", "ARRAY[account]", "add_tax(-amount)"])
        source = f"SELECT * FROM sales WHERE {self.draw_predicate()} ORDER BY {order}, id"
        return Statement(f"SELECT id, {calls} FROM ({source}) sorted")

    def draw_ordered_windows(self):
        calls = [
            f"{self.rng.choice(AGGREGATES[:4])} FILTER (WHERE {self.draw_predicate()})"
            f" OVER ({self.rng.choice(['', 'PARTITION BY city'])}"
            f" ORDER BY {self.rng.choice(['city', 'day DESC'])}, id {self.rng.choice(FRAMES)})"
            for _ in range(2)
        ]
        return Statement(f"SELECT id, {', '.join(calls)} FROM sales")

    def draw_sorted_groups(self):
        key = self.rng.choice(["account", "city", "day"])
        source = f"(SELECT * FROM sales WHERE {self.draw_predicate()} ORDER BY {key}, -id) sorted"
        return Statement(
            f"SELECT DISTINCT ON ({key}) id, {self.rng.choice(AMOUNTS)} FROM {source}"
            + self.rng.choice(["", f" ORDER BY {key}"])
        )

    def draw_subquery_lookup(self):
        """Returns a statement whose filter protects the select list of a subquery."""
        ratios = f"({self.rng.choice(RATIO_QUERIES)}) r (key, ratio)"
        value = self.rng.choice(["3", "get_limit()", "(SELECT account FROM limits)"])
        lookup = f"(SELECT ratio FROM {ratios} WHERE key = {self.rng.choice([value, 's.account'])})"
        rows = f"account > 0 AND id % 20 = 0 AND {self.draw_predicate()}"
        return Statement(
            self.rng.choice(
                [
                    f"UPDATE sales s SET amount = {lookup} WHERE {rows}",
                    f"SELECT id, {lookup} FROM sales s WHERE {rows} FOR UPDATE",
                    f"UPDATE sales s SET amount = ratio FROM {ratios}"
                    f" WHERE key = account AND {self.rng.choice(['key', 'account'])} = {value}",
                    f"SELECT id FROM sales JOIN {ratios} ON get_identity(account) = key",
                ]
            )
        )

    def draw_source(self, min_id):
        """Returns rows with distinct ids from `min_id` on."""
        values = f"id, account, {self.rng.choice(AMOUNTS)}, {self.rng.choice(DAYS)}, city"
        rows = f"FROM staging WHERE id >= {min_id} AND {self.draw_predicate()}"
        sorted_rows = f"(SELECT * {rows} ORDER BY {self.rng.choice(['id', '-id'])}) sorted"
        ids = list(range(min_id, min_id + self.rng.choice([3, 150])))
        return self.rng.choice(
            [
                f"SELECT {values} {rows}",
                f"SELECT {values} {rows}",
                f"SELECT id, account, count_sales(account), day, city FROM {sorted_rows}",
                f"SELECT id, account, n, day, city FROM {sorted_rows}, count_sales(account) n",
                f"SELECT id, account, nextval('numbers'), day, city FROM {sorted_rows}",
                f"VALUES (unnest(ARRAY{ids}), unnest(ARRAY{ids[::-1]}), 1, NULL, 'x')",
            ]
        )

    def draw_insert(self):
        return Statement(f"INSERT INTO sales AS s {self.draw_source(301)}{self.draw_returning()}")

    def draw_copy(self):
        line = f"%.0f,3,{self.rng.choice([1, 5000])},{self.rng.choice([2020, 2999])}-01-05,x"
        predicate = self.rng.choice([each for each in PREDICATES if "SELECT" not in each])
        return Statement(
            f"COPY sales FROM PROGRAM 'seq -f {line} 1001 1200' (FORMAT csv) WHERE {predicate}"
        )

    def draw_upsert(self):
        action = self.rng.choice(
            [
                "NOTHING",
                "UPDATE SET amount = s.amount + excluded.amount, account = excluded.account",
                "UPDATE SET day = excluded.day WHERE is_small(s.account)",
            ]
        )
        return Statement(
            f"INSERT INTO sales AS s {self.draw_source(201)}"
            f" ON CONFLICT (id) DO {action}{self.draw_returning()}"
        )

    def draw_update(self):
        assignment = self.rng.choice(
            [
                f"amount = {self.rng.choice(AMOUNTS)}",
                f"day = {self.rng.choice(DAYS)}",
                "id = id + 1000",
            ]
        )
        change = self.rng.choice([f"UPDATE sales s SET {assignment}"] * 3 + ["DELETE FROM sales s"])
        return Statement(f"{change} WHERE {self.draw_predicate()}{self.draw_returning()}")

    def draw_merge(self):
        matched = self.rng.choice(["DELETE", "DO NOTHING", "UPDATE SET amount = add_tax(t.amount)"])
        return Statement(
            f"MERGE INTO sales s USING (SELECT * FROM staging WHERE {self.draw_predicate()}) t"
            f" ON s.id = t.id WHEN MATCHED AND is_small(t.account) THEN {matched}"
            " WHEN MATCHED THEN UPDATE SET day = t.day + 1"
            f" WHEN NOT MATCHED THEN INSERT VALUES (t.id, 1, get_limit(), t.day, t.city)"
            f"{self.draw_returning()}"
        )

    def draw_arbitrary_change(self):
        row_count = self.rng.choice([1, 5, 150])
        filters = self.rng.choice(["true", "account = 3 AND amount >= 0 AND id + 0 > 0"])
        condition = self.rng.choice(
            [
                f"id IN (SELECT id FROM sales WHERE {filters} LIMIT {row_count})",
                "(tableoid, ctid) IN"
                f" (SELECT tableoid, ctid FROM sales WHERE {filters} LIMIT {row_count})",
            ]
        )
        return Statement(
            self.rng.choice(
                [
                    f"DELETE FROM sales WHERE {filters} AND {condition}",
                    f"DELETE FROM sales USING list_any_ids({row_count}) t WHERE t.id = sales.id",
                    f"WITH t AS MATERIALIZED (SELECT list_any_ids({row_count}) AS id)"
                    " SELECT count(*) FROM t JOIN t u USING (id) JOIN sales USING (id)",
                    f"SELECT count(*) FROM sales a JOIN (SELECT id FROM sales LIMIT {row_count}) t"
                    " ON t.id - a.id = 0 WHERE get_identity(a.id) > 0",
                ]
            ),
            is_arbitrary=True,
        )
