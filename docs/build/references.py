"""Writes the manual's references of commands, settings and metrics.

Usage: python docs/build/references.py target/release/cofit

The commands come from the program's help, the settings from their fields' doc comments, and the
metrics from the help that nodes serve. Each page keeps its text above the marker.
"""

import re
import subprocess
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOURCE = ROOT / "crates/cofit/src"
MARKER = "<!-- docs/build/references.py generates the rest. -->\n"
SETTINGS = ["Analyst", "Coordinator", "Gateway", "Worker", "Custodian", "Genotypes", "Imputation"]
FIELD = re.compile(r"(?m)((?:^ +///.*\n)*)((?:^ +#\[.*\n)*)^ +(?:pub )?(\w+): (.*),$")

Row = tuple[str, str]


def table(subject: str, rows: Iterable[Row]) -> str:
    """Returns a Markdown table of names and their meanings."""
    lines = "".join(f"| {name} | {meaning} |\n" for name, meaning in rows)
    return f"\n| {subject} | meaning |\n|---|---|\n{lines}"


def commands(program: str, words: tuple[str, ...] = (), summary: str = "") -> Iterator[Row]:
    """Yields each runnable command at or under `words`."""
    text = subprocess.check_output([program, *words, "-h"], text=True)
    listing = text.partition("\nCommands:\n")[2].partition("\n\n")[0]
    if not listing:
        yield f"`cofit {' '.join(words)}`", " ".join(summary.split())
    for name, child_summary in re.findall(r"(?m)^  (\S+) +(.*(?:\n {3,}.*)*)", listing):
        if name != "help":
            yield from commands(program, (*words, name), child_summary)


def settings(title: str) -> Iterator[Row]:
    """Yields each field of the struct of settings with this title, in bold if it is required."""
    source = "".join((SOURCE / file).read_text() for file in ("config.rs", "genotype_settings.rs"))
    body = source.partition(f"pub struct {title}Config {{\n")[2].partition("\n}")[0]
    for comment, attributes, field, kind in FIELD.findall(body):
        if not comment:
            raise ValueError(f"{title}Config::{field} needs a doc comment")
        renamed = re.search(r'rename = "(\w+)"', attributes)
        name = f"`{renamed[1] if renamed else field}`"
        is_optional = kind.startswith("Option<") or "default" in attributes
        yield name if is_optional else f"**{name}**", " ".join(comment.replace("///", "").split())


def metrics() -> dict[str, list[Row]]:
    """Returns the metrics of each role."""
    source = (SOURCE / "metric_help.rs").read_text()
    return {
        role: [(f"`{name}`", text) for name, text in re.findall(r'"(\w+)",\s*"([^"]+)"', entries)]
        for role, entries in re.findall(r'(?s)"([\w ]+)",\s*&\[(.*?)\]', source)
    }


def pages(program: str) -> Iterator[tuple[Path, str]]:
    """Yields each reference's path, and the text that it should have."""
    generated = {
        "commands.md": [table("command", commands(program))],
        "settings.md": [f"\n## {it}\n{table('setting', settings(it))}" for it in SETTINGS],
        "monitoring.md": [
            f"\n### {role.capitalize()}\n{table('metric', rows)}"
            for role, rows in metrics().items()
        ],
    }
    for name, parts in generated.items():
        path = ROOT / "docs" / name
        yield path, path.read_text().partition(MARKER)[0] + MARKER + "".join(parts)


if __name__ == "__main__":
    for page, content in pages(sys.argv[1]):
        page.write_text(content)
