"""min and max by a linguistic collation cannot use the bytewise bounds of row groups."""


def test_extremes_skip_no_row_group(oracle):
    oracle.execute('CREATE TABLE customers (id int, name text COLLATE "en-x-icu")')
    for index, surname in enumerate(["Zimmer", "adams", "Miller"]):
        oracle.execute(
            f"INSERT INTO customers SELECT n + {index} * 100000, '{surname} ' || n"
            " FROM generate_series(1, 100000) n"
        )
    for values in ["min(name)", "max(name)", "min(name), max(name)"]:
        oracle.assert_same_result(f"SELECT {values} FROM customers")
