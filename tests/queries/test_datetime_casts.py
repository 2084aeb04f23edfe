"""Casts from text to dates and times run on the data nodes, with the session's results."""

import random

TYPES = ("date", "time", "timetz", "timestamp", "timestamptz", "timestamp(1)")
INVALID_TEXTS = ("", "2023-02-29 10:00", "2024-01-01 25:00", "2024-01-01 10:00 No/Zone")


def generate_text(generator):
    year = generator.randint(1900, 2100)
    month, day = generator.randint(1, 12), generator.randint(1, 12)
    date = generator.choice([f"{year}-{month:02}-{day:02}", f"{month}/{day}/{year}"])
    zone = generator.choice(["", "Z", "+05:45", " PST", " Europe/Berlin"])
    return f"{date} {generator.randint(0, 23)}:30:{generator.uniform(0, 59):09.6f}{zone}"


def test_casts_match_postgresql(oracle):
    generator = random.Random(1)
    texts = [*INVALID_TEXTS, *(generate_text(generator) for _ in range(200))]
    rows = ", ".join(f"({index}, '{text}')" for index, text in enumerate(texts))
    oracle.execute("CREATE TABLE inputs (id int, input text)")
    oracle.execute(f"INSERT INTO inputs VALUES {rows}, (1000, NULL)")
    for style, zone in (("ISO, MDY", "UTC"), ("ISO, DMY", "America/New_York")):
        oracle.execute(f"SET DateStyle = '{style}'; SET TimeZone = '{zone}'")
        for type_name in TYPES:
            query = f"SELECT id, input::{type_name} FROM inputs"
            assert "evaluator[" in str(oracle.mpp.execute(f"EXPLAIN {query}").fetchall())
            oracle.assert_same_result(f"{query} WHERE id >= {len(INVALID_TEXTS)}")
            for index in range(len(INVALID_TEXTS)):
                oracle.assert_same_error(f"{query} WHERE id = {index}")


def test_relative_inputs_read_the_start_time_of_the_transaction(connection):
    connection.execute(
        "CREATE TABLE inputs AS SELECT id, 'now'::text AS instant, 'today'::text AS day,"
        " '{now}'::text AS instants, '[now,)'::text AS period FROM generate_series(1, 100) id"
    )
    connection.execute(
        "PREPARE count_current AS SELECT count(*) FROM inputs WHERE instant::timestamptz = now()"
        " AND instant::timestamp = localtimestamp AND instant::time = localtime"
        " AND day::date = current_date AND (instants::timestamptz[])[1] = now()"
        " AND lower(period::tstzrange) = now()"
    )
    for zone in ("Pacific/Kiritimati", "Pacific/Pago_Pago"):
        connection.execute(f"SET TimeZone = '{zone}'")
        for _ in range(4):
            with connection.transaction():
                for _ in range(2):
                    assert connection.execute("EXECUTE count_current").fetchone() == (100,)
