"""COPY from and to s3:// URLs."""

import collections
import gzip
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background
from harness.object_store import (
    ACCESS_KEY_ID,
    SECRET_ACCESS_KEY,
    create_server,
    get_store_environment,
)

# As CSV, it has three blocks of a download, and two parts of an upload.
LARGE_ROW_COUNT = 300_000


def create_tables(connection, row_count):
    connection.execute(
        f"""CREATE TABLE source AS SELECT id, md5(id::text) FROM generate_series(1, {row_count}) id;
        CREATE TABLE target (LIKE source)"""
    )


def check_and_empty_target(connection):
    query = "SELECT count(*), sum(hashtext(id || md5)) FROM {}"
    expected = connection.execute(query.format("source")).fetchone()
    assert connection.execute(query.format("target")).fetchone() == expected
    connection.execute("TRUNCATE target")


@pytest.mark.parametrize(
    ("suffix", "options"),
    [
        ("txt", "FORMAT text"),
        ("csv.gz", "FORMAT csv, HEADER"),
        ("jsonl.zst", "FORMAT jsonl"),
        ("bin", "FORMAT binary"),
        ("parquet", "FORMAT parquet"),
    ],
)
@pytest.mark.parametrize("row_count", [0, 30_000])
def test_round_trip(connection, object_store, prefix, suffix, options, row_count):
    create_tables(connection, row_count)
    connection.execute(f"COPY source TO '{prefix}/one.{suffix}' ({options})")
    connection.execute(f"COPY target FROM '{prefix}/one.{suffix}' ({options})")
    check_and_empty_target(connection)
    if suffix == "bin":
        return
    url = f"{prefix}/parts/{{node_index}}.{suffix}"
    connection.execute(f"COPY source TO '{url}' ({options}, ON_NODES)")
    assert len(object_store.list_objects(f"{prefix}/parts")) == 3
    connection.execute(f"COPY target FROM '{url}' ({options}, ON_NODES)")
    check_and_empty_target(connection)
    for choice in ("true", "false"):
        connection.execute(f"COPY target FROM '{prefix}/parts/*' ({options}, ON_NODES {choice})")
        check_and_empty_target(connection)
    with pytest.raises(psycopg.Error, match="already exists"):
        connection.execute(f"COPY source TO '{url}' ({options}, ON_NODES)")


def test_export_has_the_bytes_of_postgres(connection, object_store, prefix):
    create_tables(connection, 100)
    statement = "COPY (TABLE source ORDER BY id) TO {} (FORMAT csv, HEADER)"
    with connection.cursor().copy(statement.format("STDOUT")) as copy:
        expected = b"".join(copy)
    connection.execute(statement.format(f"'{prefix}/f'"))
    connection.execute(statement.format(f"'{prefix}/f.gz'"))
    assert object_store.read_object(f"{prefix}/f") == expected
    assert gzip.decompress(object_store.read_object(f"{prefix}/f.gz")) == expected


@pytest.mark.parametrize("node_option", ["", ", ON_NODES"])
def test_failed_export_publishes_nothing(connection, object_store, prefix, node_option):
    create_tables(connection, LARGE_ROW_COUNT)
    object_store.write_object(f"{prefix}/f", b"previous")
    name = "{node_index}" if node_option else "f"
    query = f"SELECT repeat(md5, 4), 1 / (id - {LARGE_ROW_COUNT}) FROM source"
    with pytest.raises(psycopg.errors.DivisionByZero):
        connection.execute(f"COPY ({query}) TO '{prefix}/{name}' (FORMAT csv{node_option})")
    connection.execute(f"COPY target TO '{prefix}/empty'")
    assert object_store.list_objects(prefix) == {f"{prefix}/f": 8, f"{prefix}/empty": 0}


def test_nodes_read_many_objects(connection, object_store, prefix):
    connection.execute("CREATE TABLE t (id int)")
    for number in range(20):
        object_store.write_object(f"{prefix}/{number}", b"id\n%d\n" % number)
    statement = f"COPY t FROM '{prefix}/*' (FORMAT csv, HEADER"
    connection.execute(f"{statement})")
    assert sorted(connection.execute("TABLE t")) == [(number,) for number in range(20)]
    object_store.write_object(f"{prefix}/7", b"id\n7\nx\n")
    with pytest.raises(psycopg.Error, match=f'(?s)line 3.*"{prefix}/7" on data node'):
        connection.execute(f"{statement})")
    connection.execute(f"{statement}, ON_ERROR ignore, REJECT_TABLE rejects)")
    assert connection.execute("SELECT file, line FROM rejects").fetchall() == [(f"{prefix}/7", 3)]
    object_store.write_object(f"{prefix}/7", b"other\n7\n")
    with pytest.raises(psycopg.Error, match="header .* differs"):
        connection.execute(f"{statement})")


def test_listing_has_several_pages(connection, object_store, prefix):
    connection.execute("CREATE TABLE t (id int)")
    with ThreadPoolExecutor(4) as executor:
        urls = [f"{prefix}/{number:04}" for number in range(1010)]
        list(executor.map(lambda url: object_store.write_object(url, url[-4:].encode()), urls))
    connection.execute(f"COPY t FROM '{prefix}/*09'")
    assert sorted(connection.execute("TABLE t")) == [(number,) for number in range(9, 1010, 100)]


@pytest.mark.parametrize("fault", ["throttle", "cut"])
def test_failed_requests_are_repeated(connection, prefix, store_proxy, use_store, fault):
    create_tables(connection, LARGE_ROW_COUNT)
    use_store(store_proxy.endpoint)
    request_counts = collections.Counter()

    def choose_fault(method, path):
        request_counts[method, path] += 1
        # The store does not accept the completion of an upload twice.
        is_repeatable = fault == "throttle" or method != "POST"
        return fault if is_repeatable and request_counts[method, path] in (1, 3) else None

    store_proxy.choose_fault = choose_fault
    for format_name in ("csv", "parquet"):
        connection.execute(f"COPY source TO '{prefix}/{format_name}/f' (FORMAT {format_name})")
        connection.execute(f"COPY target FROM '{prefix}/{format_name}/*' (FORMAT {format_name})")
        check_and_empty_target(connection)
    assert {method for method, _ in request_counts} == {"GET", "HEAD", "PUT", "POST"}


@pytest.mark.parametrize(
    ("method", "request_number", "new_content"),
    [("HEAD", 1, b"2\n"), ("GET", 2, b"2\n" * 5_000_000), ("GET", 2, b"2\n")],
    ids=["after_listing", "same_size", "shorter"],
)
@pytest.mark.parametrize("on_nodes", [False, True])
def test_object_that_changes_is_an_error(
    connection,
    object_store,
    prefix,
    store_proxy,
    use_store,
    method,
    request_number,
    new_content,
    on_nodes,
):
    connection.execute("CREATE TABLE t (id int)")
    object_store.write_object(f"{prefix}/f", b"1\n" * 5_000_000)
    use_store(store_proxy.endpoint)
    requests = []

    def replace_object(request_method, path):
        if request_method == method and path.endswith("/f"):
            requests.append(path)
            if len(requests) >= request_number:
                object_store.write_object(f"{prefix}/f", new_content)

    store_proxy.choose_fault = replace_object
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="has changed"):
        connection.execute(f"COPY t FROM '{prefix}/*' (ON_NODES {on_nodes})")
    assert connection.execute("SELECT count(*) FROM t").fetchone() == (0,)


@pytest.mark.parametrize(
    "statement",
    [
        "COPY source FROM '{}/*'",
        "COPY source TO '{}/f'",
        "COPY source FROM '{}/{{node_index}}' (ON_NODES)",
        "COPY source TO '{}/{{node_index}}' (ON_NODES)",
    ],
)
def test_wait_for_the_store_can_be_cancelled(connection, prefix, store_proxy, use_store, statement):
    create_tables(connection, 10)
    use_store(store_proxy.endpoint)
    has_request, may_continue = threading.Event(), threading.Event()

    def hold_request(method, path):
        has_request.set()
        may_continue.wait()
        return "deny"

    store_proxy.choose_fault = hold_request
    try:
        copy = run_in_background(connection.execute, statement.format(prefix))
        wait_until(has_request.is_set)
        connection.cancel_safe()
        with pytest.raises(psycopg.errors.QueryCanceled):
            copy.result(60)
    finally:
        may_continue.set()


def test_urls_are_never_local_paths(cluster, connection, prefix):
    create_tables(connection, 1)
    for url in [
        "s3:/lake/f",
        "S3://lake/f",
        " s3://lake/f",
        "s3a://lake/f",
        "git+ssh://host/f",
        "file:///tmp/f",
        "s3://",
        "s3:///f",
        "s3://lake//f",
        "s3://lake/../f",
        "s3://user:hidden@lake/f",
        "s3://lake/f?X-Amz-Signature=hidden",
    ]:
        for direction in ("FROM", "TO"):
            for suffix, options in [("", "FORMAT csv"), ("{node_index}", "ON_NODES")]:
                with pytest.raises(psycopg.Error, match="URL") as error:
                    connection.execute(f"COPY source {direction} '{url}{suffix}' ({options})")
                assert "hidden" not in str(error.value)
    assert "user:hidden" not in cluster.coordinator.read_log()
    for url in (f"{prefix}/absent", "s3://absent/f", "s3://absent/*"):
        with pytest.raises(psycopg.errors.UndefinedFile):
            connection.execute(f"COPY source FROM '{url}'")


def test_privileges_and_secrecy_of_keys(start_cluster, object_store, monkeypatch):
    for name, value in get_store_environment(object_store.endpoint).items():
        monkeypatch.setenv(name, value)
    cluster = start_cluster(2, {"log_statement": "all", "log_min_duration_statement": 0})
    url = f"{object_store.make_prefix()}/{{node_index}}"
    owner, analyst = cluster.connect(), cluster.connect()
    create_tables(owner, 10)
    owner.execute("CREATE ROLE analyst; GRANT ALL ON source, target TO analyst")
    owner.execute(f"COPY source TO '{url}' (ON_NODES)")
    server = create_server(owner, object_store.endpoint)
    analyst.execute("SET ROLE analyst")
    load = f"COPY target FROM '{url}' (ON_NODES"
    for statement in [
        f"{load})",
        f"COPY source TO '{url}x'",
        f"{load}, SERVER {server})",
        "CREATE SERVER own FOREIGN DATA WRAPPER mpp_s3",
        f"ALTER SERVER {server} OPTIONS (SET endpoint '{object_store.endpoint}')",
        f"ALTER USER MAPPING FOR PUBLIC SERVER {server} "
        f"OPTIONS (SET secret_access_key '{SECRET_ACCESS_KEY}')",
    ]:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            analyst.execute(statement)
    owner.execute(f"GRANT USAGE ON FOREIGN SERVER {server} TO analyst")
    assert analyst.execute(f"{load}, SERVER {server})").rowcount == 10
    owner.execute(f"COPY source TO '{url}.parquet' (FORMAT parquet, ON_NODES)")
    analyst.execute(f"SET mpp.object_store = {server}")
    pattern = url.replace("{node_index}", "*.parquet")
    assert analyst.execute(f"SELECT id FROM read_parquet('{pattern}')").rowcount == 10
    analyst.execute("RESET mpp.object_store")
    assert analyst.execute("SELECT umoptions FROM pg_user_mappings").fetchall() == [(None,)]
    owner.execute("GRANT pg_read_server_files TO analyst")
    assert analyst.execute(f"{load})").rowcount == 10
    with pytest.raises(psycopg.Error, match="belongs to a user mapping"):
        owner.execute(f"ALTER SERVER {server} OPTIONS (secret_access_key '{SECRET_ACCESS_KEY}')")
    owner.execute(
        f"""ALTER USER MAPPING FOR PUBLIC SERVER {server}
        OPTIONS (SET secret_access_key '{SECRET_ACCESS_KEY}x')"""
    )
    with pytest.raises(psycopg.errors.InsufficientPrivilege) as error:
        analyst.execute(f"{load}, SERVER {server})")
    texts = [str(error.value), str(owner.execute("TABLE mpp.query_history").fetchall())]
    texts += [node.read_log() for node in cluster.nodes]
    assert "CREATE USER MAPPING" in cluster.coordinator.read_log()
    assert not [text for text in texts if SECRET_ACCESS_KEY in text or ACCESS_KEY_ID in text]


def test_url_without_keys_is_refused(connection):
    create_tables(connection, 1)
    with pytest.raises(psycopg.Error, match="no keys"):
        connection.execute("COPY source TO 's3://lake/f'")
