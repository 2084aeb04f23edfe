"""COPY FROM with REJECT_TABLE."""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

OPTIONS = "ON_ERROR ignore, REJECT_TABLE rejects"
CONTENT = 'id,name\n1,a\nx,b\n3\n4,d,e\n5,\n6,""\n'
EXPECTED_REJECTS = [
    (3, "id", 'invalid input syntax for type integer: "x"', "x,b"),
    (4, None, "the line has 1 fields instead of 2", "3"),
    (5, None, "the line has 3 fields instead of 2", "4,d,e"),
    (6, "name", 'null value in column "name" violates not-null constraint', "5,"),
]


@pytest.fixture(autouse=True, params=["16B", "256kB"], ids=["nodes", "coordinator"])
def create_table(connection, request):
    connection.execute(f"SET mpp.copy_chunk_size = '{request.param}'")
    connection.execute("CREATE TABLE t (id int, name text NOT NULL)")


def get_rejects(connection):
    return connection.execute("SELECT * FROM rejects ORDER BY file, line").fetchall()


@pytest.mark.parametrize(
    "name, option, file_count", [("0", "", 1), ("*", "", 3), ("{node_index}", ", ON_NODES", 3)]
)
def test_rejected_lines(connection, directory, name, option, file_count):
    for index in range(3):
        (directory / str(index)).write_text(CONTENT)
    statement = f"COPY t FROM '{directory}/{name}' (FORMAT csv, HEADER, {OPTIONS}{option})"
    assert connection.execute(statement).rowcount == 2 * file_count
    assert get_rejects(connection) == [
        (f"{directory}/{index}", *row) for index in range(file_count) for row in EXPECTED_REJECTS
    ]
    rows = connection.execute("SELECT * FROM t ORDER BY id").fetchall()
    assert rows == [(1, "a")] * file_count + [(6, "")] * file_count


def test_parquet_rows_and_json_lines(connection, directory):
    table = pa.table({"id": [1, 2**40, 3], "name": ["a", "b", None]})
    pq.write_table(table, directory / "f", row_group_size=2)
    connection.execute(f"COPY t FROM '{directory}/f' (FORMAT parquet, {OPTIONS})")
    with connection.cursor().copy(f"COPY t FROM STDIN (FORMAT jsonl, {OPTIONS})") as copy:
        copy.write('{"id": 4, "name": "d"}\n{"id":\n')
    assert [(row[0], row[1], row[4]) for row in get_rejects(connection)] == [
        (f"{directory}/f", 2, f"{2**40}\tb"),
        (f"{directory}/f", 3, "3\t\\N"),
        (None, 2, '{"id":'),
    ]
    assert connection.execute("SELECT sum(id) FROM t").fetchone() == (5,)


def test_csv_options_apply(connection):
    connection.execute("ALTER TABLE t ALTER id SET DEFAULT 9")
    for options in ("FORCE_NULL (id), FORCE_NOT_NULL (name)", "DEFAULT '-'"):
        with connection.cursor().copy(
            f"COPY t FROM STDIN (FORMAT csv, {options}, {OPTIONS})"
        ) as copy:
            copy.write("-,a\n" + '"",\n' * 9)
    rows = connection.execute("SELECT * FROM t ORDER BY id").fetchall()
    assert rows == [(9, "a")] + [(None, "")] * 9


def test_failures_store_nothing(connection, directory):
    (directory / "f").write_text(CONTENT)
    statement = f"COPY t FROM '{directory}/f' (FORMAT csv, HEADER, "
    for options, message in [
        (f"{OPTIONS}, REJECT_LIMIT 3", "REJECT_LIMIT"),
        ("REJECT_TABLE rejects", "requires ON_ERROR"),
        ("ON_ERROR ignore, REJECT_TABLE t", 'column "file"'),
        ("ON_ERROR ignore, REJECT_TABLE 'a (b int); SELECT 1'", "invalid name syntax"),
    ]:
        with pytest.raises(psycopg.Error, match=message):
            connection.execute(f"{statement}{options})")
    query = "SELECT count(*), to_regclass('rejects') FROM t"
    assert connection.execute(query).fetchone() == (0, None)


def test_null_that_is_not_inserted_is_not_rejected(connection):
    connection.execute(
        """ALTER TABLE t ADD kind int DEFAULT 7;
        CREATE TABLE parent (LIKE t INCLUDING DEFAULTS) PARTITION BY RANGE (id);
        CREATE TABLE child PARTITION OF parent DEFAULT;
        CREATE FUNCTION set_name() RETURNS trigger LANGUAGE plpgsql
            AS $$BEGIN NEW.name = coalesce(NEW.name, 'none'); RETURN NEW; END$$;
        CREATE TRIGGER set_name BEFORE INSERT ON child FOR EACH ROW EXECUTE FUNCTION set_name()"""
    )
    for table in ("t", "parent"):
        statement = f"COPY {table} (id, name) FROM STDIN (FORMAT csv, {OPTIONS}) WHERE id < kind"
        with connection.cursor().copy(statement) as copy:
            copy.write("1,a\n2,\n8,\n9,b\n3,c\n4,d\n")
    assert [row[4] for row in get_rejects(connection)] == ["2,"]
    assert connection.execute("SELECT sum(id) FROM t").fetchone() == (8,)
    assert connection.execute("SELECT name FROM parent WHERE id = 2").fetchall() == [("none",)]


def test_where_clause_is_evaluated_once(connection):
    connection.execute("ALTER TABLE t ADD number serial")
    statement = f"COPY t (id, name) FROM STDIN (FORMAT csv, {OPTIONS}) WHERE number % 2 = 0"
    with connection.cursor().copy(statement) as copy:
        copy.write("1,\n2,a\n3,\n" * 20)
    assert {row[4] for row in get_rejects(connection)} <= {"1,", "3,"}
    assert connection.execute("SELECT DISTINCT id, number % 2 FROM t").fetchall() == [(2, 0)]


@pytest.mark.parametrize("reject_option", ["", ", REJECT_TABLE rejects"])
def test_default_marker_of_an_excluded_line_is_discarded(connection, reject_option):
    connection.execute("ALTER TABLE t ADD amount integer DEFAULT 0")
    options = f"FORMAT csv, DEFAULT 'D', ON_ERROR ignore{reject_option}"
    statement = f"COPY t FROM STDIN ({options}) WHERE name IS NOT NULL"
    with connection.cursor().copy(statement) as copy:
        copy.write("1,,D\n2,b,500\n3,c,700\n")
    rows = connection.execute("SELECT * FROM t ORDER BY id").fetchall()
    assert rows == [(2, "b", 500), (3, "c", 700)]
