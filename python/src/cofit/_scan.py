"""Follows one scan and fetches its results."""

from __future__ import annotations

import json
import os
import subprocess
import tempfile
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path
from typing import TYPE_CHECKING, Literal, NoReturn

from ._extras import require
from ._program import CofitError, Program, StrPath, failure, numeric_options, warn
from ._records import ScanStatus, parse, state_of

if TYPE_CHECKING:
    import pandas
    import pyarrow
    from tqdm import tqdm

# How long the progress bar waits between two requests for the status, and for an answer to one.
PROGRESS_INTERVAL_S = 1.0
PROGRESS_TIMEOUT_S = 10.0


class ScanNotComplete(CofitError):
    """A scan is held, has stopped early or is still running. `status` says which, and why."""

    def __init__(self, status: ScanStatus) -> None:
        super().__init__(status)
        self.status = status

    def __str__(self) -> str:
        reason = self.status.reason or f"see `cofit scan status {self.status.id}`"
        return f"scan {self.status.id} is {state_of(self.status)}: {reason}"


class Scan:
    """A submitted scan. It runs in the consortium, whatever happens to this process."""

    def __init__(self, program: Program, id: str) -> None:
        self._program = program
        self.id = id

    def __repr__(self) -> str:
        return f"Scan({self.id!r})"

    def status(self) -> ScanStatus:
        """Returns the scan's state and progress."""
        reply = self._program.run("scan", "status", self.id, despite_failure="unconfirmed")
        return parse(ScanStatus, reply)

    def wait(self, *, progress: bool = True) -> ScanStatus:
        """Waits until the scan is complete, also while coordinators restart.

        Raises `ScanNotComplete` if the scan is held or stops early.
        """
        # `cofit scan wait` decides the outcome. The polling only moves the bar.
        with (
            _progress_bar(self.id[:8], progress) as bar,
            self._program.start("scan", "wait", self.id) as process,
        ):
            try:
                while True:
                    try:
                        stdout, stderr = process.communicate(timeout=PROGRESS_INTERVAL_S)
                        break
                    except subprocess.TimeoutExpired:
                        if progress and bar is not None:
                            self._poll(bar)
            finally:
                process.kill()
            reply = json.loads(stdout or "{}")
            if "state" not in reply:
                raise failure(process.returncode, stderr)
            status = parse(ScanStatus, reply)
            if bar is not None:
                _show(status, bar)
        for notice in status.notices:
            warn(f"scan {self.id}: {notice}", stacklevel=2)
        if status.state != "complete":
            raise ScanNotComplete(status)
        return status

    def _poll(self, bar: tqdm[NoReturn]) -> None:
        try:
            reply = self._program.run(
                "scan", "status", self.id, timeout=PROGRESS_TIMEOUT_S, despite_failure="unconfirmed"
            )
        except (CofitError, subprocess.TimeoutExpired):
            bar.set_postfix_str("no answer from the coordinator; still trying")
        else:
            _show(parse(ScanStatus, reply), bar)

    def export(
        self,
        path: StrPath,
        *,
        format: Literal["tsv", "ssf", "parquet"] | None = None,
        partial: bool = False,
    ) -> Path:
        """Writes the results to a file that `cofit verify` can check, and returns its path.

        Raises `ScanNotComplete` unless the scan is complete, because missing rows are easy to
        overlook. With `partial`, it writes the rows that are published so far.
        """
        if not partial and (status := self.status()).state != "complete":
            raise ScanNotComplete(status)
        options = [f"--format={format}"] if format else []
        self._program.run("scan", "results", self.id, f"--out={os.fspath(path)}", *options)
        return Path(path)

    def loci(
        self,
        *,
        genes: StrPath | None = None,
        partial: bool = False,
        stepwise: bool = False,
        **thresholds: float,
    ) -> pandas.DataFrame:
        """Returns the lead of each significant locus, with its nearest gene in a GTF file.

        With `stepwise` it runs conditional scans, and returns each independent signal with its
        conditional estimate and its credible set. `FLAGS` says why a set may mislead, and `LACKING`
        names variants that it could not have held. `partial` is as in `export`. The `thresholds`
        are `p`, `signal_p`, `coverage` and `max_signals`.
        """
        if not partial and (status := self.status()).state != "complete":
            raise ScanNotComplete(status)
        options = [f"--genes={os.fspath(genes)}"] if genes else []
        options += ["--stepwise"] if stepwise else []
        return self._program.table("scan", "loci", self.id, *options, *numeric_options(thresholds))

    def coloc(self, other: Scan | str, **settings: float) -> pandas.DataFrame:
        """Tests whether this scan's signals have the causal variants of another's.

        It runs the conditional scans that it needs. `settings` are the thresholds of `loci`, and
        the priors `p1`, `p2` and `p12`.
        """
        ids = self.id, other if isinstance(other, str) else other.id
        return self._program.table("scan", "coloc", *ids, *numeric_options(settings))

    def genes(self) -> pandas.DataFrame:
        """Returns each gene's test. The consortium's variant list must have pools."""
        if (status := self.status()).state != "complete":
            raise ScanNotComplete(status)
        return self._program.table("scan", "genes", self.id)

    def masks(self) -> pandas.DataFrame:
        """Returns each burden mask's row. The scan must have had `masks=True`."""
        if (status := self.status()).state != "complete":
            raise ScanNotComplete(status)
        with tempfile.TemporaryDirectory(prefix="cofit-") as folder:
            words = ("scan", "genes", self.id, f"--out={folder}/genes.tsv")
            return self._program.table(*words, option="--masks-out")

    def fit(self) -> pandas.DataFrame:
        """Waits for the scan, and returns its covariates' estimates in the model without a variant."""
        return self._program.table("fit", f"--scan={self.id}")

    def to_arrow(self, *, partial: bool = False) -> pyarrow.Table:
        """Returns a row for each variant, in genome order. `partial` is as in `export`."""
        require("pyarrow")
        import pyarrow.parquet

        with tempfile.TemporaryDirectory(prefix="cofit-") as folder:
            path = self.export(Path(folder, "results.parquet"), partial=partial)
            return pyarrow.parquet.read_table(path)

    def to_pandas(self, *, partial: bool = False) -> pandas.DataFrame:
        """Returns the rows of `to_arrow` as a data frame."""
        require("pandas")
        frame: pandas.DataFrame = self.to_arrow(partial=partial).to_pandas()
        return frame


def _progress_bar(name: str, is_wanted: bool) -> AbstractContextManager[tqdm[NoReturn] | None]:
    """Returns no bar if the package was installed without its `analyst` extra."""
    try:
        from tqdm.auto import tqdm
    except ModuleNotFoundError:
        return nullcontext()
    return tqdm(desc=name, unit=" variants", disable=not is_wanted)


def _show(status: ScanStatus, bar: tqdm[NoReturn]) -> None:
    if bar.disable:
        return
    bar.total = status.variants
    bar.update(status.published - bar.n)
    site = f", waiting for {status.waiting_for}" if status.waiting_for else ""
    bar.set_postfix_str(state_of(status) + site)
