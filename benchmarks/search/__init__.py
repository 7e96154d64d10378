"""Exact search through the Python client, beside FAISS."""
