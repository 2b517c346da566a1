"""What `cofit compare` and `cofit meta` should give for a study by sex, by `docs/strata.md`."""

from collections.abc import Iterator

import numpy as np
from faults.history import Export
from oracle.meta import Row, common_effect
from scans import LEVELS, Inputs


def groups_with_people(inputs: Inputs, stratum: str) -> list[list[str]]:
    sites, level = inputs.data().sites, int(stratum.removeprefix("sex="))
    present = {name for name, it in sites.items() if (it.phenotypes(["sex"]).sex == level).any()}
    return [[site for site in group if site in present] for group in inputs.groups]


def problems(verb: str, table: Export, exports: list[Export]) -> Iterator[str]:
    """`exports` are the strata's last, which were complete if the command succeeded."""
    if {len(export.lines) for export in exports} != {len(table.lines)}:
        yield f"{len(table.lines)} rows, unlike the strata"
    for line, *lines in zip(table.lines, *(export.lines for export in exports)):
        row, parts = table.row(line), [*map(Export.row, exports, lines)]
        wanted = (_comparison if verb == "compare" else _combination)(parts)
        found = [_number(row, name) for name in wanted]
        if not np.allclose(found, [*wanted.values()], rtol=1e-8, atol=1e-12, equal_nan=True):
            yield f"{row['ID']} has {found}, not {wanted}"


def _number(row: dict, name: str) -> float:
    return float(row[name].replace("NA", "nan"))


def _comparison(parts: list[dict]) -> dict[str, float]:
    beta, se = ([_number(part, name) for part in parts] for name in ("BETA", "SE"))
    own = {f"BETA_{level}": value for level, value in zip(LEVELS, beta)}
    return {**own, "BETA_INT": beta[1] - beta[0], "SE_INT": np.hypot(*se)}


def _combination(parts: list[dict]) -> dict[str, float]:
    if not (parts := [part for part in parts if part["STATUS"] == "OK"]):
        return {"BETA": np.nan, "SE": np.nan}
    beta, se = (np.array([_number(part, name) for part in parts]) for name in ("BETA", "SE"))
    if parts[0]["METHOD"] == "OLS" or len(parts) == 1:
        return {"BETA": np.average(beta, weights=se**-2), "SE": np.sum(se**-2) ** -0.5}
    return dict(zip(["BETA", "SE"], common_effect([*map(_estimate, parts)])))


def _estimate(row: dict) -> Row:
    beta, se, chisq, frequency, cases, people = (
        _number(row, name) for name in ("BETA", "SE", "CHISQ", "ALT_FREQ", "N_CASES", "N")
    )
    return Row(beta, se, chisq, row["METHOD"], frequency, cases / people)
