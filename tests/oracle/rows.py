"""The row that a scan should publish for a variant: carrier filter, mean imputation, then fit."""

import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from itertools import islice
from typing import NamedTuple, Optional

import numpy as np
from threadpoolctl import threadpool_limits

from . import fast, reference
from .design import Fit
from .fill import filled
from .shares import Shares

ENGINES = {"fast": fast.fit_all, "reference": reference.fit_all}

# The most dosages that one process holds at a time.
BLOCK_DOSAGES = 20_000_000


class Expected(NamedTuple):
    status: str
    called: Optional[int] = None
    frequency: Optional[float] = None
    fit: Optional[Fit] = None


def expected_rows(data, design, variants, min_carriers, engine="fast", jobs=None, groups=()):
    """An `Expected` for each variant. It is CLOSED if only the full site set may reveal it."""
    if not variants:
        return []
    jobs = jobs or len(os.sched_getaffinity(0))
    size = max(1, min(-(-len(variants) // jobs), BLOCK_DOSAGES // len(design.y)))
    blocks = [variants[start : start + size] for start in range(0, len(variants), size)]
    shared = (data, design, min_carriers, groups, ENGINES[engine])
    with threadpool_limits(1):
        if jobs == 1:
            return [row for block in blocks for row in _block(*shared, block)]
        # Forked processes inherit the design, which can be hundreds of megabytes.
        fork = multiprocessing.get_context("fork")
        with ProcessPoolExecutor(min(jobs, len(blocks)), fork, _shared.extend, [shared]) as pool:
            return [row for rows in pool.map(_shared_block, blocks) for row in rows]


_shared = []


def _shared_block(variants):
    return _block(*_shared, variants)


def _block(data, design, min_carriers, groups, fit_all, variants):
    rows, genotypes = [], {}
    shares = design.has_checks and min_carriers > 0 and Shares(design, groups)
    for variant in variants:
        dosages = data.dosages(variant)
        if len(design.sites) < len(data.sites) and exposes_a_group(dosages, groups):
            rows.append(Expected("CLOSED"))
            continue
        passes = passes_carrier_filter(dosages, design.analysed, min_carriers, design.own)
        if not (passes and _has_enough_voters(dosages, design, groups, min_carriers)):
            rows.append(Expected("WITHHELD"))
            continue
        pooled = np.concatenate([dosages[site][chosen] for site, chosen in design.analysed.items()])
        if shares and shares.status(pooled, not exposes_a_group(dosages, groups)):
            rows.append(Expected("WITHHELD"))
            continue
        called = pooled[~np.isnan(pooled)]
        counted = design.of_counted(dosages)
        counted = counted[~np.isnan(counted)]
        mean = counted.mean() if len(counted) else np.nan
        pooled = filled(pooled, design.groups)
        if len(called) and np.ptp(called) > 0 and design.residual(pooled) is not None:
            genotypes[len(rows)] = pooled
        rows.append(Expected("COLLINEAR", len(counted), mean / 2))
    for place, fit in zip(genotypes, fit_all(design, list(genotypes.values()))):
        rows[place] = rows[place]._replace(status="OK" if fit else "NO_CONVERGENCE", fit=fit)
    return rows


def passes_carrier_filter(dosages, analysed, min_carriers, site_covariates=None):
    """`dosages` has every site of the consortium, since the freeze counts over them all.

    `site_covariates` has a site's own columns, with a row for each of its people.
    """
    if min_carriers == 0:
        return not all(np.isnan(d).all() for d in dosages.values())
    cap, counts = -(-min_carriers // 3), []
    for site, chosen in analysed.items():
        count = _analysed_carriers(dosages[site], chosen, (site_covariates or {}).get(site))
        counts.append(min(count, cap))
        few = [count for count in counts if 0 < count < cap]
        rest = sum(few) if len(few) >= 3 else max(few, default=0)
        if cap * counts.count(cap) + rest >= min_carriers:
            return len(list(islice(filter(_counted_carriers, dosages.values()), 3))) == 3
    return False


def _analysed_carriers(dosages, chosen, covariates):
    return _counted_carriers(dosages[chosen], None if covariates is None else covariates[chosen])


def _has_enough_voters(dosages, design, groups, min_carriers):
    """Whether three of each column's voters count in the carrier filter, and no or three sites of
    each privacy group that another scan could leave out."""

    @cache
    def counts(site):
        return _analysed_carriers(dosages[site], design.analysed[site], design.own.get(site)) > 0

    if design.has_checks and min_carriers > 0 and len(groups) > 1:
        analysing = [[site for site in group if site in design.analysed] for group in groups]
        if exposes_a_group(dosages, groups):
            if not all(analysing):
                return False
        elif any(0 < sum(map(counts, sites)) < 3 for sites in analysing if len(sites) >= 3):
            return False
    return all(sum(map(counts, sites)) >= 3 for sites in design.voters)


def exposes_a_group(dosages, groups):
    if not groups:
        return False
    counts = {site: _counted_carriers(d) for site, d in dosages.items()}
    if sum(count > 0 for count in counts.values()) < 3:
        return False  # The carrier filter withholds it from every site set.
    return any(0 < sum(counts[site] > 0 for site in group) < 3 for group in groups)


def _counted_carriers(dosages, covariates=None):
    """One site's carriers, but no more than 8 times the dosages' residual sum of squares."""
    has_dosage = ~np.isnan(dosages)
    called = dosages[has_dosage]
    if not len(called):
        return 0
    commoner_homozygote = 0 if called.sum() <= len(called) else 2
    carriers = np.sum(np.abs(called - commoner_homozygote) >= 0.5)
    residual = called - called.mean()
    if covariates is not None:
        x = covariates[has_dosage] - covariates[has_dosage].mean(axis=0)
        x = x[:, np.ptp(x, axis=0) > 0]
        x = x / np.linalg.norm(x, axis=0)
        residual = residual - x @ np.linalg.lstsq(x, residual, rcond=1e-7)[0]
    return min(carriers, int(8 * (residual @ residual) + 1e-6))
