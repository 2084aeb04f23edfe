"""Inspects the storage tables of copies and incremental views, as a superuser."""

import psycopg
from psycopg.rows import TupleRow

from harness.explain import explain, iterate_nodes
from harness.waiting import wait_until

Connection = psycopg.Connection[TupleRow]


def get_storage_name(connection: Connection, name: str) -> str:
    query = "SELECT storage_oid::regclass::text FROM mpp.derived_table_states WHERE object_oid = "
    ((storage_name,),) = connection.execute(query + "%s::regclass", [name])
    return str(storage_name)


def is_valid(connection: Connection, name: str) -> bool:
    query = "SELECT state FROM mpp.incremental_views WHERE name = %s::regclass"
    ((state,),) = connection.execute(query, [name])
    return bool(state == "valid")


def check_stored_rows(connection: Connection, name: str, expected_query: str) -> None:
    """Advances or rebuilds the copy, and compares its stored rows with the query's."""
    connection.execute("SELECT mpp.advance_view(%s::regclass)", [name])
    stored_rows, expected_rows = (
        sorted(connection.execute(f"SELECT r::text FROM ({query}) AS r".encode()))
        for query in (f"TABLE {get_storage_name(connection, name)}", expected_query)
    )
    assert stored_rows == expected_rows


def check_no_orphans(connection: Connection) -> None:
    """Checks that each state row has its object and its storage table, and the reverse.

    A worker drops the storage tables that builds have replaced, so this waits for that.
    """
    query = """SELECT object_oid, storage.oid FROM mpp.derived_table_states
           FULL JOIN (SELECT oid FROM pg_class WHERE relnamespace = 'pg_mpp_derived'::regnamespace)
               AS storage ON storage.oid = storage_oid
           LEFT JOIN pg_class AS object ON object.oid = object_oid
           WHERE storage.oid IS NULL OR object.oid IS NULL"""
    wait_until(lambda: not connection.execute(query).fetchall())


def wait_for_older_transactions(connection: Connection) -> None:
    """Lets the change log cover a new base: a worker's older transaction might be a writer."""
    ((xid,),) = connection.execute("SELECT pg_current_xact_id()::text")
    query = "SELECT WHERE pg_snapshot_xmin(pg_current_snapshot()) > %s::xid8"
    wait_until(lambda: connection.execute(query, [xid]).rowcount == 1)


def list_read_derived_tables(connection: Connection, query: str) -> list[str]:
    """Returns the names of the copies and views in the plan of `query`."""
    nodes = iterate_nodes(explain(connection, query))
    return [n for node in nodes for n in node.get("Derived Tables", "").split(", ") if n]
