"""Random typed expressions that raise no error, whatever their order of evaluation."""

from dataclasses import dataclass

from random_sql.schemas import COLUMN_TYPES, draw_literal

TYPE_CLASSES = ["int"] * 4 + ["numeric"] * 2 + ["text"] * 2
TYPE_CLASSES += ["float", "char", "date", "timestamp", "bool", "uuid", "interval"]
COMPARISONS = ["=", "=", "<>", "<", "<=", ">", ">="]

# Per result class; {name} stands for an operand of that class.
TEMPLATES = {
    "int": [
        "({int} % 100 + {int} % 7)",
        "({int} % 100 * ({int} % 50))",
        "({int} % 1000 / nullif({int} % 5, 0))",
        "abs({int} % 1000)",
        "length({text})",
        "length({char})",
        "({date} - {date})",
        "extract(month FROM {date})::integer",
        "strpos({text}, 'a')",
        "{bool}::integer",
        # These distinguish equal values.
        "scale({numeric})",
        "length({numeric}::text)",
        "length({float}::text)",
        "extract(day FROM {interval})::integer",
    ],
    "numeric": [
        "({numeric} + {numeric})",
        "({numeric} - {int})",
        "({numeric} * {numeric})",
        "({numeric} / nullif({numeric}, 0))",
        "round({numeric}, 1)",
        "(- {numeric})",
        "abs({numeric})",
        "{int}::numeric",
        "extract(year FROM {timestamp})",
    ],
    "float": ["({float} + {float})", "({float} * 2)", "({int} % 100)::float8", "abs({float})"],
    "text": [
        "({text} || {text})",
        "upper({text})",
        "substr({text}, 2, 2)",
        "{char}::text",
        "{int}::text",
        "trim({text})",
        "to_char({date}, 'YYYY-MM')",
        "regexp_replace({text}, 'a+', 'x')",
    ],
    "char": ["{text}::char(4)"],
    "date": ["({date} + ({int} % 40)::integer)", "{timestamp}::date"],
    "timestamp": [
        "{date}::timestamp",
        "date_trunc('month', {timestamp})",
        "({timestamp} + interval '1 month 2 hours')",
        "({date} + {interval})",
    ],
    "bool": [
        "({bool} AND {bool})",
        "({bool} OR {bool})",
        "(({bool} AND {bool}) OR ({bool} AND {bool}))",
        "(NOT {bool})",
        "({text} LIKE '%a%')",
        "({text} NOT ILIKE 'b_%')",
        "({bool} IS NOT TRUE)",
        # Only the coordinator evaluates this.
        "pg_input_is_valid({numeric}::text, 'int')",
        "({int} BETWEEN 0 AND 5)",
        "({int} = {numeric})",
        "({date} < {timestamp})",
    ],
    "uuid": ["{uuid}"],
    "interval": ["({interval} + {interval})", "({interval} * 2)"],
}

# Per operand class: an integer expression that distinguishes equal values.
IDENTITY_TEMPLATES = {
    "numeric": "scale({})",
    "float": "length({}::text)",
    "interval": "extract(day FROM {})::integer",
}

# Per operand class: a guard, and an integer expression that raises an error only if that is false.
PARTIAL_TEMPLATES = {
    "int": ("({0} <> 0)", "(100 / {0})"),
    "numeric": ("({0} <> 0)", "length((1 / {0})::text)"),
    "float": ("({0} >= 0)", "length(floor(sqrt({0}))::text)"),
    "text": ("pg_input_is_valid(replace({0}, 'a', '1'), 'int')", "replace({0}, 'a', '1')::int"),
}


@dataclass(frozen=True)
class Operand:
    sql: str
    type_class: str


def canonicalize(operand):
    """Give equal values one spelling, since a group may show any of its members."""
    template = {"numeric": "round({}, 2)", "float": "({} + 0)", "char": "{}::char(4)"}
    template["interval"] = "justify_interval({})"
    return Operand(template.get(operand.type_class, "{}").format(operand.sql), operand.type_class)


class ExpressionGenerator:
    def __init__(self, rng, columns):
        self.rng = rng
        self.columns = columns

    def draw_constant(self, type_class):
        sql_types = [name for name, entry in COLUMN_TYPES.items() if entry[0] == type_class]
        return draw_literal(self.rng, self.rng.choice(sql_types), 0.03)

    def draw_operand(self, depth=1):
        type_class = self.rng.choice(self.columns).type_class
        return Operand(self.draw_expression(type_class, depth), type_class)

    def draw_partial_operand(self):
        """Return a guard, and an operand that may be evaluated only where the guard holds."""
        candidates = [column for column in self.columns if column.type_class in PARTIAL_TEMPLATES]
        if not candidates:
            return "true", self.draw_operand()
        column = self.rng.choice(candidates)
        guard, value = (sql.format(column.sql) for sql in PARTIAL_TEMPLATES[column.type_class])
        return guard, Operand(value, "int")

    def draw_identity_operand(self):
        """Return an operand that distinguishes the equal values of a column, if one has them."""
        candidates = [column for column in self.columns if column.type_class in IDENTITY_TEMPLATES]
        if not candidates:
            return Operand(self.draw_expression("int", 1), "int")
        column = self.rng.choice(candidates)
        return Operand(IDENTITY_TEMPLATES[column.type_class].format(column.sql), "int")

    def draw_predicate(self, depth):
        rng = self.rng
        left = self.draw_operand(depth)
        constants = [self.draw_constant(left.type_class) for _ in range(rng.randint(1, 5))]
        right = rng.choice([constants[0], self.draw_expression(left.type_class, depth)])
        return rng.choice(
            [f"({left.sql} {rng.choice(COMPARISONS)} {right})"] * 5
            + [
                f"({left.sql} IS {rng.choice(['', 'NOT '])}NULL)",
                f"({left.sql} {rng.choice(['', 'NOT '])}IN ({', '.join(constants)}))",
                f"({left.sql} IS DISTINCT FROM {right})",
            ]
        )

    def draw_expression(self, type_class, depth):
        rng = self.rng
        candidates = [column.sql for column in self.columns if column.type_class == type_class]
        if type_class == "bool" and depth >= 0 and rng.random() < 0.7:
            return self.draw_predicate(depth - 1)
        if depth <= 0 or (candidates and rng.random() < 0.55):
            is_column = candidates and rng.random() < 0.92
            return rng.choice(candidates) if is_column else self.draw_constant(type_class)
        same = f"{{{type_class}}}"
        generic_templates = [
            f"CASE WHEN {{bool}} THEN {same} ELSE {same} END",
            f"CASE WHEN {{bool}} THEN {same} END",
            f"{rng.choice(['coalesce', 'nullif', 'greatest', 'least'])}({same}, {same})",
        ]
        template = rng.choice(TEMPLATES[type_class] if rng.random() < 0.7 else generic_templates)
        head, *parts = template.split("{")
        for part in parts:
            operand_class, text = part.split("}")
            head += self.draw_expression(operand_class, depth - 1) + text
        return head
