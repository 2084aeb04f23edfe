from harness.derived_storage import list_read_derived_tables
from harness.oracle import Oracle


class ViewOracle(Oracle):
    """Also compares forced incremental views with plain views of heap tables."""

    def __init__(self, oracle: Oracle) -> None:
        super().__init__(oracle.mpp, oracle.reference)
        self.mpp.execute("SET mpp.force_view_rewrite = on")

    def create_view(self, name: str, definition: str) -> None:
        statement = f"CREATE MATERIALIZED VIEW {name} WITH (mpp.incremental) AS {definition}"
        self.mpp.execute(statement.encode())
        self.reference.execute(f"CREATE VIEW {name} AS {definition}".encode())

    def check_query(self, query: str, expected_names: list[str]) -> None:
        """Asserts the same result, and that the plan reads exactly those derived tables."""
        self.assert_same_result(query)
        assert list_read_derived_tables(self.mpp, query) == expected_names, query
