"""The pages that docs/generate_reference.py writes."""

import runpy

import pinrank
from support.cluster import REPOSITORY_ROOT


def test_generated_pages_are_current():
    generator = runpy.run_path(str(REPOSITORY_ROOT / "docs/generate_reference.py"))
    for path, text in generator["render_pages"]().items():
        assert path.read_text() == text, f"{path} is stale: run python docs/generate_reference.py"


def test_python_reference_has_every_export():
    text = (REPOSITORY_ROOT / "docs/reference/python.md").read_text()
    assert [name for name in pinrank.__all__ if f"\n### {name}\n" not in text] == []
