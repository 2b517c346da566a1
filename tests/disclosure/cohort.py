"""Ordinary cohorts with many complete traits, and ways to change their files as sites do."""

import json

import numpy as np
import pandas as pd
from e2e.cluster import audit_files, until
from e2e.cohorts import read_phenotypes, write_phenotypes, write_vcf

SITES = list("abcdef")
REGISTERED = "age,sex,batch,plate"


def write_cohorts(data, people, traits):
    """Writes six sites of `people` each. Variant v2 is v1 but for one person at each of three."""
    random = np.random.default_rng(3)
    for site in SITES:
        table = pd.DataFrame({"IID": [f"{site}{row}" for row in range(people)]})
        table["age"] = random.uniform(40, 70, people).round(1)
        table["sex"] = random.integers(0, 2, people)
        table["batch"], table["plate"] = random.integers(0, 4, (2, people))
        table["row"] = range(people)
        table["place"] = table.row + 0.5  # A filter cannot use a column of record numbers.
        for name in traits:
            table[name] = random.normal(size=people).round(3)
        write_phenotypes(data / "sites" / site, table)
        dosages = random.binomial(2, 0.3, (6, people)).astype(float)
        dosages[1] = dosages[0]
        dosages[1, 0] = (dosages[0, 0] + (site in "abc")) % 3
        variants = [(1 + k, "A", "C", values) for k, values in enumerate(dosages)]
        write_vcf(data / "sites" / site, table.IID, variants)
    return data


def edit(cluster, sites, change):
    """Has `change` alter each site's table in place."""
    for site in sites:
        table = read_phenotypes(cluster.data / "sites" / site)
        change(table)
        write_phenotypes(cluster.data / "sites" / site, table)


def correct(cluster, site, column):
    def change(table):
        table.loc[3, column] += 0.5

    edit(cluster, site, change)


def blank(cluster, sites, column):
    def change(table):
        table[column] = np.nan

    edit(cluster, sites, change)


def withdraw(cluster, person):
    with open(cluster.data / "sites" / person[0] / "withdrawn.txt", "a") as listed:
        listed.write(person + "\n")


def run(cluster, trait, *words):
    """Scans a trait, adjusted for age, and returns the status once it has ended or is held."""
    return cluster.outcome(cluster.submit("--pheno", trait, "--covar", "age", *words))


def passes(cluster, trait, *words):
    status = run(cluster, trait, *words)
    assert status["state"] == "complete", status
    return status


def is_held(cluster, check, trait, *words):
    """Returns the id of the held scan."""
    status = run(cluster, trait, *words)
    assert status["state"] == "held" and check in status["reason"], status
    assert status["published"] == 0 and status["people"] is None
    return status["id"]


def runs_once_approved(cluster, scan_id):
    cluster.approve(scan_id)
    cluster.wait(scan_id)


def consent(cluster, site, *subject):
    config = cluster.config(f"{site}-gateway")
    return json.loads(
        cluster.run("history", "consent", "--config", config, *subject, "--json").stdout
    )


def wait_for_sites(cluster):
    """Waits until every site can take part in a job."""

    def all_answer():
        listed = cluster.run("traits", "--json", check=False)
        return listed.returncode == 0 and not json.loads(listed.stdout)["absent_sites"]

    until(all_answer, "every site to be ready")


def audit_log(cluster, site):
    logs = audit_files(cluster.node(role="gateway", site=site)["state_dir"])
    return "".join(log.read_text() for log in logs)


def restart(cluster, sites, meanwhile=lambda: None):
    gateways = [f"{site}-gateway" for site in sites]
    for name in gateways:
        cluster.kill(name)
    meanwhile()
    for name in gateways:
        cluster.start(name)
