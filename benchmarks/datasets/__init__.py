"""Generators of the real vector sets."""
