"""Aggregate dosage r² at untyped variants, by minor allele frequency in the panel."""

import subprocess

import numpy as np

BINS = {
    "0.1-0.5%": (0.001, 0.005),
    "0.5-1%": (0.005, 0.01),
    "1-5%": (0.01, 0.05),
    "over 5%": (0.05, 0.51),
}


def read_dosages(path):
    query = ["bcftools", "query", "-f", r"%POS[ %DS]\n", path]
    with subprocess.Popen(query, stdout=subprocess.PIPE, text=True) as bcftools:
        rows = (line.split(" ", 1) for line in bcftools.stdout)
        return {
            int(position): np.fromstring(values, dtype=np.float32, sep=" ")
            for position, values in rows
        }


def score(folder, path):
    """By bin: r², and the slope of truth on dosage. A variant that a tool leaves out counts as all major alleles."""
    data = dict(np.load(folder / "truth.npz"))
    dosages = read_dosages(path)
    frequency, people = data["frequency"], data["truth"].shape[1]
    minor = np.minimum(frequency, 1 - frequency)
    minor[data["typed"]] = 0
    scores = {}
    for name, (low, high) in BINS.items():
        moments = np.zeros((3, 3))
        for row in np.flatnonzero((minor >= low) & (minor < high)):
            major = 2.0 * (frequency[row] > 0.5)
            dosage = dosages.get(int(data["positions"][row]), np.full(people, major))
            columns = np.array(
                [np.ones(people), abs(dosage - major), abs(data["truth"][row] - major)]
            )
            moments += columns @ columns.T
        covariance = moments[1:, 1:] - np.outer(moments[0, 1:], moments[0, 1:]) / moments[0, 0]
        if covariance[0, 0] > 0:
            slope = covariance[0, 1] / covariance[0, 0]
            scores[name] = {"r2": slope * covariance[0, 1] / covariance[1, 1], "slope": slope}
    return scores


def cells(scores, key):
    return " ".join(f"{scores[name][key]:8.3f}" if name in scores else "       -" for name in BINS)
