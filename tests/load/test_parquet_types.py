"""A Parquet value has the meaning of its type in the file, and a damaged file gives an error."""

import random
import struct
import subprocess
from datetime import date
from decimal import Decimal

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.oracle import capture_outcome

UUID = "41424344-4546-4748-4950-515253545556"


@pytest.fixture(params=["16B", "256kB"], ids=["nodes", "coordinator"])
def load_values(connection, directory, request):
    """load_values(column_type) loads the column v of the file f, and returns its texts."""
    connection.execute(f"SET mpp.copy_chunk_size = '{request.param}'; SET timezone = 'Asia/Tokyo'")

    def load_values(column_type):
        with connection.transaction(force_rollback=True):
            connection.execute(f"CREATE TABLE t (v {column_type})")
            connection.execute(f"COPY t FROM '{directory}/f' (FORMAT parquet, ON_ERROR ignore)")
            return [row[0] for row in connection.execute("SELECT v::text FROM t ORDER BY 1")]

    return load_values


def test_logical_types(load_values, directory):
    for source, column_type, expected in [
        (f"UUID '{UUID}'", "text", UUID),
        (f"UUID '{UUID}'", "uuid", UUID),
        (f"[UUID '{UUID}']", "text[]", f"{{{UUID}}}"),
        (f"{{'id': UUID '{UUID}'}}", "jsonb", f'{{"id": "{UUID}"}}'),
        (f"MAP {{UUID '{UUID}': ['[1]'::JSON]}}", "jsonb", f'{{"{UUID}": [[1]]}}'),
        ("{'b': 'ab'::BLOB}", "jsonb", '{"b": "\\\\x6162"}'),
        ("TIMETZ '12:00:00+00'", "timetz", "12:00:00+00"),
        ("TIME '12:00:00'", "timetz", "12:00:00+09"),
        ("TIMETZ '12:00:00+00'", "time", "12:00:00"),
        ("20240229", "date", "2024-02-29"),
    ]:
        duckdb.connect().execute(f"COPY (SELECT {source} AS v) TO '{directory}/f' (FORMAT parquet)")
        assert load_values(column_type) == [expected], source


def test_values_without_a_conversion(load_values, directory):
    for source, column_type, message in [
        ("INTERVAL 1 DAY", "bytea", "type Interval is not supported"),
        ("{'delay': INTERVAL 1 DAY}", "jsonb", "type Interval is not supported"),
        ("1::VARIANT", "jsonb", "type VARIANT is not supported"),
        ("1700000101", "date", "has no unit"),
        ("[1700000101]", "timestamptz[]", "has no unit"),
        ("120000", "time", "has no unit"),
        ("12", "bytea", "cannot store a value of type int32"),
        ("0.0050::DECIMAL(19,4)", "money", "does not fit a type with scale 2"),
        ("1234567.89", "real", "more digits"),
        ("9007199254740993", "float8", "more digits"),
        ("1250", "numeric(5,-2)", "does not fit a type with scale -2"),
    ]:
        duckdb.connect().execute(f"COPY (SELECT {source} AS v) TO '{directory}/f' (FORMAT parquet)")
        with pytest.raises(psycopg.Error, match=f'/f", row 1, column "v": .*{message}'):
            load_values(column_type)


def test_duration_has_its_unit(load_values, directory):
    for unit, count, expected in [
        ("s", 90_000, "25:00:00"),
        ("ms", 1500, "00:00:01.5"),
        ("us", -1500, "-00:00:00.0015"),
        ("ns", 2000, "00:00:00.000002"),
    ]:
        for values, column_type, text in [
            (pa.array([count], pa.duration(unit)), "interval", expected),
            (pa.array([[count]], pa.list_(pa.duration(unit))), "interval[]", f"{{{expected}}}"),
        ]:
            pq.write_table(pa.table({"v": values}), directory / "f")
            assert load_values(column_type) == [text]
            # Only Arrow's schema has the unit.
            pq.write_table(pa.table({"v": values}), directory / "f", store_schema=False)
            with pytest.raises(psycopg.Error, match="has no unit"):
                load_values(column_type)


def test_exact_numbers(load_values, directory):
    values = pa.array([Decimal("-0.5"), Decimal("12.34"), Decimal(10**6)], pa.decimal128(38, 18))
    pq.write_table(pa.table({"v": values}), directory / "f")
    assert set(load_values("real")) == {"-0.5", "12.34", "1e+06"}
    assert set(load_values("float8")) == {"-0.5", "12.34", "1000000"}
    assert set(load_values("money")) == {"-$0.50", "$12.34", "$1,000,000.00"}


def test_string_is_parsed_as_the_column_type(load_values, directory):
    pq.write_table(pa.table({"v": [UUID, "not-a-valid-uuid"]}), directory / "f")
    assert load_values("uuid") == [UUID]
    pq.write_table(pa.table({"v": ['{"\\\\x01ff"}']}), directory / "f")
    assert load_values("bytea[]") == ['{"\\\\x01ff"}']


def test_only_a_string_is_parsed_for_bytea(load_values, directory):
    for source, column_type, expected in [
        (r"'\x01ff'", "bytea", r"\x01ff"),
        (r"'é\001'", "bytea", r"\xc3a901"),
        (r"'\x01'::ENUM('\x01')", "bytea", r"\x01"),
        (r"['\x01ff']", "bytea[]", r'{"\\x01ff"}'),
        (r"encode('\x01')", "bytea", r"\x5c783031"),
        (f"UUID '{UUID}'", "bytea", "\\x" + UUID.replace("-", "")),
    ]:
        duckdb.connect().execute(f"COPY (SELECT {source} AS v) TO '{directory}/f' (FORMAT parquet)")
        assert load_values(column_type) == [expected], source


@pytest.mark.parametrize("float_type", [pa.float32(), pa.float64()], ids=str)
def test_whole_floats_are_exact_in_integer_columns(load_values, directory, float_type):
    generator = random.Random(1)
    numbers = [-(2**63), 10**7, 123456792, 2**62]
    numbers += [generator.randrange(-(2**23), 2**23) << shift for shift in range(41)]
    # Each of these two is an error, which the load ignores.
    values = pa.array([*map(float, numbers), 2.0**63, 2.0**-20], float_type)
    pq.write_table(pa.table({"v": values}), directory / "f")
    assert sorted(map(int, load_values("bigint"))) == sorted(numbers)
    assert sorted(map(int, load_values("int"))) == sorted(n for n in numbers if abs(n) < 2**31)
    pq.write_table(pa.table({"v": pa.array([[2.0**60]], pa.list_(float_type))}), directory / "f")
    assert load_values("bigint[]") == [f"{{{2**60}}}"]


def test_float_with_an_exponent_is_rounded_to_the_scale(load_values, directory):
    pq.write_table(pa.table({"v": [5e-324, 1e-5, 1e16]}), directory / "f")
    assert sorted(load_values("money")) == ["$0.00", "$0.00", "$10,000,000,000,000,000.00"]
    pq.write_table(pa.table({"v": [1e23]}), directory / "f")
    assert load_values("numeric(30)") == [str(10**23)]


def test_name_in_another_case(connection, directory):
    pq.write_table(pa.table({"Имя": ["a"], "ÜRÜN": [date(2024, 2, 29)]}), directory / "f")
    connection.execute("CREATE TABLE t (ürün date, имя text)")
    connection.execute(f"COPY t FROM '{directory}/f' (FORMAT parquet)")
    assert connection.execute("TABLE t").fetchall() == [(date(2024, 2, 29), "a")]


def test_int96_is_rounded_as_int64(load_values, directory):
    generator = random.Random(1)
    numbers = [1_735_689_599_999_999_900, -1, -500, 500, 1500]
    numbers += [
        generator.randrange(-(2**62), 2**62) // 500 * 500 + 499 * (n % 2) for n in range(99)
    ]
    for values, column_type in [
        (pa.array([*numbers, None], pa.timestamp("ns")), "timestamp"),
        (pa.array([numbers, [None], None], pa.list_(pa.timestamp("ns"))), "timestamp[]"),
    ]:
        results = []
        for is_int96 in (False, True):
            table = pa.table({"v": values})
            pq.write_table(table, directory / "f", use_deprecated_int96_timestamps=is_int96)
            results.append(load_values(column_type))
        assert results[0] == results[1]


def test_money_in_another_locale(start_cluster, directory, monkeypatch):
    subprocess.run(["localedef", "-i", "de_DE", "-f", "UTF-8", directory / "de_DE"], check=True)
    monkeypatch.setenv("LOCPATH", f"{directory}:/usr/lib/locale")
    connection = start_cluster(1).connect()
    connection.execute("SET lc_monetary = 'de_DE'; CREATE TABLE t (a money, b money, c money[])")
    amount = Decimal("-1012.34")
    table = pa.table({"a": [amount] * 2, "b": [float(amount)] * 2, "c": [[amount]] * 2})
    pq.write_table(table, directory / "parquet")
    (directory / "jsonl").write_text(f'{{"a": {amount}, "b": "-1.012,34", "c": [{amount}]}}\n' * 2)
    for chunk_size in ("16B", "256kB"):
        connection.execute(f"SET mpp.copy_chunk_size = '{chunk_size}'")
        for name in ("parquet", "jsonl"):
            connection.execute(f"COPY t FROM '{directory}/{name}' (FORMAT {name})")
    rows = connection.execute("SELECT a::numeric, b::numeric, c[1]::numeric FROM t").fetchall()
    assert rows == [(amount,) * 3] * 8


def test_damaged_nested_dictionary(connection, directory):
    names = pa.array([f"carrier{index // 10}" for index in range(3000)]).dictionary_encode()
    pq.write_table(pa.table({"v": pa.StructArray.from_arrays([names], ["name"])}), directory / "f")
    metadata, content = pq.read_metadata(directory / "f"), (directory / "f").read_bytes()
    first_offset = metadata.row_group(0).column(0).data_page_offset
    offsets = range(first_offset, len(content) - metadata.serialized_size - 8)
    connection.execute("CREATE TABLE t (v jsonb) USING heap")
    sqlstates = set()
    for offset in random.Random(1).sample(offsets, 100):
        damaged_byte = bytes([content[offset] ^ 0x80])
        (directory / "f").write_bytes(content[:offset] + damaged_byte + content[offset + 1 :])
        statement = f"COPY t FROM '{directory}/f' (FORMAT parquet)"
        sqlstates.add(capture_outcome(connection, statement).sqlstate)
    assert sqlstates - {None} == {"22P04"}
    query = "SELECT count(*) FROM t WHERE v ->> 'name' !~ '^carrier[0-9]+$'"
    assert connection.execute(query).fetchone() == (0,)


@pytest.mark.parametrize("option", ["", ", ON_NODES"])
def test_deep_schema_is_refused(connection, directory, option):
    # In Thrift's compact encoding: 49,998 nested groups between the root and an INT32.
    root, group = b"\x48\x06schema\x15\x02\x00", b"\x35\x00\x18\x01v\x15\x02\x00"
    schema = b"\x19\xfc\xd0\x86\x03" + root + group * 49_998 + b"\x15\x02\x25\x00\x18\x01v\x00"
    footer = b"\x15\x02" + schema + b"\x16\x00\x19\x0c\x00"
    content = b"PAR1" + footer + struct.pack("<I", len(footer)) + b"PAR1"
    for index in range(3):
        (directory / str(index)).write_bytes(content)
    connection.execute("CREATE TABLE t (v jsonb)")
    name = "{node_index}" if option else "0"
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="more than 256 levels"):
        connection.execute(f"COPY t FROM '{directory}/{name}' (FORMAT parquet{option})")


def test_large_footer_is_refused(connection, directory):
    # In Thrift's compact encoding: one INT32, and a row group with a million column chunks.
    schema = b"\x15\x02\x19\x2c\x48\x01s\x15\x02\x00\x15\x02\x25\x00\x18\x01v\x00"
    row_group = b"\x19\xfc\xc0\x84\x3d" + b"\x26\x00\x00" * 1_000_000 + b"\x16\x00\x16\x02\x00"
    footer = schema + b"\x16\x02\x19\x1c" + row_group + b"\x00"
    (directory / "f").write_bytes(b"PAR1" + footer + struct.pack("<I", len(footer)) + b"PAR1")
    connection.execute("CREATE TABLE t (v int)")
    with pytest.raises(psycopg.errors.OutOfMemory, match="decoding needs more than"):
        connection.execute(f"COPY t FROM '{directory}/f' (FORMAT parquet)")
