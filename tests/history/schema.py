"""The tables of the workload, and the queries that summarize them."""

ACCOUNTS_PER_WRITER = 32


def get_weight(account_id: int) -> int:
    """Weighted sums change if money moves between accounts, which plain sums do not."""
    return account_id * 7919 % 10007 + 1


def make_schema_script(writer_count: int) -> str:
    writer_ids = f"generate_series(0, {writer_count - 1})"
    accounts = ", ".join(
        f"({account_id}, {get_weight(account_id)}, 0, 0)"
        for account_id in range(writer_count * ACCOUNTS_PER_WRITER)
    )
    return f"""
        DROP SCHEMA IF EXISTS history_check CASCADE;
        CREATE SCHEMA history_check;
        CREATE TABLE writers (writer_id integer PRIMARY KEY, sequence bigint NOT NULL,
            previous_sequence bigint NOT NULL);
        CREATE TABLE accounts (account_id integer PRIMARY KEY, weight bigint NOT NULL,
            version bigint NOT NULL, balance bigint NOT NULL);
        CREATE TABLE entries (entry_id bigint PRIMARY KEY, writer_id integer NOT NULL,
            sequence bigint NOT NULL, account_id integer NOT NULL, amount bigint NOT NULL)
            WITH (mpp.order_by = 'writer_id');
        CREATE TABLE replicated_totals (writer_id integer PRIMARY KEY, total bigint NOT NULL)
            WITH (mpp.replicated);
        CREATE TABLE heap_totals (writer_id integer PRIMARY KEY, total bigint NOT NULL) USING heap;
        INSERT INTO writers SELECT {writer_ids}, 0, 0;
        INSERT INTO replicated_totals SELECT {writer_ids}, 0;
        INSERT INTO heap_totals SELECT {writer_ids}, 0;
        INSERT INTO accounts VALUES {accounts}"""


def make_summary_queries(writer_count: int) -> list[str]:
    """Each query returns rows (label, first value, second value); see TOTAL_NAMES."""
    return [
        "SELECT 'writer', writer_id::bigint, sequence FROM writers",
        "SELECT 'keys', count(*), count(DISTINCT account_id) FROM accounts",
        "SELECT 'money', sum(balance)::bigint, sum(balance * weight)::bigint FROM accounts",
        "SELECT 'versions', sum(version)::bigint, 0::bigint FROM accounts",
        "SELECT 'entries', count(*), sum(amount)::bigint FROM entries",
        # The entries are not distributed by account_id, so they are repartitioned.
        "SELECT 'join', sum(amount * weight)::bigint, 0::bigint FROM accounts JOIN"
        " (SELECT account_id, sum(amount) AS amount FROM entries GROUP BY 1) e USING (account_id)",
        # The join reads every node's copy.
        "SELECT 'replicated', sum(total)::bigint, 0::bigint"
        f" FROM accounts JOIN replicated_totals ON account_id % {writer_count} = writer_id",
        "SELECT 'heap', sum(total)::bigint, 0::bigint FROM heap_totals",
    ]


TOTAL_NAMES = {
    "keys": ("account_count", "distinct_account_count"),
    "money": ("balance", "weighted_balance"),
    "versions": ("version",),
    "entries": ("entry_count", "entry_amount"),
    "join": ("weighted_entry_amount",),
    "replicated": ("replicated_total",),
    "heap": ("heap_total",),
}

# Unaggregated rows, so that a cursor keeps the data nodes' streams open between fetches.
CURSOR_QUERY = """
    SELECT 'entry', account_id, amount FROM entries
    UNION ALL SELECT 'account', account_id, balance FROM accounts
    UNION ALL SELECT 'writer', writer_id, sequence FROM writers"""
