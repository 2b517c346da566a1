"""The documents' references are current, their links lead somewhere, and their commands exist."""

import re
import runpy
import subprocess
from functools import cache
from pathlib import Path

import pytest
from e2e.cluster import COFIT

ROOT = Path(__file__).resolve().parents[1]
REFERENCES = runpy.run_path(ROOT / "docs/build/references.py")
KNOWN_ISSUES = runpy.run_path(ROOT / "docs/build/known_issues.py")


def files(*patterns):
    return [path for pattern in patterns for path in sorted(ROOT.glob(pattern))]


def test_the_references_are_current():
    for path, text in REFERENCES["pages"](COFIT):
        assert path.read_text() == text, "run python docs/build/references.py target/release/cofit"


def test_the_changelog_names_this_versions_protocol():
    """While there are fragments, the program is ahead of the changelog."""
    _, version, protocol = subprocess.check_output([COFIT, "--version"], text=True).split(" ", 2)
    heading = re.search(rf"(?m)^## {re.escape(version)} .*", (ROOT / "CHANGELOG.md").read_text())
    assert files("changes/*.*.md") or heading and heading[0].endswith(protocol.strip("(\n"))


def test_the_known_issues_are_current():
    for path, text in KNOWN_ISSUES["pages"]():
        assert path.read_text() == text, "run python docs/build/known_issues.py"


def test_the_known_issues_name_tests_that_exist():
    sources = files("crates/**/*.rs", "testing/**/*.rs", "tests/**/*.py")
    defined = set(re.findall(r"(?:fn|def) (\w+)", "".join(path.read_text() for path in sources)))
    cells = re.findall(r"(?m)([^|]*)\|$", (ROOT / "docs/known-issues.md").read_text())
    named = set(re.findall(r"`(\w+)`", "".join(cells)))
    assert named and not named - defined


ISSUE = "\n## Known issue: Lost data, rank 1\n\n**Gone.**\n\n**Meanwhile.** Wait.\n\n**Shown by.** none\n"


@pytest.mark.parametrize(
    "status, issue",
    [("Open.", ""), ("Fixed.", ISSUE), ("Open.", ISSUE.replace("Lost data", "Other"))],
)
def test_no_open_bug_can_miss_the_known_issues(status, issue):
    assert KNOWN_ISSUES["parse_bug"]("a.md", f"# A\n\n**Status.** Open.\n{ISSUE}").issues
    with pytest.raises(ValueError, match="a.md"):
        KNOWN_ISSUES["parse_bug"]("a.md", f"# A\n\n**Status.** {status}\n{issue}")


def test_the_metrics_that_are_described_are_those_that_are_recorded():
    source = "".join(path.read_text() for path in files("crates/*/src/**/*.rs"))
    recorded = set(re.findall(r'(?:counter|gauge|histogram)!\(\s*"(\w+)"', source))
    described = {name.strip("`") for rows in REFERENCES["metrics"]().values() for name, _ in rows}
    assert recorded == described != set(), "see crates/cofit/src/metric_help.rs"


def test_the_references_name_every_test_of_the_import_and_every_rule_for_rows(tmp_path):
    settings = tmp_path / "gateway.toml"
    settings.write_text('[genotypes]\naccept = ["nonsense"]\n')
    refusal = subprocess.run(
        [COFIT, "gateway", "--config", settings], capture_output=True, text=True
    )
    tests = re.findall(r"`[\w-]+`", refusal.stderr.partition("expected one of")[2])
    rules = re.findall(r'=> "(\w+)"', (ROOT / "crates/core/src/withholding.rs").read_text())
    for page, names in ("input-rules", tests), ("disclosure", [f"`{it}`" for it in rules]):
        text = (ROOT / f"docs/{page}.md").read_text()
        assert names and not [name for name in names if name not in text]


def prose(path):
    return re.sub(r"(?ms)^ *```.*?^ *```", "", path.read_text())


def leads_somewhere(page, link):
    name, _, anchor = link.partition("#")
    # A fragment's links are written as they will stand in the changelog.
    folder = ROOT if page.parent.name == "changes" else page.parent
    target = folder / name if name else page
    if not (anchor and target.is_file()):
        return target.exists()
    headings = re.findall(r"(?m)^#+ (.*)", prose(target).lower())
    return anchor in (re.sub(r"[^\w -]", "", heading).replace(" ", "-") for heading in headings)


def broken_links(page):
    links = re.findall(r"\]\(([^):\s]+)\)", prose(page))
    return [link for link in links if not leads_somewhere(page, link)]


def test_every_link_leads_to_a_file_and_a_heading():
    folders = ["docs", "changes", "journal", "deploy", "experiments"]
    pages = files("*.md", *(f"{folder}/**/*.md" for folder in folders))
    assert not [f"{page}: {link}" for page in pages for link in broken_links(page)]


def test_every_page_that_the_source_names_exists():
    sources = files("crates/**/*.rs", "testing/**/*.rs", "tests/**/*.py", "bench/**/*.py")
    assert not [
        f"{source}: {page}"
        for source in sources
        for page in re.findall(r"\b(?:docs|journal)/[\w/-]+\.md", source.read_text())
        if not (ROOT / page).exists()
    ]


@cache
def help_of(*words):
    return subprocess.run([COFIT, *words, "--help"], capture_output=True, text=True).stdout


def unknown_commands(text):
    """Yields each command whose subcommand or options the program's help lacks."""
    text = text.replace("\\\n", "")
    blocks = "\n".join(re.findall(r"(?ms)^ *```(?:sh|text)\n.*?```|^    cofit[^\n]*", text))
    for line in re.findall(r"(?m)(?:^ *|\()cofit ([^\n#|]+)", blocks) + re.findall(
        r"`cofit ([a-z-][^`]*)`", text
    ):
        command = []
        for word in line.split():
            if word.startswith("-") or "\nCommands:" not in help_of(*command):
                break
            command.append(word)
        options, known = (set(re.findall(r"--[\w-]+", it)) for it in (line, help_of(*command)))
        if not known or options - known:
            yield line


def test_every_command_and_option_exists():
    pages = files("README.md", "docs/*.md", "changes/*.md", "deploy/*/*.md")
    assert not [f"{page}: {line}" for page in pages for line in unknown_commands(page.read_text())]


def test_planted_errors_are_found(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# A site's key\n[a](#a-sites-key) [b](page.md#key) [c](other.md)\n")
    assert broken_links(page) == ["page.md#key", "other.md"]
    text = "`cofit scan list`, `cofit scan lists`\n```sh\nid=$(cofit scan submit --fast)\n```"
    assert list(unknown_commands(text)) == ["scan submit --fast)", "scan lists"]
