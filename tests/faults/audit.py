"""Checks the gateways' audit logs against the clients' record.

    cd tests && python -m faults.audit DATA RECORD

Exports show only what was published. The audit logs also show the sums that were begun and
dropped, and work that was done twice. They are the sites' own word, so this is weaker evidence.
Put each gateway's log in RECORD/logs as SITE-gateway*.audit, before any disk is emptied; repeats do
no harm.
"""

import re
import sys
from dataclasses import dataclass, field
from datetime import datetime

from .checker import Verdict
from .record import Record

EPOCH = re.compile(r"#(\d+) is an epoch of (\S+)")
JOB = re.compile(r"#(\d+) in epoch #(\d+) is ")
MEMBER = re.compile(r"\d+ variants of scan (\w+), from number (\d+)")
ROUND = re.compile(r"#(\d+) sent round (\d+):")
SIGNED = re.compile(r"#(\d+) sent its signature")

# How far the sites' clocks may be from the client's.
SKEW_S = 0.5


@dataclass
class Epoch:
    start: float
    sites: set


@dataclass
class Job:
    """A job, or one scan's part of a scan group's job."""

    log: str
    epoch: Epoch
    # The coordinator, the job's number and the epoch's, which are the same in every site's log.
    numbers: tuple
    # Both None unless it is a batch.
    scan: str
    first_variant: int
    rounds: list = field(default_factory=list)
    signed: bool = False

    @property
    def site(self):
        return self.log.split("-gateway")[0]

    @property
    def identity(self):
        """Tells this attempt at a batch from an earlier one that was dropped."""
        return (self.numbers, self.scan, self.first_variant, frozenset(self.epoch.sites))


def read_jobs(history):
    """Numbers start again with each connection, so each stands for the newest that bore it."""
    for path in sorted((history.folder / "logs").glob("*.audit")):
        epochs, jobs, begun = {}, {}, []
        for line in path.read_text(errors="replace").splitlines():
            if line.count("\t") != 3 or "\0" in line:  # Torn by a power cut.
                continue
            time, peer, event, _hash = line.split("\t")
            if found := EPOCH.match(event):
                start = datetime.fromisoformat(time).timestamp()
                epochs[peer, found[1]] = Epoch(start, set(found[2].split(",")))
            elif (found := JOB.match(event)) and (epoch := epochs.get((peer, found[2]))):
                members = [(scan, int(first)) for scan, first in MEMBER.findall(event)]
                numbers = (peer, found[1], found[2])
                parts = [Job(path.name, epoch, numbers, *one) for one in members or [(None, None)]]
                jobs[peer, found[1]] = parts
                begun += parts
            elif found := ROUND.match(event):
                for job in jobs.get((peer, found[1]), []):
                    job.rounds.append(int(found[2]))
            elif found := SIGNED.match(event):
                for job in jobs.get((peer, found[1]), []):
                    job.signed = True
        yield from begun


def every_sum_is_over_whole_groups(history, data):
    for job in read_jobs(history):
        sites = job.epoch.sites
        if sites != {site for group in history.groups if sites & set(group) for site in group}:
            yield f"{job.log}: a job on {sorted(sites)}, which is no union of privacy groups"


def no_round_is_uploaded_twice(history, data):
    for job in read_jobs(history):
        if len(set(job.rounds)) != len(job.rounds):
            yield f"{job.log}: a job of scan {job.scan} sent rounds {job.rounds}"


def every_signed_batch_is_in_every_log(history, data):
    """A sum is signed only once all have uploaded, which none does before its log has the job."""
    batches = [job for job in read_jobs(history) if job.scan]
    logged = {(job.site, job.identity) for job in batches}
    for job in (job for job in batches if job.signed):
        for site in sorted(job.epoch.sites):
            if (site, job.identity) not in logged:
                yield f"{site} logged no {job.scan} from {job.first_variant}, which {job.site} signed"


def published_variants_are_not_fitted_again(history, data):
    """A restart or a lost site brings a new epoch, which must skip all that had been published."""
    names = list(data.listed.values())
    resumed = list(_resumed_batches(history))
    if not resumed:
        yield "no scan was resumed after it had been exported in part, so this shows nothing"
    for job, published in resumed:
        if names[job.first_variant] in published:
            yield f"{job.log}: {job.scan} fitted {names[job.first_variant]} again"


def _resumed_batches(history):
    """Batches in an epoch that began after their scan had rows in an export, and those rows' ids."""
    scans, ids = {scan.id: scan for scan in history.scans}, {}
    for job in read_jobs(history):
        exports = scans[job.scan].exports if job.scan in scans else []
        before = [export for call, export in exports if call.end < job.epoch.start - SKEW_S]
        if before and (last := before[-1]).published:
            if last not in ids:
                ids[last] = {line.split("\t", 3)[2] for line in last.published}
            yield job, ids[last]


CHECKS = [
    every_sum_is_over_whole_groups,
    no_round_is_uploaded_twice,
    every_signed_batch_is_in_every_log,
    published_variants_are_not_fitted_again,
]

if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    verdict = Verdict(sys.argv[1], Record(sys.argv[2]), CHECKS)
    print(verdict)
    print(len({job.scan for job, _ in _resumed_batches(verdict.history)}), "scans resumed part way")
    sys.exit(bool(verdict.broken))
