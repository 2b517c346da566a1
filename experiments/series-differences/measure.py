"""Prints how often two openings of a row differ by one site's error: measure.py OUT..."""

import sys
from pathlib import Path

import numpy as np
import pandas as pd

TERMS, UNITS = [f"c{k}" for k in range(5)], [f"u{k}" for k in range(5)]
NAMES = "scan site variant round old read linear beta se mean weight".split() + TERMS + UNITS
ROW = ["scan", "variant"]


def read(folder: Path) -> pd.DataFrame:
    numbers = np.concatenate([np.fromfile(path) for path in folder.iterdir()])
    table = pd.DataFrame(numbers.reshape(-1, len(NAMES)), columns=NAMES).query("site > 0")
    key = ["old", "round", *ROW, "site"]
    return table.drop_duplicates(key, keep="last").set_index(key).sort_index()


def shares(error: pd.DataFrame, first: pd.DataFrame, second: pd.DataFrame) -> pd.DataFrame:
    """Returns each site's part of the squared errors in each term, with both uploads' rounding."""
    squares, columns = error**2, [name.replace("c", "u") for name in error]
    sites = squares.groupby(ROW).transform("size").to_numpy()[:, None]
    a, b = first[columns].to_numpy(), second[columns].to_numpy()
    noise = np.where(a * b > 0, (a**2 + b**2) * sites / 6, np.inf)
    return squares / (squares.groupby(ROW).transform("sum") + noise)


def describe(error: pd.DataFrame, share: pd.DataFrame, now: pd.DataFrame, rows: int) -> None:
    own, in_score = share.max(axis=1) > 0.9, share["c1"] > 0.9
    count = own.groupby(ROW).any().sum()
    print(
        f"    one site has 90% of a term in {count / rows:.2%}, of the score in {in_score.sum()} rows"
    )
    if in_score.sum() < 30:
        return
    now, in_se = now[in_score], (error["c1"] * now["se"])[in_score]
    # The sites' scores at the pooled point add up to zero, so no row shows them.
    score = now["c1"] / np.sqrt(2 * now["c2"].abs())
    variance = -now["c2"] * now["se"] ** 2 * now["weight"] / now.index.get_level_values("site")
    print(
        f"    in BETA: median {(in_se * now['se']).abs().median():.1e}; median SE {now['se'].median():.2f};"
        f" rank correlation with the site's score {in_se.corr(score, method='spearman'):.2f},"
        f" with its variance of dosage {in_se.abs().corr(variance, method='spearman'):.2f}"
    )


def between_rounds(table: pd.DataFrame) -> None:
    new, old = table.loc[0], table.loc[1]
    rows = len(new.loc[0].groupby(ROW))
    for number, name in [(1, "aim and series"), (2, "first and second series")]:
        now = new.loc[number]
        before = new.loc[number - 1].loc[now.index]
        # The earlier read was evaluated at the new point, so only its error remains.
        error = now[TERMS[1:]] - old.loc[number][TERMS[1:]]
        share = shares(error, before, now)
        chose = before["read"] == 0 if number == 2 else now["read"] == 1
        lone = chose & (chose.groupby(ROW).transform("sum") == 1)
        mixed = chose.groupby(ROW).any() & ~chose.groupby(ROW).all()
        print(
            f"  {name}: {len(mixed) / rows:.2%} of {rows} rows; choices differ in {mixed.sum() / rows:.2%}"
        )
        part = share.max(axis=1)[lone]
        print(
            f"    one site chose alone in {lone.sum()} rows, and has over 90% in {(part > 0.9).sum()};"
            f" its median part is {part.median():.2g}, and its largest {part.max():.2g}"
        )
        describe(error, share, now, rows)


def between_planes(pinned: pd.DataFrame, own: pd.DataFrame) -> None:
    """The model must have no shared column."""
    for linear, number, name in [(1, 0, "quantitative"), (0, 0, "aims"), (0, 1, "series")]:
        a, b = (it.loc[0].loc[number].query(f"linear == {linear}") for it in (pinned, own))
        a, b = a.align(b, join="inner", axis=0)
        t = b["beta"] - a["beta"]
        moved = {
            "c1": a["c1"] + t * (2 * a["c2"] + t * (3 * a["c3"] + 4 * t * a["c4"])),
            "c2": a["c2"] + t * (3 * a["c3"] + 6 * t * a["c4"]),
        }
        error, rows = b[list(moved)] - pd.DataFrame(moved), len(a.groupby(ROW))
        print(f"  {name}: {rows} rows")
        describe(error, shares(error, a, b), b, rows)


for folder in map(Path, sys.argv[1:]):
    print(folder.name)
    if (folder / "pinned").exists():
        between_planes(read(folder / "pinned"), read(folder / "trace"))
    else:
        between_rounds(read(folder / "trace"))
