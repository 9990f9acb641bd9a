"""Benchmarks on a local cluster: `python3 -m bench --help`."""
