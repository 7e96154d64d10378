"""Calls that share one HTTP/2 connection."""

import pytest
from pyarrow import flight

from support.data import PHOTOS
from support.flight import StockClient, commit_write


def test_write_survives_calls_that_time_out_while_the_node_is_paused(private_cluster):
    stock_client = StockClient(private_cluster.urls[0], private_cluster.token)
    stock_client.create_table("photos", PHOTOS[:1])
    writer, reader = stock_client.start_write(PHOTOS.schema, table="photos", mode="upsert")
    writer.write_table(PHOTOS)
    options = flight.FlightCallOptions(timeout=0.02)
    with private_cluster.pause_nodes(0):
        for _ in range(60):
            with pytest.raises(flight.FlightTimedOutError):
                stock_client.connection.list_actions(options)
    assert commit_write(writer, reader)["row_count"] == len(PHOTOS)
