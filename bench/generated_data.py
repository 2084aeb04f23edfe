"""Writes the rows of a workload that is defined by the views in its data.sql."""

from pathlib import Path

import duckdb

# A draw is a function of the seed, the row index and a stream number, so it is repeatable.
MACROS = """
CREATE MACRO get_row_count() AS {row_count}::bigint;
CREATE MACRO draw_integer(i, stream, count) AS
    (hash(i::bigint * 64 + stream + {seed}::bigint * 1000000000000) % count::ubigint)::bigint;
CREATE MACRO draw_item(i, stream, items) AS items[1 + draw_integer(i, stream, len(items))];
-- The first 1% of the values get 32% of the draws, and the first 0.01% get 10%.
CREATE MACRO draw_skewed(i, stream, count) AS
    floor(pow(draw_integer(i, stream, 1000000000) / 1e9, 4) * count)::bigint;
CREATE MACRO make_uuid(kind, i) AS md5(kind || i)::uuid;
"""


def write_csv_file(directory: Path, table: str, row_count: int, seed: int, path: Path) -> None:
    """Writes the view `table` of the workload in `directory` to `path`."""
    with duckdb.connect() as connection:
        connection.execute("SET enable_progress_bar = false")
        connection.execute(MACROS.format(row_count=row_count, seed=seed))
        connection.execute((directory / "data.sql").read_text())
        connection.table(table).write_csv(str(path), header=False)
