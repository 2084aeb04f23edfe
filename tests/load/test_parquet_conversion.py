"""The data nodes convert Parquet values as PostgreSQL's input functions convert their texts."""

import random
from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

ROW_COUNT = 300
INTEGER_TARGETS = ["int2", "int4", "int8", "numeric(7,2)", "numeric(18)", "numeric"]
TIMESTAMP_TARGETS = ["timestamp", "timestamptz", "timestamp(2)", "date"]


def make_integer(generator, bit_count):
    magnitude = 1 << generator.randrange(bit_count)
    return generator.choice([-magnitude, magnitude - 1, generator.randrange(magnitude)])


def list_cases(generator):
    """Yields Arrow arrays, each with the column types to load it into."""

    def make_array(make_value, arrow_type):
        values = [None if generator.random() < 0.1 else make_value() for _ in range(ROW_COUNT)]
        return pa.array(values, arrow_type)

    def make_integers(bit_count, arrow_type, factor=1):
        return make_array(lambda: make_integer(generator, bit_count) * factor, arrow_type)

    for arrow_type in (pa.int8(), pa.int16(), pa.int32(), pa.int64()):
        yield make_integers(arrow_type.bit_width, arrow_type), INTEGER_TARGETS
        yield make_integers(min(arrow_type.bit_width, 53), arrow_type), ["float8"]
    for bit_count, arrow_type in [(29, pa.decimal32(9, 2)), (90, pa.decimal128(30, 2))]:
        targets = ["numeric(7,2)", "numeric(18,5)", "numeric(25,2)", "numeric"]
        yield make_integers(bit_count, arrow_type, Decimal("0.01")), targets
    yield make_integers(32, pa.date32()), ["date", "timestamp"]
    for unit, factor in [("ms", 1), ("us", 1), ("ns", 1), ("ns", 1000)]:
        for zone in (None, "UTC"):
            bit_count = 64 if factor == 1 else 53
            yield make_integers(bit_count, pa.timestamp(unit, zone), factor), TIMESTAMP_TARGETS
    floats = [0.1, -0.0, 1e-40, 3e38, float("nan"), float("-inf")]
    for arrow_type in (pa.float32(), pa.float64()):
        yield make_array(lambda: generator.choice(floats), arrow_type), ["float4", "float8"]
    yield make_array(lambda: generator.random() < 0.5, pa.bool_()), ["bool", "text"]
    strings = make_array(lambda: "".join(generator.choices("a é\t\\N", k=3)), pa.string())
    yield strings, ["text", "varchar(2)", "char(4)"]


@pytest.mark.parametrize("zone", ["UTC", "America/St_Johns"])
def test_conversions_equal_those_of_postgres(connection, directory, zone):
    connection.execute(f"SET timezone = '{zone}'; SET mpp.copy_chunk_size = 16")
    for index, (values, targets) in enumerate(list_cases(random.Random(zone))):
        path = directory / str(index)
        pq.write_table(pa.table({"id": range(ROW_COUNT), "v": values}), path, row_group_size=100)
        for target in targets:
            results = []
            with connection.transaction(force_rollback=True):
                for method in ("heap", "mpp"):
                    connection.execute(f"CREATE TABLE {method} (id int, v {target}) USING {method}")
                    connection.execute(
                        f"COPY {method} FROM '{path}' (FORMAT parquet, ON_ERROR ignore)"
                    )
                    query = f"SELECT id, v::text FROM {method} ORDER BY id"
                    results.append(connection.execute(query).fetchall())
            assert results[0] == results[1], (values.type, target)


def test_nodes_decode_row_groups(connection, directory):
    ids = list(range(50000))
    pq.write_table(pa.table({"id": ids}), directory / "f", row_group_size=9000)
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    connection.execute("CREATE TABLE t (id int); CREATE TABLE numbered (id int, number serial)")
    connection.execute("SET client_min_messages = debug1")
    connection.execute(f"COPY t FROM '{directory}/f' (FORMAT parquet) WHERE id % 2 = 0")
    assert any("25000 rows parsed by the data nodes and 0 rows" in text for text in notices)
    connection.execute(f"COPY numbered (id) FROM '{directory}/f' (FORMAT parquet)")
    query = "SELECT count(*) FROM numbered WHERE number = id + 1"
    assert connection.execute(query).fetchone() == (50000,)
    ids[17999] = ids[18000] = ids[45000] = 2**40
    pq.write_table(pa.table({"id": ids}), directory / "f", row_group_size=9000)
    with pytest.raises(psycopg.errors.NumericValueOutOfRange, match='/f", row 18000'):
        connection.execute(f"COPY t FROM '{directory}/f' (FORMAT parquet)")


@pytest.mark.parametrize("value", [b"a\0", b"\xff"])
def test_invalid_text_is_refused(connection, directory, value):
    values = pa.array([b"valid", value]).view(pa.string())
    pq.write_table(pa.table({"v": values}), directory / "f")
    connection.execute("CREATE TABLE t (v text); SET mpp.copy_chunk_size = 16")
    with pytest.raises(psycopg.errors.CharacterNotInRepertoire, match="row 2"):
        connection.execute(f"COPY t FROM '{directory}/f' (FORMAT parquet)")


def test_encrypted_file_is_refused(connection, directory):
    pq.write_table(pa.table({"v": [1]}), directory / "f")
    content = (directory / "f").read_bytes()
    # Thrift's field 8, encryption_algorithm, with an empty AesGcmV1, before the footer's last byte.
    field = b"\x1c\x1c\0\0"
    footer_length = int.from_bytes(content[-8:-4], "little") + len(field)
    trailer = b"\0" + footer_length.to_bytes(4, "little") + b"PAR1"
    (directory / "f").write_bytes(content[:-9] + field + trailer)
    connection.execute("CREATE TABLE t (v int); SET mpp.copy_chunk_size = 16")
    with pytest.raises(psycopg.errors.BadCopyFileFormat, match="encrypted files"):
        connection.execute(f"COPY t FROM '{directory}/f' (FORMAT parquet)")
