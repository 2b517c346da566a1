"""Compares the output that a page of the manual shows with what its commands print.

A page shows output as an indented block. It may break lines anywhere, and `…` stands for whatever
it leaves out. Numbers and ids differ from run to run, so only the words are compared.
"""

import re
from pathlib import Path

DOCS = Path(__file__).parents[2] / "docs"


def words(text: str) -> str:
    return " ".join(re.sub(r"\b[0-9a-f]{12,}\b|\d+(\.\d+)?", "0", text).split())


def unprinted(page: str, printed: str) -> list[str]:
    """Returns the pieces of the page's output that were not printed, in their order."""
    prose = re.sub(r"(?ms)^```.*?^```", "", page)
    blocks = re.findall(r"(?m)(?<=\n\n)(?:^    .*\n)+", prose)
    assert blocks, "the page shows no output"
    missing, rest = [], words(printed)
    for piece in (words(piece) for block in blocks for piece in block.split("…")):
        if piece in rest:
            rest = rest[rest.index(piece) + len(piece) :]
        else:
            missing.append(piece)
    return missing


def require_real_output(printed: str, *pages: str) -> None:
    for page in pages:
        missing = unprinted((DOCS / page).read_text(), printed)
        assert not missing, f"{page} shows output that its commands did not print: {missing}"
