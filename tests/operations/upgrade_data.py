"""The data that the upgrade tests store with release 0.1.0, and the checks of it afterwards."""

from harness.shards import wait_for_balance

SETTINGS = {"mpp.segment_file_min_rows": 500}
DATABASES = ("postgres", "other = db")
SCRIPT = """
    CREATE TABLE parcels (gone int, id bigint PRIMARY KEY, carrier int, price numeric(9, 2));
    INSERT INTO parcels SELECT 0, id, id % 7, id / 100.0 FROM generate_series(1, 6000) id;
    ALTER TABLE parcels DROP gone, ADD note text DEFAULT 'none';
    DELETE FROM parcels WHERE id % 10 = 3;
    UPDATE parcels SET note = 'late' WHERE id % 500 = 1;
    CREATE TABLE scans AS SELECT id % 1000 AS parcel_id FROM generate_series(1, 3000) id;
    CREATE TABLE carriers {replicated} AS SELECT generate_series(0, 6) AS carrier;
    CREATE TABLE lanes (origin text, day int, PRIMARY KEY (origin, day)) PARTITION BY RANGE (day);
    CREATE TABLE early_lanes PARTITION OF lanes FOR VALUES FROM (0) TO (50);
    CREATE TABLE late_lanes PARTITION OF lanes DEFAULT;
    INSERT INTO lanes SELECT md5(day::text), day FROM generate_series(1, 99) day;
    CREATE MATERIALIZED VIEW totals AS SELECT carrier, sum(price) FROM parcels GROUP BY 1;
"""
CHANGES = """
    INSERT INTO parcels SELECT id, 1, 1 FROM generate_series(1, 7000, 3) id
        ON CONFLICT (id) DO UPDATE SET price = parcels.price + 1;
    INSERT INTO lanes SELECT md5(day::text), day FROM generate_series(1, 120) day
        ON CONFLICT DO NOTHING;
    DELETE FROM scans WHERE parcel_id % 4 = 0;
    UPDATE carriers SET carrier = 9 WHERE carrier = 2;
"""
QUERIES = [
    *(f"TABLE {name}" for name in ("parcels", "scans", "carriers", "lanes", "totals")),
    *(f"SELECT * FROM parcels WHERE id = {key}" for key in range(1, 6000, 500)),
    "SELECT id, note FROM parcels JOIN carriers USING (carrier) JOIN scans ON parcel_id = id",
]


def store_tables(cluster):
    cluster.execute(f'CREATE DATABASE "{DATABASES[1]}"')
    for database in DATABASES:
        with cluster.connect(dbname=database) as session:
            session.execute(SCRIPT.format(replicated="WITH (mpp.replicated)"))


def check_tables(cluster):
    """Compares the tables with heap tables, before and after further changes."""
    for database in DATABASES:
        session = cluster.connect(dbname=database)
        options = "-c search_path=reference -c default_table_access_method=heap"
        reference = cluster.connect(dbname=database, options=options)
        reference.execute("CREATE SCHEMA reference;" + SCRIPT.format(replicated=""))
        for _ in range(3):
            for query in QUERIES:
                assert sorted(session.execute(query)) == sorted(reference.execute(query)), query
            session.execute(CHANGES)
            reference.execute(CHANGES)
            wait_for_balance(cluster)
