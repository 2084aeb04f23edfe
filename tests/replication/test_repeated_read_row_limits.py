"""A read that moves to fewer nodes after it has returned rows is not failed by a row limit."""

FACT_COUNT = 60000
# The optimizer estimates one row for the filter, and broadcasts at most 60,000 from each sender.
QUERY = """
    SELECT facts.id, note FROM facts JOIN parts ON part_code = code
    WHERE length - width = 0 AND length - code = 0
"""


def test_read_continues_on_one_of_two_nodes(start_cluster):
    cluster = start_cluster(2, has_mirrors=True)
    cluster.execute(
        "CREATE TABLE facts (id int PRIMARY KEY, part_code int, note text);"
        "INSERT INTO facts SELECT n, n % 30000 + 1, repeat(md5(n::text), 120)"
        f" FROM generate_series(1, {FACT_COUNT}) n;"
        "CREATE TABLE parts (id int PRIMARY KEY, code int, length int, width int);"
        "INSERT INTO parts SELECT n, n, n, n FROM generate_series(1, 100000) n;"
        "ANALYZE facts, parts"
    )
    ids = []
    for fact_id, _ in cluster.connect().cursor().stream(QUERY):
        ids.append(fact_id)
        if len(ids) == 1000:
            cluster.data_nodes[0].kill()
    assert sorted(ids) == list(range(1, FACT_COUNT + 1))
