import psycopg
from psycopg.rows import TupleRow

from harness.cluster import Cluster


def block_event_inserts(cluster: Cluster) -> psycopg.Connection[TupleRow]:
    """Makes even a subscription's inserts into `events` wait until the returned session ends."""
    cluster.execute("""
        CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NEW; END $$;
        CREATE TRIGGER wait_for_lock BEFORE INSERT ON events
            FOR EACH ROW EXECUTE FUNCTION wait_for_lock();
        ALTER TABLE events ENABLE ALWAYS TRIGGER wait_for_lock""")
    lock_holder = cluster.connect()
    lock_holder.execute("SELECT pg_advisory_lock(1)")
    return lock_holder
