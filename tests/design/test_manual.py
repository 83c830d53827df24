"""The index and the links of the manual."""

import re
from pathlib import Path

from tests.support.markdown import list_broken_links, list_links, list_manual_pages

REPOSITORY_DIRECTORY = Path(__file__).parents[2]


def test_readme_links_every_page_of_the_manual():
    text = (REPOSITORY_DIRECTORY / "README.md").read_text()
    names = [path.name for path in (REPOSITORY_DIRECTORY / "docs").glob("*.md")]
    assert names
    assert [name for name in names if f"(docs/{name})" not in text] == []


def test_links_name_existing_files_and_headings():
    directories = ["bench", "deploy", "docs", "journal", "spec", "src", "tests", "tools"]
    patterns = ["*.md", *(f"{directory}/**/*.md" for directory in directories)]
    paths = [path for pattern in patterns for path in REPOSITORY_DIRECTORY.glob(pattern)]
    assert [f"{path}: {link}" for path in paths for link in list_broken_links(path)] == []


def test_manual_links_only_files_that_the_package_has():
    """The quick form of the link test in tests/package. cmake/packaging.cmake lists the files."""
    pattern = r"#.*|.*\.md(#.*)?|openapi\.yaml|\.\./(deploy|examples|src/sdk/include)/.*"
    links = [link for path in list_manual_pages(REPOSITORY_DIRECTORY) for link in list_links(path)]
    assert [link for link in links if not re.fullmatch(pattern, link)] == []


def test_broken_links_are_reported(tmp_path):
    path = tmp_path / "page.md"
    path.write_text("# The `a_b` title\n[a](#the-a_b-title) [b](#other) [c](missing.md)\n")
    assert list(list_broken_links(path)) == ["#other", "missing.md"]


def test_readme_has_at_most_1200_words():
    assert len((REPOSITORY_DIRECTORY / "README.md").read_text().split()) <= 1200


def test_known_issues_or_assumptions_link_the_journal_file_of_every_open_bug():
    known_issues = (REPOSITORY_DIRECTORY / "docs/known-issues.md").read_text()
    architecture = (REPOSITORY_DIRECTORY / "docs/architecture.md").read_text()
    assumptions = architecture.split("\n### Assumptions\n")[1].split("\n#")[0]
    text = known_issues + assumptions
    journal_names = {
        name
        for path in REPOSITORY_DIRECTORY.glob("tests/*/test_*.py")
        for name in re.findall(r'open_bug\(\s*"([\w-]+)"', path.read_text())
    }
    assert journal_names
    assert [name for name in journal_names if f"(../journal/bugs/{name}.md" not in text] == []
