"""The versions that a build declares are those that are released and tested."""

import re
from importlib.metadata import version

import pytest
from packaging.version import Version

from support.cluster import REPOSITORY_ROOT


def test_nodes_report_the_newest_release_of_the_changelog(client):
    changelog = (REPOSITORY_ROOT / "CHANGELOG.md").read_text()
    newest_release = re.search("^## (.*)", changelog, re.MULTILINE)[1]
    releases = {
        node["status"]["software_version"]
        for node in client.get_status()["nodes"]
        if node.get("status")
    }
    assert releases == {newest_release}


def test_package_accepts_the_tested_version_of_torch():
    pytest.importorskip("torch")
    project = (REPOSITORY_ROOT / "python/pyproject.toml").read_text()
    assert Version(version("torch")) >= Version(re.search('"torch>=(.*?)"', project)[1])
