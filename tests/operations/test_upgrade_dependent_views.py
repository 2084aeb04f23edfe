"""A view of release 0.3.0 whose definition depends on a setting loses its stored rows."""

import pytest
from test_upgrade import run_previous_mppctl, start_previous_release, upgraded

from harness import wait_until

__all__ = ["upgraded"]


@pytest.mark.previous_release
def test_view_releases_its_base_and_reads_its_table(upgraded):
    start_previous_release(upgraded, release="0.3.0")
    upgraded.execute("CREATE TABLE notes AS SELECT 'draft' AS kind")
    upgraded.execute("""CREATE MATERIALIZED VIEW kinds WITH (mpp.incremental) AS
        SELECT quote_ident(kind) FROM notes GROUP BY 1""")
    run_previous_mppctl(upgraded, "stop", release="0.3.0")
    upgraded.start()
    with upgraded.connect() as session:
        session.execute("SET quote_all_identifiers = on; SET mpp.force_view_rewrite = on")
        assert session.execute("TABLE kinds").fetchall() == [('"draft"',)]
    wait_until(lambda: upgraded.fetch_value("SELECT base_age IS NULL FROM mpp.incremental_views"))
