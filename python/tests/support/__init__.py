"""Clusters, data and reference results that the tests share."""
