"""Random queries whose results are determined up to row order."""

import itertools
from dataclasses import dataclass, replace

from random_sql.expressions import (
    COMPARISONS,
    TYPE_CLASSES,
    ExpressionGenerator,
    Operand,
    canonicalize,
)
from random_sql.schemas import COLUMN_TYPES

JOIN_KINDS = ["JOIN"] * 5 + ["LEFT JOIN"] * 3 + ["RIGHT JOIN", "FULL JOIN"]
DIRECTIONS = ["", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
SET_OPERATORS = ["UNION ALL"] * 3 + ["UNION", "INTERSECT", "EXCEPT", "INTERSECT ALL", "EXCEPT ALL"]


@dataclass(frozen=True)
class Query:
    sql: str
    type_classes: list
    is_ordered: bool = False


class QueryGenerator:
    def __init__(self, rng, tables):
        self.rng = rng
        self.tables = tables
        # The name and the column classes of each CTE that is in scope.
        self.ctes = []
        self.aliases = (f"r{index}" for index in itertools.count())

    def draw_relation(self, depth):
        """Return a FROM item and its columns."""
        rng, alias = self.rng, next(self.aliases)
        if self.ctes and rng.random() < 0.5:
            name, type_classes = rng.choice(self.ctes)
            columns = [Operand(f"{alias}.o{i}", c) for i, c in enumerate(type_classes)]
            return f"{name} {alias}", columns
        if depth > 0 and rng.random() < 0.25:
            query = self.draw_query(depth - 1)
            columns = [Operand(f"{alias}.o{i}", c) for i, c in enumerate(query.type_classes)]
            return f"({query.sql}) {alias}", columns
        if rng.random() < 0.03:
            return f"(VALUES (1), (2), (NULL), (2)) {alias}(v)", [Operand(f"{alias}.v", "int")]
        table = rng.choice(self.tables)
        columns = [
            Operand(f"{alias}.{n}", COLUMN_TYPES[t][0]) for n, t in table.column_types.items()
        ]
        return f"{table.name} {alias}", columns

    def draw_equality(self, left_columns, right_columns):
        pairs = [
            (left.sql, right.sql)
            for left, right in itertools.product(left_columns, right_columns)
            if left.type_class == right.type_class
        ]
        if pairs and self.rng.random() < 0.85:
            template = self.rng.choice(["{}"] * 18 + ["to_jsonb({})", "ARRAY[{}]"])
            return " = ".join(map(template.format, self.rng.choice(pairs)))
        return " = ".join(
            ExpressionGenerator(self.rng, columns).draw_expression("int", 1)
            for columns in [left_columns, right_columns]
        )

    def draw_set_function(self, columns):
        """Return a call with one result column, and the class of that column."""
        expressions = ExpressionGenerator(self.rng, columns)
        first = expressions.draw_operand()
        second = expressions.draw_expression(first.type_class, 0)
        number = expressions.draw_expression("int", 1)
        text = expressions.draw_expression("text", 1)
        return self.rng.choice(
            [
                (f"unnest(ARRAY[{first.sql}, {second}])", first.type_class),
                (f"generate_series(1, {number} % 4)", "int"),
                (f"regexp_split_to_table({text}, 'a')", "text"),
                (f"jsonb_array_elements_text(jsonb_build_array({text}, {number}))", "text"),
            ]
        )

    def draw_lateral_join(self, source, columns):
        alias = next(self.aliases)
        call, type_class = self.draw_set_function(columns)
        added_columns = [Operand(f"{alias}.v", type_class), Operand(f"{alias}.n", "int")]
        condition = ExpressionGenerator(self.rng, added_columns).draw_expression("bool", 1)
        return (
            f"({source} {self.rng.choice(['JOIN', 'LEFT JOIN'])} {call} WITH ORDINALITY"
            f" {alias}(v, n) ON {self.rng.choice(['true', 'true', condition])})",
            columns + added_columns,
        )

    def draw_joins(self, depth, relation_count):
        if self.rng.random() < 0.04:
            return self.draw_lateral_join(*self.draw_joins(depth, relation_count))
        if relation_count == 1:
            return self.draw_relation(depth)
        rng = self.rng
        right_count = rng.choice([1, 1, 1, rng.randrange(1, relation_count)])
        left_sql, left_columns = self.draw_joins(depth, relation_count - right_count)
        right_sql, right_columns = self.draw_joins(depth, right_count)
        columns = left_columns + right_columns
        equality_count = rng.choice([1, 1, 1, 1, 2, 0 if relation_count < 3 else 1])
        conditions = [
            self.draw_equality(left_columns, right_columns) for _ in range(equality_count)
        ]
        if not conditions or rng.random() < 0.25:
            conditions.append(ExpressionGenerator(rng, columns).draw_expression("bool", 1))
        kind = rng.choice(JOIN_KINDS if equality_count else JOIN_KINDS[:-1])
        return f"({left_sql} {kind} {right_sql} ON {' AND '.join(conditions)})", columns

    def draw_sublink(self, depth, outer_columns):
        """Return a boolean expression with a subquery that may refer to `outer_columns`."""
        rng = self.rng
        source, columns = self.draw_joins(depth - 1, rng.choice([1, 1, 2]))
        inner = ExpressionGenerator(rng, columns)
        conditions = [
            self.draw_equality(columns, outer_columns) for _ in range(rng.choice([0, 1, 1]))
        ]
        scope = columns + outer_columns if rng.random() < 0.3 else columns
        conditions.append(rng.choice(["true", self.draw_condition(depth - 1, scope)]))
        body = f"FROM {source} WHERE {' AND '.join(conditions)}"
        left = ExpressionGenerator(rng, outer_columns).draw_operand()
        value = inner.draw_expression(left.type_class, 1)
        number = ExpressionGenerator(rng, outer_columns).draw_expression("int", 0)
        aggregate = rng.choice(["count(*)", f"max({inner.draw_expression('int', 0)})"])
        comparison = rng.choice(COMPARISONS)
        guard = ExpressionGenerator(rng, outer_columns).draw_expression("bool", 1)
        call, _ = self.draw_set_function(outer_columns)
        return rng.choice(
            [
                f"CASE WHEN {guard} THEN EXISTS (SELECT {body}) END",
                f"({number} {comparison} (SELECT count(v) FROM {call} v))",
                f"EXISTS (SELECT {body})",
                f"NOT EXISTS (SELECT {body})",
                f"({left.sql} IN (SELECT {value} {body}))",
                f"({left.sql} NOT IN (SELECT {value} {body}))",
                f"({left.sql} {comparison} {rng.choice(['ANY', 'ALL'])} (SELECT {value} {body}))",
                f"({number} {comparison} (SELECT {aggregate} {body}))",
                f"({left.sql} {comparison} (SELECT {value} {body} ORDER BY 1 LIMIT 1))",
            ]
        )

    def draw_condition(self, depth, columns):
        condition = ExpressionGenerator(self.rng, columns).draw_expression("bool", 2)
        if depth <= 0 or self.rng.random() < 0.65:
            return condition
        sublink = self.draw_sublink(depth, columns)
        return self.rng.choice([sublink, sublink, f"({sublink} OR {condition})"])

    def draw_aggregate(self, expressions, allows_distinct):
        rng = self.rng
        operand = expressions.draw_operand()
        type_class = operand.type_class
        results = {"count": "int"}
        if type_class in ("int", "numeric", "float"):
            result_class = "float" if type_class == "float" else "numeric"
            results |= {"sum": result_class, "avg": result_class}
        if type_class == "interval":
            results["avg"] = "interval"
        if type_class == "bool":
            results |= {"bool_and": "bool", "bool_or": "bool"}
        elif type_class != "uuid":
            results |= {"min": type_class, "max": type_class}
        function = rng.choice(list(results))
        distinct = "DISTINCT " if allows_distinct and rng.random() < 0.25 else ""
        if distinct or function in ("min", "max"):
            operand = canonicalize(operand)
        sql = f"{function}({distinct}{operand.sql})"
        if rng.random() < 0.15:
            function, sql = "count", "count(*)"
        elif allows_distinct and rng.random() < 0.12:
            value = canonicalize(operand).sql
            function = rng.choice(["count", "json_agg", "jsonb_agg"])
            key = rng.choice(["to_jsonb({})", "ARRAY[{}]"]).format(operand.sql)
            arguments = f"DISTINCT {key}" if function == "count" else f"{value} ORDER BY {value}"
            sql = f"{function}({arguments})"
            results.setdefault(function, "text")
        if rng.random() < 0.2:
            sql += f" FILTER (WHERE {expressions.draw_expression('bool', 1)})"
        return function, sql, results[function]

    @staticmethod
    def finish_aggregate(function, sql, type_class):
        """Return the aggregate as an operand of its class, with floats that sum exactly."""
        if type_class == "float":
            return Operand(f"(floor({sql}) + 0)", type_class)
        cast = {"sum": "numeric", "json_agg": "text", "jsonb_agg": "text"}.get(function)
        return Operand(f"({sql})::{cast}" if cast else sql, type_class)

    def draw_window(self, expressions):
        rng = self.rng
        function, sql, type_class = self.draw_aggregate(expressions, allows_distinct=False)
        frame = rng.choice(["", "", "GROUPS 1 PRECEDING", "RANGE UNBOUNDED PRECEDING"])
        if frame and rng.random() < 0.4:
            frame += f" EXCLUDE {rng.choice(['CURRENT ROW', 'GROUP', 'TIES'])}"
        if rng.random() < 0.3:
            function, sql, type_class = "rank", rng.choice(["rank()", "dense_rank()"]), "int"
        key = rng.choice(["{}", "{}", "to_jsonb({})"]).format(expressions.draw_operand().sql)
        partition = rng.choice(["", f"PARTITION BY {key}"])
        order = f"ORDER BY {self.draw_sort_key(expressions.draw_operand())} {frame}"
        sql += f" OVER ({partition} {rng.choice([order, order, ''])})"
        return self.finish_aggregate(function, sql, type_class)

    def draw_sort_key(self, operand):
        is_collated = operand.type_class in ("text", "char") and self.rng.random() < 0.3
        collation = ' COLLATE "unicode"' if is_collated else ""
        return f"{operand.sql}{collation}{self.rng.choice(DIRECTIONS)}"

    def draw_top_ranks(self, depth):
        """Return a query that keeps the first rows of each partition."""
        rng, alias = self.rng, next(self.aliases)
        source, columns = self.draw_joins(depth, rng.choice([1, 1, 2]))
        keys = [canonicalize(rng.choice(columns)) for _ in range(3)]
        partition = rng.choice(["", f"PARTITION BY {keys[0].sql}", f"PARTITION BY {keys[0].sql}"])
        order = ", ".join(self.draw_sort_key(key) for key in [*keys[1:], keys[0]])
        targets = ", ".join(f"{key.sql} AS o{index}" for index, key in enumerate(keys))
        return Query(
            f"SELECT * FROM (SELECT {targets}, {rng.choice(['rank', 'row_number'])}()"
            f" OVER ({partition} ORDER BY {order}) AS o3 FROM {source}) {alias}"
            f" WHERE o3 {rng.choice(['=', '<', '<='])} {rng.randint(1, 3)}",
            [key.type_class for key in keys] + ["int"],
        )

    def draw_grouping(self, columns):
        """Return the operands of a grouped query, and its GROUP BY and HAVING clauses."""
        rng, expressions = self.rng, ExpressionGenerator(self.rng, columns)
        keys = [canonicalize(c) for c in rng.sample(columns, min(rng.randrange(4), len(columns)))]
        operands = keys + [
            self.finish_aggregate(*self.draw_aggregate(expressions, allows_distinct=True))
            for _ in range(rng.randint(1, 3))
        ]
        key_list = ", ".join(key.sql for key in keys)
        clause = f" GROUP BY {key_list or '()'}"
        if keys and rng.random() < 0.25:
            clause = f" GROUP BY {rng.choice(['ROLLUP', 'CUBE'])} ({key_list})"
            operands.append(Operand(f"grouping({key_list})", "int"))
        if rng.random() < 0.25:
            clause += f" HAVING {ExpressionGenerator(rng, operands).draw_expression('bool', 1)}"
        return operands, clause

    def draw_select(self, depth, type_classes, is_canonical):
        rng = self.rng
        source, columns = self.draw_joins(depth, rng.choice([1, 1, 2, 2, 2, 3, 3, 4, 5]))
        conditions = [
            self.draw_condition(depth, columns) for _ in range(rng.choice([0, 0, 1, 1, 2]))
        ]
        clauses = f" WHERE {' AND '.join(conditions)}" if conditions else ""
        is_grouped = rng.random() < 0.4
        if is_grouped:
            columns, grouping = self.draw_grouping(columns)
            clauses += grouping
        expressions = ExpressionGenerator(rng, columns)
        if type_classes is not None:
            outputs = [Operand(expressions.draw_expression(c, 1), c) for c in type_classes]
        else:
            outputs = rng.sample(columns, min(len(columns), 4)) + [expressions.draw_operand(2)]
            if rng.random() < 0.15:
                outputs.append(self.draw_window(expressions))
            elif rng.random() < 0.05:
                outputs.append(Operand(*self.draw_set_function(columns)))
            if depth > 0 and not is_grouped and rng.random() < 0.1:
                outputs.append(Operand(self.draw_sublink(depth, columns), "bool"))
        distinct = "DISTINCT " if rng.random() < 0.1 else ""
        if distinct or is_canonical:
            outputs = [canonicalize(output) for output in outputs]
        targets = ", ".join(f"{output.sql} AS o{index}" for index, output in enumerate(outputs))
        sql = f"SELECT {distinct}{targets} FROM {source}{clauses}"
        return Query(sql, [output.type_class for output in outputs])

    def draw_with_query(self, depth):
        name, definition = next(self.aliases), self.draw_query(depth - 1)
        self.ctes.append((name, definition.type_classes))
        body = self.draw_query(depth, allows_cte=False)
        self.ctes.pop()
        option = self.rng.choice(["", "", "MATERIALIZED", "NOT MATERIALIZED"])
        return replace(body, sql=f"WITH {name} AS {option} ({definition.sql}) {body.sql}")

    def draw_query(self, depth, allows_cte=True):
        rng = self.rng
        if allows_cte and depth > 0 and rng.random() < 0.15:
            return self.draw_with_query(depth)
        if rng.random() < 0.04:
            return self.draw_top_ranks(depth - 1)
        is_ordered = rng.random() < 0.25
        if rng.random() < 0.12:
            type_classes = rng.sample(TYPE_CLASSES, rng.randint(1, 3))
            branches = [self.draw_select(depth - 1, type_classes, True).sql for _ in range(2)]
            sql = f" {rng.choice(SET_OPERATORS)} ".join(f"({branch})" for branch in branches)
        else:
            query = self.draw_select(depth, None, is_ordered)
            sql, type_classes = query.sql, query.type_classes
        if is_ordered:
            positions = rng.sample(range(1, len(type_classes) + 1), len(type_classes))
            sql += " ORDER BY " + ", ".join(f"{p}{rng.choice(DIRECTIONS)}" for p in positions)
            sql += rng.choice(["", " LIMIT 5", " LIMIT 12 OFFSET 2", " OFFSET 3", " LIMIT 1"])
        return Query(sql, type_classes, is_ordered)
