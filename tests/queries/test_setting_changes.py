"""A statement that changes a setting between two rows follows the new value, or fails."""

import psycopg
import pytest

BUDGET = "current_setting('app.budget')::int"
SPEND = f"set_config('app.budget', ({BUDGET} - 1)::text, false)::int"


@pytest.fixture
def orders(oracle):
    """The rows differ only in `id`, so no result depends on their order."""
    oracle.execute(
        f"""
        CREATE TABLE orders (id int PRIMARY KEY, cost int);
        INSERT INTO orders SELECT generate_series(1, 6000), 0;
        CREATE TABLE payments (cost int);
        ANALYZE orders;
        CREATE FUNCTION "Spend"() RETURNS int LANGUAGE sql RETURN {SPEND};
        CREATE FUNCTION spend_indirectly() RETURNS int LANGUAGE plpgsql
            AS 'BEGIN RETURN "Spend"(); END';
        CREATE FUNCTION spend_all() RETURNS int LANGUAGE plpgsql
            AS 'BEGIN /* all */ SET app.budget = 0; RETURN 0; END';
        CREATE FUNCTION spend_dynamically() RETURNS int LANGUAGE plpgsql
            AS $$BEGIN EXECUTE 'SELECT "Spend"()'; RETURN 0; END$$;
        CREATE FUNCTION spend_all_dynamically() RETURNS int LANGUAGE plpgsql
            AS $$BEGIN EXECUTE '/* all */ SET app.budget=0'; RETURN 0; END$$;
        CREATE FUNCTION spend_for_row() RETURNS trigger LANGUAGE plpgsql
            AS $$BEGIN EXECUTE 'SET app.budget = ' || {BUDGET} - 1; RETURN NEW; END$$;
        CREATE FUNCTION get_budget() RETURNS int STABLE LANGUAGE plpgsql
            AS $$BEGIN RETURN {BUDGET}; END$$;
        CREATE FUNCTION list_affordable() RETURNS SETOF orders STABLE LANGUAGE sql
            AS $$SELECT * FROM orders WHERE cost < {BUDGET}$$;
        CREATE TRIGGER spend BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION spend_for_row()
        """
    )
    return oracle


def test_expression_follows_a_setting_that_its_statement_changes(orders):
    condition = f"WHERE cost < {BUDGET}"
    for statement in [
        f"SELECT {SPEND} FROM orders {condition}",
        f"SELECT {SPEND} FROM orders {condition} LIMIT 50",
        f"SELECT {SPEND} FROM orders WHERE cost < get_budget()",
        f"SELECT {SPEND} FROM list_affordable()",
        f"SELECT {SPEND}, rest FROM (SELECT {BUDGET} - cost AS rest FROM orders LIMIT 20) o",
        f"SELECT {SPEND}, (SELECT count(*) FROM orders {condition}) FROM orders LIMIT 20",
        f"""SELECT {SPEND}, (SELECT count(*) + o.cost FROM orders {condition})
            FROM orders o LIMIT 20""",
        f"SELECT spend_indirectly() FROM orders {condition}",
        f"SELECT spend_dynamically() FROM orders {condition}",
        f"SELECT spend_all_dynamically() FROM orders {condition}",
        f"UPDATE orders SET cost = spend_all() {condition}",
        f"UPDATE orders SET cost = {SPEND} {condition} AND id NOT IN (TABLE payments)",
        f"UPDATE orders SET cost = 1 {condition} RETURNING {SPEND}",
        f"DELETE FROM orders {condition} RETURNING {SPEND}",
        f"SELECT {SPEND} FROM (SELECT FROM orders {condition} FOR UPDATE) o",
        # An index scan computes its key once.
        f"UPDATE orders SET cost = {SPEND} WHERE id IN ({BUDGET}, {BUDGET} + 5)",
    ]:
        orders.execute("BEGIN; SET app.budget = 10")
        orders.assert_same_result(statement)
        orders.execute("ROLLBACK")


def assert_statement_is_refused(orders, statement):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=r'setting "app\.budget" changed'):
        orders.mpp.execute(statement)
    orders.assert_same_result("SELECT count(*), sum(cost), (TABLE payments) FROM orders")


@pytest.mark.parametrize(
    "source", [f"cost FROM orders WHERE cost < {BUDGET}", f"{BUDGET} FROM orders WHERE id < 9"]
)
def test_insert_follows_a_setting_that_a_trigger_changes(orders, source):
    orders.execute("SET app.budget = 10")
    assert_statement_is_refused(orders, f"INSERT INTO payments SELECT {source} RETURNING cost")


def test_condition_follows_a_setting_that_a_trigger_changes(orders):
    orders.execute(
        """CREATE TRIGGER spend BEFORE UPDATE ON orders
               FOR EACH ROW EXECUTE FUNCTION spend_for_row();
           SET app.budget = 10"""
    )
    for statement in [
        f"UPDATE orders SET cost = 1 WHERE cost < {BUDGET}",
        f"UPDATE orders SET cost = {BUDGET} WHERE id < 9 RETURNING cost",
        "UPDATE orders SET cost = 1 WHERE cost < get_budget()",
        f"UPDATE orders SET cost = length(pg_sleep(0)::text) WHERE cost < {BUDGET}",
        # Only one row matches the first value.
        f"UPDATE orders SET cost = 1 WHERE id + {BUDGET} = 11",
        f"UPDATE orders o SET cost = 1 FROM orders p WHERE p.id = o.id AND o.cost < {BUDGET}",
        f"""INSERT INTO orders VALUES (1, {BUDGET}), (2, {BUDGET}), (3, {BUDGET})
            ON CONFLICT (id) DO UPDATE SET cost = excluded.cost""",
    ]:
        assert_statement_is_refused(orders, statement)


def test_trigger_may_change_a_setting_that_later_rows_do_not_read(orders):
    orders.execute(
        """CREATE TRIGGER spend BEFORE UPDATE ON orders
               FOR EACH ROW EXECUTE FUNCTION spend_for_row();
           CREATE FUNCTION get_limit() RETURNS int STABLE LANGUAGE plpgsql
               AS $$BEGIN RETURN (SELECT count(*) + 5 FROM payments); END$$"""
    )
    for statement in [
        "UPDATE orders SET cost = 1 WHERE id < 9 AND to_timestamp(cost)::date < current_date",
        "UPDATE orders SET cost = get_limit() WHERE id < 9 AND cost < get_limit()",
        f"UPDATE orders SET cost = {BUDGET} WHERE id = 1 AND cost < {BUDGET}",
        f"UPDATE orders SET cost = (SELECT {BUDGET}) WHERE id < 9",
        f"UPDATE orders SET cost = 1 WHERE id < {BUDGET}",
        f"INSERT INTO payments SELECT {BUDGET} FROM orders WHERE id + 0 = 1",
        f"INSERT INTO payments SELECT cost FROM orders WHERE cost + id < {BUDGET} ORDER BY cost",
    ]:
        orders.execute("BEGIN; SET app.budget = 10")
        orders.assert_same_result(f"{statement} RETURNING cost")
        orders.execute("ROLLBACK")


@pytest.mark.parametrize(
    "command",
    [
        "UPDATE payments SET cost = 0",
        "EXECUTE 'UPDATE payments' || ' SET cost = 0'",
        "PERFORM set_config('app.is_dirty', 'on', true)",
        "SET LOCAL lock_timeout = '5s'",
    ],
)
def test_other_volatile_function_leaves_the_condition_on_the_nodes(orders, command):
    orders.execute(
        f"""CREATE FUNCTION run_command() RETURNS void LANGUAGE plpgsql AS $$BEGIN {command}; END$$;
            SET app.budget = 10"""
    )
    condition = f"cost < {BUDGET} + get_budget() AND to_timestamp(cost) < now() - interval '1 day'"
    plan = orders.mpp.execute(f"EXPLAIN SELECT run_command() FROM orders WHERE {condition}")
    assert "MppQuery" in str(plan.fetchall())


@pytest.mark.parametrize("name", ["search_path", "role", "timezone"])
def test_current_date_reads_only_the_time_zone(orders, name):
    plan = orders.mpp.execute(
        f"""EXPLAIN SELECT set_config('{name}', '', true) FROM orders
            WHERE date '2020-01-01' + cost < current_date"""
    )
    assert ("MppQuery" in str(plan.fetchall())) == (name != "timezone")


def test_xml_expression_follows_a_changed_setting(orders):
    orders.assert_same_result(
        """SELECT set_config('xmlbinary', 'hex', true) FROM orders
           WHERE cost * 0
               + strpos(xmlelement(name a, 'abc'::bytea, current_date)::text, 'YWJj') > 0"""
    )


@pytest.mark.parametrize(
    "expression",
    [
        "cost::affordable",
        "cost::approved",
        "cast_cost(cost)",
        "return_cost(cost)",
        "pass_cost(cost)",
        "(concat('{', cost, '}')::affordable[])[1]",
        "(concat('(', cost, ')')::purchase).cost",
        "(jsonb_populate_record(NULL::purchase, jsonb_build_object('cost', cost))).cost",
        "JSON_VALUE(to_jsonb(cost), '$' RETURNING affordable ERROR ON ERROR)",
        "read_record_cost(to_jsonb(orders))",
        "read_table_cost(to_jsonb(orders))",
    ],
)
@pytest.mark.parametrize("is_cursor", [False, True])
def test_domain_constraint_follows_a_changed_setting(orders, expression, is_cursor):
    orders.execute(
        f"""CREATE DOMAIN affordable AS int CHECK (VALUE < {BUDGET});
            CREATE DOMAIN approved AS int CHECK (VALUE < get_budget());
            CREATE TYPE purchase AS (cost affordable);
            CREATE FUNCTION accept_cost(affordable) RETURNS int IMMUTABLE RETURN $1;
            CREATE FUNCTION pass_cost(int) RETURNS int STABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN accept_cost($1); END';
            CREATE FUNCTION cast_cost(int) RETURNS int STABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN $1::affordable; END';
            CREATE FUNCTION read_record_cost(jsonb) RETURNS int STABLE
                RETURN (SELECT cost + 0 FROM jsonb_to_record($1) AS fields (cost affordable));
            CREATE FUNCTION read_table_cost(jsonb) RETURNS int STABLE RETURN (
                SELECT cost + 0 FROM JSON_TABLE($1, '$' COLUMNS (cost affordable ERROR ON ERROR)));
            CREATE FUNCTION return_cost(int) RETURNS affordable STABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN $1; END';
            SET app.budget = 10"""
    )
    source = f"FROM orders WHERE {expression} = 0"
    statement = f"SELECT {SPEND} {source}"
    if is_cursor:
        orders.execute(f"BEGIN; DECLARE report CURSOR FOR SELECT cost {source}; FETCH report")
        orders.execute("SET app.budget = 0")
        statement = "FETCH report"
    with pytest.raises(psycopg.Error) as error:
        orders.mpp.execute(statement if is_cursor else f"{statement} LIMIT 20")
    assert error.value.sqlstate == ("55000" if is_cursor else "23514")


def test_record_validation_follows_a_changed_setting(orders):
    orders.execute(
        f"""CREATE DOMAIN affordable AS int CHECK (VALUE < {BUDGET});
            CREATE TYPE purchase AS (cost affordable);
            SET app.budget = 10"""
    )
    rows = orders.assert_same_result(
        f"""SELECT {SPEND} FROM orders
            WHERE jsonb_populate_record_valid(NULL::purchase, to_jsonb(orders)) LIMIT 20"""
    )
    assert len(rows) == 10
