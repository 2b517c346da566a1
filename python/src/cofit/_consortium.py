"""Lists a consortium's traits and scans, and submits new scans."""

import os
import tempfile
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Literal

from ._program import CofitError, Program, StrPath, find_program
from ._records import ScanStatus, Trait, parse
from ._scan import Scan
from ._study import Study, by_name

if TYPE_CHECKING:
    import pandas

Names = str | Sequence[str]
Option = Names | bool | float | StrPath | None
# The options for which an empty string is an error, instead of an empty list.
_TEXTS = ("pheno", "name", "request_key", "extract")


class Consortium:
    """A consortium as one analyst sees it. `connect` returns one."""

    def __init__(self, program: Program) -> None:
        self._program = program

    def traits(self) -> list[Trait]:
        """Lists the traits and covariates that the sites can scan."""
        return [parse(Trait, trait) for trait in self._program.run("traits")["traits"]]

    def scans(self) -> list[ScanStatus]:
        """Lists every scan."""
        return [parse(ScanStatus, scan) for scan in self._program.run("scan", "list")["scans"]]

    def scan(self, id: str) -> Scan:
        """Returns an earlier scan, given its id or a unique prefix of it."""
        return Scan(self._program, Scan(self._program, id).status().id)

    def accept_doubted(self, *scans: Scan | str) -> None:
        """Lets this connection use these scans' results, although a check has found an error."""
        self._program.accepted_doubts.update(self._ids(scans))

    def submit(
        self,
        pheno: str,
        *,
        covar: Names = (),
        cat_covar: Names = (),
        site_covar: Names = (),
        site_cat_covar: Names = (),
        site_intercepts: bool = False,
        no_site_intercepts: bool = False,
        keep_if: Names = (),
        condition: Names = (),
        region: Names | None = None,
        sites: Names = (),
        model: Literal["logistic", "linear", "cox"] | None = None,
        test: Literal["lrt", "wald"] | None = None,
        name: str | None = None,
        request_key: str | None = None,
        extra_args: Sequence[str] = (),
        **options: Option,
    ) -> Scan:
        """Submits a scan of one trait, and returns as soon as the request is durably stored.

        The arguments are the options of `cofit scan submit`, such as `firth="all"`, and
        `extra_args` are passed as they are. Submitting again with the same `request_key` returns
        the same scan. It is an error to use that key for another model.
        """
        if "," in pheno:
            raise ValueError(f"{pheno!r} names several traits; call submit once for each")
        words = _words(
            pheno=pheno,
            covar=covar,
            cat_covar=cat_covar,
            site_covar=site_covar,
            site_cat_covar=site_cat_covar,
            site_intercepts=site_intercepts,
            no_site_intercepts=no_site_intercepts,
            keep_if=keep_if,
            condition=condition,
            region=region,
            sites=sites,
            model=model,
            test=test,
            name=name,
            request_key=request_key,
            **options,
        )
        return Scan(self._program, self._program.run("scan", "submit", *words, *extra_args)["id"])

    def fit(self, pheno: str, **options: Option) -> "pandas.DataFrame":
        """Fits a model without a variant, and returns a row for each shared covariate.

        The `options` are those of `cofit fit`, such as `covar=["age", "rint(PGS000018)"]`.
        """
        return self._program.table("fit", *_words(pheno=pheno, **options))

    def prepare_score(
        self, file: StrPath, *, scan: Scan | str, out: StrPath, trained_on: str | None = None
    ) -> dict[str, str | int]:
        """Matches a scoring file of the PGS Catalog to the variant list, and writes its weights.

        Returns the score's `name` and `digest`, and how many `variants` were `matched` and `kept`.
        The organiser then registers it with `cofit charter add --score`.
        """
        id = scan if isinstance(scan, str) else scan.id
        words = _words(scan=id, out=out, trained_on=trained_on)
        return self._program.run("score", "prepare", *words, "--", os.fspath(file))

    def submit_by(self, pheno: str, by: str, *, name: str, **options: Option) -> Study:
        """Submits a study with a scan for each level or band of a column, such as "age:50,60".

        `options` are those of `submit`. Doing so again runs nothing twice.
        """
        self._program.run("scan", "submit", *_words(pheno=pheno, by=by, name=name, **options))
        return self.study(name)

    def meta(
        self,
        scans: Scan | Study | str | Sequence[Scan | str],
        *,
        files: StrPath | Sequence[StrPath] = (),
        report: StrPath | None = None,
    ) -> "pandas.DataFrame":
        """Returns the fixed-effects meta-analysis of disjoint scans and other cohorts' files."""
        paths = [files] if isinstance(files, str | os.PathLike) else files
        words = _words(report=report, **{"with": [os.fspath(path) for path in paths]})
        if isinstance(scans, Study):
            return self._program.table("meta", f"--study={scans.name}", *words)
        return self._program.table("meta", *self._ids(scans), *words)

    def compare(
        self,
        scans: Sequence[Scan | str],
        *,
        levels: Sequence[float] = (),
        report: StrPath | None = None,
    ) -> "pandas.DataFrame":
        """Does what `Study.compare` does for some disjoint scans, as of a study of many traits."""
        options = [f"--levels={level}" for level in levels]
        return self._program.table("compare", *self._ids(scans), *options, *_words(report=report))

    def _ids(self, scans: Scan | str | Sequence[Scan | str]) -> list[str]:
        each = [scans] if isinstance(scans, Scan | str) else scans
        return [scan.id if isinstance(scan, Scan) else self.scan(scan).id for scan in each]

    def lookup(
        self, variants: "Names | pandas.DataFrame", *, study: str | None = None
    ) -> "pandas.DataFrame":
        """Returns the published rows of some variants, in every scan or in those of one study.

        Each variant is an ID, CHR:POS or CHR:POS:REF:ALT. Given a data frame with the columns ID
        and EFFECT_ALLELE, the effects are those alleles'.
        """
        with tempfile.NamedTemporaryFile("w", encoding="utf-8", prefix="cofit-") as file:
            if hasattr(variants, "columns") and hasattr(variants, "to_csv"):
                file.write(variants.to_csv(sep="\t", index=False))
            else:
                file.write(variants if isinstance(variants, str) else "\n".join(variants))
            file.flush()
            return self._program.table("lookup", file.name, *_words(study=study))

    def study(self, name: str) -> Study:
        """Returns an earlier study."""
        return Study(self._program, name)

    def submit_study(self, file: StrPath, *, name: str, **options: Option) -> Study:
        """Submits a scan for each row of a study's file. Doing so again runs nothing twice.

        `options` are those of `submit`, and fill the file's empty cells.
        """
        words = _words(name=name, **options)
        self._program.run("study", "submit", *words, "--", os.fspath(file))
        return self.study(name)

    def check_study(self, file: StrPath, *, name: str, **options: Option) -> dict[str, ScanStatus]:
        """Returns the sites' verdict on each row, and runs nothing. "complete" means admissible."""
        words = [*_words(name=name, dry_run=True, **options), "--", os.fspath(file)]
        reply = self._program.run("study", "submit", *words, despite_failure="verdicts")
        return by_name(reply["verdicts"])


def _words(**options: Option) -> list[str]:
    """Writes keyword arguments as long options. A list repeats its option."""
    words = []
    for name, value in options.items():
        option = "--" + name.replace("_", "-")
        if value is True:
            words.append(option)
        elif isinstance(value, Iterable) and not isinstance(value, str):
            items = [f"{option}={item}" for item in value]
            if not items and name in ("extract", "chr", "region"):
                raise ValueError(f"{name} is empty; leave it out to scan every variant")
            words += items
        elif value is not None and value is not False and (value != "" or name in _TEXTS):
            words.append(f"{option}={value}")
    return words


def connect(profile: StrPath | None = None) -> Consortium:
    """Checks that the consortium answers, and returns it. The default is `COFIT_PROFILE`."""
    profile = profile or os.environ.get("COFIT_PROFILE")
    if not profile:
        raise CofitError("no profile was given; pass your analyst.toml, or set COFIT_PROFILE")
    program = Program(find_program(), Path(profile).expanduser().absolute())
    # The confirmed list needs most of the sites, and a complete scan's rows do not.
    program.run("scan", "list", "--known")
    return Consortium(program)
