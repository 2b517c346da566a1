"""A second consortium, whose analysts use the further models, gene tests, scores and fine-mapping.

It has fewer variants, because a site computes its PCs and offsets again whenever it loses a disk.
"""

import random
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import fits
import masks
import numpy as np
from analysts import MODELS, ON_LOSS, PATIENCE_S, TRAITS, Analysts, can_go_on, has_ended
from e2e.cluster import until
from e2e.cohorts import read_phenotypes, write_phenotypes
from faults.cohorts import draw_cohorts
from faults.history import Export
from faults.rig import Rig, repeating
from offsets import KeptOffsets
from oracle import Data
from season import WITHDRAWING, Season, consortium

# Offsets need three sites with 400 people.
SITES, PEOPLE, VARIANTS = 6, 3400, 16_000
# A trait that everybody has, with three independent signals close together on chromosome 22.
SIGNALS_TRAIT = "ldl"
# Another, which has two of those signals.
SHARING_TRAIT = "apob"
COX = ["--pheno", "chd", "--model", "cox", "--time", "age_out", "--entry", "age_in"]


class FurtherAnalysts(Analysts):
    # The approver cancels the unfinished scans of this freeze.
    outdated_freeze: str | None = None

    def roles(self) -> list[Callable[[random.Random], None]]:
        roles = [self._cox, self._site_pcs, self._polygenic, self.search, self._fit, self._approve]
        return [*roles, self._masks]

    def export_all(self) -> None:
        super().export_all()
        calls = self.rig.record.calls()
        for scan in (it for call in calls if "--masks" in call.words for it in call.accepted):
            self._read_masks(scan)

    def submit_polygenic(self) -> list[str]:
        return self.submit("--pheno", SIGNALS_TRAIT, *MODELS[0], "--polygenic", *self._key())

    def search(self, draw: random.Random) -> None:
        """Searches one scan for signals, and colocalises it with one that nobody has searched."""
        scans = []
        for trait in (SIGNALS_TRAIT, SHARING_TRAIT):
            scans += self.submit("--pheno", trait, *MODELS[0], "--region", "22", *self._key())
        if len(scans) == 2:
            self.follow(scans[0], draw)
            self._interrupt_and_repeat(["scan", "loci", scans[0], "--stepwise"], draw)
            self.follow(scans[1], draw)
            self._interrupt_and_repeat(["scan", "coloc", *scans], draw)

    def _interrupt_and_repeat(self, words: list[str], draw: random.Random) -> None:
        """A command is interrupted once, and then repeated until it has succeeded twice."""
        successes = 0
        for patience_s in (draw.uniform(0.2, 2), *[PATIENCE_S] * 8):
            if successes < 2 and not self._stopped.wait(1):
                self.rig.record.add(call := self._ask_for_table(words, patience_s))
                successes += call.ok

    def _masks(self, draw: random.Random) -> None:
        """Asks for the masks both before and after their scan has ended."""
        words = ["--pheno", draw.choice(TRAITS[:2]), *MODELS[0], "--region", masks.REGION]
        for scan in self.submit(*words, "--masks", *self._key()):
            self._read_masks(scan)
            self.follow(scan, draw)
            self._read_masks(scan)
        self._stopped.wait(3)

    def _read_masks(self, scan: str) -> None:
        self.rig.record.add(self._ask_for_table(["scan", "genes", scan], PATIENCE_S, "--masks-out"))

    def _release(self, scans: list[dict]) -> None:
        for scan in filter(can_go_on, scans):
            if scan["freeze"] == self.outdated_freeze and scan["state"] != "incomplete":
                self.client.run("scan", "cancel", scan["id"], timeout_s=PATIENCE_S)
            else:
                super()._release([scan])

    def _fit(self, draw: random.Random) -> None:
        """Repeats the command under one key, since it fails while the fit is held."""
        words = ["fit", "--pheno", draw.choice(TRAITS[:2]), "--covar", ",".join(fits.TERMS)]
        words += ["--site-intercepts", *self._key(), "--name", "fit of the score"]
        for _ in range(5):
            self.rig.record.add(call := self._ask_for_table(words, PATIENCE_S))
            if self._stopped.wait(2) or call.ok:
                return

    def _cox(self, draw: random.Random) -> None:
        self._run(COX, draw)

    def _site_pcs(self, draw: random.Random) -> None:
        self._run(["--pheno", draw.choice(TRAITS[:2]), "--site-pcs", "2"], draw)

    def _polygenic(self, draw: random.Random) -> None:
        for scan in self.submit_polygenic():
            self.follow(scan, draw, pace_s=2)
        self._stopped.wait(5)

    def _run(self, model: list[str], draw: random.Random) -> None:
        words = [*model, *MODELS[1], "--site-intercepts", *draw.choice(ON_LOSS), *self._key()]
        for scan in self.submit(*words):
            self.follow(scan, draw, pace_s=2)
        self._stopped.wait(5)


class FurtherSeason(Season):
    ANALYSTS = FurtherAnalysts
    CORRECTED_TRAITS = ("disease", "height", "chd", SIGNALS_TRAIT, SHARING_TRAIT)

    def lose_offsets(self) -> None:
        """A site loses both of its disks in the middle of a scan that has its offsets."""
        gateway, scans = f"{WITHDRAWING}-gateway", self.analysts.submit_polygenic()
        with self._narrow_link():
            self.analysts.wait_for(scans, lambda scan: scan["published"] > 0, 1)
            with self.faults.holding(gateway, "ledger"):
                with self.faults.wiped([gateway], [f"archive/{WITHDRAWING}"], "empty"):
                    pass
        self.analysts.wait_for(scans, has_ended, 1)

    def replace_genotypes(self) -> None:
        """Scans of the old freeze would wait for the old genotypes until their timeout."""
        old = until(self.analysts._list, "the scans")[0]["freeze"]
        super().replace_genotypes()
        self.analysts.outdated_freeze = old

    def search(self) -> None:
        """No input changes during this search, so its signals can be judged."""
        self.analysts.search(self.draw)


def draw_data(folder: Path, seed: int) -> Path:
    data = draw_cohorts(folder / "data", seed, SITES, PEOPLE, VARIANTS)
    draw = np.random.default_rng(seed)
    for site, causal in _causal_dosages(Data(data)).items():
        table, score = read_phenotypes(data / "sites" / site), causal.sum(axis=0)
        table[SIGNALS_TRAIT] = draw.normal(0.4 * score).round(3)
        wait, end = draw.exponential(8 * np.exp(-0.2 * score)), draw.uniform(1, 4, len(table))
        table["age_in"], table["chd"] = draw.integers(50, 53, len(table)), 1 * (wait < end)
        table["age_out"] = table.age_in + np.ceil(np.minimum(wait, end))
        table[SHARING_TRAIT] = draw.normal(0.4 * causal[:2].sum(axis=0)).round(3)
        write_phenotypes(data / "sites" / site, table)
    masks.add_genes(data)
    return data


def _causal_dosages(data: Data) -> dict[str, np.ndarray]:
    """Each site's dosages of three common, nearby and weakly linked variants on chromosome 22."""
    common, pooled = [], []
    for variant in (variant for variant in data.listed if variant.chromosome == "22"):
        dosages = np.concatenate([*data.dosages(variant).values()])
        if np.isnan(dosages).mean() < 0.02 and np.nanvar(dosages) > 0.1:
            dosages = np.nan_to_num(dosages)
            if all(abs(np.corrcoef(dosages, other)[0, 1]) < 0.5 for other in pooled[-2:]):
                common.append(variant)
                pooled.append(dosages)
    triples = zip(common, common[1:], common[2:])
    chosen = [*map(data.dosages, min(triples, key=lambda it: it[2].position - it[0].position))]
    return {site: np.nan_to_num([it[site] for it in chosen]) for site in data.sites}


def register_score(rig: Rig, draw: random.Random) -> None:
    """Its base scan is in the record like any other."""
    words = ["--pheno", SIGNALS_TRAIT, *MODELS[0], "--request-key", "base"]
    assert rig.client.wait(scan := rig.client.submit(*words))
    export = Export(rig.record.export(rig.client.export(scan)))
    estimates = [export.row(line) for line in export.lines if "\tOK\t" in line]
    estimates = [row for row in estimates if row["REF"] != "N"]
    public = fits.write_public_weights(estimates, rig.folder / "public.txt", draw)
    (weights := rig.data / f"scores/{fits.SCORE}.weights").parent.mkdir()
    rig.cluster.run("score", "prepare", public, "--scan", scan, "--out", weights)
    rig.cluster.up()


def run(folder: Path, seed: int, faults: int, standby: bool, fill_disks: bool) -> None:
    with consortium(
        draw_data(folder, seed), standby, fill_disks, WITHDRAWING if standby else None
    ) as rig:
        register_score(rig, random.Random(seed))
        with repeating(KeptOffsets(rig).poll):
            season = FurtherSeason(rig, seed, standby)
            with ExitStack() as ending:
                ending.callback(season.analysts.stop)
                for step in (
                    season.search,
                    season.lose_offsets,
                    season.withdraw_and_lose_the_list,
                    season.correct_phenotypes,
                    season.replace_genotypes,
                    season.search,
                ):
                    season.play(step, faults)
            season.finish()
