"""Random queries whose result survives only rewrites that respect the order of evaluation.

They have expressions that fail outside their guard, expressions that distinguish equal values,
orders that no ORDER BY of the outer query states, and equal volatile calls.
"""

from random_sql.expressions import COMPARISONS, ExpressionGenerator, Operand, canonicalize
from random_sql.queries import DIRECTIONS, Query, QueryGenerator


def make_select(outputs, clauses, is_ordered=False):
    targets = ", ".join(f"{output.sql} AS o{index}" for index, output in enumerate(outputs))
    type_classes = [output.type_class for output in outputs]
    return Query(f"SELECT {targets} FROM {clauses}", type_classes, is_ordered)


class HazardGenerator(QueryGenerator):
    def draw_query(self, depth, allows_cte=True):
        if self.rng.random() < 0.7:
            return super().draw_query(depth, allows_cte)
        draw_hazard = self.rng.choice(
            [
                self.draw_guarded_sublink,
                self.draw_guarded_lateral_join,
                self.draw_guarded_subquery_column,
                self.draw_guarded_inner_rows,
                self.draw_guarded_window_default,
                self.draw_filtered_difference,
                self.draw_identity_correlation,
                self.draw_inherited_order,
                self.draw_ordered_union,
                self.draw_first_element,
                self.draw_order_dependent_aggregates,
                self.draw_repeated_grouping_key,
                self.draw_nearest_match,
                self.draw_ranked_aggregates,
                self.draw_neighbor_window,
                self.draw_long_disjunction,
            ]
        )
        return draw_hazard(depth)

    def draw_source(self, depth):
        source, columns = self.draw_joins(depth - 1, self.rng.choice([1, 1, 2]))
        return source, columns, ExpressionGenerator(self.rng, columns)

    def make_subquery(self, query):
        alias = next(self.aliases)
        columns = [Operand(f"{alias}.o{i}", c) for i, c in enumerate(query.type_classes)]
        return f"({query.sql}) {alias}", columns

    def draw_dependent_count(self, operand):
        """Return a subquery with one integer that depends on the outer `operand`."""
        source, _, inner = self.draw_source(0)
        value = inner.draw_expression(operand.type_class, 1)
        condition = f"{value} {self.rng.choice(COMPARISONS)} {operand.sql}"
        return f"(SELECT count(*) AS o0 FROM {source} WHERE {condition})"

    def draw_guarded_sublink(self, depth):
        source, columns, expressions = self.draw_source(depth)
        guard, operand = expressions.draw_partial_operand()
        test = self.draw_sublink(1, [operand])
        value, clause = self.rng.choice(
            [
                (f"CASE WHEN {guard} THEN {test} END", ""),
                (f"({guard} IS TRUE AND {test})", ""),
                (f"bool_or({test}) FILTER (WHERE {guard})", ""),
                (test, f" WHERE {guard}"),
                (f"({columns[0].sql} IS NULL)", f" WHERE {guard} IS NOT TRUE OR {test}"),
            ]
        )
        return make_select([Operand(value, "bool")], source + clause)

    def draw_guarded_lateral_join(self, depth):
        source, columns, expressions = self.draw_source(depth)
        guard, operand = expressions.draw_partial_operand()
        alias = next(self.aliases)
        return make_select(
            [self.rng.choice(columns), Operand(f"{alias}.o0", "int")],
            f"{source}, LATERAL {self.draw_dependent_count(operand)} {alias} WHERE {guard}",
        )

    def draw_guarded_subquery_column(self, depth):
        source, _, expressions = self.draw_source(depth)
        guard, operand = expressions.draw_partial_operand()
        outputs = [Operand(guard, "bool"), operand]
        if self.rng.random() < 0.3:
            outputs.append(Operand("cardinality(ARRAY(SELECT 1))", "int"))
        subquery, (is_valid, value, *_) = self.make_subquery(make_select(outputs, source))
        if self.rng.random() < 0.5:
            return make_select([value], f"{subquery} WHERE {is_valid.sql} OFFSET 0")
        result = Operand(f"CASE WHEN {is_valid.sql} THEN {value.sql} END", value.type_class)
        return make_select([result], subquery)

    def draw_guarded_inner_rows(self, _depth):
        """The correlation admits only inner rows whose id is not 0."""
        outer, inner = next(self.aliases), next(self.aliases)
        outer_table, inner_table = self.rng.choices(self.tables, k=2)
        value, condition = self.rng.choice(
            [("count(*)", f" AND 100 / {inner}.id > 5"), (f"max(ln({inner}.id))::int", "")]
        )
        if not inner_table.is_distributed:
            # PostgreSQL's own scan divides first, so its success would depend on the join order.
            condition = ""
        subquery = (
            f"(SELECT {value} FROM {inner_table.name} {inner}"
            f" WHERE {inner}.id = {outer}.id + 1{condition})"
        )
        return make_select([Operand(subquery, "int")], f"{outer_table.name} {outer}")

    def draw_guarded_window_default(self, _depth):
        table = self.rng.choice(self.tables).name
        return make_select([Operand("lag(id, 1, 9 / (id - 3)) OVER (ORDER BY id)", "int")], table)

    def draw_filtered_difference(self, depth):
        """The right operand of EXCEPT removes values that are equal but not identical."""
        source, columns, _ = self.draw_source(depth)
        column = self.rng.choice(columns)
        guard, _ = ExpressionGenerator(self.rng, [column]).draw_partial_operand()
        left = make_select([canonicalize(column)], source)
        right = make_select([column], f"{source} WHERE {self.rng.choice(['true', f'NOT {guard}'])}")
        subquery, outputs = self.make_subquery(
            Query(f"{left.sql} EXCEPT {right.sql}", left.type_classes)
        )
        expressions = ExpressionGenerator(self.rng, outputs)
        operands = [expressions.draw_partial_operand()[1], expressions.draw_identity_operand()]
        condition = ExpressionGenerator(self.rng, operands).draw_predicate(0)
        return make_select(outputs, f"{subquery} WHERE {condition}")

    def draw_identity_correlation(self, depth):
        source, _, expressions = self.draw_source(depth)
        operand = expressions.draw_identity_operand()
        return make_select([operand, Operand(self.draw_dependent_count(operand), "int")], source)

    def draw_sorted_query(self, depth, type_classes):
        query = self.draw_select(depth - 1, type_classes, True)
        keys = (f"{index + 1}{self.rng.choice(DIRECTIONS)}" for index in range(len(type_classes)))
        return Query(f"{query.sql} ORDER BY {', '.join(keys)}", type_classes, True)

    def draw_inherited_order(self, depth):
        subquery, columns = self.make_subquery(self.draw_sorted_query(depth, ["int", "text"]))
        extra_output = self.rng.choice(
            [
                Operand(self.draw_sublink(1, columns), "bool"),
                Operand(self.draw_dependent_count(columns[0]), "int"),
                Operand(*self.draw_set_function(columns)),
                Operand("row_number() OVER ()", "int"),
            ]
        )
        limit = self.rng.choice([" OFFSET 0", " LIMIT 3", " LIMIT 4 OFFSET 2"])
        return make_select([*columns, extra_output], subquery + limit, is_ordered=True)

    def draw_ordered_union(self, depth):
        branches = [f"({self.draw_sorted_query(depth, ['int']).sql})" for _ in range(2)]
        branches.insert(self.rng.randrange(3), self.draw_dependent_count(Operand("3", "int")))
        limit = self.rng.choice(["", " LIMIT 5", " LIMIT 9 OFFSET 20"])
        return Query(" UNION ALL ".join(branches) + limit, ["int"], True)

    def draw_first_element(self, depth):
        source, columns, expressions = self.draw_source(depth)
        rows, type_class = self.draw_set_function(columns)
        if self.rng.random() < 0.5:
            values = (f"({expressions.draw_expression(type_class, 1)})" for _ in range(4))
            rows = f"(VALUES {', '.join(values)})"
        alias = next(self.aliases)
        element = (
            f"(SELECT {alias}.v FROM {rows} {alias}(v) WHERE {alias}.v IS NOT NULL"
            f" LIMIT 1 OFFSET {self.rng.randrange(2)})"
        )
        return make_select([self.rng.choice(columns), Operand(element, type_class)], source)

    def draw_order_dependent_aggregates(self, _depth):
        term = f"(ARRAY[1e17, -1e17, 1, 3]::float8[])[id % {self.rng.choice([3, 4])} + 1]"
        order = f"ORDER BY id{self.rng.choice(DIRECTIONS)}"
        outputs = [
            Operand(f"sum({term} {order})::text", "text"),
            Operand(f"any_value(id {order})", "int"),
            Operand("(sum(id + random()) = sum(id + random()))", "bool"),
        ]
        return make_select([self.rng.choice(outputs)], self.rng.choice(self.tables).name)

    def draw_repeated_grouping_key(self, depth):
        source, columns, _ = self.draw_source(depth)
        key = canonicalize(self.rng.choice(columns))
        sets = self.rng.choice(["ROLLUP (1, 2)", "GROUPING SETS (1, 2)"])
        return make_select(
            [key, key, Operand("count(*)", "int")], f"{source} GROUP BY {sets} OFFSET 0"
        )

    def draw_nearest_match(self, depth):
        rng = self.rng
        source, columns, outer = self.draw_source(depth)
        inner_source, inner_columns, _ = self.draw_source(depth)
        key, value = rng.choice(inner_columns), canonicalize(rng.choice(inner_columns))
        conditions = [self.draw_equality(inner_columns, columns) for _ in range(rng.randrange(2))]
        bound = outer.draw_expression(key.type_class, 1)
        conditions.append(f" {rng.choice(COMPARISONS[3:])} ".join(rng.sample([key.sql, bound], 2)))
        body = f"FROM {inner_source} WHERE {' AND '.join(conditions)}"
        order = f"ORDER BY {key.sql}{rng.choice(DIRECTIONS)}, 1 LIMIT 1"
        match = Operand(f"(SELECT {value.sql} {body} {order})", value.type_class)
        if rng.random() < 0.3:
            extremum = f"(SELECT {rng.choice(['min', 'max'])}({key.sql}) {body})"
            match = canonicalize(Operand(extremum, key.type_class))
        return make_select([rng.choice(columns), match], source)

    def draw_ranked_aggregates(self, depth):
        rng = self.rng
        source, columns, expressions = self.draw_source(depth)
        outputs, grouping = self.draw_grouping(columns)
        for _ in range(rng.randint(1, 2)):
            value = canonicalize(expressions.draw_operand())
            function = rng.choice(["mode()", f"percentile_disc({rng.choice([0, 0.3, 0.5, 1])})"])
            sql, type_class = rng.choice(
                [
                    (
                        f"{function} WITHIN GROUP (ORDER BY {self.draw_sort_key(value)})",
                        value.type_class,
                    ),
                    (f"count(DISTINCT ({value.sql}, {rng.choice(columns).sql}))", "int"),
                ]
            )
            if rng.random() < 0.3:
                sql += f" FILTER (WHERE {expressions.draw_expression('bool', 1)})"
            outputs.append(Operand(sql, type_class))
        return make_select(outputs, source + grouping)

    def draw_neighbor_window(self, depth):
        rng = self.rng
        source, _, expressions = self.draw_source(depth)
        key, value = (canonicalize(expressions.draw_operand()) for _ in range(2))
        order = f"ORDER BY {self.draw_sort_key(key)}, {self.draw_sort_key(value)}"
        start = rng.choice(["UNBOUNDED PRECEDING", "2 PRECEDING", "CURRENT ROW"])
        end = rng.choice(["UNBOUNDED FOLLOWING", "1 FOLLOWING", "CURRENT ROW"])
        calls = [
            (f"{rng.choice(['lag', 'lead'])}({value.sql}, {rng.randint(-1, 3)})", value.type_class),
            (f"{rng.choice(['first_value', 'last_value'])}({value.sql})", value.type_class),
            (f"count({value.sql})", "int"),
            (f"ntile({rng.randint(1, 30)})", "int"),
        ]
        outputs = [
            Operand(f"{call} OVER ({order} ROWS BETWEEN {start} AND {end})", type_class)
            for call, type_class in rng.sample(calls, 2)
        ]
        return make_select([key, value, *outputs], source)

    def draw_long_disjunction(self, depth):
        source, columns, expressions = self.draw_source(depth)
        keys = self.rng.choices(columns, k=2)
        branches = [
            " AND ".join(f"{key.sql} = {expressions.draw_constant(key.type_class)}" for key in keys)
            for _ in range(self.rng.choice([4, 40]))
        ]
        return make_select(keys, f"{source} WHERE {' OR '.join(branches)}")
