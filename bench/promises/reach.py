"""How often a season reached each mechanism, by the nodes' logs. A zero means it went untested."""

import json
from collections import defaultdict
from functools import partial

import masks
from analysts import CROWD, is_of_few_people
from faults.audit import read_jobs
from faults.history import Export
from further_judge import FurtherJudge
from judge import Judge

PHRASES = {
    "null fits reused, summed over the sites": "reuses the null fit",
    "times that workers stood in": "to stand in for an absent worker",
    "jobs that a site could not resume": "cannot go on from its saved rounds",
}
FURTHER_PHRASES = {
    "times that a site computed its PCs": "has computed its principal components",
    "times that a site fitted lost offsets again": "fits them again",
    "times that a site computed the score": "begins to compute the score",
}


def counts(judge: Judge) -> dict[str, int]:
    history, estimates = judge.history, partial(_estimates, judge)
    jobs, coordinators = defaultdict(list), defaultdict(set)
    for job in (job for job in read_jobs(history) if job.scan):
        jobs[job.log, job.epoch.start, job.numbers].append(job)
        coordinators[job.scan].add(job.numbers[0])
    # A disk's audit log is kept each time that the disk is lost, so a job can be in several.
    distinct = {key[1:]: parts for key, parts in jobs.items()}.values()
    scans = [[part.scan for part in parts] for parts in distinct]
    exports = [[export for _, export in scan.exports] for scan in history.scans]

    def is_reduced(export: Export) -> bool:
        return any(len(sites.split(",")) < len(history.sites) for sites in export.site_sets)

    reads = json.loads((history.folder / "reads-ahead.json").read_text())
    lists = [call.answer["scans"] for call in history.calls if call.verb == "list" and call.ok]
    crowd = [scan for scan in history.scans if scan.analysis.pheno in CROWD]
    return {
        **{f"reads ahead {stage}, at two sites": reads.get(stage, 0) for stage in ("made", "used")},
        "scans running at once": max(sum(s["state"] == "running" for s in x) for x in lists),
        "scans of the crowd with rows": sum(bool(scan.exports) for scan in crowd),
        "estimates under a coding": len(estimates("--coding")),
        "frequencies in cases": sum(not line.endswith("NA") for line in estimates("--case-freq")),
        "leads tested": sum(row["HET_Q"] != "NA" for _, rows in judge.leads for row in rows),
        **_logged(judge, PHRASES),
        "jobs resumed from saved rounds": sum(min(j[0].rounds, default=0) > 0 for j in distinct),
        "jobs of several scans": sum(len(set(members)) > 1 for members in scans),
        "jobs of several batches": sum(len(set(members)) < len(members) for members in scans),
        "scans with jobs at two coordinators": sum(len(c) > 1 for c in coordinators.values()),
        "requests confirmed twice": sum(sum(c.ok for c in a) > 1 for a in judge.attempts.values()),
        "scans with rows on fewer sites": sum(any(map(is_reduced, x)) for x in exports),
        "scans with refused rows": sum(any(export.refused for export in x) for x in exports),
        "approved scans": sum(any(s["approvals"] for _, s in x.statuses) for x in history.scans),
        "holds of a few people that a study's plain approval met": sum(
            is_of_few_people(scan) for _, held in judge.plain_approvals() for scan in held
        ),
        **{
            f"scans {what}": sum(it.ok for it in history.calls if it.words[:2] == ["ledger", verb])
            for what, verb in [("retired", "retire"), ("recalled", "recall")]
        },
        "moves that failed or were interrupted": sum(
            call.verb == "ledger" and not call.ok for call in history.calls
        ),
        "estimates in a stratum": len(estimates("--by")),
        "tables of strata": len(list(judge.tables_of_strata())),
        "look-ups": sum(call.verb == "lookup" and call.ok for call in history.calls),
    }


def counts_of_further_models(judge: FurtherJudge) -> dict[str, int]:
    options, searches = ("--site-pcs", "--polygenic", "cox"), list(judge.searches())
    return {
        **{f"estimates with {option}": len(_estimates(judge, option)) for option in options},
        "fits with a score": len(list(judge.fit_tables())),
        "estimates of pools": sum("<POOL" in line for line in _estimates(judge, "--masks")),
        "pools that new genotypes changed": len(
            masks.changed_pools(*(judge.inputs[at].data() for at in (0, -1)))
        ),
        "masks of several units": sum(
            "," in row["UNITS"] and row["BETA"] != "NA" for _, x in judge.mask_tables() for row in x
        ),
        "pairs of signals": sum(len(rows) for _, rows in judge.colocalisations()),
        "searches within one set of inputs": len(searches),
        "signals beyond a locus's first": sum(r["SIGNAL"] != "1" for _, x in searches for r in x),
        **_logged(judge, FURTHER_PHRASES),
    }


def _estimates(judge: Judge, option: str) -> list[str]:
    asked = (scan for scan in judge.history.scans if option in scan.submit.words and scan.exports)
    return [line for scan in asked for line in scan.exports[-1][1].lines if "\tOK\t" in line]


def _logged(judge: Judge, phrases: dict[str, str]) -> dict[str, int]:
    logs = (path.read_text() for path in (judge.history.folder / "logs").glob("*.log"))
    lines = {line for log in logs for line in log.splitlines()}
    return {what: sum(phrase in line for line in lines) for what, phrase in phrases.items()}
