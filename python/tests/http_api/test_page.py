"""The web page, in headless Chromium."""

import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from support.data import PHOTOS
from support.oracle import search_rows

CHROMIUM_PATH = shutil.which("chromium")
MARKUP = "<img src=x onerror=\"document.title = 'changed'\"><b>caption</b>"


@pytest.mark.skipif(CHROMIUM_PATH is None, reason="chromium is not on PATH")
def test_page_ranks_pages_filters_and_keeps_captions_as_text(cluster, table, table_name):
    expect.set_options(timeout=60_000)
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=CHROMIUM_PATH).new_page()
        page.goto(f"{cluster.nodes[0]['http']}/#token={cluster.token}&table={table_name}")
        captions = page.locator("#results .caption")

        page.get_by_text("More like this").first.click()
        expected = search_rows(PHOTOS, [PHOTOS["embedding"][0].as_py()], 96)["caption"].to_pylist()
        expect(captions).to_have_text(expected[:48])
        page.get_by_text("Show more").click()
        expect(captions).to_have_text(expected)
        expect(page.locator("#nodes li")).to_have_count(len(cluster.nodes))
        assert cluster.token not in page.url

        table.update({"caption": MARKUP}, ids=[7])
        page.get_by_label("SQL filter").fill("id = 7")
        page.get_by_text("Apply").click()
        expect(captions).to_have_text([MARKUP])
        expect(page).to_have_title("pinrank")

        page.get_by_label("SQL filter").fill("missing = 1")
        page.get_by_text("Apply").click()
        expect(page.get_by_role("alert")).to_contain_text("INVALID_ARGUMENT")
        expect(captions).to_have_count(0)
