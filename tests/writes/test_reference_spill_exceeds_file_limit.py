"""The foreign key values that a write keeps do not count toward temp_file_limit."""


def test_write_succeeds_within_temp_file_limit(connection):
    # The values exceed the 16 MB that a write keeps in memory.
    connection.execute("""
        CREATE TABLE parent (name text PRIMARY KEY);
        INSERT INTO parent SELECT repeat(md5(n::text), 10) FROM generate_series(1, 100000) n;
        CREATE TABLE child (name text REFERENCES parent);
        ANALYZE parent;
        SET temp_file_limit = '1MB'""")
    assert connection.execute("INSERT INTO child TABLE parent").rowcount == 100000
