"""The tables of the workload, and the queries that summarize them."""

ACCOUNTS_PER_WRITER = 32


def get_weight(account_id: int) -> int:
    """Weighted sums change if money moves between accounts, which plain sums do not."""
    return account_id * 7919 % 10007 + 1


def get_link_count(writer_count: int) -> int:
    """Returns a multiple of the account count. A smaller table is joined on the coordinator."""
    return 100_000 - 100_000 % (writer_count * ACCOUNTS_PER_WRITER)


def make_schema_script(writer_count: int) -> str:
    writer_ids = f"generate_series(0, {writer_count - 1})"
    link_count = get_link_count(writer_count)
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
        CREATE TABLE links WITH (mpp.distributed_by = 'id') AS
            SELECT id, (id + 1) % {link_count} AS next_id
            FROM generate_series(0, {link_count - 1}) id;
        INSERT INTO writers SELECT {writer_ids}, 0, 0;
        INSERT INTO replicated_totals SELECT {writer_ids}, 0;
        INSERT INTO heap_totals SELECT {writer_ids}, 0;
        INSERT INTO accounts VALUES {accounts}"""


# The summary queries match these. An account's update moves its entries to another joined group.
DERIVED_TABLES_SCRIPT = """
    CREATE INDEX entries_by_account ON entries USING mpp_copy (account_id) INCLUDE (amount);
    CREATE MATERIALIZED VIEW entry_totals WITH (mpp.incremental) AS
        SELECT writer_id, count(*), sum(amount) FROM entries GROUP BY 1;
    CREATE MATERIALIZED VIEW account_totals WITH (mpp.incremental) AS
        SELECT weight, sum(balance) AS balance, sum(version) AS version FROM accounts GROUP BY 1;
    CREATE MATERIALIZED VIEW joined_totals WITH (mpp.incremental) AS
        SELECT version % 16 AS version_class, count(*), sum(amount * weight)
        FROM entries JOIN accounts USING (account_id) GROUP BY 1"""


def make_summary_queries(writer_count: int) -> list[str]:
    """Each query returns rows (label, first value, second value); see TOTAL_NAMES."""
    return [
        "SELECT 'writer', writer_id::bigint, sequence FROM writers",
        "SELECT 'keys', count(*), count(DISTINCT account_id) FROM accounts",
        "SELECT 'money', sum(balance)::bigint, sum(balance * weight)::bigint FROM accounts",
        "SELECT 'versions', sum(version)::bigint, 0::bigint FROM accounts",
        "SELECT 'entries', count(*), sum(amount)::bigint FROM entries",
        "SELECT 'join', sum(amount * weight)::bigint, 0::bigint FROM accounts JOIN"
        " (SELECT account_id, sum(amount) AS amount FROM entries GROUP BY 1) e USING (account_id)",
        "SELECT 'row join', sum(amount * weight)::bigint, count(*)"
        " FROM entries JOIN accounts USING (account_id)",
        "SELECT 'replicated', sum(total)::bigint, 0::bigint"
        f" FROM accounts JOIN replicated_totals ON account_id % {writer_count} = writer_id",
        "SELECT 'heap', sum(total)::bigint, 0::bigint FROM heap_totals",
    ]


def make_exchange_query(writer_count: int) -> str:
    """Returns a summary whose joins repartition rows, and read every copy of the replicated table.

    Each account occurs equally often in the join. A lost or repeated link changes the first total.
    """
    link_count, account_count = get_link_count(writer_count), writer_count * ACCOUNTS_PER_WRITER
    repeat_count = link_count // account_count
    return f"""
        SELECT 'writer', writer_id::bigint, sequence FROM writers
        UNION ALL SELECT 'exchange',
            (sum(total) / {repeat_count} + count(*) - {link_count})::bigint,
            (sum(balance * weight) / {repeat_count})::bigint
        FROM links a JOIN links b ON a.id = b.next_id
            JOIN accounts ON account_id = b.id % {account_count}
            JOIN replicated_totals ON writer_id = a.id % {writer_count}"""


TOTAL_NAMES = {
    "exchange": ("replicated_total", "weighted_balance"),
    "keys": ("account_count", "distinct_account_count"),
    "money": ("balance", "weighted_balance"),
    "versions": ("version",),
    "entries": ("entry_count", "entry_amount"),
    "join": ("weighted_entry_amount",),
    "row join": ("joined_entry_amount", "joined_entry_count"),
    "replicated": ("replicated_total",),
    "heap": ("heap_total",),
}

# Unaggregated rows, so that a cursor keeps the data nodes' streams open between fetches.
CURSOR_QUERY = """
    SELECT 'entry', account_id, amount FROM entries
    UNION ALL SELECT 'account', account_id, balance FROM accounts
    UNION ALL SELECT 'writer', writer_id, sequence FROM writers"""
