"""Division of numerics that fit 64 bits, whose scale depends on each row's leading digits."""

import random

import pytest


@pytest.mark.parametrize("scales", [(0, 0), (2, 3), (4, 0), (1, 7), (9, 2)])
@pytest.mark.parametrize("max_digit_count", [5, 9, 16])
def test_quotients_have_the_digits_and_scale_of_postgresql(oracle, scales, max_digit_count):
    generator = random.Random(max_digit_count)

    def draw_operand(scale, min_magnitude):
        power = 10 ** generator.randrange(max_digit_count)
        magnitude = generator.choice([power, power - 1, 2 * power, generator.randrange(10 * power)])
        sign = generator.choice(["", "-"])
        is_null = generator.randrange(20) == 0
        return "NULL" if is_null else f"{sign}{max(magnitude, min_magnitude)}e-{scale}"

    rows = [
        f"({n}, {draw_operand(scales[0], 0)}, {draw_operand(scales[1], 1)})" for n in range(600)
    ]
    oracle.execute(
        f"CREATE TABLE t (id integer, a numeric(18, {scales[0]}), b numeric(18, {scales[1]}))"
    )
    oracle.execute(f"INSERT INTO t VALUES {', '.join(rows)}")
    oracle.assert_same_result("SELECT id, (a / b)::text, (a / 8)::text, (3.0 / b)::text FROM t")
