"""A cursor that continues on other nodes returns each row once, however a batch stores numerics."""

import psycopg
import pytest

LOAD_COUNT, LOAD_ROW_COUNT = 12, 10000
# A batch with a NaN, or with a product of more than 38 digits, stores all its values as text.
CASES = {
    "control": ("n * 0.01", "round(amount, 2)"),
    "nan": ("CASE WHEN n % 20000 = 0 THEN 'NaN' ELSE n * 0.01 END", "amount, round(amount, 2)"),
    "product": ("n / 7.0", "amount * amount"),
}


@pytest.mark.parametrize("case", CASES)
def test_cursor_returns_each_row_once_after_a_planned_stop(start_cluster, case):
    amount, columns = CASES[case]
    cluster = start_cluster(2, has_mirrors=True)
    cluster.execute("CREATE TABLE items (id int PRIMARY KEY, amount numeric, note text)")
    for first_id in range(1, LOAD_COUNT * LOAD_ROW_COUNT, LOAD_ROW_COUNT):
        cluster.execute(
            f"INSERT INTO items SELECT n, {amount}, repeat(md5(n::text), 4)"
            f" FROM generate_series({first_id}, {first_id + LOAD_ROW_COUNT - 1}) n"
        )
    cursors = []
    for row_count in (20000, 40000, 60000, 80000):
        session = cluster.connect()
        session.execute(f"BEGIN; DECLARE c CURSOR FOR SELECT id, {columns}, note FROM items")
        cursors.append((session, [row[0] for row in session.execute(f"FETCH {row_count} FROM c")]))
    # This only changes the batches of the repetition, which also vary without it.
    cluster.execute("VACUUM items")
    cluster.stop(cluster.data_nodes[0])
    outcomes = []
    for session, ids in cursors:
        sqlstate = None
        try:
            while rows := session.execute("FETCH 1000 FROM c").fetchall():
                ids += [row[0] for row in rows]
        except psycopg.OperationalError as error:
            sqlstate = error.sqlstate
        outcomes.append((len(set(ids)), len(ids) - len(set(ids)), sqlstate))
    assert outcomes == [(LOAD_COUNT * LOAD_ROW_COUNT, 0, None)] * len(cursors)
