"""Random queries with the features that a fast path may overlook.

They have collations, filters and functions that only the coordinator evaluates, stable functions
that fail or return an arbitrary row, subqueries that PostgreSQL reads again, and several windows.
"""

from random_sql.expressions import COMPARISONS, Operand, canonicalize
from random_sql.hazards import HazardGenerator, make_select
from random_sql.queries import DIRECTIONS, Query

FRAMES = [
    "",
    "ROWS UNBOUNDED PRECEDING",
    "ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING",
    "ROWS BETWEEN 2 PRECEDING AND CURRENT ROW EXCLUDE CURRENT ROW",
    "RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
]
WINDOW_CALLS = ["row_number()", "rank()", "dense_rank()", "ntile(3)", "lag(id)", "lead(id, 2)"]
WINDOW_CALLS += ["first_value(id)", "last_value(id)", "sum(id)", "count(*)", "max(id)"]
# The two operands of an equality that is no native comparison, each computed from an integer.
CALLED_KEYS = [
    ("int8range(0, abs({0}) + 1) * CASE WHEN {0} IS NOT NULL THEN int8range(0, 9) END",) * 2,
    ("nullif(ARRAY[{}::numeric], '{{NULL}}')", "nullif(ARRAY[{} * 1.00], '{{1}}')"),
    ("date '2024-02-27' + {}::int", "timestamptz '2024-02-27' + {} * interval '12 hours'"),
    ("timestamp '2024-02-27' + {} * interval '12 hours'", "date '2024-02-27' + {}::int"),
    ("{}::text::name", '{}::text COLLATE "C"'),
    ("{}::text::tsvector",) * 2,
]


class FeatureGenerator(HazardGenerator):
    def draw_query(self, depth, allows_cte=True):
        if depth < 2:
            return super().draw_query(depth, allows_cte)
        draw_feature = self.rng.choice(
            [
                self.draw_coordinator_aggregates,
                self.draw_collated_extremum,
                self.draw_guarded_stable_call,
                self.draw_arbitrary_cte,
                self.draw_join_by_called_equality,
                self.draw_rescanned_limit,
                self.draw_windows_over_sorted_rows,
                self.draw_windows_with_equal_keys,
            ]
        )
        return draw_feature(depth)

    def draw_coordinator_predicate(self, expressions):
        rng = self.rng
        text, number = (expressions.draw_expression(name, 0) for name in ("text", "int"))
        return rng.choice(
            [
                f"{text} COLLATE \"en-x-icu\" {rng.choice(COMPARISONS[3:])} 'b'",
                f"is_odd({number})",
                f"pg_input_is_valid({text}, 'varchar(2)')",
            ]
        )

    def draw_coordinator_aggregates(self, depth):
        rng = self.rng
        source, columns, expressions = self.draw_source(depth)
        outputs, grouping = self.draw_grouping(columns) if rng.random() < 0.3 else ([], "")
        for _ in range(rng.randint(1, 3)):
            value = canonicalize(expressions.draw_operand()).sql
            text = expressions.draw_expression("text", 1)
            call = rng.choice(
                [
                    *["count(*)"] * 3,
                    f"count({rng.choice(['', 'DISTINCT '])}{value})",
                    f"sum(is_odd({expressions.draw_expression('int', 1)})::int)",
                    f"{rng.choice(['min', 'max'])}({text} COLLATE unicode)",
                ]
            )
            if rng.random() < 0.7:
                call += f" FILTER (WHERE {self.draw_coordinator_predicate(expressions)})"
            outputs.append(Operand(f"({call})::text", "text"))
        condition = rng.choice(["", f" WHERE {self.draw_coordinator_predicate(expressions)}"])
        return make_select(outputs, source + condition + grouping)

    def draw_collated_extremum(self, _depth):
        rng = self.rng
        source, _, outer = self.draw_source(0)
        inner_source, _, inner = self.draw_source(0)
        alias = next(self.aliases)
        bound = outer.draw_expression("text", 1)
        extremum = (
            f"(SELECT {rng.choice(['min', 'max'])}({alias}.v COLLATE unicode) FROM"
            f" (SELECT {inner.draw_expression('text', 0)}::text AS v FROM {inner_source}) {alias}"
            f" WHERE {alias}.v {rng.choice(COMPARISONS[3:])} {bound})"
        )
        return make_select([Operand(extremum, "text")], source)

    def draw_guarded_stable_call(self, _depth):
        """No id is negative."""
        rng = self.rng
        table = rng.choice(self.tables).name
        failure = rng.choice(
            ["current_setting('random.missing')::int", "(SELECT 1 / (count(*) * 0) FROM t0)"]
        )
        test = f"id * {failure} > k"
        query = rng.choice(
            [
                f"SELECT count(*) FROM {table} WHERE id < 0 AND {test}",
                f"SELECT count(ctid) FROM {table} WHERE id >= 0 OR {test}",
                f"SELECT count(*) FILTER (WHERE id < 0 AND {test}) FROM {table}",
                f"SELECT CASE WHEN id < 0 THEN (SELECT count(*) FROM t1 WHERE {test}) END"
                f" FROM {table}",
            ]
        )
        return Query(query, ["int"])

    def draw_arbitrary_cte(self, _depth):
        """Each row of the CTE matches itself, whichever values it has."""
        table = self.rng.choice(self.tables).name
        value = self.rng.choice(["find_any_id(id)", "find_any_id(0)", "row_number() OVER ()"])
        return Query(
            f"WITH picks AS MATERIALIZED (SELECT id, {value} AS pick FROM {table})"
            " SELECT count(*) FROM picks a JOIN picks b USING (id, pick)",
            ["int"],
        )

    def draw_join_by_called_equality(self, _depth):
        rng = self.rng
        left, right = (
            f"(SELECT id, nullif(id % 3, {rng.randint(0, 5)}) AS part,"
            f" {key.format(f'nullif(id % {rng.randint(2, 7)}, {rng.randint(0, 9)})')} AS key"
            f" FROM {rng.choice(self.tables).name} WHERE id < {rng.choice([0, 3, 6, 40])}) {alias}"
            for key, alias in zip(rng.choice([*CALLED_KEYS, ("{}", "{}")]), "ab", strict=True)
        )
        if rng.random() < 0.3:
            kind = rng.choice(["INNER", "LEFT", "RIGHT", "FULL"])
            join = f"{left} {kind} JOIN {right} ON a.key = b.key"
            return Query(f"SELECT a.id, b.id FROM {join}", ["int", "int"])
        columns = rng.choice(["key", "key, part"])
        operator = rng.choice(["IN", "NOT IN", "<> ALL"])
        correlation = rng.choice(["", "", " WHERE a.part = b.part", " WHERE a.id > b.id"])
        test = f"({columns}) {operator} (SELECT {columns} FROM {right}{correlation})"
        if rng.random() < 0.5:
            return Query(f"SELECT id FROM {left} WHERE {test}", ["int"])
        return Query(f"SELECT id, {test} FROM {left}", ["int", "bool"])

    def draw_rescanned_limit(self, _depth):
        """The subquery has as many rows as its limit, whichever they are."""
        table = self.rng.choice(self.tables).name
        column = self.rng.choice(["id", "ctid"])
        rows = f"SELECT {column} AS key FROM {table} LIMIT {self.rng.randint(1, 5)}"
        matches = f"ARRAY(SELECT 1 FROM ({rows}) picks WHERE key = {table}.{column})"
        return Query(f"SELECT count(*) FROM {table} WHERE cardinality({matches}) > 0", ["int"])

    def draw_windows_over_sorted_rows(self, _depth):
        rng = self.rng
        key = f"k % 3{rng.choice(DIRECTIONS)}"
        # Only the coordinator can sort by an array.
        last_key, windows = rng.choice([("id DESC", ["", f"ORDER BY {key}"]), ("ARRAY[id]", [""])])
        windows = [window.replace("k % 3", "part") for window in windows]
        table = rng.choice(self.tables).name
        rows = f"(SELECT id, k % 3 AS part FROM {table} ORDER BY {key}, {last_key}) sorted"
        outputs = [
            Operand(f"{call} OVER ({rng.choice(windows)} {rng.choice(FRAMES)})", "int")
            for call in rng.sample(WINDOW_CALLS, 3)
        ]
        return make_select([Operand("id", "int"), *outputs], rows, is_ordered=True)

    def draw_windows_with_equal_keys(self, _depth):
        """The results agree whichever order the peers have, as long as it is one order."""
        rng = self.rng
        keys = rng.choice(["", "PARTITION BY id % 2"]) + rng.choice(["", " ORDER BY k % 3"])
        test = rng.choice(
            [
                "row_number() OVER w = count(*) OVER (w ROWS UNBOUNDED PRECEDING)",
                "coalesce(lag(id) OVER w, id) = first_value(id) OVER (w ROWS 1 PRECEDING)",
                "sum(id) OVER (w ROWS 1 PRECEDING) = id + lag(id, 1, 0) OVER (w ROWS CURRENT ROW)",
            ]
        )
        other = f"{rng.choice(WINDOW_CALLS[1:3])} OVER ({rng.choice([keys, 'ORDER BY k', ''])})"
        return make_select(
            [Operand(test, "bool"), Operand(other, "int")],
            f"{rng.choice(self.tables).name} WINDOW w AS ({keys})",
        )
