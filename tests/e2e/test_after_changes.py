"""What has been published can be read, and a study can be rerun, after the sites or the variant list change."""

import json
import shutil

import pandas as pd
import pytest
from known_issues.study import Study, snps, variant_id

from .cluster import Cluster, Failed, cofit, until


def read(path):
    return pd.read_csv(path, sep="\t", dtype=str)


def test_a_report_is_renewed_whole_or_not_at_all_after_a_site_has_joined(tmp_path):
    variants = [*snps(20), *snps(20, "2")]
    study = Study(tmp_path, variants, sites=6)
    study.table["y"] += 0.5 * (study.dosages[variants[3]] + study.dosages[variants[9]])
    study.table["null"] = study.normal()
    shutil.move(study.write() / "sites/f", tmp_path / "later")
    (tmp_path / "plan.csv").write_text("name,pheno\ny,y\nnull,null\n")
    (tmp_path / "known.txt").write_text(variant_id(variants[3]))
    submit = ["study", "submit", tmp_path / "plan.csv", "--name", "paper", "--json"]
    report = ["study", "report", "paper", "--stepwise", "--out"]
    lookup = ["lookup", tmp_path / "known.txt", "--study", "paper", "--out", tmp_path / "known.tsv"]
    with Cluster(study.data, tmp_path / "state", policy="none") as cluster:
        ids = cluster.run(*submit).stdout
        cluster.run(*report, tmp_path / "paper")
        tables = {it: it.read_text() for it in (tmp_path / "paper").glob("*.tsv")}
        assert read(tmp_path / "paper/signals.tsv").CREDIBLE_SET.count() == 2

        cluster.down()
        shutil.move(tmp_path / "later", study.data / "sites/f")
        cluster.up()
        cluster.run(*report, tmp_path / "paper")
        assert all(it.read_text() == text for it, text in tables.items())
        assert cluster.run(*submit).stdout == ids
        cluster.as_approver(*report, tmp_path / "colleague")
        assert read(tmp_path / "colleague/signals.tsv").equals(read(tmp_path / "paper/signals.tsv"))

        # Another threshold needs new steps, which the earlier freeze no longer takes.
        with pytest.raises(Failed, match="signals.tsv was left as it is"):
            cluster.run(*report, tmp_path / "paper", "--p", "1e-9")
        assert all(it.read_text() == text for it, text in tables.items())

        charter, key = cluster.state / "charter.toml", cofit("key", "new", tmp_path / "new.key")
        cofit("charter", "add", charter, "--site", f"east,{key.stdout.strip()},1000")
        mark = json.loads(cofit("charter", "check", charter, "--json").stdout)["fingerprint"]
        for site in study.sites:
            words = ["--gateway", cluster.config(f"{site}-gateway"), "--from", charter]
            cofit("charter", "accept", *words, "--fingerprint", mark)
        new_scan = ["scan", "submit", "--pheno", "y", "--dry-run", "--region", "9"]
        until(lambda: "cofit freeze" in cluster.run(*new_scan, check=False).stderr, "no freeze")
        assert cluster.run(*submit).stdout == ids
        cluster.run(*lookup)
        assert len(read(tmp_path / "known.tsv")) == 2


def ids_by_scan(cluster, name):
    scans = json.loads(cluster.run("study", "wait", name, "--json").stdout)["scans"]
    return {it["name"]: it["variants"] and list(read(cluster.results(it["id"])).ID) for it in scans}


def turned(variant):
    return variant._replace(ref=variant.alt, alt=variant.ref)


def change_list(cluster, study, dosages):
    cluster.down()
    study.dosages = dosages
    study.write()
    cluster.up()


def test_a_rerun_has_the_variants_of_the_file_or_is_refused(tmp_path):
    study = Study(tmp_path, [*snps(12), *snps(12, "2"), *snps(4, "3")])
    later = dict(study.dosages)
    early = [it for it in later if it.chromosome != "3" and it.position != 1_004_000]
    study.dosages = {turned(it) if k % 2 else it: later[it] for k, it in enumerate(early)}
    (tmp_path / "some.txt").write_text("\n".join(map(variant_id, early[:6])))
    (tmp_path / "plan.csv").write_text(
        "name,pheno,region,extract,no-variants\nall,y,,,\ntwo,y,1-2,,\nfit,y,,,yes\n"
        f"part,y,2:1002000-1007000,,\nsome,y,,{tmp_path}/some.txt,\n"
    )
    submit = ["study", "submit", tmp_path / "plan.csv", "--covar", "age", "--name"]
    with Cluster(study.write(), tmp_path / "state", policy="none") as cluster:
        cluster.run(*submit, "first")
        cluster.run("study", "wait", "first")
        change_list(cluster, study, later)
        cluster.run("study", "rerun", "first", "--as", "rerun")
        cluster.run(*submit, "again")
        found = ids_by_scan(cluster, "rerun")
        assert found == ids_by_scan(cluster, "again")
        assert [len(found[it]) for it in ("all", "two", "part", "some")] == [28, 24, 6, 6]

        moved = {it._replace(position=it.position + 500): value for it, value in later.items()}
        change_list(cluster, study, moved)
        with pytest.raises(Failed, match="part cannot be rerun.*another genome build"):
            cluster.run("study", "rerun", "first", "--as", "moved")


def test_a_rerun_does_not_keep_the_boundaries_of_another_build_on_x(tmp_path):
    study = Study(tmp_path, [*snps(6), *snps(3, "X", 2_690_000), *snps(3, "X", 2_720_000)])
    study.table["sex"] = study.random.integers(0, 2, len(study.home))
    (tmp_path / "plan.csv").write_text("name,pheno\nx,y\n")
    halved = ["--x-males", "0/1", "--males", "sex=1", "--build", "b37"]
    with Cluster(study.write(), tmp_path / "state", policy="none") as cluster:
        cluster.run("study", "submit", tmp_path / "plan.csv", "--name", "first", *halved)
        cluster.run("study", "wait", "first", check=False)
        shift = {"1": 0, "X": 81_959}
        items = study.dosages.items()
        moved = {it._replace(position=it.position + shift[it.chromosome]): d for it, d in items}
        change_list(cluster, study, moved)
        with pytest.raises(Failed, match="another genome build, so --build"):
            cluster.run("study", "rerun", "first", "--as", "moved")


def test_a_table_finds_its_ids_and_alleles_in_a_list_that_named_them_otherwise(tmp_path):
    study = Study(tmp_path, snps(40))
    later = dict(study.dosages)
    study.dosages = {turned(it): 2 - dosages for it, dosages in later.items()}
    paper, out = tmp_path / "paper.tsv", tmp_path / "known.tsv"
    with Cluster(study.write(), tmp_path / "state", policy="none") as cluster:
        cluster.scan("--pheno", "y")
        cluster.down()
        study.dosages = later
        listed = read(study.write() / "variants.tsv").assign(ID=lambda it: "rs" + it.POS)
        listed.to_csv(study.data / "variants.tsv", sep="\t", index=False)
        cluster.up()
        cluster.scan("--pheno", "y")
        listed[:3].assign(EA=listed.ALT)[["ID", "EA"]].to_csv(paper, sep="\t", index=False)
        cluster.run("lookup", paper, "--out", out)
        rows = pd.read_csv(out, sep="\t")
        assert list(rows.EFFECT_ALLELE) == list(listed.ALT[:3]) * 2
        assert list(rows.BETA[:3]) == pytest.approx(list(rows.BETA[3:]), abs=1e-6)

        # Of these positions on another build, one meets a listed variant with the same alleles.
        moved = listed.POS.astype(int) + ([6000] + [7] * 39)
        table = pd.DataFrame({"CHR": 1, "POS": moved, "EA": listed.ALT, "OA": listed.REF})
        table.to_csv(paper, sep="\t", index=False)
        with pytest.raises(Failed, match="another genome build"):
            cluster.run("lookup", paper, "--out", out)
