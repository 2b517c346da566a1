"""Finds the `cofit` program, runs it and reads its JSON output."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import warnings
from contextlib import suppress
from dataclasses import dataclass, field
from importlib import metadata
from itertools import takewhile
from pathlib import Path
from typing import TYPE_CHECKING, Any

from ._extras import require

if TYPE_CHECKING:
    import pandas

StrPath = str | os.PathLike[str]


class CofitError(Exception):
    """The `cofit` program failed. The message is the program's own."""


class CofitWarning(UserWarning):
    """A notice from the program, such as a site whose data look wrong."""


def find_program() -> Path:
    """Returns `COFIT_BIN`, else the program installed with this package, else the one on `PATH`."""
    if named := os.environ.get("COFIT_BIN"):
        return Path(shutil.which(named) or named).absolute()
    with suppress(metadata.PackageNotFoundError):
        for file in metadata.files("cofit") or []:
            if file.name == "cofit":
                return Path(file.locate()).resolve()
    if found := shutil.which("cofit"):
        return Path(found).absolute()
    raise CofitError("cannot find the cofit program; put it on PATH, or name it in COFIT_BIN")


@dataclass(frozen=True)
class Program:
    """The `cofit` program, together with the analyst's profile that each command uses."""

    path: Path
    profile: Path
    # The scans whose results are wanted even if a check has failed.
    accepted_doubts: set[str] = field(default_factory=set, compare=False)

    def start(self, *words: str) -> "subprocess.Popen[str]":
        """Starts a command, with both of its outputs captured."""
        doubts = [f"--accept-doubted={scan}" for scan in sorted(self.accepted_doubts)]
        command = [str(self.path), "--json", f"--profile={self.profile}", *doubts, *words]
        try:
            return subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                encoding="utf-8",
            )
        except OSError as error:
            raise CofitError(f"cannot run {self.path}: {error.strerror}") from error

    def run(
        self, *words: str, timeout: float | None = None, despite_failure: str | None = None
    ) -> dict[str, Any]:
        """Runs a command, passes its notices on as warnings, and returns its JSON object.

        The object of a command that fails is returned too, if it has the key `despite_failure`.
        It then has the command's error under `failure`.
        """
        with self.start(*words) as process:
            try:
                stdout, stderr = process.communicate(timeout=timeout)
            finally:
                process.kill()
        is_tolerated = despite_failure and stdout and despite_failure in json.loads(stdout)
        if process.returncode != 0 and not is_tolerated:
            raise failure(process.returncode, stderr)
        for line in takewhile(lambda line: not line.startswith("error: "), stderr.splitlines()):
            warn(line, stacklevel=3)
        reply: dict[str, Any] = json.loads(stdout)
        if process.returncode != 0:
            reply["failure"] = failure(process.returncode, stderr)
        return reply

    def table(self, *words: str, option: str = "--out") -> "pandas.DataFrame":
        """Runs a command that writes a table to `--out`, and returns that table."""
        require("pandas")
        import pandas

        texts = ["SCAN", "NAME", "TRAIT", "CHROM", "ID", "REF", "ALT", "SITES", "GENE"]
        texts += ["CREDIBLE_SET", "PIP", "FLAGS", "LACKING", "CONDITIONED_ON", "SCAN_COND"]
        texts += ["LEAD_1", "LEAD_2", "FLAGS_1", "FLAGS_2", "TERM", "SITES_SET_ASIDE"]
        texts += ["DIRECTION", "EFFECT_ALLELE", "BEST_MASK", "BEST_UNIT", "MASK", "UNITS"]
        with tempfile.TemporaryDirectory(prefix="cofit-") as folder:
            path = Path(folder, "table.tsv")
            self.run(*words, f"{option}={path}")
            return pandas.read_csv(
                path,
                sep="\t",
                dtype=dict.fromkeys(texts, "string"),
                keep_default_na=False,
                na_values=["NA"],
                float_precision="round_trip",
            )


def numeric_options(values: dict[str, float]) -> list[str]:
    """Turns keyword arguments such as `signal_p=1e-8` into the program's options."""
    return [f"--{name.replace('_', '-')}={value}" for name, value in values.items()]


def warn(text: str, stacklevel: int) -> None:
    """Warns as `warnings.warn` does, but also if another scan has just had the same notice."""
    frame = sys._getframe(1)
    for _ in range(stacklevel - 1):
        frame = frame.f_back or frame
    module = frame.f_globals.get("__name__", "<string>")
    warnings.warn_explicit(text, CofitWarning, frame.f_code.co_filename, frame.f_lineno, module)


def failure(exit_code: int, stderr: str) -> CofitError:
    """Returns the error for a command that failed."""
    return CofitError(stderr.strip().removeprefix("error: ") or f"cofit exited with {exit_code}")
