"""The index and the links of the manual."""

import re
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).parents[2]


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def list_broken_links(path):
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(path)):
        relative_path, _, anchor = link.partition("#")
        target = path.parent / (relative_path or path.name)
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            yield link


def test_readme_links_every_page_of_the_manual():
    text = (REPOSITORY_DIRECTORY / "README.md").read_text()
    names = [path.name for path in (REPOSITORY_DIRECTORY / "docs").glob("*.md")]
    assert names
    assert [name for name in names if f"(docs/{name})" not in text] == []


def test_links_name_existing_files_and_headings():
    patterns = [
        "*.md",
        "docs/*.md",
        "journal/**/*.md",
        "src/**/*.md",
        "tools/*/*.md",
        "tests/*/*.md",
    ]
    paths = [path for pattern in patterns for path in REPOSITORY_DIRECTORY.glob(pattern)]
    assert [f"{path}: {link}" for path in paths for link in list_broken_links(path)] == []


def test_broken_links_are_reported(tmp_path):
    path = tmp_path / "page.md"
    path.write_text("# The `a_b` title\n[a](#the-a_b-title) [b](#other) [c](missing.md)\n")
    assert list(list_broken_links(path)) == ["#other", "missing.md"]


def test_known_issues_link_the_journal_file_of_every_open_bug():
    known_issues = (REPOSITORY_DIRECTORY / "docs/known-issues.md").read_text()
    journal_names = {
        name
        for path in REPOSITORY_DIRECTORY.glob("tests/*/test_*.py")
        for name in re.findall(r'open_bug\(\s*"([\w-]+)"', path.read_text())
    }
    assert [
        name for name in journal_names if f"(../journal/bugs/{name}.md" not in known_issues
    ] == []
