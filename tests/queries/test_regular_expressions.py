"""The regular expression kernels give PostgreSQL's results for random patterns."""

import random

import pytest
from psycopg import sql

ALPHABET = "aaabbbAc1 /\né٣"
ATOMS = [*"aaabbbAc1/é.", r"\d", r"\w", r"\W", r"\s", r"\S", r"\.", r"\n", "[ab]", "[^a]", "[^/]"]
ATOMS += [
    "[a-c1]",
    "[B-b]",
    r"[^\w/]",
    "[[:upper:]]",
    "[[:punct:][:alpha:]]",
    "[]a]",
    "[-a]",
    "[a-]",
]
QUANTIFIERS = [""] * 10 + ["*", "*", "+", "+", "?", "?", "?", "{2}", "{0,2}", "{1,}", "{1}"]
# Most sequences of these are invalid, or have a meaning that RE2 lacks.
SYNTAX = [*"ab1()[]{}|*+?^$.-,:\\", "(?", "(?i)", "[:", ":]", r"\1", r"\y", r"\b", r"\d", "{1"]
FUNCTIONS = [
    "body ~ {0}",
    "body !~* {0}",
    "regexp_like(body, {0}, 'i')",
    "regexp_count(body, {0})",
    "regexp_substr(body, {0})",
    "substring(body FROM {0})",
    r"regexp_replace(body, {0}, '<\&>\\\x', 'g')",
    r"regexp_replace(body, {0}, '<\1|\2|\3>')",
    r"regexp_replace(body, {0}, '\2-\1', 'gi')",
]


def generate_pattern(generator, depth=0):
    terms = []
    for _ in range(generator.randint(1, 4 - depth)):
        choice = generator.random()
        if choice < 0.06:
            terms.append(generator.choice("^$"))
            continue
        if choice < 0.45 and depth < 2:
            count = generator.choice([1, 1, 1, 2])
            body = "|".join(generate_pattern(generator, depth + 1) for _ in range(count))
            atom = generator.choice(["(", "(", "(?:"]) + body + ")"
        else:
            atom = generator.choice(ATOMS)
        terms.append(atom + ("*?" if generator.random() < 0.02 else generator.choice(QUANTIFIERS)))
    return "".join(terms)


def create_texts(oracle, generator):
    texts = ["".join(generator.choices(ALPHABET, k=generator.randint(0, 9))) for _ in range(200)]
    array = sql.Literal([*texts, None]).as_string()
    oracle.execute(f"CREATE TABLE texts AS SELECT unnest({array}::text[]) AS body")


def is_native(connection, query):
    return "evaluator[" not in str(connection.execute(f"EXPLAIN {query}".encode()).fetchall())


@pytest.mark.parametrize("seed", range(4))
def test_random_patterns_match_postgresql(oracle, seed):
    generator = random.Random(seed)
    create_texts(oracle, generator)
    native_count = 0
    for _ in range(200):
        pattern = sql.Literal(generate_pattern(generator)).as_string()
        query = f"SELECT body, {', '.join(FUNCTIONS).format(pattern)} FROM texts"
        oracle.assert_same_result(query)
        native_count += is_native(oracle.mpp, query)
    assert native_count > 40


def test_patterns_that_end_with_a_wildcard_match_postgresql(oracle):
    generator = random.Random(0)
    create_texts(oracle, generator)
    prefixes = ["", "^", *(generate_pattern(generator) for _ in range(40))]
    for prefix in prefixes:
        for suffix in [".*", ".*$", ".*?$", ".+$", "(.*)$", "[^/]*$", "|a.*"]:
            pattern = sql.Literal(prefix + suffix).as_string()
            oracle.assert_same_result(
                f"SELECT body, {', '.join(FUNCTIONS).format(pattern)} FROM texts"
            )


def test_random_syntax_matches_postgresql(oracle):
    generator = random.Random(0)
    create_texts(oracle, generator)
    oracle.execute("INSERT INTO texts SELECT string_to_table('()[]{}|*+?^$.-,:\\', NULL)")
    for _ in range(1500):
        pattern = "".join(generator.choices(SYNTAX, k=generator.randint(1, 4)))
        pattern = sql.Literal(generator.choice([pattern, f"[{pattern}]"])).as_string()
        oracle.assert_same_outcome(f"SELECT body FROM texts WHERE body ~ {pattern}")


@pytest.mark.parametrize(
    "pattern", [r"^\w+://(?:www\.)?([^/]+)/.*$", r"(\d+)-(\d+)", r"^(GET|POST) (\S+)"]
)
def test_common_patterns_have_kernels(connection, pattern):
    connection.execute("CREATE TABLE texts (body text)")
    functions = ", ".join(FUNCTIONS).format(sql.Literal(pattern).as_string())
    assert is_native(connection, f"SELECT {functions} FROM texts")
