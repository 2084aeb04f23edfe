"""COPY FROM with FORMAT jsonl."""

import gzip
import json
import random

import psycopg
import pytest


@pytest.fixture(params=["16B", "256kB"], ids=["nodes", "coordinator"])
def loader(connection, request):
    connection.execute(f"SET mpp.copy_chunk_size = '{request.param}'")
    return connection


def load_lines(connection, text, options=""):
    with connection.cursor().copy(f"COPY t FROM STDIN (FORMAT jsonl {options})") as copy:
        copy.write(text)


def make_json(generator, depth):
    kind = generator.randrange(3 if depth else 1)
    if kind == 0:
        return generator.choice([None, True, -7, 2**70, 1.5e300, "", "null", 'é"\\\n\x01{,😀'])
    values = [make_json(generator, depth - 1) for _ in range(generator.randrange(3))]
    return values if kind == 1 else {f'"{index}': value for index, value in enumerate(values)}


def test_values_equal_those_of_jsonb_populate_record(loader):
    generator = random.Random(1)
    loader.execute("CREATE TABLE t (id int, j jsonb, s text, a text[], m int[], d date, b bool)")
    rows = []
    for index in range(300):
        items = {
            "j": make_json(generator, 3),
            "unused": make_json(generator, 3),
            "s": generator.choice([None, "", "\\N", "a\tb\\.\r\n", 12, False]),
            "a": [generator.choice([None, "NULL", '"\\', "", 1]) for _ in range(index % 3)],
            "m": [[1, None], [3, index]],
            "d": "2024-02-29",
            "b": index % 2 == 0,
        }.items()
        rows.append(dict([*generator.sample(list(items), 5), ("id", index)]))
    load_lines(loader, "\n".join(json.dumps(row, ensure_ascii=row["id"] < 150) for row in rows))
    query = "SELECT r::text FROM jsonb_populate_recordset(NULL::t, %s::jsonb) r"
    expected_rows = loader.execute(query, [json.dumps(rows)]).fetchall()
    assert loader.execute("SELECT t::text FROM t ORDER BY id").fetchall() == expected_rows


def test_files_as_users_save_them(loader, directory):
    loader.execute("CREATE TABLE t (id int, amount numeric)")
    content = (
        b'\xef\xbb\xbf{"ID": 1}\r\n\r\n \r\n{"Id": 7, "id": 2, "amount": 12345678901234567.10}'
    )
    (directory / "f.gz").write_bytes(gzip.compress(content))
    loader.execute(f"COPY t FROM '{directory}/*.gz' (FORMAT jsonl)")
    load_lines(loader, content)
    rows = loader.execute("SELECT t::text FROM t ORDER BY id").fetchall()
    assert rows == [("(1,)",)] * 2 + [("(2,12345678901234567.10)",)] * 2


@pytest.mark.parametrize(
    "line, message",
    [
        ('{"id": 1', "invalid JSON at byte"),
        ('{"id": 1} {"id": 2}', "invalid JSON at byte"),
        ('[{"id": 1}]', "not a JSON object"),
        ("null", "not a JSON object"),
        ('{"id": 1, "id": 2}', 'two keys for column "id"'),
        ('{"key": 1}', "no key of the JSON object"),
        ('{"id": "1\\u0000"}', "cannot be converted to text"),
        ('{"id": 1.5}', "invalid input syntax for type integer"),
    ],
)
def test_invalid_line(loader, line, message):
    loader.execute("CREATE TABLE t (id int)")
    text = '{"id": 1}\n' * 3 + line + '\n{"id": 2}\n'
    with pytest.raises(psycopg.errors.DataError, match=message) as error:
        load_lines(loader, text)
    assert "line 4" in error.value.diag.context
    load_lines(loader, text, ", ON_ERROR ignore")
    assert loader.execute("SELECT sum(id) FROM t").fetchone() == (5,)


def test_zero_keeps_its_sign(loader):
    loader.execute("CREATE TABLE t (id int, weight float8)")
    load_lines(loader, '{"id": -0, "weight": 0}\n{"id": 1, "weight": -0}\n')
    assert loader.execute("SELECT t::text FROM t ORDER BY id").fetchall() == [
        ("(0,0)",),
        ("(1,-0)",),
    ]


@pytest.mark.parametrize("byte", ["\x01", "\x02", '"'])
def test_invalid_line_hides_no_other_line(loader, byte):
    loader.execute("CREATE TABLE t (id int, note text)")
    notes = [byte if index in (1, 18) else "" for index in range(20)]
    text = "".join(f'{{"id": 1, "note": "{note}"}}\n' for note in notes)
    load_lines(loader, text, ", ON_ERROR ignore, REJECT_LIMIT 2")
    assert loader.execute("SELECT sum(id) FROM t").fetchone() == (18,)


def test_mixed_line_ends(loader, directory):
    generator = random.Random(1)
    line_ends = [*generator.choices(["\n", "\r\n", "\r"], k=99), "\r"]
    content = "".join(f'{{"id": 1}}{line_end}' for line_end in line_ends).encode() + b"x"
    loader.execute("CREATE TABLE t (id int)")
    options = ", ON_ERROR ignore, REJECT_TABLE rejects"
    load_lines(loader, content, options)
    for index in range(3):
        (directory / str(index)).write_bytes(content)
    loader.execute(f"COPY t FROM '{directory}/*' (FORMAT jsonl {options})")
    loader.execute(f"COPY t FROM '{directory}/{{node_index}}' (FORMAT jsonl, ON_NODES {options})")
    assert loader.execute("SELECT sum(id) FROM t").fetchone() == (700,)
    assert loader.execute("SELECT line FROM rejects").fetchall() == [(101,)] * 7


def test_key_in_another_case(loader):
    loader.execute("CREATE TABLE t (имя text, ürün text)")
    load_lines(loader, '{"Имя": "a", "\\u00dcrün": "b"}\n' * 3)
    assert loader.execute("TABLE t").fetchall() == [("a", "b")] * 3


@pytest.mark.parametrize("key", ["k" * 70, "ü" * 40], ids=["ascii", "multibyte"])
def test_key_matches_its_truncated_column(loader, key):
    loader.execute(f"CREATE TABLE t (id int, {key} int)")
    load_lines(loader, f'{{"id": 1, "{key}": 5}}\n' * 3)
    assert loader.execute("TABLE t").fetchall() == [(1, 5)] * 3
    with pytest.raises(psycopg.errors.DataError, match="two keys for column"):
        load_lines(loader, f'{{"{key}1": 5, "{key}2": 6}}\n' * 3)


@pytest.mark.parametrize("type_name", ["date", "timestamptz"])
def test_epoch_seconds_are_no_date(loader, type_name):
    loader.execute(f"CREATE TABLE t (day {type_name})")
    text = '{"day": 20240131}\n' * 3 + '{"day": 1700000101}\n'
    with pytest.raises(psycopg.errors.DataError, match="1700000101 has no unit of time"):
        load_lines(loader, text)
    load_lines(loader, text, ", ON_ERROR ignore")
    assert loader.execute("SELECT day::date::text FROM t").fetchall() == [("2024-01-31",)] * 3


@pytest.mark.parametrize("type_name", ["interval", "interval second", "time", "timetz"])
def test_number_is_no_duration(loader, type_name):
    loader.execute(f"CREATE TABLE t (delay {type_name}, delays {type_name}[])")
    text = '{"delay": "00:00:01.5", "delays": ["00:00:02"]}\n' * 3
    for line in ['{"delay": 1500}\n', '{"delays": [1500]}\n']:
        with pytest.raises(psycopg.errors.DataError, match="1500 has no unit of time"):
            load_lines(loader, text + line)
    load_lines(loader, text)
    assert loader.execute("SELECT count(delay) FROM t").fetchone() == (3,)


@pytest.mark.parametrize("type_name", ["interval", "time", "timetz", "date", "timestamptz"])
def test_array_or_object_is_no_time(loader, type_name):
    loader.execute(f"CREATE TABLE t (delay {type_name}, delays {type_name}[])")
    for field in [
        '"delay": [1500]',
        '"delay": [20240131]',
        '"delay": {"": 1500}',
        '"delays": [{}]',
    ]:
        with pytest.raises(psycopg.errors.DataError, match="is no date, time or interval"):
            load_lines(loader, '{"delays": []}\n' * 3 + f"{{{field}}}\n")


def test_numbers_beyond_float8(loader):
    loader.execute("CREATE TABLE t (amount numeric, details jsonb)")
    load_lines(loader, f'{{"amount": 1e5000, "details": [-{"9" * 400}], "unused": 1e309}}\n' * 3)
    query = "SELECT count(*) FROM t WHERE amount = 1e5000 AND details[0]::numeric = 1 - 1e400"
    assert loader.execute(query).fetchone() == (3,)


def test_nesting_is_limited(loader):
    loader.execute("CREATE TABLE t (id int)")
    load_lines(loader, f'{{"id": 1, "unused": {"[" * 999}{"]" * 999}}}\n' * 3)
    with pytest.raises(psycopg.errors.DataError, match="more than 1000 levels"):
        load_lines(loader, '{"id": 1}\n' * 3 + '{"unused": ' + "[" * 1_000_000)
    assert loader.execute("SELECT sum(id) FROM t").fetchone() == (3,)
