"""The manual's links."""

import re

from harness import REPOSITORY_ROOT


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)$", read_prose(path), flags=re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_every_relative_link_names_a_file_and_a_heading():
    pages = [REPOSITORY_ROOT / "README.md", REPOSITORY_ROOT / "CHANGELOG.md",
             *(REPOSITORY_ROOT / "docs").rglob("*.md")]
    links = [(page, name, anchor) for page in pages
             for name, anchor in re.findall(r"\]\(([^)#:]*)(?:#([^)]*))?\)", read_prose(page))]
    broken_links = []
    for page, name, anchor in links:
        target = page.parent / name if name else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(f"{page.relative_to(REPOSITORY_ROOT)}: {name}#{anchor}")
    assert links
    assert broken_links == []
