"""The web page, in headless Chromium."""

import base64
import re
import shutil
import uuid

import pyarrow as pa
import pytest
from playwright.sync_api import expect, sync_playwright

from support.cluster import wait_until
from support.data import PHOTOS, create_rows, create_table, generate_vectors, replace_column
from support.oracle import search_rows

CHROMIUM_PATH = shutil.which("chromium")
MARKUP = "<img src=x onerror=\"document.title = 'changed'\"><b>caption</b>"
# A GIF of 2 by 1 pixels.
IMAGE = base64.b64decode("R0lGODlhAgABAIAAAAAAAP///yH5BAAAAAAALAAAAAACAAEAAAICRAoAOw==")
RIGHTS = {"rights_column": "rights_status", "usable_values": ["cleared"]}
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
        rights_status=["cleared", "revoked", "pending", "cleared"],
        image=pa.array([IMAGE] * 4, pa.large_binary()),
    )
    table = create_table(client, table_name, rows)
    table.set_display(caption_column="caption", image_column="image", **RIGHTS)
    return table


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


def test_usable_and_unusable_rights_look_different(page, link, rights_table):
    page.goto(link)
    rights = page.locator("#results .rights")
    expect(rights).to_have_text(["cleared", "revoked", "pending", "cleared"])
    colors = rights.evaluate_all("items => items.map((item) => getComputedStyle(item).color)")
    assert colors[0] == colors[3] != colors[1] == colors[2]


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


def expect_no_trace(page, *texts):
    """Require the sign-in form, and none of `texts` in the document, its URL or its storage."""
    expect(page.get_by_label("Access token")).to_be_visible()
    state = page.evaluate(
        """JSON.stringify([location.href, document.body.innerHTML, sessionStorage, localStorage,
            [...document.querySelectorAll("input")].map((input) => input.value)])"""
    )
    assert [text for text in texts if text in state] == []


def test_opened_blob_gets_no_token(cluster, page, link, rights_table):
    page.goto(f"{link}&photo=1")
    with page.context.expect_page() as new_page:
        page.get_by_text("Open", exact=True).click()
    expect(new_page.value).to_have_url(re.compile("/v1/blobs/"))
    new_page.value.goto("/")
    expect_no_trace(new_page.value, cluster.token)


def test_sign_out_ends_every_tab_and_leaves_nothing(cluster, page, link, rights_table):
    open_tab, absent_tab = page.context.new_page(), page.context.new_page()
    for tab, fields in [(open_tab, "&photo=1"), (absent_tab, ""), (page, "")]:
        tab.goto(f"{link}&text=pick{fields}")
        expect_ids(tab, [1])
    expect(open_tab.locator("dialog dd")).to_have_count(6)
    absent_tab.goto("/healthz")
    submit_search(page, where="rights_holder = 'Northlight'")
    expect(page.locator("#results li")).to_have_count(4)

    page.get_by_text("Sign out").click()
    traces = [cluster.token, rights_table.name, "text=pick", "1969", "Northlight", "/v1/blobs/"]
    absent_tab.go_back()
    for tab in [page, open_tab, absent_tab]:
        expect_no_trace(tab, *traces)
    page.go_back()
    expect(page).not_to_have_url(re.compile("text="))
    expect_no_trace(page, *traces)

    absent_tab.goto(link)
    expect(absent_tab.locator("#results li")).to_have_count(4)


def test_link_with_an_unknown_or_repeated_field_shows_no_photo(page, link, table):
    for fields, name in [("filter=id%3D1", "filter"), ("where=id>0&where=id<2", "where")]:
        page.goto(f"{link}&{fields}")
        expect(page.locator("#error")).to_contain_text(f'"{name}" is unknown or repeated')
        expect_ids(page, [])
    submit_search(page, "7")
    expect_ids(page, [7])


def test_nothing_overflows_a_narrow_screen(page, link, rights_table):
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto(f"{link}&like=1&photo=2")
    expect(page.locator("#results li")).to_have_count(4)
    expect(page.locator("dialog dd")).to_have_count(6)
    assert page.evaluate("document.documentElement.scrollWidth") == 390
    assert page.get_by_role("dialog").evaluate("item => item.scrollWidth === item.clientWidth")


def create_two_photos(client, table_name, blob_columns=(), **columns):
    rows = create_rows([1, 2], generate_vectors(2), **columns)
    return client.create_table(
        table_name, rows, vector_column="embedding", blob_columns=blob_columns
    )


def test_nothing_is_guessed_from_names(page, link, client, table_name):
    columns = {"caption": ["fox"] * 2, "image": [IMAGE] * 2, "rights_status": ["cleared"] * 2}
    create_two_photos(client, table_name, ["image"], **columns, rights_revoked=[True, False])
    page.goto(link)
    expect_ids(page, [1, 2])
    assert page.locator(".rights, #results img").count() == 0
    expect(page.locator(".caption")).to_have_text(["", ""])
    expect(page.get_by_text("pinrank table set-display")).to_be_visible()
    submit_search(page, "fox")
    expect(page.locator("#error")).to_contain_text("no caption column")


@pytest.mark.parametrize(
    ("usable", "unusable", "expected_texts"),
    [
        (
            ["frei", MARKUP],
            ["cleared", "Frei", "frei ", "", None],
            ["frei", MARKUP, "cleared", "Frei", "frei", 'state: ""', "state: null"],
        ),
        ([False], [True, None], ["state: false", "state: true", "state: null"]),
        ([0], [1, None], ["state: 0", "state: 1", "state: null"]),
    ],
)
def test_only_declared_values_are_usable(
    page, link, client, table_name, usable, unusable, expected_texts
):
    count = len(expected_texts)
    columns = {"state": usable + unusable, "rights_notes": ["Embargo lifted 2020"] * count}
    table = create_table(
        client, table_name, create_rows(range(count), generate_vectors(count), **columns)
    )
    table.set_display(rights_column="state", usable_values=usable)
    page.goto(link)
    expect(page.locator(".rights.usable")).to_have_text(expected_texts[: len(usable)])
    expect(page.locator(".rights.unusable")).to_have_text(expected_texts[len(usable) :])
    expect(page.locator("#display-hint")).to_be_hidden()
    expect(page).to_have_title("pinrank")


def test_cards_load_only_the_declared_thumbnail(page, link, client, table_name):
    columns = {"caption": ["Ada"] * 2, 'the "text"': ["red fox", "grey fox"]}
    # The same GIF, 3 pixels wide.
    wide_image = IMAGE[:6] + b"\3" + IMAGE[7:]
    blobs = {"image": [wide_image] * 2, "small": [IMAGE] * 2}
    table = create_two_photos(client, table_name, list(blobs), **columns, **blobs)
    table.set_display(caption_column='the "text"', thumbnail_column="small", image_column="image")
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    page.goto(f"{link}&text=fox")
    expect(page.locator(".caption")).to_have_text(["red fox", "grey fox"])
    for image in page.locator("#results img").all():
        expect(image).to_have_js_property("naturalWidth", 2)
    assert sum("/v1/blobs/" in url for url in urls) == 2
    page.locator("#results img").first.click()
    expect(page.locator("dialog img")).to_have_js_property("naturalWidth", 3)


def test_typographic_and_unclosed_quotes_find_the_caption(page, link, client, table_name):
    table = create_two_photos(client, table_name, caption=["a red fox", "Editor's fox, red"])
    table.set_display(caption_column="caption")
    page.goto(link)
    for text, expected in [("“red fox”", [1]), ("editor\u2019s", [2]), ('"red fox', [1])]:
        submit_search(page, text)
        expect_ids(page, expected)


def test_picked_photo_is_marked_in_its_ranking(page, link, client, table_name):
    create_table(client, table_name, create_rows([1, 2], generate_vectors(1).repeat(2, axis=0)))
    page.goto(f"{link}&like=2")
    expect_ids(page, [1, 2])
    expect(page.locator("#results li:has(.picked) .row-id")).to_have_text(["ID 2"])


def test_link_to_a_missing_table_leaves_a_way_to_the_others(cluster, client, page, table):
    token = client.create_token("read", tables=[table.name])["token"]
    page.goto(f"/#token={token}&table=dropped")
    expect(page.locator("#error")).to_contain_text("Choose one from the menu")
    expect(page.get_by_label("Table")).not_to_have_value(table.name)
    page.get_by_label("Table").select_option(table.name)
    expect_ids(page, range(48))

    page.goto("/#photo=1")
    expect(page.locator("#photo-title")).to_contain_text("Photo 1 in the latest version")


def test_expired_result_advises_a_new_search(page, link, table):
    page.goto(link)
    expect_ids(page, range(48))
    error = {"code": "LEASE_LOST", "message": "LEASE_LOST: lease 01 expired"}
    page.route(SEARCH_URL, lambda route: route.fulfill(status=410, json=error), times=1)
    page.get_by_text("Show more").click()
    expect(page.locator("#error")).to_have_text(re.compile("^This result has expired. Search"))
    expect(page.get_by_text("Show more")).to_be_hidden()


def test_blob_is_opened_from_the_latest_version(page, link, rights_table):
    page.goto(f"{link}&photo=1")
    with page.context.expect_page() as popup:
        page.get_by_text("Open", exact=True).click()
    expect(popup.value).to_have_url(re.compile("/v1/blobs/"))
    rights_table.delete(ids=[1])
    page.get_by_text("Open", exact=True).click()
    expect(page.get_by_role("dialog")).to_contain_text("has no photo 1")


def test_silent_node_is_not_shown_as_healthy(page, link, table):
    page.clock.install()
    page.goto(link)
    expect(page.locator("#state")).to_contain_text("The cluster is")
    page.route("**/actions/*", lambda route: None)
    page.clock.run_for(60_000)
    expect(page.locator("#state .unhealthy")).to_contain_text("did not answer")


def test_status_shows_each_failure_only_while_it_lasts(client, page, table):
    token = client.create_token("read", tables=[table.name])
    page.clock.install()
    page.goto(f"/#token={token['token']}&table={table.name}")
    expect(page.locator("#state .unknown")).to_contain_text("cannot read")

    page.route("**/actions/*", lambda route: route.fulfill(status=502, body="<h1>Gateway</h1>"))
    page.clock.run_for(10_000)
    expect(page.locator("#state .unhealthy")).to_contain_text("HTTP status 502")
    page.unroute("**/actions/*")
    page.route("**/list_leases", lambda route: route.abort())
    page.clock.run_for(10_000)
    expect(page.locator("#leases .unhealthy")).to_contain_text("cannot be reached")
    page.unroute("**/list_leases")
    page.clock.run_for(10_000)
    expect(page.locator("aside .unhealthy")).to_have_count(0)

    client.revoke_token(token["token_id"])
    page.clock.run_for(10_000)
    expect(page.get_by_label("Access token")).to_be_visible()
    expect_ids(page, [])


def test_unusual_captions_and_images_keep_the_grid_readable(page, link, client, table_name):
    columns = {"caption": ["long " * 1000, "שועל אדום."], "image": [IMAGE, b"II*\0"]}
    table = create_two_photos(
        client, table_name, ["image"], **columns, rights_status=["revoked"] * 2
    )
    table.set_display(caption_column="caption", thumbnail_column="image", **RIGHTS)
    page.goto(link)
    expect(page.locator(".rights").last).to_be_in_viewport()
    expect(page.locator(".caption").last).to_have_css("direction", "rtl")
    expect(page.locator("#results li").last).to_contain_text("No preview")


def test_photo_is_not_opened_by_back_or_by_a_second_click(page, link, table):
    page.goto(link)
    expect_ids(page, range(48))
    submit_search(page, "7")
    expect_ids(page, [7])
    page.locator("#results .open").first.click()
    page.get_by_text("Close").click()
    expect(page).not_to_have_url(re.compile("photo="))
    page.go_back()
    assert "photo=" not in page.evaluate("location.hash")
    # The second click of a double click on "Show more" lands on a new card.
    page.locator("#results .open").last.dispatch_event("click", {"detail": 2})
    assert "photo=" not in page.evaluate("location.hash")


def test_words_are_whole_and_folded_unless_quoted(page, link, client, table_name):
    table = create_two_photos(client, table_name, caption=["An ant in Ústí", "A plant & a pot"])
    table.set_display(caption_column="caption")
    page.goto(link)
    for text, expected in [("ant", [1]), ('"ant"', [1, 2]), ("usti AN", [1]), ("a &", [2])]:
        submit_search(page, text)
        expect_ids(page, expected)


def test_photo_with_the_searched_id_precedes_the_captions(page, link, table):
    table.set_display(caption_column="caption")
    table.update({"caption": "Prague, 70"}, where="id < 60 OR id > 89")
    caption_ids = table.scan(where="caption = 'Prague, 70'").to_arrow()["id"].to_pylist()
    page.goto(f"{link}&text=70")
    expect_ids(page, [70, *caption_ids[:48]])
    page.get_by_text("Show more").click()
    expect_ids(page, [70, *caption_ids])
    expect(page.locator("#summary")).to_contain_text("71 of 71")
    submit_search(page, "70", "id IN (1, 70) -- a comment")
    expect_ids(page, [70, 1])
    submit_search(page, "70", "id <> 70")
    expect_ids(page, caption_ids[:48])


@pytest.mark.parametrize(
    ("ids", "text"),
    [
        (pa.array(["007", 'it\'s "7" & #7', "7"]), 'it\'s "7" & #7'),
        (pa.array(["7", "007", "7.0"]), "007"),
        (
            pa.array([uuid.UUID(int=10 + index).bytes for index in range(3)], pa.uuid()),
            str(uuid.UUID(int=11)).upper(),
        ),
    ],
)
def test_string_and_uuid_ids_are_found_ranked_and_opened(page, link, client, table_name, ids, text):
    rows = create_rows(range(3), [[1, 0], [0, 2], [1, 1]], caption=["first", "second", "third"])
    table = create_table(client, table_name, replace_column(rows, "id", ids))
    table.set_display(caption_column="caption")
    page.goto(link)
    submit_search(page, "third")
    expect(page.locator(".caption")).to_have_text(["third"])
    submit_search(page, text)
    expect(page.locator(".caption")).to_have_text(["second"])
    page.get_by_text("More like this").click()
    expect(page.locator(".caption")).to_have_text(["second", "third", "first"])
    page.locator("#results li:has(.picked) .open").click()
    expect(page.locator("dialog dd").last).to_have_text("second")
    expect(page.locator("#history li")).to_contain_text(["create"])


def test_error_of_a_filter_beside_words_names_its_own_position(page, link, rights_table):
    page.goto(link)
    for where, expected in [
        ("id = = 1", "Line: 1, Column: 6"),
        ("id = 1) OR (id = 2", "Column: 7"),
    ]:
        submit_search(page, "off", where)
        expect(page.locator("#error")).to_contain_text(expected)


def test_ranking_is_limited_for_each_group(page, link, table):
    page.goto(f"{link}&like=3")
    column = page.get_by_label("Group column")
    expect(column.locator("option")).to_have_text(["(no limit)", "caption", "agency_id"])
    column.select_option("agency_id")
    expect(page.locator(".group")).to_have_count(10)
    page.get_by_label("Photos of each group").fill("2")
    page.keyboard.press("Enter")
    ranking = rank_ids(3)
    agencies = [row_id % 10 for row_id in ranking]
    ranks = [rank for rank, agency in enumerate(agencies) if agencies[:rank].count(agency) < 2]
    expect_ids(page, [ranking[rank] for rank in ranks])
    expect(page.locator(".group")).to_have_text([f"agency_id: {agencies[rank]}" for rank in ranks])
    page.get_by_text("Stop ranking by similarity").click()
    expect_ids(page, range(48))
    expect(column).to_be_hidden()
    for fields in ["group_by=agency_id", "like=3&group_by=agency_id&group_size=two"]:
        page.goto(f"{link}&{fields}")
        expect(page.locator("#error")).to_contain_text("INVALID_ARGUMENT")


def test_back_returns_to_the_same_position(page, link, table):
    page.goto(link)
    page.get_by_text("Show more").click()
    similar_link = page.get_by_text("More like this").nth(90)
    similar_link.scroll_into_view_if_needed()
    position = page.evaluate("scrollY")
    similar_link.click()
    expect_ids(page, rank_ids(90)[:48])
    assert page.evaluate("scrollY") == 0 < position
    page.go_back()
    expect_ids(page, range(96))
    assert page.evaluate("scrollY") == position
    page.get_by_text("Show more").click()
    expect_ids(page, range(100))
    submit_search(page)
    expect_ids(page, range(48))


def test_history_outlasts_a_takedown_and_needs_the_role_write(client, page, link, rights_table):
    rights_table.update({"rights_status": "revoked"}, ids=[1])
    rights_table.take_down([1], reason=MARKUP)
    page.goto(f"{link}&text=1")
    page.get_by_text("Open the history of ID 1").click()
    expect(page.get_by_role("dialog")).to_contain_text("has no photo 1")
    writes = page.locator("#history li")
    expect(writes).to_contain_text(["take_down by token", "update by token", "create by token"])
    expect(writes.first).to_contain_text(MARKUP)

    page.goto(f"/#token={client.create_token('read')['token']}&table={rights_table.name}&photo=2")
    expect(page.locator("#history-error")).to_contain_text("role write")
    expect(page.locator("dialog dd")).to_have_count(6)
    expect(writes).to_have_count(0)
    expect(page.locator("#leases")).not_to_be_empty()


def test_card_of_an_opened_photo_shows_that_it_has_changed(page, link, rights_table):
    page.goto(link)
    rights = page.locator("#results .rights")
    expect(rights).to_have_text(["cleared", "revoked", "pending", "cleared"])
    rights_table.update({"rights_status": "revoked"}, ids=[1])
    rights_table.take_down([2**62 + 1])
    for index, expected in [(0, "revoked"), (2, "pending"), (3, "has no photo")]:
        page.locator("#results img").nth(index).click()
        expect(page.get_by_role("dialog")).to_contain_text(expected)
        page.keyboard.press("Escape")
        expect(page).not_to_have_url(re.compile("photo="))
    expect(rights).to_contain_text(["Rights changed", "revoked", "pending", "Removed"])
    expect(page.locator("#results .usable")).to_have_count(0)


def create_string_table(client, table_name, captions_by_id):
    ids, captions = zip(*captions_by_id.items(), strict=True)
    rows = {"id": ids, "embedding": generate_vectors(len(ids)), "caption": captions}
    table = client.create_table(table_name, rows, vector_column="embedding")
    table.set_display(caption_column="caption")
    return table


def test_absent_id_is_reported_beside_the_captions_that_mention_it(page, link, client, table_name):
    captions = {"JM-2019/004711": "Pier", "JM-2019/004712": "Crop of JM-2019/004711"}
    create_string_table(client, table_name, captions).take_down(["JM-2019/004711"])
    page.goto(link)
    submit_search(page, "JM-2019/004711")
    expect(page.locator("#absent-id")).to_contain_text("has the ID “JM-2019/004711”")
    expect(page.get_by_text("Open the history of ID JM-2019/004711")).to_be_visible()
    expect_ids(page, ["JM-2019/004712"])
    submit_search(page, "JM-2019/004712")
    expect(page.locator("#absent-id")).to_be_hidden()


def test_spaces_are_a_part_of_a_string_id(page, link, client, table_name):
    captions = {" lead": "first", "lead": "second", "trail ": "third"}
    create_string_table(client, table_name, captions)
    page.goto(link)
    for row_id, caption in captions.items():
        submit_search(page, row_id)
        expect(page.locator(".caption")).to_have_text([caption])
        assert page.locator(".row-id").inner_text() == f"ID {row_id}"


def test_unknown_replicas_are_not_shown_as_durable(page, link, table):
    def remove_replication(route):
        status = route.fetch().json()
        status["storage"] |= {"store": "none", "replication": None}
        route.fulfill(json=status)

    page.route("**/get_cluster_status", remove_replication)
    page.goto(link)
    expect(page.locator("#replicas .unhealthy")).to_have_text("The replicas are unknown")
    page.unroute_all(behavior="wait")


def test_absent_id_is_reported_in_a_ranking(page, link, client, table_name):
    captions = {"first": "Pier", "second": "Crop of first", "third": "Tram"}
    create_string_table(client, table_name, captions).take_down(["first"])
    page.goto(f"{link}&like=third&text=first")
    expect_ids(page, ["second"])
    expect(page.locator("#absent-id")).to_be_visible(timeout=10_000)


@pytest.mark.parametrize("change", ["display", "column", "table"])
def test_card_loses_its_mark_without_a_later_value(page, link, client, rights_table, change):
    page.goto(link)
    expect(page.locator("#results .usable")).to_have_count(2)
    if change == "display":
        rights_table.set_display(rights_column="rights_status", usable_values=["pending"])
    elif change == "column":
        rights_table.drop_columns(["rights_status"])
    else:
        client.drop_table(rights_table.name)
        create_table(client, rights_table.name, PHOTOS[50:])
    page.locator("#results .open").first.click()
    expect(page.locator("#results .usable")).to_have_count(1, timeout=10_000)
