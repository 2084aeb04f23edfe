"""Benchmarks on the Jarrow warehouse. Run `python -m bench --help`."""
