"""Writes the manual's list of known issues, and the journal's index of bugs, from the bugs' pages.

Usage: python docs/build/known_issues.py

A page in journal/bugs ends with one section for each known issue that it explains:

    ## Known issue: Wrong answers, rank 20

    **What goes wrong, in bold.** The details that a user needs.

    **Meanwhile.** What to do until it is fixed.

    **Shown by.** `the_test_that_is_expected_to_fail`

The heading names one of `KINDS`, and the lowest rank of a kind is its worst issue.
"""

import os
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUGS = ROOT / "journal/bugs"
MANUAL = ROOT / "docs"
MARKER = "<!-- docs/build/known_issues.py generates the rest. -->\n"
# The kinds of known issue, worst first, each with the text that introduces its table.
KINDS = {
    "Lost data": "",
    "Wrong answers": "The command succeeds, but its result is wrong. "
    "[Some false input](limits.md#false-input-that-no-test-can-see) gives wrong rows too.",
    "One person's data": "These pass the disclosure checks with the ordinary command line. "
    "Vet analysts, allow only the columns that scans need, and prefer `strict`.",
    "One site's data": "These break the promise that no site's own contribution is shown.",
    "Access and keys": "A key or a user can do more than it should.",
    "The ledger": "Results are served late, or only after somebody has stepped in.",
    "Hangs and dead ends": "No result is wrong, but scans or commands wait with a wrong reason "
    "or none, or end too early.",
    "Memory, disk and speed": "No result is wrong, but a node can need more than its settings "
    "suggest.",
    "Smaller broken promises": "Sound data are set aside, sound scans are held, or a command "
    "misleads.",
}
SECTION = re.compile(
    r"(?P<kind>.+), rank (?P<rank>\d+)\n\n(?P<fault>\*\*.+)\n\n"
    r"\*\*Meanwhile\.\*\* (?P<remedy>.+)\n\n\*\*Shown by\.\*\* (?P<test>.+)\n+"
)


@dataclass(frozen=True)
class KnownIssue:
    """One row of the list of known issues."""

    kind: str
    rank: int
    row: str


@dataclass(frozen=True)
class Bug:
    """One page of journal/bugs."""

    file_name: str
    title: str
    status: str
    issues: list[KnownIssue]


def with_manual_links(text: str) -> str:
    """Returns the text of a bug's page with its links made relative to the manual."""
    return re.sub(r"\]\(([^):]+)\)", lambda it: f"]({os.path.relpath(BUGS / it[1], MANUAL)})", text)


def parse_issue(file_name: str, section: str) -> KnownIssue:
    """Returns the issue that `section` describes, or raises `ValueError` if it has another form."""
    found = SECTION.fullmatch(section)
    if not found or found["kind"] not in KINDS:
        raise ValueError(f"{file_name}: give its known issue the form that {__file__} describes")
    cells = [f"{found['fault']} See [the cause]({file_name}).", found["remedy"], found["test"]]
    row = with_manual_links(f"| {' | '.join(cells)} |\n")
    return KnownIssue(found["kind"], int(found["rank"]), row)


def parse_bug(file_name: str, text: str) -> Bug:
    """Returns the bug of a page, or raises `ValueError` if its status and its issues disagree."""
    body, *sections = text.split("\n## Known issue: ")
    issues = [parse_issue(file_name, section) for section in sections]
    if not (head := re.match(r"# (.+)\n\n\*\*Status[.:]\*\* (.+)", body)):
        raise ValueError(f"{file_name}: begin it with a title, and then with **Status.**")
    if head[2].startswith("Open") != bool(issues):
        raise ValueError(f"{file_name}: an open bug, and no other, has a section on a known issue")
    is_limit = re.match(r"A \[?stated limit", head[2])
    return Bug(file_name, head[1], "Open" if issues else "Limits" if is_limit else "Fixed", issues)


def issue_tables(bugs: list[Bug]) -> Iterator[str]:
    """Yields the section of each kind that has an issue."""
    issues = sorted((issue for bug in bugs for issue in bug.issues), key=lambda it: it.rank)
    for kind, introduction in KINDS.items():
        if rows := "".join(issue.row for issue in issues if issue.kind == kind):
            table = f"| what goes wrong | what to do meanwhile | test |\n|---|---|---|\n{rows}"
            yield "\n" + "\n\n".join(filter(None, [f"## {kind}", introduction, table]))


def index_lists(bugs: list[Bug]) -> Iterator[str]:
    """Yields the list of the pages that have each status."""
    for status in ("Open", "Limits", "Fixed"):
        links = (f"- [{bug.title}]({bug.file_name})\n" for bug in bugs if bug.status == status)
        yield f"\n## {status}\n\n{''.join(links)}"


def pages() -> Iterator[tuple[Path, str]]:
    """Yields the path and the current text of each generated page."""
    paths = sorted(path for path in BUGS.glob("*.md") if path.name != "README.md")
    bugs = [parse_bug(path.name, path.read_text()) for path in paths]
    for path, parts in (
        (MANUAL / "known-issues.md", issue_tables(bugs)),
        (BUGS / "README.md", index_lists(bugs)),
    ):
        yield path, path.read_text().partition(MARKER)[0] + MARKER + "".join(parts)


if __name__ == "__main__":
    for path, text in pages():
        path.write_text(text)
