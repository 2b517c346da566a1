"""Replaces the links to files that a copy of the manual lacks, such as the source code or the journal.

Such links work in the repository. Each becomes its text and the target's path.

As an MkDocs hook, this serves the website. It warns if a target does not exist, which fails a
strict build. As a script, it serves the tarball:

    python docs/build/source_links.py FOLDER_OF_THE_PACKAGE
"""

import logging
import re
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
LINK_TO_FILE = re.compile(r"\[([^\[\]]+)\]\(([^):#\s]+)(?:#[^)]*)?\)")

log = logging.getLogger("mkdocs.hooks.source_links")


def without_source_links(markdown: str, page: Path, is_copied: Callable[[Path], bool]) -> str:
    """Returns the text of `page` without its links to files that are not copied.

    `page` and the argument of `is_copied` are relative to the repository's root.
    """

    def replace(link: re.Match[str]) -> str:
        target = (ROOT / page.parent / link[2]).resolve()
        if not target.exists():
            log.warning("%s links to %s, which does not exist", page, link[2])
            return link[0]
        if is_copied(target.relative_to(ROOT)):
            return link[0]
        path = f"`{target.relative_to(ROOT)}`"
        return path if link[1] == path else f"{link[1]} ({path} in the source code)"

    return LINK_TO_FILE.sub(replace, markdown)


def on_page_markdown(markdown: str, page: Any, **_: Any) -> str:
    """Returns the page's Markdown with its links out of docs/ replaced."""
    path = Path("docs", page.file.src_uri)
    return without_source_links(markdown, path, lambda target: target.is_relative_to("docs"))


def rewrite_package(package: Path) -> None:
    """Replaces the links in every page of `package` whose targets it lacks."""
    for path in package.rglob("*.md"):
        page = path.relative_to(package)
        text = without_source_links(path.read_text(), page, lambda it: (package / it).exists())
        path.write_text(text)


if __name__ == "__main__":
    rewrite_package(Path(sys.argv[1]))
