"""An export in Parquet or JSON lines loads back unchanged, for each type and for its arrays."""

import pytest

# The texts of each type's values. The manual excludes composites, box[] and a JSON null.
SAMPLES = {
    "bool": ["t", "f"],
    "int2": ["-32768"],
    "int8": ["-9223372036854775808"],
    "float4": ["NaN", "-0", "1e-45", "3.4028235e38"],
    "float8": ["-Infinity", "5e-324", "1e23"],
    "numeric": ["NaN", "Infinity", "1.500", "1e-30"],
    "numeric(5,-2)": ["1200"],
    "money": ["-1234.56"],
    "text": ["", "NULL", "null", "t", '{"a", \\}\n', "[1]", "Infinity"],
    "char(3)": ["", "a"],
    "varchar(3)": ["é "],
    '"char"': ["", "\\377", "{"],
    "name": ["", "a b"],
    "bytea": ["", "\\x005c22ff"],
    "bit(3)": ["010"],
    "varbit": ["", "0010"],
    "date": ["4713-01-01 BC", "5874897-12-31", "-infinity"],
    "timestamp": ["0001-01-01 00:00:00.000001 BC", "infinity"],
    "timestamptz": ["1800-01-01 00:00+00", "12345-01-01 00:00+00"],
    "time": ["24:00:00"],
    "timetz": ["01:02:03.4-15:59:59"],
    "interval": ["-1 mon +2 days -00:00:03", "infinity"],
    "uuid": ["41424344-4546-4748-4950-515253545556"],
    "json": ['"t"', '{"a":[1.50,null],"a":{}}', "[]", "1e400"],
    "jsonb": ['""', "[[1], [2]]", "true"],
    "jsonpath": ['$."a" ? (@ > 1)'],
    "inet": ["::1/64"],
    "cidr": ["10.0.0.0/8"],
    "macaddr8": ["08:00:2b:01:02:03:04:05"],
    "point": ["(1,NaN)"],
    "line": ["{1,2,3}"],
    "lseg": ["[(0,0),(1,1)]"],
    "path": ["[(0,0),(1,1)]"],
    "polygon": ["((0,0),(1,1),(1,0))"],
    "circle": ["<(0,0),1>"],
    "int4range": ["empty", "[1,2)"],
    "tsrange": ["[2024-01-01,)"],
    "int4multirange": ["{}", "{[1,2),[5,6)}"],
    "tsvector": ["", "'a b':1A"],
    "tsquery": ["a & !b"],
    "oid": ["4294967295"],
    "regclass": ["pg_class"],
    "tid": ["(1,2)"],
    "xid8": ["18446744073709551615"],
    "pg_lsn": ["1/2"],
    "pg_snapshot": ["10:20:12"],
    "aclitem": ["=r/postgres"],
    "int2vector": ["", "1 2"],
    "oidvector": ["", "1"],
    "hstore": ["", 'a=>1, "b c"=>NULL'],
    "ltree": ["", "a.b"],
    "citext": ["Ab"],
    "cube": ["(1,2),(3,4)"],
    "mood": ["", "NULL"],
    "weekday": ["Mon"],
    "tags": ["a=>1"],
    "numbers": ["{}", "[0:0]={1}"],
    "tag_lists": ['{"a=>1"}'],
    "positions": [""],
    "document": ['{"a": 1}', '"b"'],
}
TYPES = """
    CREATE EXTENSION hstore; CREATE EXTENSION ltree; CREATE EXTENSION citext; CREATE EXTENSION cube;
    CREATE TYPE mood AS ENUM ('', 'NULL');
    CREATE TYPE weekday AS ENUM ('Mon');
    CREATE FUNCTION get_day_number(weekday) RETURNS json IMMUTABLE RETURN '1'::json;
    CREATE CAST (weekday AS json) WITH FUNCTION get_day_number;
    CREATE DOMAIN tags AS hstore;
    CREATE DOMAIN numbers AS int[];
    CREATE DOMAIN tag_lists AS hstore[];
    CREATE DOMAIN positions AS int2vector;
    CREATE DOMAIN document AS jsonb"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(2)
    cluster.execute(TYPES)
    return cluster


def find_difference(connection, path, format_name, method, type_name):
    """Returns None if the values and their arrays load back, on the nodes and the coordinator."""
    array_type = f"{type_name}[]"
    connection.execute(f"CREATE TABLE t (v {type_name}, a {array_type}) USING {method}")
    for text in [*SAMPLES[type_name], None]:
        # ARRAY[] would take a vector for a dimension.
        connection.execute(
            f"""INSERT INTO t SELECT %(text)s::text::{type_name}, elements::text::{array_type}
            FROM (VALUES (ARRAY[%(text)s::text]), (ARRAY[[%(text)s::text], [NULL]]), ('{{}}'),
                         (array_fill(%(text)s::text, '{{1}}', '{{0}}'))) arrays (elements)""",
            {"text": text},
        )
    expected_rows = sorted(connection.execute("SELECT t::text FROM t"))
    array_option = ", ARRAYS text" if format_name == "parquet" else ""
    connection.execute(f"COPY t TO '{path}' (FORMAT {format_name}{array_option})")
    for chunk_size in ("16B", "256kB"):
        connection.execute(f"SET mpp.copy_chunk_size = '{chunk_size}'; TRUNCATE t")
        connection.execute(f"COPY t FROM '{path}' (FORMAT {format_name}, ON_ERROR ignore)")
        rows = sorted(connection.execute("SELECT t::text FROM t"))
        if rows != expected_rows:
            return set(rows) ^ set(expected_rows)
    return None


@pytest.mark.parametrize("method", ["mpp", "heap"])
@pytest.mark.parametrize("format_name", ["jsonl", "parquet"])
def test_values_load_back_unchanged(cluster, directory, format_name, method):
    connection = cluster.connect()
    connection.execute("SET timezone = 'Europe/Amsterdam'")
    differences = {}
    for type_name in SAMPLES:
        with connection.transaction(force_rollback=True):
            difference = find_difference(
                connection, directory / "f", format_name, method, type_name
            )
        if difference is not None:
            differences[type_name] = difference
    assert differences == {}


def test_array_elements_are_strings_despite_a_cast_to_json(cluster):
    statement = "COPY (SELECT ARRAY['a=>1'::hstore, NULL] AS v) TO STDOUT (FORMAT jsonl)"
    with cluster.connect().cursor().copy(statement) as copy:
        assert b"".join(copy) == b'{"v":["\\"a\\"=>\\"1\\"",null]}\n'
