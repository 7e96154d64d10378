"""Tokens, roles and TLS."""

import pickle

import pytest
import trustme
from pyarrow import flight

import pinrank
from support.cluster import Cluster, wait_until
from support.data import PHOTOS, QUERIES
from support.flight import StockClient, expect_error
from support.oracle import assert_rows_equal, search_rows

WRITE_ACTIONS = ["delete", "update", "create_tag", "add_columns"]
ADMIN_ACTIONS = [
    *["drop_table", "delete_tag", "set_retention", "restore_version", "compact", "collect_garbage"],
    *["erase", "describe_erasure", "list_erasures"],
    *["declare_node_destroyed", "declare_unknown_nodes_destroyed"],
    *["list_lost_rows", "discard_lost_rows"],
    *["create_backup", "list_backups", "restore_backup", "cancel_backup_restore", "prune_backups"],
    *["describe_upgrade", "finalize_upgrade"],
    *["drain_node", "create_token", "list_tokens", "revoke_token"],
]


@pytest.mark.parametrize("token", [None, "invalid"])
def test_every_call_needs_a_valid_token(cluster, photos, token):
    stock_client = StockClient(cluster.urls[0], token)
    for call in [
        lambda: stock_client.read_rows(table=photos, scan=True),
        lambda: stock_client.get_flight_info(table=photos, scan=True),
        lambda: stock_client.upsert_rows(photos, PHOTOS),
        lambda: stock_client.call_action("list_tables"),
        lambda: stock_client.connection.list_actions(stock_client.options),
    ]:
        with expect_error("UNAUTHENTICATED"):
            call()


@pytest.mark.parametrize("role", ["read", "write"])
def test_role_limits_a_token(cluster, stock_client, photos, role):
    token = stock_client.call_action("create_token", role=role)["token"]
    limited_client = StockClient(cluster.urls[1], token)
    lease = limited_client.call_action("pin", table=photos)["lease"]
    rows = limited_client.read_rows(table=photos, lease=lease, ids=[0], columns=["*"])
    assert_rows_equal(rows, PHOTOS[:1])
    for action in ADMIN_ACTIONS + (WRITE_ACTIONS if role == "read" else []):
        with expect_error("PERMISSION_DENIED"):
            limited_client.call_action(action, table=photos)
    if role == "read":
        with expect_error("PERMISSION_DENIED"):
            limited_client.upsert_rows(photos, PHOTOS)
    else:
        limited_client.upsert_rows(photos, PHOTOS[:1])
        limited_client.call_action("delete", table=photos, ids=[1])
    assert stock_client.get_version(photos) == {"read": 1, "write": 3}[role]


def test_node_role_cannot_be_granted(stock_client):
    with expect_error("INVALID_ARGUMENT", "role"):
        stock_client.call_action("create_token", role="node")


def test_every_node_refuses_a_revoked_token(cluster, stock_client):
    def is_refused(url):
        try:
            StockClient(url, created["token"]).call_action("list_tables")
        except flight.FlightUnauthenticatedError:
            return True
        return False

    created = stock_client.call_action("create_token", role="read", name="viewer")
    entry = {"token_id": created["token_id"], "role": "read", "name": "viewer"}
    entry |= {"tables": None, "reference_prefixes": [], "expires_at": None}
    assert entry in stock_client.call_action("list_tokens")["tokens"]
    assert not any(map(is_refused, cluster.urls))
    stock_client.call_action("revoke_token", token_id=created["token_id"])
    assert entry not in stock_client.call_action("list_tokens")["tokens"]
    wait_until(lambda: all(map(is_refused, cluster.urls)))


def test_tls_serves_both_clients_and_requires_a_trusted_authority(tmp_path):
    authority, ca_path, pem_path = trustme.CA(), tmp_path / "ca.pem", tmp_path / "node.pem"
    authority.cert_pem.write_to_path(ca_path)
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(pem_path)
    options = [f"--tls-cert={pem_path}", f"--tls-key={pem_path}", f"--tls-ca={ca_path}"]
    search = {"vectors": QUERIES, "k": 10, "columns": ["*"]}
    expected = search_rows(PHOTOS, QUERIES, 10)
    with Cluster(tmp_path / "cluster", *options) as cluster:
        url = cluster.urls[0]
        stock_client = StockClient(url, cluster.token, tls_root_certs=ca_path.read_bytes())
        stock_client.create_table("photos", PHOTOS)
        assert_rows_equal(stock_client.read_rows(table="photos", **search), expected)
        table = cluster.connect_client(tls_ca=ca_path).open_table("photos")
        assert_rows_equal(table.search(**search).to_arrow(), expected)

        with pytest.MonkeyPatch.context() as patch:
            patch.chdir(tmp_path)
            client = cluster.connect_client(tls_ca=ca_path.name)
        assert pickle.loads(pickle.dumps(client)).list_tables() == ["photos"]

        with pytest.raises(pinrank.UnavailableError, match="certificate"):
            cluster.connect_client()
        with pytest.raises(flight.FlightUnavailableError):
            StockClient(url.replace("+tls", ""), cluster.token).call_action("list_tables")
