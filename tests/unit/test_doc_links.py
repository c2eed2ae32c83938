"""The manual's links lead to files and headings that exist, and links lead to every page of the journal."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]


def prose_of(page):
    return re.sub(r"^```.*?^```", "", page.read_text(encoding="utf-8"), flags=re.DOTALL | re.MULTILINE)


def anchors_of(page):
    headings = re.findall(r"^#+ (.+)", prose_of(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def links_of(page):
    return re.findall(r"\]\((?!\w+:)([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose_of(page)))


def broken_links(page):
    for link in links_of(page):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in anchors_of(target)):
            yield link


def test_every_link_in_the_manual_resolves():
    pages = [ROOT / "README.md", ROOT / "CHANGELOG.md", ROOT / "CONTRIBUTING.md", *sorted(ROOT.glob("docs/*.md"))]
    assert [f"{page.name}: {link}" for page in pages for link in broken_links(page)] == []


def test_a_missing_file_or_heading_is_found(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# A node's `folder`\n```sh\n# a comment\n```\n"
        "[a](#a-nodes-folder) [b](page.md) [c](https://example.com) [d](absent.md) [e](page.md#a-comment)\n"
    )
    assert list(broken_links(page)) == ["absent.md", "page.md#a-comment"]


def test_every_page_of_the_journal_can_be_reached_from_its_index():
    journal = ROOT.resolve() / "journal"
    unreached = set(journal.rglob("*.md"))
    reached = {journal / "README.md"}
    while pages := reached & unreached:
        unreached -= pages
        reached = {(page.parent / link.partition("#")[0]).resolve() for page in pages for link in links_of(page)}
    assert sorted(str(page.relative_to(journal)) for page in unreached) == [], "Add each to its folder's README.md."
