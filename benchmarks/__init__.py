"""Benchmarks against other engines. See docs/search-benchmarks.md."""
