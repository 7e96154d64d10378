"""The web page, in headless Chromium."""

import base64
import re
import shutil

import pyarrow as pa
import pytest
from playwright.sync_api import expect, sync_playwright

from support.cluster import wait_until
from support.data import PHOTOS, create_rows, create_table, generate_vectors
from support.oracle import search_rows

CHROMIUM_PATH = shutil.which("chromium")
MARKUP = "<img src=x onerror=\"document.title = 'changed'\"><b>caption</b>"
# A GIF of 2 by 1 pixels.
IMAGE = base64.b64decode("R0lGODlhAgABAIAAAAAAAP///yH5BAAAAAAALAAAAAACAAEAAAICRAoAOw==")
SEARCH_URL = "**/search"

pytestmark = pytest.mark.skipif(CHROMIUM_PATH is None, reason="chromium is not on PATH")


@pytest.fixture(scope="module")
def browser():
    expect.set_options(timeout=60_000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM_PATH)


@pytest.fixture
def page(browser, cluster):
    with browser.new_context(base_url=cluster.nodes[0]["http"]) as context:
        page, errors = context.new_page(), []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert not errors


@pytest.fixture
def link(cluster, table_name):
    return f"/#token={cluster.token}&table={table_name}"


@pytest.fixture
def rights_table(client, table_name):
    rows = create_rows(
        [1, 2, 3, 2**62 + 1],
        generate_vectors(4),
        rights_holder=["Northlight"] * 4,
        caption=["Editor's pick, 1969", "50% off", "500 off", MARKUP],
        rights_status=["cleared", "revoked", "not cleared", "cleared"],
        image=pa.array([IMAGE] * 4, pa.large_binary()),
    )
    return create_table(client, table_name, rows)


def submit_search(page, text="", where=""):
    page.get_by_label("Photo ID or caption words").fill(text)
    page.get_by_label("SQL filter").fill(where)
    page.get_by_role("button", name="Search").click()


def expect_ids(page, ids):
    expect(page.locator("#results .row-id")).to_have_text([f"ID {row_id}" for row_id in ids])


def rank_ids(row_id):
    return search_rows(PHOTOS, [PHOTOS["embedding"][row_id].as_py()], 100)["id"].to_pylist()


def hold_next_search(page):
    """Return a list that receives the next search's route, which stays unanswered."""
    routes = []
    page.route(SEARCH_URL, lambda route: routes.append(route), times=1)
    return routes


def test_pages_of_a_ranking_come_from_one_snapshot(cluster, page, link, table):
    page.goto(link)
    page.get_by_text("More like this").first.click()
    expected = rank_ids(0)
    expect_ids(page, expected[:48])
    table.delete(ids=[expected[50]])
    page.get_by_text("Show more").press("Enter")
    expect_ids(page, expected[:96])
    expect(page.locator("#results .open").nth(48)).to_be_focused()
    expect(page.locator("#nodes li")).to_have_count(len(cluster.nodes))


def test_back_reload_and_a_shared_link_restore_the_search(cluster, page, link, table):
    page.goto(f"{link}&like=3")
    expect_ids(page, rank_ids(3)[:48])
    submit_search(page, where="agency_id = 7")
    expected = [row_id for row_id in rank_ids(3) if row_id % 10 == 7]
    expect_ids(page, expected)
    shared_link = page.url
    assert cluster.token not in shared_link

    page.get_by_text("Stop ranking by similarity").click()
    expect_ids(page, range(7, 100, 10))
    page.go_back()
    expect_ids(page, expected)
    page.reload()
    expect_ids(page, expected)
    expect(page.get_by_label("SQL filter")).to_have_value("agency_id = 7")

    # A new tab has no token.
    other_page = page.context.new_page()
    other_page.goto(shared_link)
    other_page.get_by_label("Access token").fill(cluster.token)
    other_page.get_by_text("Sign in").click()
    expect_ids(other_page, expected)


def test_search_text_is_an_id_or_literal_caption_words(page, link, rights_table):
    page.goto(link)
    for text, where, expected in [
        (str(2**62 + 1), "", [2**62 + 1]),
        ("PICK editor's", "", [1]),
        ("50%", "", [2]),
        ('"1969"', "", [1]),
        ("off", "id = 1 OR id = 3", [3]),
    ]:
        submit_search(page, text, where)
        expect_ids(page, expected)

    submit_search(page, where="missing = 1")
    expect(page.locator("#error")).to_contain_text("INVALID_ARGUMENT")
    expect_ids(page, [])


def test_a_photo_opens_with_its_image_and_latest_columns_as_text(page, link, rights_table):
    page.goto(link)
    expect(page.locator(".caption").last).to_have_text(MARKUP)
    rights_table.update({"rights_status": "revoked"}, ids=[2**62 + 1])
    page.locator("#results img").last.click()
    dialog = page.get_by_role("dialog")
    names = ["id", "embedding", "rights_holder", "caption", "rights_status", "image"]
    expect(dialog.locator("dt")).to_have_text(names)
    expect(dialog.locator("dd")).to_contain_text([str(2**62 + 1), MARKUP, "revoked"])
    expect(dialog.locator("img")).to_have_js_property("naturalWidth", 2)
    expect(page).to_have_title("pinrank")

    page.keyboard.press("Escape")
    expect(page).not_to_have_url(re.compile("photo="))
    rights_table.delete(ids=[1])
    page.locator("#results img").first.click()
    expect(dialog).to_contain_text("has no photo 1")
    page.go_back()
    expect(dialog).to_be_hidden()


def test_rights_come_from_the_status_column_and_look_different(page, link, rights_table):
    page.goto(link)
    rights = page.locator("#results .rights")
    expect(rights).to_have_text(["cleared", "revoked", "not cleared", "cleared"])
    colors = rights.evaluate_all("items => items.map((item) => getComputedStyle(item).color)")
    assert len(set(colors)) == 3


def test_a_failed_page_shows_its_error_and_can_be_repeated(page, link, table):
    page.goto(link)
    expect_ids(page, range(48))
    error = {"code": "UNAVAILABLE", "message": "UNAVAILABLE: no replica answered"}
    page.route(SEARCH_URL, lambda route: route.fulfill(status=503, json=error), times=1)
    page.get_by_text("Show more").click()
    expect(page.get_by_text(error["message"])).to_be_in_viewport()
    expect(page.locator("#summary")).to_contain_text("48 of 100")
    page.get_by_text("Show more").click()
    expect_ids(page, range(96))
    expect(page.locator("#error")).to_be_hidden()


def test_an_unanswered_search_is_reported(page, link, table):
    page.clock.install()
    routes = hold_next_search(page)
    page.goto(link)
    wait_until(lambda: page.title() and routes)
    expect(page.locator("#summary")).to_have_text("Searching…")
    page.clock.fast_forward(15_000)
    expect(page.locator("#error")).to_contain_text("did not answer within 15 s")


def test_a_newer_search_aborts_the_older_one(page, link, table):
    routes = hold_next_search(page)
    page.goto(link)
    wait_until(lambda: page.title() and routes)
    with page.expect_event("requestfailed", lambda request: request == routes[0].request):
        submit_search(page, "7")
    expect_ids(page, [7])
    expect(page.locator("#error")).to_be_hidden()


def test_sign_in_sign_out_and_a_pasted_link(cluster, page, link, table):
    page.goto("/")
    for token, message in [("токен", "ASCII"), ("wrong", "UNAUTHENTICATED")]:
        page.get_by_label("Access token").fill(token)
        page.get_by_text("Sign in").click()
        expect(page.locator("#error")).to_contain_text(message)

    # Only the fragment changes, so the document is not loaded again.
    page.goto(link)
    expect_ids(page, range(48))
    assert cluster.token not in page.url

    page.get_by_text("Sign out").click()
    expect_ids(page, [])
    page.reload()
    expect(page.get_by_label("Access token")).to_be_visible()


def test_nothing_overflows_a_narrow_screen(page, link, rights_table):
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto(f"{link}&like=1&photo=2")
    expect(page.locator("#results li")).to_have_count(4)
    expect(page.locator("dialog dd")).to_have_count(6)
    assert page.evaluate("document.documentElement.scrollWidth") == 390
    assert page.get_by_role("dialog").evaluate("item => item.scrollWidth === item.clientWidth")
