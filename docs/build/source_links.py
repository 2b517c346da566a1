"""An MkDocs hook for links that lead out of docs/, such as those to the source code or the journal.

Such links work in the repository, but their targets are not part of the website. The hook replaces
each of them with its text and the target's path. It warns if the target does not exist, which fails
a strict build.
"""

import logging
import re
from pathlib import Path

LINK_TO_PARENT = re.compile(r"\[([^\[\]]+)\]\((\.\./[^)#]*)(?:#[^)]*)?\)")

log = logging.getLogger("mkdocs.hooks.source_links")


def on_page_markdown(markdown, page, config, **_):
    """Returns the page's Markdown with its links out of docs/ replaced."""
    docs = Path(config.docs_dir).resolve()

    def replace(link):
        target = (Path(page.file.abs_src_path).parent / link[2]).resolve()
        if target.is_relative_to(docs):
            return link[0]
        if not target.exists():
            log.warning("%s links to %s, which does not exist", page.file.src_uri, link[2])
            return link[0]
        path = f"`{target.relative_to(docs.parent)}`"
        return path if link[1] == path else f"{link[1]} ({path} in the source code)"

    return LINK_TO_PARENT.sub(replace, markdown)
