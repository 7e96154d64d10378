"""Benchmarks against other engines. See docs/{search,fetch}-benchmarks.md."""
