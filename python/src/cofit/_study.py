"""Follows, approves and exports a study: a fixed list of scans under one name."""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Literal

from ._extras import require
from ._program import CofitError, Program, StrPath, numeric_options, warn
from ._records import ScanStatus, parse, state_of
from ._scan import Scan

if TYPE_CHECKING:
    import pandas


class StudyNotComplete(CofitError):
    """Some scans of a study are held or have stopped early. `statuses` has them by name."""

    def __init__(self, statuses: dict[str, ScanStatus]) -> None:
        super().__init__(statuses)
        self.statuses = statuses

    def __str__(self) -> str:
        return "\n".join(
            f"{name} is {state_of(status)}: {status.reason or 'see `cofit study status`'}"
            if not status.dry_run
            else f"{name} has had only a dry run"
            for name, status in self.statuses.items()
        )


class Study:
    """A submitted study. It runs in the consortium, whatever happens to this process."""

    def __init__(self, program: Program, name: str) -> None:
        self._program = program
        self.name = name

    def __repr__(self) -> str:
        return f"Study({self.name!r})"

    def status(self) -> dict[str, ScanStatus]:
        """Returns each scan's status by its name, in the order of the study's rows."""
        return self._status()

    def _unread_status(self) -> dict[str, ScanStatus]:
        """Returns what `status` does, without counting as an approver's reading of the holds."""
        return self._status("--unread")

    def _status(self, *options: str) -> dict[str, ScanStatus]:
        words = "study", "status", *options, "--", self.name
        return by_name(self._program.run(*words, despite_failure="unconfirmed")["scans"])

    def scans(self) -> dict[str, Scan]:
        """Returns each scan by its name."""
        return {name: Scan(self._program, scan.id) for name, scan in self._unread_status().items()}

    def wait(self) -> dict[str, ScanStatus]:
        """Waits until every scan is complete, also while coordinators restart.

        Raises `StudyNotComplete` once the others are held or have stopped early, and
        `CofitError` if some were never submitted.
        """
        reply = self._program.run("study", "wait", "--", self.name, despite_failure="scans")
        statuses = by_name(reply["scans"])
        for name, status in statuses.items():
            for notice in status.notices:
                warn(f"{name}: {notice}", stacklevel=2)
        if others := {name: scan for name, scan in statuses.items() if not has_all_rows(scan)}:
            raise StudyNotComplete(others)
        if "failure" in reply:
            raise reply["failure"]
        return statuses

    def approve(self, reason: str) -> list[str]:
        """Releases the holds that `status` or `wait` last gave, and returns their scans' ids.

        It needs an approver's profile.
        """
        reply = self._program.run("study", "approve", f"--reason={reason}", "--", self.name)
        return list(reply["approved"])

    def loci(self, *, genes: StrPath | None = None, stepwise: bool = False) -> "pandas.DataFrame":
        """Returns the rows of `Scan.loci` for each complete scan in turn, after a column `NAME`.

        A warning names each other scan. Raises `StudyNotComplete` if no scan is complete.
        """
        require("pandas")
        import pandas

        tables, others = {}, {}
        for name, status in self._unread_status().items():
            if has_all_rows(status) and status.variants:
                tables[name] = Scan(self._program, status.id).loci(genes=genes, stepwise=stepwise)
            else:
                others[name] = status
        if not tables:
            raise StudyNotComplete(others)
        for name, status in others.items():
            warn(f"{name}: it is {state_of(status)}, so its loci are left out", stacklevel=2)
        # A table without rows has no number types, and would take away the others'.
        tables = {name: table for name, table in tables.items() if len(table)} or tables
        return pandas.concat(tables, names=["NAME"]).reset_index("NAME").reset_index(drop=True)

    def compare(
        self, *, levels: Sequence[float] = (), report: StrPath | None = None
    ) -> "pandas.DataFrame":
        """Returns the strata side by side, with the tests between them.

        `levels` are values on which to regress their effects, and `report` is an HTML file to write.
        """
        options = [f"--levels={level}" for level in levels]
        options += [f"--report={os.fspath(report)}"] if report else []
        return self._program.table("compare", f"--study={self.name}", *options)

    def fits(self) -> "pandas.DataFrame":
        """Waits for the study, and returns the covariates' estimates of each scan.

        With `no_variants=True` and a score among the covariates, that is the score's PheWAS.
        """
        return self._program.table("fit", f"--study={self.name}")

    def report(
        self,
        folder: StrPath,
        *,
        genes: StrPath | None = None,
        stepwise: bool = False,
        coloc: bool = False,
        assembly: str | None = None,
        **thresholds: float,
    ) -> dict[str, Path]:
        """Waits for the study, writes its tables, figures and deposit, and returns the tables' paths.

        The `thresholds` are those of `Scan.loci`. Raises `CofitError` afterwards if a scan is left out.
        """
        options = [f"--out={os.fspath(folder)}", *numeric_options(thresholds)]
        options += [f"--genes={os.fspath(genes)}"] if genes else []
        options += [f"--assembly={assembly}"] if assembly else []
        options += ["--stepwise"] * stepwise + ["--coloc"] * coloc
        tables = self._program.run("study", "report", *options, "--", self.name)["tables"]
        return {name: Path(table["out"]) for name, table in tables.items()}

    def export(
        self, folder: StrPath, *, format: Literal["tsv", "ssf", "parquet"] = "tsv"
    ) -> dict[str, Path]:
        """Writes each complete scan to a file that `cofit verify` can check, and returns the paths.

        Raises `CofitError` afterwards if any other scan was left out.
        """
        options = [f"--out={os.fspath(folder)}", f"--format={format}"]
        files = self._program.run("study", "export", *options, "--", self.name)["scans"]
        return {name: Path(file["out"]) for name, file in files.items()}


def has_all_rows(status: ScanStatus) -> bool:
    """Returns whether a scan is complete and no dry run."""
    return status.state == "complete" and not status.dry_run


def by_name(statuses: list[dict[str, object]]) -> dict[str, ScanStatus]:
    """Parses the statuses of a study's scans."""
    return {str(status["name"]): parse(ScanStatus, status) for status in statuses}
