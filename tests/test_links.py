"""Relative Markdown links, their anchors, and paths of documents in source files resolve."""

import re
from collections import Counter

from harness import REPOSITORY_DIRECTORY

SOURCE_DIRECTORIES = ["bench", "docs", "journal", "src", "tests", "tools"]
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ (.+)$", re.MULTILINE)
RELATIVE_LINK = re.compile(r"\]\((?![a-z]+:)([^)\s]+)\)")
DOCUMENT_PATH = re.compile(r"(?<![\w/.-])(?:docs|journal)/[\w/.-]+\.md(?:#[\w-]+)?")


def list_files(*suffixes):
    paths = list(REPOSITORY_DIRECTORY.iterdir())
    for directory in SOURCE_DIRECTORIES:
        paths += (REPOSITORY_DIRECTORY / directory).rglob("*")
    return [path for path in paths if path.suffix in suffixes]


def list_anchors(path):
    """Yields the anchors that GitHub generates for the headings of `path`."""
    counts = Counter()
    for heading in HEADING.findall(CODE_BLOCK.sub("", path.read_text())):
        anchor = re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
        yield f"{anchor}-{counts[anchor]}" if counts[anchor] else anchor
        counts[anchor] += 1


def is_valid_link(source_path, link):
    relative_path, _, anchor = link.partition("#")
    target_path = source_path.parent / relative_path if relative_path else source_path
    return target_path.exists() and (not anchor or anchor in list_anchors(target_path))


def find_broken_links(path):
    text = CODE_SPAN.sub("", CODE_BLOCK.sub("", path.read_text()))
    return [link for link in RELATIVE_LINK.findall(text) if not is_valid_link(path, link)]


def test_missing_files_and_anchors_are_detected(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# The `mpp.nodes` view\n## Limits\n## Limits\n```\n# comment\n[a](code.md)\n```\n"
        "[a](#the-mppnodes-view) [b](page.md#limits-1) [c](mailto:user) `f[1](x)`\n"
        "[d](missing.md) [e](#comment) [`f`](page.md#limits-2)\n"
    )
    assert find_broken_links(page) == ["missing.md", "#comment", "page.md#limits-2"]


def test_markdown_links_resolve():
    broken_links = [
        f"{path}: {link}" for path in list_files(".md") for link in find_broken_links(path)
    ]
    assert not broken_links


def test_document_paths_resolve():
    broken_paths = [
        f"{path}: {document_path}"
        for path in list_files(".md", ".cc", ".h", ".py", ".sql", ".service")
        for document_path in DOCUMENT_PATH.findall(path.read_text())
        if not is_valid_link(REPOSITORY_DIRECTORY / "README.md", document_path)
    ]
    assert not broken_paths
