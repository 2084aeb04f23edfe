"""The ctid of an existing heap row is a valid operand beside a distributed table's ctid."""

import pytest

QUERIES = {
    "duplicates": """DELETE FROM stock USING (
            SELECT tableoid AS part, item, min(ctid) AS address FROM stock GROUP BY 1, 2) first_rows
        WHERE stock.tableoid = part AND stock.item = first_rows.item AND ctid > address""",
    "by_ctid": "UPDATE stock SET units = 0 WHERE tableoid = 'hot'::regclass AND ctid = '{ctid}'",
}


@pytest.mark.parametrize("cold_method", ["mpp", "heap"], ids=["mixed", "control"])
@pytest.mark.parametrize("query", QUERIES)
def test_ctid_of_an_updated_heap_row_is_accepted(connection, query, cold_method):
    connection.execute(f"""
        CREATE TABLE stock (item int, units int) PARTITION BY RANGE (item);
        CREATE TABLE hot PARTITION OF stock FOR VALUES FROM (0) TO (1000) USING heap;
        CREATE TABLE cold PARTITION OF stock DEFAULT USING {cold_method};
        INSERT INTO stock SELECT generate_series(900, 1100), 0""")
    # Pruning leaves redirecting line pointers, so any heap's offsets can reach 291.
    for _ in range(2):
        for item in range(900, 1000):
            connection.execute(f"UPDATE stock SET units = units + 1 WHERE item = {item}")
    connection.execute("INSERT INTO stock SELECT generate_series(1, 100), 0")
    (ctid,) = connection.execute(
        "SELECT ctid FROM hot ORDER BY (ctid::text::point)[1] DESC LIMIT 1"
    ).fetchone()
    assert int(ctid.strip(")").split(",")[1]) > 226
    row_count = connection.execute(QUERIES[query].format(ctid=ctid)).rowcount
    assert row_count == (1 if query == "by_ctid" else 0)
