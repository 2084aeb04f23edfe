"""An export with ON_NODES leaves the access rights that PostgreSQL's COPY TO leaves."""

import os
import struct

import pytest

ACCESS_ACL = "system.posix_acl_access"
DEFAULT_ACL = "system.posix_acl_default"


def encode_acl(user_id):
    """Everyone may write, but `user_id` may only read."""
    entries = [(1, 7, -1), (2, 4, user_id), (4, 6, -1), (16, 6, -1), (32, 2, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


def get_access(path):
    status = path.stat()
    names = [name for name in os.listxattr(path) if name != "user.pg_mpp.export"]
    attributes = {name: os.getxattr(path, name) for name in names}
    return status.st_uid, status.st_gid, status.st_mode, attributes


def set_other_group(path):
    os.chown(path, -1, 50002)
    path.chmod(0o640)


def set_other_owner(path):
    os.chown(path, 50003, 50002)
    path.chmod(0o606)


def set_acl(path):
    os.setxattr(path, ACCESS_ACL, encode_acl(50004))
    os.setxattr(path, "user.label", b"payroll")


def remove_acl(path):
    os.removexattr(path, ACCESS_ACL)
    path.chmod(0o660)


@pytest.mark.parametrize(
    "change_file", [set_other_group, set_other_owner, set_acl, remove_acl, os.unlink]
)
def test_export_keeps_access_rights(connection, directory, change_file):
    if os.geteuid() != 0 and change_file in (set_other_group, set_other_owner):
        pytest.skip("only root can give a file away")
    connection.execute("CREATE TABLE t AS SELECT generate_series(1, 3000) AS id")
    os.setxattr(directory, DEFAULT_ACL, encode_acl(50005))
    paths = [directory / name for name in ("0", "1", "2", "plain")]
    for path in paths:
        connection.execute(f"COPY (SELECT repeat('x', 100000)) TO '{path}'")
        change_file(path)
    connection.execute(f"COPY t TO '{directory}/plain'")
    connection.execute(f"COPY t TO '{directory}/{{node_index}}' (ON_NODES)")
    assert [get_access(path) for path in paths] == [get_access(paths[-1])] * 4
    assert sorted(directory.iterdir()) == paths
    connection.execute(f"COPY t FROM '{directory}/{{node_index}}' (ON_NODES)")
    query = "SELECT count(*), count(DISTINCT id) FROM t"
    assert connection.execute(query).fetchone() == (6000, 3000)
