"""The relative links of Markdown files."""

import re
from collections.abc import Iterator
from pathlib import Path


def read_prose(path: Path) -> str:
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


def list_anchors(path: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def list_links(path: Path) -> list[str]:
    return re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(path))


def list_broken_links(path: Path) -> Iterator[str]:
    for link in list_links(path):
        relative_path, _, anchor = link.partition("#")
        target = path.parent / (relative_path or path.name)
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            yield link


def list_manual_pages(directory: Path) -> list[Path]:
    """Returns the README, the changelog and the pages in docs/ of a checkout or a package."""
    return [directory / "README.md", directory / "CHANGELOG.md", *directory.glob("docs/*.md")]
