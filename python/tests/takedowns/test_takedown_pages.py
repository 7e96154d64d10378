"""`list_takedowns` reaches every barred ID through each interface."""

import pytest
import requests

import pinrank
from support.data import PHOTOS, create_table
from support.flight import expect_error

PAGE_ID_COUNT = 50_000
OLD_IDS = [*range(1000, 1000 + 2 * PAGE_ID_COUNT), 2**60]


@pytest.fixture
def barred_table(table):
    table.take_down(OLD_IDS, reason="agency 7/8")
    table.take_down([3], reason="lawsuit")
    return table


def test_python_client_joins_all_pages(barred_table):
    listing = barred_table.list_takedowns()
    assert listing.keys() == {"id_count", "takedowns"}
    assert listing["id_count"] == len(OLD_IDS) + 1
    actual = [(takedown["reason"], takedown["ids"]) for takedown in listing["takedowns"]]
    assert actual == [("lawsuit", [3]), ("agency 7/8", OLD_IDS)]
    assert barred_table.list_takedowns(iter(OLD_IDS))["takedowns"] == listing["takedowns"][1:]


def test_python_client_refuses_the_list_of_a_coordinator_without_paging(barred_table, monkeypatch):
    page = barred_table._call_action("list_takedowns")
    del page["next_page_token"]
    monkeypatch.setattr(barred_table, "_call_action", lambda *_, **__: page)
    with pytest.raises(pinrank.InvalidArgumentError, match="only 50000 of 100002 barred IDs"):
        barred_table.list_takedowns()


@pytest.mark.parametrize("protocol", ["flight", "http"])
def test_pages_have_each_id_once_while_bars_change(cluster, stock_client, barred_table, protocol):
    def read_page(**body):
        body["table"] = barred_table.name
        if protocol == "flight":
            return stock_client.call_action("list_takedowns", **body)
        url = cluster.nodes[0]["http"] + "/v1/actions/list_takedowns"
        headers = {"authorization": f"Bearer {cluster.token}"}
        return requests.post(url, json=body, headers=headers, timeout=60).json()

    pages = [read_page()]
    assert pages[0]["id_count"] == len(OLD_IDS) + 1
    barred_table.lift_takedown([3, 1000])
    barred_table.take_down([4])
    while "next_page_token" in pages[-1]:
        pages.append(read_page(page_token=pages[-1]["next_page_token"]))
    takedowns = [takedown for page in pages for takedown in page["takedowns"]]
    assert [len(takedown["ids"]) for takedown in takedowns] == [1, 49_999, PAGE_ID_COUNT, 2]
    assert [int(row_id) for takedown in takedowns for row_id in takedown["ids"]] == [3, *OLD_IDS]


def test_invalid_page_token_is_refused(stock_client, table):
    with expect_error("INVALID_ARGUMENT", "page_token"):
        stock_client.call_action("list_takedowns", table=table.name, page_token="2")


def test_next_page_does_not_come_from_a_recreated_table(client, stock_client, barred_table):
    name = barred_table.name
    page_token = stock_client.call_action("list_takedowns", table=name)["next_page_token"]
    client.drop_table(name)
    create_table(client, name, PHOTOS)
    with expect_error("NOT_FOUND", "was dropped"):
        stock_client.call_action("list_takedowns", table=name, page_token=page_token)
