"""Ordered fetch on one machine. See docs/fetch-benchmarks.md."""
