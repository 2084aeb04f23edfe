"""A statement on an inheritance parent skips a child that is dropped during its planning."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until


@pytest.mark.parametrize("access_method", ["heap", "mpp"])
def test_query_of_a_heap_parent_skips_a_dropped_child(connect, access_method):
    holder, reader, dropper = connect(), connect(), connect()
    holder.execute(f"""
        CREATE TABLE parent (a int) USING heap;
        CREATE TABLE child () INHERITS (parent) USING heap;
        CREATE TABLE grandchild () INHERITS (child) USING {access_method};
        CREATE TABLE dropped () INHERITS (parent) USING heap;
        INSERT INTO grandchild VALUES (1)""")
    query = "SELECT count(*) FROM parent"
    reader.execute(query)

    def wait_until_blocked(connection):
        blockers = f"SELECT pg_blocking_pids({connection.info.backend_pid})"
        wait_until(lambda: holder.execute(blockers).fetchone()[0])

    # The queue of this lock puts the drop between the reader's lists of two levels of children.
    lock = "LOCK pg_inherits IN ACCESS EXCLUSIVE MODE"
    with ThreadPoolExecutor(2) as executor:
        with holder.transaction():
            holder.execute(lock)
            result = executor.submit(reader.execute, query)
            wait_until_blocked(reader)
            drop = executor.submit(dropper.execute, f"BEGIN; {lock}; DROP TABLE dropped; COMMIT")
            wait_until_blocked(dropper)
        drop.result()
        assert result.result().fetchall() == [(1,)]
