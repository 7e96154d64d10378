"""Ordered fetch on one machine. See docs/benchmarks.md."""
