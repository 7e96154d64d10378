"""The relative links of the Markdown files, and the pages that source files name."""

import re

from support.cluster import REPOSITORY_ROOT

MANUAL_PATHS = sorted((REPOSITORY_ROOT / "docs").rglob("*.md"))
PAGE_PATHS = [*REPOSITORY_ROOT.glob("*.md"), *MANUAL_PATHS]
PAGE_PATHS += (REPOSITORY_ROOT / "journal").rglob("*.md")


def read_prose(path):
    return re.sub(r"^ *```.*?^ *```", "", path.read_text(), flags=re.M | re.S)


def list_links(path):
    """Return the resolved path and the anchor of each relative link in `path`."""
    prose = re.sub(r"`[^`\n]*`", "", read_prose(path))
    links = re.findall(r"\]\(([^):#]*)(?:#([^)]*))?\)", prose)
    return [((path.parent / (target or path.name)).resolve(), anchor) for target, anchor in links]


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), flags=re.M)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_links_and_anchors_exist():
    broken_links = [
        f"{path}: {target}#{anchor}"
        for path in PAGE_PATHS
        for target, anchor in list_links(path)
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]
    assert broken_links == []


def test_index_links_every_page():
    index_path = REPOSITORY_ROOT / "docs/README.md"
    linked_paths = {target for target, _ in list_links(index_path)}
    assert set(MANUAL_PATHS) - linked_paths == {index_path}


def test_pages_named_in_source_files_exist():
    patterns = ["crates/**/*.rs", "python/**/*.py", "benchmarks/**/*.py", "deploy/*.*"]
    missing_pages = [
        f"{path}: {page}"
        for pattern in patterns
        for path in REPOSITORY_ROOT.glob(pattern)
        for page in re.findall(r"\b(?:docs|journal)/[\w./-]+\.md", path.read_text())
        if not (REPOSITORY_ROOT / page).exists()
    ]
    assert missing_pages == []
