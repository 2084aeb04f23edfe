"""Runs many seeds against a cluster: python -m random_sql CONNECTION_STRING, from tests/."""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor

import psycopg

from random_sql.comparison import compare_random_queries
from random_sql.features import FeatureGenerator
from random_sql.hazards import HazardGenerator


def run_seed(connection_string, seed, query_count, large_row_count, generator_class):
    database = f"random_sql_{seed}"
    with psycopg.connect(connection_string, autocommit=True) as admin:
        admin.execute(f"DROP DATABASE IF EXISTS {database}")
        admin.execute(f"CREATE DATABASE {database}")
        with psycopg.connect(connection_string, dbname=database, autocommit=True) as connection:
            outcome = compare_random_queries(
                connection, seed, query_count, large_row_count, generator_class
            )
        # The tables of a failing seed remain for inspection.
        if not outcome.differences:
            admin.execute(f"DROP DATABASE {database}")
    return outcome


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("connection_string")
    parser.add_argument("--first-seed", type=int, default=1000)
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--queries-per-seed", type=int, default=500)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument(
        "--large-rows", type=int, default=0, help="rows of the largest table, such as 100000"
    )
    parser.add_argument("--features", action="store_true", help="use the queries of features.py")
    args = parser.parse_args()
    generator_class = FeatureGenerator if args.features else HazardGenerator
    compared_count = nonempty_count = distributed_count = difference_count = 0
    with ProcessPoolExecutor(args.jobs) as pool:
        futures = [
            pool.submit(
                run_seed,
                args.connection_string,
                seed,
                args.queries_per_seed,
                args.large_rows,
                generator_class,
            )
            for seed in range(args.first_seed, args.first_seed + args.seeds)
        ]
        for future in futures:
            outcome = future.result()
            compared_count += outcome.compared_count
            nonempty_count += outcome.nonempty_count
            distributed_count += outcome.distributed_count
            difference_count += len(outcome.differences)
            for difference in outcome.differences:
                print(difference, flush=True)
    print(
        f"{compared_count} queries, {nonempty_count} with rows,"
        f" {distributed_count} run by the engine, {difference_count} differences"
    )
    return int(difference_count > 0)


if __name__ == "__main__":
    sys.exit(main())
