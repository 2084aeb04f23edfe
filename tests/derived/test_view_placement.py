"""A view's size decides whether it is replicated."""

import pytest

from harness.derived_storage import check_no_orphans, get_storage_name

LIMIT = 100
REPORT = "SELECT store_id, count(*), sum(amount), max(amount) FROM sales GROUP BY 1"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    settings = {"mpp.view_replication_rows": LIMIT, "mpp.enable_view_maintenance": "off"}
    return start_module_cluster(settings=settings)


def is_replicated(connection, name="v"):
    query = "SELECT label FROM pg_seclabel WHERE objoid = %s::regclass AND objsubid = 0"
    return ("replicated",) in connection.execute(query, [get_storage_name(connection, name)])


def insert_stores(views, first_id, count):
    views.execute(f"INSERT INTO sales SELECT n + {first_id}, n FROM generate_series(1, {count}) n")


def check_view(views, should_be_replicated):
    views.check_query(REPORT, ["v"])
    assert is_replicated(views.mpp) == should_be_replicated


def advance_view(views, should_be_replicated):
    views.mpp.execute("SELECT mpp.advance_view('v')")
    check_view(views, should_be_replicated)


@pytest.fixture
def views(views):
    views.execute("CREATE TABLE sales (store_id integer, amount integer)")
    insert_stores(views, 0, LIMIT)
    views.create_view("v", REPORT)
    check_view(views, True)
    return views


def test_view_grows_and_shrinks(views):
    insert_stores(views, 1000, LIMIT)
    advance_view(views, True)
    insert_stores(views, 2000, 1)
    advance_view(views, False)
    views.execute("DELETE FROM sales WHERE store_id > 10")
    views.mpp.execute("SELECT mpp.advance_view('v')")
    advance_view(views, True)
    check_no_orphans(views.mpp)


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT mpp.advance_view('v')",
        "REFRESH MATERIALIZED VIEW v",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT mpp.fold_view('v'); COMMIT",
    ],
)
def test_large_load_distributes_the_view_by_its_keys(views, statement):
    insert_stores(views, 1000, 10 * LIMIT)
    views.mpp.execute(statement)
    check_view(views, False)
    query = "SELECT label FROM pg_seclabel WHERE objoid = %s::regclass AND objsubid = 1"
    ((label,),) = views.mpp.execute(query, [get_storage_name(views.mpp, "v")])
    assert "distributed_by" in label


def test_older_snapshot_and_rollback_of_a_move(views, connect):
    reader = connect()
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET mpp.force_view_rewrite = on")
    expected = sorted(reader.execute(REPORT))
    insert_stores(views, 1000, 10 * LIMIT)
    views.mpp.execute("BEGIN; SELECT mpp.advance_view('v'); ROLLBACK")
    check_view(views, True)
    advance_view(views, False)
    assert sorted(reader.execute(REPORT)) == expected


def test_declared_distribution_is_kept(views):
    views.mpp.execute(f"""CREATE MATERIALIZED VIEW declared
                          WITH (mpp.incremental, mpp.distributed_by = 'store_id') AS {REPORT}""")
    assert not is_replicated(views.mpp, "declared")
