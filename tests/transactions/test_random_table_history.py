"""After random DDL, past reads, change scans and clones have a snapshot's rows, or are refused."""

import random
from collections import Counter

import pytest
from psycopg import errors

STEP_COUNT = 40
MONTHS = range(3)
COLUMNS = "month int, debit int, credit int"
CREATE_PARENT = f"CREATE TABLE ledger ({COLUMNS}) PARTITION BY LIST (month)"
ROW = "month, debit, credit"
# The manual's recipe for a consumer. The debit is unique.
CONSUME = """
    BEGIN ISOLATION LEVEL REPEATABLE READ;
    DELETE FROM ledger_copy USING mpp.get_changes(NULL::ledger, 'copied')
    WHERE change_type = 'delete' AND debit = (data).debit;
    INSERT INTO ledger_copy SELECT (data).month, (data).debit, (data).credit
    FROM mpp.get_changes(NULL::ledger, 'copied') WHERE change_type = 'insert';
    SELECT mpp.drop_snapshot('copied');
    SELECT mpp.create_snapshot('copied');
    COMMIT"""
RELOAD = f"""
    BEGIN ISOLATION LEVEL REPEATABLE READ;
    DELETE FROM ledger_copy; INSERT INTO ledger_copy SELECT {ROW} FROM ledger;
    SELECT mpp.drop_snapshot('copied'), mpp.create_snapshot('copied');
    COMMIT"""


def format_creation(month, step):
    debit = step * 10 + month
    return f"""CREATE TABLE month_{month} PARTITION OF ledger FOR VALUES IN ({month});
               INSERT INTO month_{month} VALUES ({month}, {debit}, {-debit})"""


def draw_statement(generator, step):
    """Each statement keeps the names and the partitions of ledger, whatever tables they denote."""
    month = generator.choice(MONTHS)
    table = f"month_{month}"
    detach = f"ALTER TABLE ledger DETACH PARTITION {table}"
    attach = f"ALTER TABLE ledger ATTACH PARTITION {table} FOR VALUES IN ({month})"
    writes = [
        f"INSERT INTO ledger (month, debit, credit) VALUES ({month}, {step * 10}, {-step * 10})",
        f"UPDATE {table} SET credit = credit - {step} WHERE debit % 20 < 10",
        f"DELETE FROM ledger WHERE debit = (SELECT min(debit) FROM {table})",
        f"{detach}; {attach}",
    ]
    changes = [
        f"{detach}; ALTER TABLE {table} DROP credit, ADD credit int DEFAULT {step}; {attach}",
        f"""{detach}; ALTER TABLE {table} RENAME debit TO other;
            ALTER TABLE {table} RENAME credit TO debit; ALTER TABLE {table} RENAME other TO credit;
            UPDATE {table} SET debit = credit, credit = debit; {attach}""",
        f"TRUNCATE {table}",
        f"VACUUM FULL {table}",
        f"DROP TABLE {table}; {format_creation(month, step)}",
        f"DROP TABLE ledger; {CREATE_PARENT};" + ";".join(format_creation(m, step) for m in MONTHS),
        f"ALTER TABLE ledger RENAME TO old_ledger; {CREATE_PARENT};"
        + "".join(
            f"""ALTER TABLE old_ledger DETACH PARTITION month_{m};
                ALTER TABLE ledger ATTACH PARTITION month_{m} FOR VALUES IN ({m});"""
            for m in MONTHS
        )
        + "DROP TABLE old_ledger",
    ]
    return generator.choice(writes if generator.random() < 0.75 else changes)


def read_rows(session, source):
    return Counter(session.execute(f"SELECT {ROW} FROM {source}"))


def read_past(session, name, _current_rows):
    session.execute(f"SET LOCAL mpp.read_as_of = '{name}'")
    return read_rows(session, "ledger")


def revert_changes(session, name, current_rows):
    source = f"(SELECT sign, (data).* FROM mpp.get_changes(NULL::ledger, '{name}')) c WHERE sign ="
    rows = current_rows + read_rows(session, f"{source} -1")
    rows.subtract(read_rows(session, f"{source} 1"))
    return rows


def count_cloned_rows(session, name):
    """Returns the count of each month. A clone can have replaced columns, and so other values."""
    counts = Counter()
    for month in MONTHS:
        session.execute(f"SELECT mpp.clone_table('month_{month}', 'restored', '{name}')")
        counts.update(value for (value,) in session.execute("SELECT month FROM restored"))
        session.execute("DROP TABLE restored")
    return counts


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2)


@pytest.mark.parametrize("seed", range(3))
def test_history_is_exact_or_refused(connection, seed):
    generator = random.Random(seed)
    connection.execute(f"{CREATE_PARENT}; CREATE TABLE ledger_copy ({COLUMNS})")
    for month in MONTHS:
        connection.execute(format_creation(month, 0))
    connection.execute("SELECT mpp.create_snapshot('copied')")
    connection.execute(RELOAD)
    rows_by_snapshot, outcomes = {}, Counter()
    for step in range(1, STEP_COUNT):
        if step % 3 == 1:
            connection.execute(f"SELECT mpp.create_snapshot('{step}')")
            rows_by_snapshot[str(step)] = read_rows(connection, "ledger")
        statement = draw_statement(generator, step)
        connection.execute(statement)
        connection.execute(f"SET mpp.enable_query_pushdown = {generator.random() < 0.7}")
        current_rows = read_rows(connection, "ledger")
        name = generator.choice(list(rows_by_snapshot)[-3:])
        expected = rows_by_snapshot[name]
        for read in (read_past, revert_changes):
            try:
                with connection.transaction():
                    assert read(connection, name, current_rows) == expected, (step, statement)
                outcomes[read, "exact"] += 1
            except errors.ObjectNotInPrerequisiteState:
                outcomes[read, "refused"] += 1
        assert count_cloned_rows(connection, name) == Counter(row[0] for row in expected.elements())
        try:
            connection.execute(CONSUME)
        except errors.ObjectNotInPrerequisiteState:
            connection.execute(f"ROLLBACK; {RELOAD}")
        assert read_rows(connection, "ledger_copy") == current_rows, (step, statement)
    connection.execute("SELECT mpp.drop_snapshot(name) FROM mpp.snapshots")
    assert len(outcomes) == 4
