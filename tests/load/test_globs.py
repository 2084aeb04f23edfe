"""A glob selects the same files in a directory and in an object store."""

import bz2
import gzip
import struct

import psycopg
import pyarrow as pa
import pytest

NAMES = [
    "a.csv",
    "2026/b.csv",
    "2025/12/c.csv",
    "2025/12/31/d.csv",
    "2025/12/e.txt",
    "job.csv/f.csv",
    "2025/.hidden/g.csv",
    "2025/.h.csv",
    "odd name [1]/i+%20.csv",
]


@pytest.fixture(params=["directory", "store"])
def write_files(request, connection):
    """write_files(names) gives each file one line with its name, and returns their root."""
    connection.execute("CREATE TABLE t (name text)")
    is_local = request.param == "directory"
    root = request.getfixturevalue("directory" if is_local else "prefix")

    def write_files(names):
        for name in names:
            if is_local:
                (root / name).parent.mkdir(parents=True, exist_ok=True)
                (root / name).write_text(f"{name}\n")
            else:
                store = request.getfixturevalue("object_store")
                store.write_object(f"{root}/{name}", f"{name}\n".encode())
        return root

    return write_files


def load_names(connection, pattern):
    connection.execute(f"COPY t FROM '{pattern}'")
    return sorted(row[0] for row in connection.execute("DELETE FROM t RETURNING name"))


def test_double_asterisk_matches_any_depth(connection, write_files):
    root = write_files(NAMES)
    for pattern, expected_letters in [
        ("**/*.csv", "abcdfi"),
        ("**.csv", "abcdfi"),
        ("***/*.csv", "abcdfi"),
        ("**/**/*.csv", "abcdfi"),
        ("**", "abcdefi"),
        ("**/*", "abcdefi"),
        ("2025/**", "cde"),
        ("202**.csv", "bcd"),
        ("20**/*.csv", "bcd"),
        ("**/12/**/*.csv", "cd"),
        ("*/**/[b-d].csv", "bcd"),
        ("**/a.csv", "a"),
        ("**/.*.csv", "."),
        ("*/*.csv", "bfi"),
        ("202[56]/?.csv", "b"),
        (r"odd name \[1]/*", "i"),
        ("odd name [1]/i+%20.csv", "i"),
    ]:
        names = load_names(connection, f"{root}/{pattern}")
        letters = sorted(name.rpartition("/")[2][0] for name in names)
        assert "".join(letters) == expected_letters, pattern
    for pattern, message in [("**/*.json", "no file matches"), ("*.csv", "not a regular file")]:
        with pytest.raises(psycopg.Error, match=message):
            load_names(connection, f"{root}/{pattern}")


@pytest.mark.parametrize(
    ("marker", "format_name"),
    [
        ("_delta_log/00000000000000000000.json", "Delta"),
        ("metadata/00001-a.metadata.json", "Iceberg"),
        (".hoodie/hoodie.properties", "Hudi"),
    ],
)
def test_glob_over_a_table_format_is_refused(connection, write_files, marker, format_name):
    plain_names = ["plain/a.csv", "plain/metadata/b.csv"]
    root = write_files([f"sales/{marker}", "sales/data/day=1/a.csv", *plain_names])
    for pattern in ("**/*.csv", "sales/data/*/*.csv", "sales/data/day=1/*.csv"):
        with pytest.raises(psycopg.errors.FeatureNotSupported, match=f"{format_name} table"):
            load_names(connection, f"{root}/{pattern}")
    assert load_names(connection, f"{root}/plain/**") == plain_names
    assert len(load_names(connection, f"{root}/sales/data/day=1/a.csv")) == 1


def test_glob_over_uncommitted_output_is_refused(connection, write_files):
    root = write_files(["a.csv", "_temporary/0/a.csv"])
    with pytest.raises(psycopg.Error, match="uncommitted output"):
        load_names(connection, f"{root}/**/*.csv")


def test_double_asterisk_visits_a_linked_directory_once(connection, directory):
    connection.execute("CREATE TABLE t (name text)")
    for name in ("lake/2026", "elsewhere"):
        (directory / name).mkdir(parents=True)
        (directory / name / "a.csv").write_text(f"{name}\n")
    for name, target in [("0", "2026"), ("2026/up", ".."), ("other", "../elsewhere")]:
        (directory / "lake" / name).symlink_to(target)
    assert load_names(connection, f"{directory}/lake/**/*.csv") == ["elsewhere", "lake/2026"]
    (directory / "elsewhere").chmod(0)
    try:
        with pytest.raises(psycopg.Error, match="Permission denied"):
            load_names(connection, f"{directory}/lake/**/*.csv")
    finally:
        (directory / "elsewhere").chmod(0o755)


def test_suffix_names_the_compression(connection, directory):
    connection.execute("CREATE TABLE t (name text)")
    (directory / "a.gzip").write_bytes(gzip.compress(b"a\n"))
    (directory / "b.zstd").write_bytes(pa.compress(b"b\n", "zstd", asbytes=True))
    (directory / "c.bz2").write_bytes(bz2.compress(b"c\n") + bz2.compress(b"d\n"))
    assert load_names(connection, directory / "*") == ["a", "b", "c", "d"]
    with pytest.raises(psycopg.Error, match=r"cannot decompress \.xz"):
        load_names(connection, directory / "e.xz")
    with pytest.raises(psycopg.Error, match="cannot write bzip2"):
        connection.execute(f"COPY t TO '{directory}/f.bz2'")
    # A frame with a window of 2 GB, and one raw block.
    frame = struct.pack("<IBB", 0xFD2FB528, 0, 21 << 3) + b"\x11\0\0g\n"
    (directory / "g.zst").write_bytes(frame)
    with pytest.raises(psycopg.Error, match="--long=31"):
        load_names(connection, directory / "g.zst")


@pytest.mark.parametrize("chunk_size", ["16B", "256kB"])
def test_concatenated_json_lines_have_byte_order_marks(connection, directory, chunk_size):
    connection.execute(f"CREATE TABLE t (id int); SET mpp.copy_chunk_size = '{chunk_size}'")
    lines = [f'\ufeff{{"id": {number}}}\n\ufeff\n' for number in range(9)]
    (directory / "f").write_text("".join(lines))
    assert connection.execute(f"COPY t FROM '{directory}/f' (FORMAT jsonl)").rowcount == 9
