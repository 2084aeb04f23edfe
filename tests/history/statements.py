"""Statements with the same effect that take different paths through the system."""

import random

# Each is set for a whole transaction, with this probability.
PATH_SETTINGS = [
    ("mpp.bulk_modification_rows = 0", 0.2),
    ("mpp.bulk_modification_rows = -1", 0.1),
    ("mpp.consolidated_node_count = 1", 0.1),
    ("mpp.consolidated_node_count = 2", 0.2),
    ("mpp.relay_receiver_count = 2", 0.3),
    ("mpp.force_view_rewrite = on", 0.7),
]

# An entry_id has the row's index within its batch above this bit, and the batch's number below it,
# so the key ranges of all segments overlap. Inverting the bit moves the row to another node.
MOVED_ENTRY_BIT = 1 << 39
ENTRY_ID_STEP = 2 * MOVED_ENTRY_BIT


def draw_settings(generator: random.Random) -> str:
    """Returns SET LOCAL statements, each with a leading semicolon."""
    return "".join(
        f"; SET LOCAL {setting}"
        for setting, probability in PATH_SETTINGS
        if generator.random() < probability
    )


def make_account_updates(changes: dict[int, int]) -> list[str]:
    """Each statement adds `changes` to the balances, and returns (account_id, version, balance)."""
    values = ", ".join(f"({account_id}, {change})" for account_id, change in changes.items())
    source = f"(VALUES {values}) changes (id, change)"
    assignments = "version = accounts.version + 1, balance = accounts.balance +"
    returning = "RETURNING account_id, version, balance"
    return [
        f"UPDATE accounts SET {assignments} change FROM {source} WHERE account_id = id {returning}",
        f"MERGE INTO accounts USING {source} ON account_id = id"
        f" WHEN MATCHED THEN UPDATE SET {assignments} change {returning}",
        # The join leaves the source without an order, which the data nodes require for RETURNING.
        f"INSERT INTO accounts SELECT id, 0, 0, change FROM {source}"
        " JOIN accounts ON account_id = id"
        f" ON CONFLICT (account_id) DO UPDATE SET {assignments} excluded.balance {returning}",
    ]


def make_entry_increments(writer_id: int) -> list[str]:
    """Each statement adds 1 to the amount of all the writer's entries."""
    condition = f"WHERE writer_id = {writer_id}"
    assignment = "amount = entries.amount + 1"
    return [
        f"UPDATE entries SET {assignment} {condition}",
        f"UPDATE entries SET {assignment}, entry_id = entry_id # {MOVED_ENTRY_BIT} {condition}",
        f"MERGE INTO entries USING (SELECT entry_id FROM entries {condition}) own"
        f" ON entries.entry_id = own.entry_id WHEN MATCHED THEN UPDATE SET {assignment}",
        f"INSERT INTO entries SELECT * FROM entries {condition}"
        f" ON CONFLICT (entry_id) DO UPDATE SET {assignment}",
    ]


def make_entry_deletions(writer_id: int, end_sequence: int) -> list[str]:
    """Each statement deletes the writer's entries with a sequence below `end_sequence`."""
    condition = f"WHERE writer_id = {writer_id} AND sequence < {end_sequence}"
    return [
        f"DELETE FROM entries {condition}",
        f"MERGE INTO entries USING (SELECT entry_id FROM entries {condition}) own"
        " ON entries.entry_id = own.entry_id WHEN MATCHED THEN DELETE",
    ]


def make_repeated_insertion(writer_id: int) -> str:
    """Returns a statement that has no effect unless the lookup of an existing key fails."""
    return (
        f"INSERT INTO entries SELECT * FROM entries WHERE writer_id = {writer_id}"
        " ON CONFLICT DO NOTHING"
    )
