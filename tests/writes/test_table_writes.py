"""Writes to distributed tables, compared with the same statements on heap tables."""

import random

import psycopg
import pytest

PLACEMENTS = {
    "hash": "WITH (mpp.distributed_by = 'id')",
    "replicated": "WITH (mpp.replicated)",
    "default": "",
}

# Each type with literals that exercise the edges of its representation.
TYPE_SAMPLES = {
    "boolean": ["t", "f"],
    "smallint": ["-32768", "32767"],
    "integer": ["-2147483648", "0"],
    "bigint": ["-9223372036854775808", "9223372036854775807"],
    "real": ["NaN", "-0", "1.1", "-Infinity"],
    "double precision": ["NaN", "-0", "1e-320"],
    "numeric": ["NaN", "-Infinity", "0.000", "1e40", "-1e-40", "12345678901234567890.123", "1e4"],
    "numeric(10, 2)": ["-99999999.99", "0", "0.01"],
    "numeric(3, -2)": ["12300"],
    "date": ["-infinity", "4713-01-01 BC", "2024-02-29"],
    "time": ["24:00", "00:00:00.000001"],
    "timetz": ["12:00+05:30"],
    "timestamp": ["infinity", "1999-12-31 23:59:59.999999"],
    "timestamptz": ["-infinity", "2024-03-10 02:30+00"],
    "interval": ["-1 year 2 days -3 seconds", "infinity"],
    "uuid": ["00000000-0000-0000-0000-000000000001", "ffffffff-0000-0000-0000-0000000000fe"],
    "text": ["", "größe", "x" * 100_000],
    "varchar(5)": ["ab "],
    "char(5)": ["ab"],
    '"char"': ["a", "\\377"],
    "name": ["identifier"],
    "oid": ["4294967295"],
    "bytea": ["\\x", "\\x00ff"],
    "money": ["-12.34"],
    "json": ['{"a":  1}'],
    "jsonb": ['{"a": [1, null]}'],
    "inet": ["10.0.0.1/8", "::1"],
    "macaddr": ["08:00:2b:01:02:03"],
    "bit varying": ["101"],
    "point": ["(1,2)"],
    "tid": ["(1,2)"],
    "tsvector": ["a:1 b:2"],
    "int4range": ["[1,5)", "empty"],
    "integer[]": ["{}", "{{1,NULL},{3,4}}"],
    "pg_lsn": ["16/B374D848"],
}


@pytest.fixture(params=PLACEMENTS.values(), ids=PLACEMENTS)
def placement(request):
    return request.param


@pytest.fixture
def accounts(oracle, placement):
    oracle.execute(
        "CREATE TABLE accounts (id int PRIMARY KEY, balance numeric(10, 2) NOT NULL DEFAULT 1.5"
        f" CHECK (balance >= 0), note text) {placement}"
    )
    oracle.execute("INSERT INTO accounts SELECT n, n, 'n' || n FROM generate_series(1, 40) n")
    return oracle


def assert_same_outcomes(oracle, statements, table="accounts"):
    for statement in statements:
        oracle.assert_same_outcome(statement)
        if oracle.reference.info.transaction_status != psycopg.pq.TransactionStatus.INERROR:
            oracle.assert_same_result(f"TABLE {table}")


def test_built_in_types_survive_insert_and_update(oracle):
    columns = ", ".join(f"c{index} {name}" for index, name in enumerate(TYPE_SAMPLES))
    oracle.execute(f"CREATE TABLE samples (id int, {columns})")
    for row in range(8):
        values = (f"'{v[row]}'" if row < len(v) else "NULL" for v in TYPE_SAMPLES.values())
        oracle.execute(f"INSERT INTO samples VALUES ({row}, {', '.join(values)})")
    statements = ["UPDATE samples SET id = -id RETURNING *", "VACUUM samples"]
    assert_same_outcomes(oracle, statements, "samples")


def test_random_numerics_keep_value_and_scale(oracle):
    generator = random.Random(1)
    oracle.execute("CREATE TABLE numbers (value numeric)")
    for digit_limit in [4, 17, 19, 36, 42]:
        values = []
        for _ in range(300):
            digit_count = generator.randint(1, digit_limit)
            digits = "".join(generator.choices("0001239", k=digit_count))
            exponent = generator.randint(-digit_count - 2, 2)
            values.append(f"({generator.choice('+-')}{digits}e{exponent})")
        oracle.execute(f"TRUNCATE numbers; INSERT INTO numbers VALUES {', '.join(values)}")
        oracle.assert_same_result("SELECT value, numeric_send(value) FROM numbers")


def test_constraints_and_returning(accounts):
    assert_same_outcomes(
        accounts,
        [
            "INSERT INTO accounts (id) VALUES (41) RETURNING *",
            "INSERT INTO accounts VALUES (42, 1), (7, 1)",
            "INSERT INTO accounts VALUES (42, 1), (42, 2)",
            "INSERT INTO accounts VALUES (NULL, 1)",
            "UPDATE accounts SET balance = balance - 2",
            "UPDATE accounts SET id = 8 WHERE id = 7",
            "UPDATE accounts SET id = id + 100 WHERE id % 3 = 0 RETURNING old.id, new.*",
            "DELETE FROM accounts WHERE id BETWEEN 10 AND 20 RETURNING *",
            "UPDATE accounts a SET note = 'x' FROM generate_series(1, 30) n WHERE a.id = n / 2",
            "DELETE FROM accounts a USING accounts b WHERE a.id = b.id + 100",
            "WITH gone AS (DELETE FROM accounts WHERE id < 5 RETURNING *)"
            " INSERT INTO accounts SELECT id + 200, balance FROM gone",
            "WITH unread AS (INSERT INTO accounts VALUES (5)) SELECT 1",
            "INSERT INTO accounts SELECT id + 1000, balance FROM accounts",
            "DELETE FROM accounts WHERE ctid IN (SELECT ctid FROM accounts WHERE id > 1020)",
        ],
    )


def test_duplicate_key_error_names_constraint_and_key(accounts):
    with pytest.raises(psycopg.errors.UniqueViolation) as error:
        accounts.mpp.execute("INSERT INTO accounts VALUES (7)")
    assert error.value.diag.constraint_name == "accounts_pkey"
    assert error.value.diag.message_detail == "Key (id)=(7) already exists."


def test_on_conflict(accounts):
    upsert = "ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + excluded.balance"
    bulk_insert = "INSERT INTO accounts SELECT {} FROM generate_series(1, 600) n"
    assert_same_outcomes(
        accounts,
        [
            "INSERT INTO accounts VALUES (1), (50), (50) ON CONFLICT DO NOTHING RETURNING id",
            f"INSERT INTO accounts VALUES (2, 5), (51, 5) {upsert} RETURNING *, xmax = 0",
            f"INSERT INTO accounts VALUES (3, 5), (3, 5) {upsert}",
            f"INSERT INTO accounts VALUES (52, 5), (52, 5) {upsert}",
            f"INSERT INTO accounts VALUES (4, 5), (5, 5) {upsert} WHERE accounts.id = 4",
            "INSERT INTO accounts VALUES (6) ON CONFLICT (id) DO UPDATE SET id = 7",
            f"{bulk_insert.format('n * 2, n')} {upsert}",
            f"{bulk_insert.format('n % 599 + 2000, n')} {upsert}",
            f"{bulk_insert.format('n % 599 + 1, n')} {upsert}",
            f"{bulk_insert.format('n % 400 * 5, n')} ON CONFLICT DO NOTHING",
            f"{bulk_insert.format('n * 7, n')} ON CONFLICT (id) DO UPDATE SET id = -accounts.id",
        ],
    )


def test_merge(accounts):
    merge = "MERGE INTO accounts USING (SELECT {} AS id FROM generate_series(1, 900) n) s"
    merge += " ON accounts.id = s.id "
    assert_same_outcomes(
        accounts,
        [
            merge.format("n + 20") + "WHEN MATCHED AND s.id % 2 = 0 THEN DELETE"
            " WHEN MATCHED THEN UPDATE SET note = 'merged' WHEN NOT MATCHED THEN INSERT VALUES"
            " (s.id) WHEN NOT MATCHED BY SOURCE AND accounts.id < 5 THEN DELETE"
            " RETURNING merge_action(), accounts.*",
            merge.format("n") + "WHEN MATCHED THEN UPDATE SET balance = balance + 1",
            merge.format("n / 2") + "WHEN MATCHED THEN UPDATE SET balance = 0",
        ],
    )


def test_savepoints(accounts):
    assert_same_outcomes(
        accounts,
        [
            "BEGIN",
            "UPDATE accounts SET balance = balance + 1",
            "SAVEPOINT first",
            "DELETE FROM accounts WHERE id < 10",
            "INSERT INTO accounts VALUES (1), (11)",
            "ROLLBACK TO first",
            "UPDATE accounts SET balance = balance + 1 WHERE id < 20",
            "SAVEPOINT second",
            "TRUNCATE accounts",
            "INSERT INTO accounts VALUES (1)",
            "TRUNCATE accounts",
            "ROLLBACK TO second",
            "COMMIT",
        ],
    )


def test_exception_block_cannot_hide_the_outer_statements_conflict(accounts):
    accounts.execute(
        "CREATE FUNCTION count_safely(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN"
        " PERFORM count(*) FROM accounts; INSERT INTO accounts VALUES (-n); PERFORM 1 / (n % 2);"
        " RETURN n; EXCEPTION WHEN OTHERS THEN RETURN n; END $$"
    )
    insert = "INSERT INTO accounts SELECT count_safely(n) FROM generate_series({}, 45) n"
    assert_same_outcomes(accounts, [insert.format(40), insert.format(41)])


def test_copy_is_atomic_across_several_buffers(connection, placement):
    connection.execute(f"CREATE TABLE events (id int PRIMARY KEY, name text) {placement}")
    lines = "".join(f"{n}\tevent {n}\n" for n in range(60_000))
    for last_line, error in [("3\tagain\n", "23505"), ("x\tbad\n", "22P02")]:
        with (
            pytest.raises(psycopg.Error) as raised,
            connection.cursor().copy("COPY events FROM STDIN") as copy,
        ):
            copy.write(lines + last_line)
        assert raised.value.sqlstate == error
    with connection.cursor().copy("COPY events FROM STDIN") as copy:
        copy.write(lines)
    with connection.cursor().copy("COPY events TO STDOUT") as copy:
        copied = b"".join(copy).decode()
    assert sorted(copied.splitlines()) == sorted(lines.splitlines())


def test_triggers_see_old_and_new_rows(accounts):
    accounts.execute(
        """
        CREATE TABLE audit (moment text, old_row text, new_row text);
        CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO audit VALUES (TG_NAME, OLD::text, NEW::text);
            NEW.note = upper(NEW.note);
            RETURN CASE WHEN TG_OP = 'DELETE' THEN OLD WHEN NEW.id <> 2 THEN NEW END;
        END $$;
        CREATE TRIGGER early BEFORE INSERT OR UPDATE OR DELETE ON accounts
            FOR EACH ROW EXECUTE FUNCTION record_change();
        CREATE TRIGGER late AFTER INSERT OR UPDATE OR DELETE ON accounts
            FOR EACH ROW EXECUTE FUNCTION record_change();
        CREATE CONSTRAINT TRIGGER deferred AFTER INSERT OR UPDATE ON accounts
            INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION record_change();
        """
    )
    assert_same_outcomes(
        accounts,
        [
            "BEGIN",
            "INSERT INTO accounts VALUES (50, 1, 'a'), (51, 2, 'b')",
            "UPDATE accounts SET id = id + 100 WHERE id IN (1, 3, 50)",
            "UPDATE accounts SET balance = 0 WHERE id < 6",
            "DELETE FROM accounts WHERE id > 39",
            "COMMIT",
        ],
    )
    assert len(accounts.assert_same_result("TABLE audit")) > 30


def test_foreign_keys(accounts):
    accounts.execute(
        "CREATE TABLE cards (id int PRIMARY KEY,"
        " account_id int REFERENCES accounts ON UPDATE CASCADE ON DELETE SET NULL);"
        "CREATE TABLE loans (account_id int); INSERT INTO loans VALUES (9), (99)"
    )
    assert_same_outcomes(
        accounts,
        [
            "INSERT INTO cards SELECT n, n % 5 + 1 FROM generate_series(1, 12) n",
            "INSERT INTO cards VALUES (20, 99)",
            "UPDATE cards SET account_id = 99 WHERE id = 1",
            "UPDATE accounts SET id = 99 WHERE id = 1",
            "DELETE FROM accounts WHERE id = 2",
            "INSERT INTO loans VALUES (2)",
            "ALTER TABLE loans ADD FOREIGN KEY (account_id) REFERENCES accounts",
            "DELETE FROM loans WHERE account_id = 2",
            "ALTER TABLE loans ADD FOREIGN KEY (account_id) REFERENCES accounts",
            "DELETE FROM accounts WHERE id = 9",
        ],
        "cards",
    )


def test_keys_of_other_types_and_with_nulls(oracle):
    oracle.execute(
        "CREATE TYPE mood AS ENUM ('low', 'high');"
        "CREATE TABLE moods (mood mood, amount numeric, code bytea, UNIQUE (mood, amount),"
        " UNIQUE NULLS NOT DISTINCT (mood, code))"
    )
    rows = [
        "'low', 1.0, 'a'",
        "'low', 1.00, 'b'",
        "'low', NULL, 'b'",
        "'low', NULL, NULL",
        "'low', 2, NULL",
        "'high', 1, 'a'",
        "'high', 2, 'a'",
    ]
    for row in rows:
        oracle.assert_same_outcome(f"INSERT INTO moods VALUES ({row})")
    assert len(oracle.assert_same_result("SELECT mood::text, amount, code FROM moods")) == 4


def test_returned_ctid_identifies_the_row(accounts):
    for statement in [
        "INSERT INTO accounts VALUES (50)",
        "UPDATE accounts SET id = 51 WHERE id = 50",
    ]:
        ctid, key = accounts.mpp.execute(f"{statement} RETURNING ctid, id").fetchone()
        query = f"SELECT id FROM accounts WHERE ctid = '{ctid}'"
        assert accounts.mpp.execute(query).fetchall() == [(key,)]


def test_volatile_function_sees_the_statements_earlier_changes(accounts):
    accounts.execute(
        "CREATE FUNCTION get_next_id() RETURNS int LANGUAGE plpgsql"
        " AS 'BEGIN RETURN max(id) + 1 FROM accounts; END'"
    )
    accounts.assert_same_result("UPDATE accounts SET id = get_next_id() RETURNING id")
    accounts.assert_same_result(
        "INSERT INTO accounts SELECT get_next_id() FROM generate_series(1, 70)"
        " ON CONFLICT DO NOTHING RETURNING id"
    )


def test_statements_by_key_within_a_transaction(accounts):
    add_one = "UPDATE accounts SET balance = balance + 1 WHERE"
    assert_same_outcomes(
        accounts,
        [
            "BEGIN",
            f"{add_one} id = 1; {add_one} 1 = id; {add_one} id = 1::bigint RETURNING *",
            f"{add_one} id = 4294967297; {add_one} id = NULL; {add_one} id = 99",
            f"{add_one} id = 2 AND note = 'other'",
            f"{add_one} id = 2; DELETE FROM accounts WHERE id = 2; {add_one} id = 2",
            f"INSERT INTO accounts VALUES (2); {add_one} id = 2; SAVEPOINT s; {add_one} id = 2",
            f"ROLLBACK TO s; {add_one} id = 2; ALTER TABLE accounts ADD extra int DEFAULT 5",
            f"WITH first AS ({add_one} id = 3) {add_one} id = 3 RETURNING *",
            "SELECT 1 FROM accounts WHERE id = 4 FOR KEY SHARE; DELETE FROM accounts WHERE id = 4",
            "SELECT 1 FROM accounts WHERE id = 4 FOR KEY SHARE",
            "COMMIT",
        ],
    )


def test_cursor_updates_its_current_row(accounts):
    assert_same_outcomes(
        accounts,
        [
            "BEGIN",
            "DECLARE position CURSOR FOR SELECT * FROM accounts ORDER BY id FOR UPDATE",
            "FETCH 2 FROM position",
            "UPDATE accounts SET note = 'current' WHERE CURRENT OF position",
            "FETCH position",
            "DELETE FROM accounts WHERE CURRENT OF position",
            "COMMIT",
        ],
    )


def test_repeated_updates_of_a_row_follow_savepoints(oracle):
    oracle.execute(
        """CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (0, 0), (1, 0);
        DO $$ BEGIN FOR i IN 1..150 LOOP BEGIN
            UPDATE t SET v = v + i WHERE id = i % 2;
            IF i % 10 = 0 THEN DELETE FROM t WHERE id = 1; END IF;
            IF i % 10 = 4 THEN INSERT INTO t VALUES (1, i) ON CONFLICT DO NOTHING; END IF;
            PERFORM 1 / (i % 7);
        EXCEPTION WHEN division_by_zero THEN END; END LOOP; END $$"""
    )
    oracle.assert_same_result("TABLE t")
