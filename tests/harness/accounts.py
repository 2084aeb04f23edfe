"""A small table with rows on every node, for tests of commit and recovery."""

from collections.abc import Callable
from concurrent.futures import Future
from threading import Thread
from typing import TypeVar

from harness.cluster import Cluster

Result = TypeVar("Result")

ACCOUNT_COUNT = 64


def create_accounts(cluster: Cluster) -> None:
    """Creates or replaces the table `accounts`, in which every balance is 0."""
    cluster.execute(
        f"""
        SET lock_timeout = '60s';
        DROP TABLE IF EXISTS accounts;
        CREATE TABLE accounts (id integer PRIMARY KEY, balance bigint NOT NULL)
            WITH (mpp.distributed_by = 'id');
        INSERT INTO accounts SELECT generate_series(1, {ACCOUNT_COUNT}), 0
        """
    )


def make_balance_query(table: str = "accounts") -> str:
    """Returns a query for the balance that all accounts share; NULL after a partial commit."""
    return (
        f"SELECT CASE WHEN count(*) = {ACCOUNT_COUNT} AND min(balance) = max(balance)"
        f" THEN min(balance) END FROM {table}"
    )


def run_in_background(function: Callable[..., Result], *arguments: object) -> Future[Result]:
    """Calls `function` on a thread that does not delay the exit of a failed test."""
    future: Future[Result] = Future()

    def run() -> None:
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)

    Thread(target=run, daemon=True).start()
    return future
