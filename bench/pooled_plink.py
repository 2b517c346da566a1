"""The reference for speed: plink2 on one thread, with every site's people in one file."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
import pandas as pd
import pgenlib
from oracle import Design, Variant
from oracle.fill import filled

# The sample is split into this many parts, each timed by itself, to show how firm the figure is.
PARTS = 4
# In standard errors. plink2 works in float32, and dosages in the wrong order are off by about 1.
MAX_GAP_SE = 0.05


class Timing(NamedTuple):
    # CPU for each dosage: of the whole sample, and of each part.
    ns: float
    parts_ns: list
    startup_seconds: float
    # How far plink2's BETA is from cofit's, in standard errors, where both used one method.
    gaps: pd.Series
    variants: int

    @property
    def problems(self):
        """Unless the two agree, plink2 was not timed on cofit's data and model."""
        if len(self.gaps) < 0.9 * self.variants:
            return [f"plink2 fitted only {len(self.gaps)} of {self.variants} as cofit did"]
        far = self.gaps[~(self.gaps <= MAX_GAP_SE)]
        return [f"{id_}: plink2's BETA is {gap:.2g} SE from cofit's" for id_, gap in far.items()]


def even_sample(rows, count):
    """Of the rows that got an estimate."""
    fitted = [row for row in rows if row["STATUS"] == "OK"]
    count = min(count, len(fitted))
    return [fitted[len(fitted) * (2 * k + 1) // (2 * count)] for k in range(count)]


def time_plink(data, scan, rows, folder, more_traits=()):
    """Times `--glm` on the variants of `rows`, which are rows of cofit's results.

    Start-up is left out by subtracting a run on one variant, from the same files. The same run
    fits `more_traits` too, and their time is counted as if it were spent on the scan's dosages.
    """
    folder.mkdir(parents=True, exist_ok=True)
    prefix = folder / "pooled"
    _pool_genotypes(data, scan, rows, prefix)
    covariates = _pool_phenotypes(data, scan, more_traits, prefix)
    command = ["plink2", "--pfile", prefix, "--threads", 1, "--memory", 4000]
    command += ["--pheno", f"{prefix}.tsv", "--pheno-name", scan.pheno, *more_traits, "--1"]
    command += ["--glm", "hide-covar", "firth-fallback", "cols=+beta"]
    if covariates:
        command += ["--covar", f"{prefix}.tsv", "--covar-name", *covariates]
        command += ["--covar-variance-standardize"]
    else:
        command += ["allow-no-covars"]
    # The variant with the smallest SE needs no Firth fit, which would be taken for start-up.
    easy = min(rows, key=lambda row: float(row["SE"]))
    others = [row for row in rows if row is not easy]

    def time_part(number):
        part, out = others[number::PARTS], folder / f"part{number}"
        startup, _ = _glm(command, scan.pheno, [easy], out)
        seconds, table = _glm(command, scan.pheno, [easy, *part], out)
        return startup, seconds - startup, len(part) * int(easy["N"]), table

    # Few enough at once that each has a core, and its caches, to itself.
    with ThreadPoolExecutor(max(1, min(PARTS, os.cpu_count() // 4))) as pool:
        startups, seconds, dosages, tables = zip(*pool.map(time_part, range(PARTS)))
    each = [1e9 * spent / count for spent, count in zip(seconds, dosages)]
    gaps = _gaps(pd.concat(tables).drop_duplicates("ID"), rows)
    return Timing(1e9 * sum(seconds) / sum(dosages), each, min(startups), gaps, len(rows))


def _glm(command, trait, rows, out):
    """CPU seconds, and plink2's results for the trait."""
    out.with_suffix(".ids").write_text("".join(f"{row['ID']}\n" for row in rows))
    words = [str(word) for word in (*command, "--extract", f"{out}.ids", "--out", out)]
    # Debian's BLAS ignores --threads, and its idle threads spin and would be counted.
    env = {**os.environ, "OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
    process = subprocess.Popen(words, stdout=subprocess.DEVNULL, env=env)
    _, process.returncode, usage = os.wait4(process.pid, 0)
    if process.returncode != 0:
        raise RuntimeError(f"{' '.join(words)} failed")
    (output,) = out.parent.glob(f"{out.name}.{trait}.glm.*")
    table = pd.read_csv(output, sep="\t")
    output.unlink()
    return usage.ru_utime + usage.ru_stime, table


def _gaps(table, rows):
    ours = pd.DataFrame(rows).set_index("ID")
    theirs = table.set_index("ID").reindex(ours.index)
    beta = theirs["BETA"] * np.where(theirs["A1"] == theirs["ALT"], 1, -1)
    alike = (theirs["OBS_CT"] == ours["N"].astype(int)) & (theirs["ERRCODE"] == ".")
    if "FIRTH?" in theirs:
        alike &= (theirs["FIRTH?"] == "N") & (ours["METHOD"] == "ML")
    return (abs(beta - ours["BETA"].astype(float)) / ours["SE"].astype(float))[alike]


def _pool_genotypes(data, scan, rows, prefix):
    """Missing dosages get the mean, as in cofit. That spares plink2 its slower path for them.

    On one thread, since a site's reader must not be shared.
    """
    people = [f"{name}-{iid}" for name, site in data.sites.items() for iid in site.people]
    prefix.with_suffix(".psam").write_text("\n".join(["#IID", *people, ""]))
    variants = pd.DataFrame(rows)[["CHROM", "POS", "ID", "REF", "ALT"]]
    variants.rename(columns={"CHROM": "#CHROM"}).to_csv(f"{prefix}.pvar", sep="\t", index=False)
    path = os.fsencode(f"{prefix}.pgen")
    with pgenlib.PgenWriter(path, len(people), len(rows), False, dosage_present=True) as writer:
        for row in rows:
            variant = Variant.of(row["CHROM"], row["POS"], row["REF"], row["ALT"])
            parts = list(data.dosages(variant).values())
            parts = parts if scan.site_intercepts or scan.own else [np.concatenate(parts)]
            writer.append_dosages(np.concatenate([filled(part) for part in parts]))


def _pool_phenotypes(data, scan, more_traits, prefix):
    """Returns the covariates' names, with a dummy for each site but one if the scan wants them."""
    names = [scan.pheno, *more_traits, *scan.covar]
    tables = {name: site.phenotypes(names) for name, site in data.sites.items()}
    analysed = Design(data, scan, data.sites).analysed
    dummies = list(analysed)[1:] if scan.site_intercepts else []
    for name, table in tables.items():
        table.index = name + "-" + table.index
        for dummy in dummies:
            table[dummy] = int(dummy == name)
    pooled = pd.concat(tables[name] for name in analysed)
    pooled.to_csv(f"{prefix}.tsv", sep="\t", index_label="#IID", na_rep="NA", float_format="%.10g")
    return [*scan.covar, *dummies]
