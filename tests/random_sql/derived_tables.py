"""Random copies, incremental views, writes, and queries that match them or almost do."""

import random
from dataclasses import dataclass

ID_COUNT = 3000
FACT_COLUMNS = """id bigint NOT NULL, day date NOT NULL, at timestamptz, customer_id integer,
    item_id smallint, kind text COLLATE "en-x-icu", quantity integer, large bigint NOT NULL,
    amount numeric(14, 2), cost numeric(9, 3) NOT NULL"""
FACT_LAYOUTS = [
    f"CREATE TABLE facts ({FACT_COLUMNS}, PRIMARY KEY (id)) WITH (mpp.order_by = 'day')",
    f"""CREATE TABLE facts ({FACT_COLUMNS}, PRIMARY KEY (id)) PARTITION BY RANGE (id);
        CREATE TABLE old_facts PARTITION OF facts FOR VALUES FROM (MINVALUE) TO (1000);
        CREATE TABLE new_facts PARTITION OF facts DEFAULT""",
    f"CREATE TABLE facts ({FACT_COLUMNS}, PRIMARY KEY (id)) WITH (mpp.replicated)",
]
# Each adds an extreme, and deletes none.
NULL_REPLACEMENTS = [
    "UPDATE facts SET amount = 9000 - id * 5 WHERE amount IS NULL",
    "UPDATE facts SET quantity = 99 - id % 200 WHERE quantity IS NULL",
]
# A customer can have several tags, and some keys of `facts` have no match.
DIMENSIONS = """
    CREATE TABLE customers (customer_id integer PRIMARY KEY, segment text, note text);
    INSERT INTO customers SELECT n, nullif('s' || n % 4, 's3') FROM generate_series(0, 35) n;
    CREATE TABLE items (item_id smallint PRIMARY KEY, brand text, rate numeric(6, 4))
        WITH (mpp.replicated);
    INSERT INTO items SELECT n, 'b' || n % 3, nullif(n, 2) / 7.0 FROM generate_series(0, 8) n;
    CREATE VIEW staged_facts AS SELECT *, now() AS loaded_at FROM facts;
    CREATE TABLE tags AS SELECT n % 25 AS customer_id, n % 3 AS tag FROM generate_series(1, 40) n"""
JOINS = {
    "c": "JOIN customers c ON c.customer_id = f.customer_id",
    "i": "JOIN items i ON i.item_id = f.item_id",
    "t": "JOIN tags t ON t.customer_id = f.customer_id",
}
JOIN_KEYS = {"c": "f.customer_id", "i": "f.item_id", "t": "f.customer_id"}
MONTH = "date_trunc('month', f.day::timestamp)::date"
UTC_DAY = "(f.at AT TIME ZONE 'UTC')::date"
DAY_FILTERS = [
    "f.day >= '2024-02-01' AND f.day < '2024-04-01'",
    "f.day BETWEEN '2024-01-17' AND '2024-04-09'",
    "f.day > '2024-02-29'",
    "f.day <= timestamp '2024-02-29 12:00'",
    "f.day < timestamptz '2024-03-01 00:00+00'",
    "extract(year FROM f.day) = 2024",
]
# For each key of a view: further groupings, and filters. Not all are functions of the key.
KEYS = {
    "f.day": (
        [MONTH, "extract(quarter FROM f.day)", "date_trunc('week', f.day)"],
        DAY_FILTERS,
    ),
    MONTH: (
        [
            "extract(year FROM f.day)",
            "extract(week FROM f.day)",
            "extract(isoyear FROM f.day)",
            "date_trunc('quarter', f.day)",
        ],
        DAY_FILTERS,
    ),
    "date_trunc('month', f.day)": (
        ["date_trunc('year', f.day)::date", "extract(month FROM f.day)"],
        [*DAY_FILTERS, "date_trunc('month', f.day) >= '2024-02-01'"],
    ),
    UTC_DAY: (
        ["f.at::date", "date_trunc('month', f.at)"],
        [f"{UTC_DAY} > '2024-02-10'", "f.at >= '2024-02-01'", "f.at IS NULL"],
    ),
    "f.customer_id": (
        ["f.customer_id % 3", "coalesce(f.customer_id, 1)"],
        ["f.customer_id = 7", "f.customer_id IN (1, 2, 39)", "f.customer_id IS NULL"],
    ),
    "coalesce(f.quantity, 0.5)": (
        ["scale(coalesce(f.quantity, 0.5))"],
        ["coalesce(f.quantity, 0.5) < 3"],
    ),
    "f.item_id": (["f.item_id > 4"], ["f.item_id < 5", "f.item_id NOT IN (1, 3)"]),
    "f.kind": (["upper(f.kind)", "f.kind IS NULL"], ["f.kind = 'k1'", "f.kind = 'absent'"]),
    "c.segment": (["c.segment < 's2'"], ["c.segment = 's1'", "c.segment IS DISTINCT FROM 's0'"]),
    "i.brand": (["i.brand || '!'"], ["i.brand <> 'b1'"]),
    "t.tag": (["t.tag / 2"], ["t.tag > 0"]),
}
VIEW_FILTERS = ["f.quantity > 2", "f.quantity >= 2", "f.quantity > 5", "f.amount IS NOT NULL"]
ARGUMENTS = ["f.quantity", "f.large", "f.amount", "f.cost", "f.amount * f.quantity - f.cost"]
# Their equal values can differ, so min and max can return any of them.
MIXED_SCALE_ARGUMENTS = [
    "coalesce(f.amount, 0)",
    "coalesce(f.amount, f.quantity, f.cost)",
    "CASE WHEN f.quantity > 6 THEN f.cost WHEN f.kind = 'k1' THEN f.amount ELSE 0 END",
    "coalesce(f.amount, 0) + coalesce(f.quantity, 0.5)",
    "trim_scale(f.amount)",
    "CASE WHEN f.quantity <> 0 THEN f.cost / f.quantity ELSE 0 END",
]
FILTER_CLAUSES = ["", "", "", " FILTER (WHERE f.kind = 'k2')", " FILTER (WHERE f.quantity < 3)"]
ASSIGNMENTS = [
    "amount = amount + 0.01",
    "amount = CASE WHEN id % 40 = 0 THEN 'NaN' ELSE id / 7.0 END",
    "amount = NULL, quantity = NULL",
    "cost = -cost, large = -large",
    "customer_id = (customer_id + 1) % 40",
    "customer_id = NULL",
    "day = day + 17, at = at + interval '9 hours'",
    "kind = 'k9', item_id = 9",
    "quantity = quantity",
]


@dataclass(frozen=True)
class Aggregation:
    aliases: list[str]
    keys: list[str]
    aggregates: list[str]
    filters: list[str]
    left_joined_aliases: frozenset[str] = frozenset()

    def format_query(self, grouping: str = "{}", source: str = "facts") -> str:
        columns = [f"{text} AS c{index}" for index, text in enumerate(self.keys + self.aggregates)]
        clauses = [f"SELECT {', '.join(columns)} FROM {source} f"]
        for alias in self.aliases:
            clauses.append(
                f"LEFT {JOINS[alias]}" if alias in self.left_joined_aliases else JOINS[alias]
            )
        if self.filters:
            clauses.append(f"WHERE {' AND '.join(self.filters)}")
        if self.keys:
            clauses.append(f"GROUP BY {grouping.format(', '.join(self.keys))}")
        return " ".join(clauses)


def draw_subset(generator: random.Random, values: list[str], max_count: int) -> list[str]:
    return generator.sample(values, generator.randint(0, min(max_count, len(values))))


def make_insert(first_id: int, last_id: int, offset: int) -> str:
    return f"""
        INSERT INTO facts SELECT id, date '2023-12-10' + n % 140,
            timestamptz '2024-01-01 00:00+00' + nullif(n % 300, 5) * interval '7 hours',
            nullif(n % 41, 40), nullif(n % 11, 10), (ARRAY['k1', 'k2', 'K5'])[n % 4],
            nullif(n % 9, 8), (n % 19 - 5) * 500000000000000000,
            (nullif(n % 977, 3) - 300) / 100.0, n % 53 / 8.0
        FROM generate_series({first_id}, {last_id}) id, LATERAL (SELECT id + {offset} AS n)
        ON CONFLICT DO NOTHING"""


def make_schema(seed: int) -> str:
    tables = FACT_LAYOUTS[seed % len(FACT_LAYOUTS)]
    return f"{tables}; {make_insert(1, ID_COUNT, 0)}; {DIMENSIONS}; ANALYZE facts, customers, items"


def draw_copy(generator: random.Random, name: str) -> str:
    key = generator.choice(["customer_id", "customer_id", "kind", "item_id, day", "amount"])
    columns = ["day", "at", "customer_id", "item_id", "kind", "quantity", "large", "amount", "cost"]
    included = [c for c in columns if c not in key.split(", ") and generator.random() < 0.9]
    order = generator.choice(["", f" WITH (order_by = '{included[0]}')"])
    definition = f"({key}) INCLUDE ({', '.join(included)}){order}"
    return f"CREATE INDEX {name} ON facts USING mpp_copy {definition}"


def draw_aggregate(generator: random.Random) -> str:
    function = generator.choice(["count", "sum", "sum", "sum", "avg", "avg", "min", "max"])
    arguments = ARGUMENTS
    if function not in ("min", "max") and generator.random() < 0.3:
        arguments = MIXED_SCALE_ARGUMENTS
    return f"{function}({generator.choice(arguments)}){generator.choice(FILTER_CLAUSES)}"


def list_dimension_keys(aliases: list[str]) -> list[str]:
    return [key for key in KEYS if key.partition(".")[0] in aliases]


def draw_view(generator: random.Random, max_join_count: int) -> Aggregation:
    aliases = draw_subset(generator, list(JOINS), max_join_count)
    keys = draw_subset(generator, [key for key in KEYS if "f." in key], 3)
    keys += draw_subset(generator, list_dimension_keys(aliases), 2)
    aggregates = [draw_aggregate(generator) for _ in range(generator.randint(1, 4))]
    filters = generator.sample(VIEW_FILTERS, int(generator.random() < 0.3))
    left_joined_aliases = frozenset(alias for alias in aliases if generator.random() < 0.4)
    return Aggregation(aliases, keys, aggregates, filters, left_joined_aliases)


def draw_definition(generator: random.Random, view: Aggregation) -> str:
    """Returns one of the equivalent ways to write `view`."""
    return generator.choice(
        [
            *[view.format_query()] * 2,
            view.format_query(source="staged_facts"),
            f"""WITH source AS (TABLE staged_facts),
                final AS ({view.format_query(source="source")}) TABLE final""",
        ]
    )


def draw_similar_query(generator: random.Random, view: Aggregation) -> str:
    joinable = [a for a in JOINS if a not in view.aliases and JOIN_KEYS[a] in view.keys]
    aliases = draw_subset(generator, joinable, 2)
    available_keys = view.keys + list_dimension_keys(aliases)
    keys = [generator.choice([k, *KEYS[k][0]]) for k in draw_subset(generator, available_keys, 2)]
    key_filters = [generator.choice(KEYS[key][1]) for key in available_keys]
    filters = view.filters + draw_subset(generator, key_filters, 2)
    candidates = ["count(*)", "sum(1)", *view.aggregates, *view.aggregates]
    candidates += [f"count(*) FILTER (WHERE {condition})" for condition in key_filters]
    for key in available_keys:
        candidates.append(
            generator.choice(["min({})", "max({})", "count({})", "count(DISTINCT {})"]).format(key)
        )
    for aggregate in view.aggregates:
        candidates.append(aggregate.replace("avg(", generator.choice(["sum(", "count("])))
        if "i" in aliases:
            candidates.append(aggregate.replace("(", "(i.rate * ", 1))
    aggregates = generator.sample(candidates, generator.randint(1, 3))
    # These differences usually rule the view out.
    if generator.random() < 0.08:
        aggregates.append(draw_aggregate(generator))
    if generator.random() < 0.12:
        filters[:1] = generator.sample(VIEW_FILTERS, generator.randint(0, 1))
    grouping = generator.choice(["{}", "{}", "{}", "ROLLUP ({})", "CUBE ({})"])
    left_joined_aliases = frozenset(
        a for a in sorted(view.left_joined_aliases) if generator.random() < 0.8
    )
    similar = Aggregation(view.aliases + aliases, keys, aggregates, filters, left_joined_aliases)
    query = similar.format_query(grouping)
    if not left_joined_aliases and generator.random() < 0.1:
        query = query.replace(" JOIN", generator.choice([" LEFT JOIN", " RIGHT JOIN"]), 1)
    return generator.choice(
        [
            *[query] * 4,
            f"{query} HAVING count(*) > 12",
            f"SELECT count(*), count(c0) FROM ({query})",
            f"WITH q AS ({query}) SELECT * FROM q WHERE c0 IN (SELECT c0 FROM q)",
        ]
    )


def draw_row_query(generator: random.Random) -> str:
    """Returns a query that a copy can answer."""
    key = generator.choice(["f.day", "f.customer_id", "f.customer_id", "f.item_id", "f.kind"])
    condition = generator.choice([*KEYS[key][1], "f.amount IN (1.5, 'NaN')", "true"])
    join = generator.choice(["", "LEFT", "RIGHT", "FULL"])
    return generator.choice(
        [
            f"SELECT * FROM facts f WHERE {condition}",
            f"SELECT id, amount FROM facts f WHERE {condition} ORDER BY day DESC, id LIMIT 9",
            f"SELECT c.segment, f.id, f.cost FROM facts f {join} {JOINS['c']} WHERE {condition}",
            f"SELECT kind, count(DISTINCT customer_id) FROM facts f WHERE {condition} GROUP BY 1",
            f"""SELECT customer_id, sum(cost) FROM facts f WHERE {condition}
                GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3""",
            f"""SELECT id, sum(cost) OVER (PARTITION BY customer_id ORDER BY id) FROM facts f
                WHERE {condition}""",
            f"""SELECT customer_id FROM customers c WHERE {generator.choice(["", "NOT"])} EXISTS (
                SELECT FROM facts f WHERE f.customer_id = c.customer_id AND {condition})""",
            f"""SELECT count(*), sum(g.cost) FROM facts f JOIN facts g USING (customer_id, day)
                WHERE {condition}""",
        ]
    )


def draw_schema_change(generator: random.Random, is_partitioned: bool) -> tuple[str, str]:
    """Returns statements whose effect an older snapshot lacks, and those that reverse it."""
    if is_partitioned and generator.random() < 0.5:
        return (
            """ALTER TABLE facts DETACH PARTITION old_facts; DELETE FROM old_facts WHERE id % 9 = 0;
            ALTER TABLE facts ATTACH PARTITION old_facts FOR VALUES FROM (MINVALUE) TO (1000)""",
            "SELECT",
        )
    # No query tests this column for NULL. PostgreSQL would drop such a test, even in an older
    # snapshot.
    return (
        "DELETE FROM facts WHERE quantity IS NULL; ALTER TABLE facts ALTER quantity SET NOT NULL",
        "ALTER TABLE facts ALTER quantity DROP NOT NULL",
    )


def draw_write(generator: random.Random) -> str:
    first_id = generator.randrange(ID_COUNT)
    last_id = first_id + generator.choice([0, 5, 300])
    number = generator.randrange(40)
    rows = generator.choice(
        [
            *[f"id BETWEEN {first_id} AND {last_id}"] * 4,
            f"customer_id = {number}",
            "kind = 'k9'",
            "amount = 'NaN'",
            f"cost = (SELECT {generator.choice(['min', 'max'])}(cost) FROM facts)",
        ]
    )
    write = generator.choice(
        [
            *[f"UPDATE facts SET {generator.choice(ASSIGNMENTS)} WHERE {rows}"] * 8,
            *[f"DELETE FROM facts WHERE {rows}"] * 3,
            *[make_insert(first_id, last_id + 200, number)] * 4,
            f"UPDATE customers SET segment = 's{first_id % 3}' WHERE customer_id = {number}",
            f"UPDATE customers SET note = 'n{first_id}' WHERE customer_id = {number}",
            f"DELETE FROM customers WHERE customer_id = {number}",
            f"INSERT INTO customers VALUES ({number}, 's0') ON CONFLICT DO NOTHING",
            f"UPDATE items SET brand = 'b{first_id % 3}', rate = 0.5 WHERE item_id = {number % 9}",
            f"INSERT INTO tags VALUES ({number}, {first_id % 3})",
        ]
    )
    return f"SAVEPOINT s; {write}; {generator.choice(['RELEASE', 'RELEASE', 'ROLLBACK TO'])} s"
