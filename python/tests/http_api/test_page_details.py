"""The web page's phrases, previews, notices and navigation, in headless Chromium."""

import re
import unicodedata

import pytest
from playwright.sync_api import expect

from http_api import test_page
from http_api.test_page import (
    IMAGE,
    RIGHTS,
    create_two_photos,
    expect_ids,
    rank_ids,
    submit_search,
)
from support.cluster import Cluster
from support.data import QUERIES, create_rows, create_table, generate_vectors
from support.http import post_action

TIFF_HEADER = b"II*\0"

pytestmark = test_page.pytestmark
browser, page, link = test_page.browser, test_page.page, test_page.link


def create_caption_table(client, table_name, captions):
    rows = create_rows(range(len(captions)), generate_vectors(len(captions)), caption=captions)
    create_table(client, table_name, rows).set_display(caption_column="caption")


def test_history_names_the_token(cluster, client, page, link, table):
    token = client.create_token("write", "rights-desk")
    assert post_action(cluster, "take_down", token["token"], table=table.name, ids=[1]).ok
    client.revoke_token(token["token_id"])
    page.goto(f"{link}&photo=1")
    expected = f"take_down by token “rights-desk” ({token['token_id']})"
    expect(page.locator("#history li").first).to_contain_text(expected)


def test_history_times_have_a_zone(browser, cluster, link, table):
    options = {"locale": "en-US", "timezone_id": "UTC", "base_url": cluster.nodes[0]["http"]}
    with browser.new_context(**options) as context:
        page = context.new_page()
        page.goto(f"{link}&photo=1")
        expect(page.locator("#history li")).to_contain_text("UTC: create")


def test_quoted_phrase_is_folded_like_words(page, link, client, table_name):
    captions = [
        "Le Café de l\u2019Église, 1969",
        unicodedata.normalize("NFD", "Café de l'église"),
        "Cafe de l'eglise",
        "L'église de Café",
        "Straße in Łódź, 50% off",
        "Łódź in Straße",
    ]
    create_caption_table(client, table_name, captions)
    page.goto(link)
    for text, expected in [
        ('"cafe de l\'eglise"', [0, 1, 2]),
        ('"strasse in lodz, 50%"', [4]),
        ('"CAFÉ de"', [0, 1, 2]),
        ('"de cafe"', [3]),
        ('"afé d"', [0, 1]),
        ('"cafe de" "eglise, 1969"', [0]),
    ]:
        submit_search(page, text)
        expect_ids(page, expected)
        expect(page.locator("#notices li")).to_have_count(0)


def test_phrase_reports_captions_that_it_has_not_compared(page, link, client, table_name):
    create_caption_table(client, table_name, ["noir café"] * 2001 + ["cafe noir"])
    page.goto(f"{link}&text=%22cafe noir%22")
    expect_ids(page, [2001])
    expect(page.locator("#notices")).to_contain_text("with other accents may be missing")


def test_phrase_is_found_while_match_is_refused(page, link, client, table_name):
    create_caption_table(client, table_name, ["red fox", "fox, red"])
    error = {"code": "INVALID_ARGUMENT", "message": "match needs a finalized upgrade"}
    page.route(test_page.SEARCH_URL, lambda route: route.fulfill(status=400, json=error), times=1)
    page.goto(f"{link}&text=%22red fox%22")
    expect_ids(page, [0])
    expect(page.locator("#notices")).to_contain_text(error["message"])


def test_lone_quotation_mark_does_not_match_every_caption(page, link, client, table_name):
    create_caption_table(client, table_name, ['A 7" print', "Pier"])
    page.goto(f"{link}&text=%22")
    expect_ids(page, [0])


def test_change_of_the_group_fields_keeps_typed_text(page, link, table):
    table.set_display(caption_column="caption")
    table.update({"caption": "Pier"}, where="id < 50")
    page.goto(f"{link}&like=3")
    expect_ids(page, rank_ids(3)[:48])
    page.get_by_label("SQL filter").fill("agency_id < 4")
    page.get_by_label("Group column").select_option("agency_id")
    expect(page.locator(".group")).to_have_count(4)
    expect(page.get_by_label("SQL filter")).to_have_value("agency_id < 4")

    # The click takes the focus from the size, which changes the view before the form is submitted.
    page.get_by_label("Photo ID or caption words").fill("pier")
    page.get_by_label("Photos of each group").fill("9")
    page.get_by_role("button", name="Search").click()
    expect_ids(page, [row_id for row_id in rank_ids(3) if row_id < 50 and row_id % 10 < 4])
    expect(page.get_by_label("Photo ID or caption words")).to_have_value("pier")


def test_picked_photo_is_shown_beside_a_page_that_lacks_it(page, link, client, table_name):
    # Under the `dot` metric, every longer vector precedes that of photo 1.
    vectors = [[size] for size in range(1, 61)]
    rows = create_rows(range(1, 61), vectors, rights_status=["cleared"] * 60)
    table = create_table(client, table_name, rows)
    table.set_display(**RIGHTS)
    page.goto(f"{link}&like=1")
    expect_ids(page, range(60, 12, -1))
    expect(page.locator("#summary")).to_contain_text("48 of 60")
    card = page.locator("li:has(.picked)")
    expect(card.locator(".row-id")).to_have_text(["ID 1"])

    table.update({"rights_status": "revoked"}, ids=[1])
    card.locator(".open").click()
    expect(card.locator(".rights")).to_contain_text("Rights changed")
    page.goto(f"{link}&like=60")
    expect(page.locator("#results .picked")).to_have_count(1)
    expect(page.locator("#picked-photo li")).to_have_count(0)


def test_ranking_by_a_removed_photo_is_explained(page, link, table):
    table.take_down([3])
    page.goto(f"{link}&like=3")
    expect(page.locator("#error")).to_contain_text("no photo 3 to rank by")
    page.get_by_text("Stop ranking by similarity").click()
    expect_ids(page, [0, 1, 2, *range(4, 49)])


def test_ranking_names_its_vector_column(page, link, table):
    table.add_vector_column("next_model", len(QUERIES[0]))
    page.goto(f"{link}&like=3")
    expect_ids(page, rank_ids(3)[:48])
    expect(page.locator("#summary")).to_contain_text("for photo 3 by “embedding”")


@pytest.mark.parametrize("value", [None, TIFF_HEADER])
def test_image_and_thumbnail_replace_each_other(page, link, client, table_name, value):
    blobs = {"image": [value, IMAGE], "small": [IMAGE, value]}
    table = create_two_photos(client, table_name, list(blobs), **blobs)
    table.set_display(thumbnail_column="small", image_column="image")
    page.goto(f"{link}&photo=1")
    for selector in ["dialog img", "#results li:last-child img"]:
        expect(page.locator(selector)).to_have_js_property("naturalWidth", 2)


def test_dropped_rights_column_is_reported(page, link, client, table_name):
    table = create_two_photos(client, table_name, caption=["Pier"] * 2, state=["revoked"] * 2)
    table.set_display(caption_column="caption", rights_column="state", usable_values=["cleared"])
    assert table.describe()["omitted_display_fields"] == []
    table.drop_columns(["state"])
    assert table.describe()["omitted_display_fields"] == ["rights_column"]
    page.goto(link)
    expect_ids(page, [1, 2])
    expect(page.locator("#notices")).to_contain_text("rights column was dropped")


def test_first_back_after_a_closed_photo_leaves_the_search(page, link, table):
    page.goto(link)
    expect_ids(page, range(48))
    submit_search(page, "7")
    expect_ids(page, [7])
    page.locator("#results .open").click()
    page.get_by_text("Close").click()
    expect(page).not_to_have_url(re.compile("photo="))
    page.go_back()
    expect_ids(page, range(48))


def test_closing_the_photo_of_a_link_stays_on_its_search(page, link, table):
    page.goto(f"{link}&text=7&photo=7")
    expect(page.locator("dialog dd").first).to_have_text("7")
    page.get_by_text("Close").click()
    expect(page).to_have_url(re.compile("text=7$"))
    expect_ids(page, [7])


def test_other_nodes_are_named_once_the_serving_node_is_dead(page, tmp_path):
    with Cluster(tmp_path / "cluster", node_count=2) as cluster:
        page.clock.install()
        page.goto(f"{cluster.nodes[0]['http']}/#token={cluster.token}")
        expect(page.locator("#nodes li")).to_have_count(2)
        cluster.kill_node(0)
        page.clock.run_for(10_000)
        expect(page.locator("#state")).to_contain_text("unknown")
        expect(page.locator("#remedies a")).to_have_text([cluster.nodes[1]["http"]])
        page.locator("#remedies a").click()
        expect(page.get_by_label("Access token")).to_be_visible()


def test_remedy_shows_its_command_and_explains_its_placeholder(page, tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.kill_node(2)
        page.goto(f"{cluster.nodes[0]['http']}/#token={cluster.token}")
        remedy = page.locator("#remedies li", has_text="Restart the node. If it will not return")
        expect(remedy.locator("code")).to_have_text("pinrank declare-destroyed ID")
        expect(remedy).to_contain_text("Replace ID with the ID of the node")
        expect(remedy).not_to_contain_text("`")
