"""Fixtures that call the shared cluster over HTTP."""

import pytest
import requests


@pytest.fixture
def send_request(cluster):
    def send(method, path, node_index=0, token=cluster.token, headers=(), **options):
        headers = {"authorization": f"Bearer {token}", **dict(headers)}
        url = cluster.nodes[node_index]["http"] + path
        return requests.request(method, url, headers=headers, timeout=60, **options)

    return send


@pytest.fixture
def search_table(send_request, table_name):
    def search(node_index=0, **body):
        response = send_request("POST", f"/v1/tables/{table_name}/search", node_index, json=body)
        assert response.status_code == 200, response.text
        return response.json()

    return search
