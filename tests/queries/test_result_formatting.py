"""The data nodes format the rows of a large result as PostgreSQL does."""

import pytest
from test_kernels import COLUMNS, loaded_oracle  # noqa: F401

MESSAGE = "the data nodes format the rows of the result"


def fetch_texts(connection, query):
    result = connection.execute(query.encode()).pgresult
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    return result.command_status, rows


@pytest.fixture
def notices(oracle):
    messages = []
    oracle.mpp.add_notice_handler(lambda notice: messages.append(notice.message_primary))
    oracle.mpp.execute("SET mpp.node_formatting_rows = 0; SET client_min_messages = debug1")
    return messages


def test_texts_match_postgresql(loaded_oracle, notices):  # noqa: F811
    columns = f"id, {', '.join(COLUMNS)}, to_jsonb(s_a), ARRAY[n_a], sha256(u_a::text::bytea), 'x'"
    for settings in [
        "RESET DateStyle",
        "SET DateStyle = German; SET IntervalStyle = iso_8601; SET TimeZone = 'Asia/Kathmandu';"
        " SET extra_float_digits = -2; SET bytea_output = escape",
    ]:
        loaded_oracle.execute(settings)
        for clause in ["", "WHERE id < 0"]:
            notices.clear()
            query = f"SELECT {columns} FROM operands {clause}"
            status, rows = fetch_texts(loaded_oracle.mpp, query)
            expected_status, expected_rows = fetch_texts(loaded_oracle.reference, query)
            assert (status, sorted(rows, key=str)) == (
                expected_status,
                sorted(expected_rows, key=str),
            )
            assert MESSAGE in notices


def test_sorted_result_keeps_its_order(oracle, notices):
    oracle.execute("CREATE TABLE ids AS SELECT generate_series(1, 60000) AS id; ANALYZE ids")
    for clause in ["", "LIMIT 50000"]:
        query = f"SELECT id FROM ids ORDER BY id % 100 DESC, id {clause}"
        assert fetch_texts(oracle.mpp, query) == fetch_texts(oracle.reference, query)
    assert MESSAGE in notices


def test_coordinator_formats_other_results(oracle, notices):
    oracle.execute(
        "CREATE TABLE names AS SELECT id, 'ä' || id AS name FROM generate_series(1, 3) AS id"
    )
    query = "SELECT * FROM names ORDER BY id"
    expected = [(1, "ä1"), (2, "ä2"), (3, "ä3")]
    assert oracle.mpp.execute(query, binary=True).fetchall() == expected
    with oracle.mpp.transaction(), oracle.mpp.cursor("names") as cursor:
        assert cursor.execute(query).fetchmany(1) + cursor.fetchall() == expected
    oracle.mpp.execute("SET client_encoding = LATIN1")
    assert oracle.mpp.execute(query).fetchall() == expected
    assert MESSAGE not in notices
