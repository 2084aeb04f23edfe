import re
from collections import Counter
from dataclasses import dataclass, field

import psycopg
from psycopg.rows import TupleRow

PLACEMENT_CLAUSE = re.compile(r"WITH\s*\(\s*mpp\.(?:[^')]|'[^']*')*\)", re.IGNORECASE)

TextRow = tuple[str | None, ...]


@dataclass
class Outcome:
    """What a client receives. Values are text, so that a numeric's scale is compared too."""

    sqlstate: str | None = None
    command_tag: str | None = None
    # The name, type OID and type modifier of each column.
    columns: list[tuple[bytes | None, int, int]] = field(default_factory=list)
    rows: list[TextRow] = field(default_factory=list)
    error: psycopg.Error | None = None


def capture_outcome(connection: psycopg.Connection[TupleRow], statement: str) -> Outcome:
    try:
        cursor = connection.execute(statement.encode())
    except psycopg.Error as error:
        if error.sqlstate is None:
            raise
        return Outcome(sqlstate=error.sqlstate, error=error)
    result = cursor.pgresult
    assert result is not None
    indexes = range(result.nfields)
    values = ([result.get_value(row, index) for index in indexes] for row in range(result.ntuples))
    return Outcome(
        command_tag=cursor.statusmessage,
        columns=[(result.fname(i), result.ftype(i), result.fmod(i)) for i in indexes],
        rows=[tuple(None if value is None else value.decode() for value in row) for row in values],
    )


class Oracle:
    """Runs each statement on distributed tables and on heap tables, and compares the outcomes."""

    def __init__(
        self, mpp: psycopg.Connection[TupleRow], reference: psycopg.Connection[TupleRow]
    ) -> None:
        self.mpp = mpp
        self.reference = reference

    def execute(self, statement: str) -> None:
        """Runs set-up statements on both sides. `WITH (mpp...)` is removed for the reference."""
        self.mpp.execute(statement.encode())
        self.reference.execute(PLACEMENT_CLAUSE.sub("", statement).encode())

    def assert_same_result(self, statement: str, is_ordered: bool = False) -> list[TextRow]:
        """Asserts that both sides succeed with equal columns, rows and tag; returns the rows."""
        expected = self.assert_same_outcome(statement, is_ordered)
        assert expected.error is None, f"{statement}\nfails on both sides: {expected.error}"
        return expected.rows

    def assert_same_error(self, statement: str) -> str:
        """Asserts that both sides fail with the same SQLSTATE, and returns it."""
        sqlstate = self.assert_same_outcome(statement).sqlstate
        assert sqlstate is not None, f"{statement}\nsucceeds on both sides"
        return sqlstate

    def assert_same_outcome(self, statement: str, is_ordered: bool = False) -> Outcome:
        """Asserts the same result or the same SQLSTATE, and returns the reference's outcome."""
        expected = capture_outcome(self.reference, PLACEMENT_CLAUSE.sub("", statement))
        actual = capture_outcome(self.mpp, statement)
        assert actual.sqlstate == expected.sqlstate, (
            f"{statement}\nactual error: {actual.error}\nexpected error: {expected.error}"
        )
        assert actual.columns == expected.columns, statement
        missing_rows = list((Counter(expected.rows) - Counter(actual.rows)).elements())
        extra_rows = list((Counter(actual.rows) - Counter(expected.rows)).elements())
        assert not missing_rows and not extra_rows, (
            f"{statement}\n{len(missing_rows)} missing rows: {missing_rows[:10]}"
            f"\n{len(extra_rows)} extra rows: {extra_rows[:10]}"
        )
        assert not is_ordered or actual.rows == expected.rows, f"{statement}\nthe order differs"
        assert actual.command_tag == expected.command_tag, statement
        return expected
