"""Under the default policy, pools, masks and a sequenced site's import show no person and no site."""

import shutil
from pathlib import Path

import pytest
from known_issues.sequenced import Sequenced, mask_rows, scan_rows
from known_issues.study import snps, variant_id, write_records

from .cluster import Cluster, Failed, cofit


def withheld(cluster: Cluster) -> set[str]:
    rows = scan_rows(cluster)[1]
    return set(rows.index[rows.STATUS == "WITHHELD"])


def requests(cluster: Cluster, site: str) -> str:
    return str(cofit("history", "consent", "--config", cluster.config(f"{site}-gateway")).stdout)


def freeze(cluster: Cluster) -> None:
    cluster.as_approver("freeze", "--variants", cluster.state / "variants.tsv")


def consent_to_pools(cluster: Cluster, sites: str) -> None:
    for site in sites:
        cofit("history", "consent", "--config", cluster.config(f"{site}-gateway"), "pools")
    freeze(cluster)


def test_a_pool_that_gains_or_loses_a_variant_is_withheld_until_its_sites_consent(
    tmp_path: Path,
) -> None:
    study = Sequenced(tmp_path)
    study.add("LOSES", range(0, study.count, 60))
    leaving = study.add("LOSES", [*range(7, study.count, 60), 1200])
    joining = study.add("GAINS", range(11, study.count, 60))
    study.add("GAINS", [2222])
    study.add("SAME", range(13, study.count, 60))
    with Cluster(study.write_sequenced([joining]), tmp_path / "state") as cluster:
        old = scan_rows(cluster)[1]
        assert withheld(cluster) == {"GAINS.lof"}
        study.write_genes([leaving])
        cluster.up()
        changed = {"LOSES.lof", "GAINS.lof", variant_id(leaving)}
        assert withheld(cluster) == changed
        notices = cluster.scan_status(scan_rows(cluster)[0])["notices"]
        assert any("changed for people of an earlier freeze: 3" in it for it in notices)
        assert "earlier freeze: 2, of which 0 in under ten people" in requests(cluster, "a")
        freeze(cluster)
        consent_to_pools(cluster, "abcde")
        assert withheld(cluster) == changed
        consent_to_pools(cluster, "f")
        assert not withheld(cluster) and "pools" not in requests(cluster, "f")
        new = scan_rows(cluster)[1].PRODUCT
    # These are the attacks that the sites have now consented to.
    both = new["LOSES.lof"] + new[variant_id(leaving)] - old.PRODUCT["LOSES.lof"]
    alone = new["GAINS.lof"] - old.PRODUCT[variant_id(joining)]
    assert (both, alone) == pytest.approx((study.residual(1200), study.residual(2222)), abs=1e-3)


def test_only_a_change_in_an_earlier_person_withholds_a_pool(tmp_path: Path) -> None:
    study = Sequenced(tmp_path)
    for number, gene in enumerate("AB"):
        study.add(gene, range(number, study.count, 30))
    single = study.add("A", [77])
    data, records = study.write_sequenced(), study.calls()

    def write_first_site(people: slice, records: dict) -> None:
        chosen = {variant: calls[people] for variant, calls in records.items()}
        write_records(study.file("genotypes.vcf.gz"), study.ids()[people], chosen)

    write_first_site(slice(0, 400), records)
    with Cluster(data, tmp_path / "state") as cluster:
        # Some people leave and others join, which moves everybody's place in the store.
        write_first_site(slice(50, 600), records)
        cluster.up()
        assert not withheld(cluster)
        without = {variant: calls for variant, calls in records.items() if variant != single}
        write_first_site(slice(50, 600), without)
        config = Path(cluster.config("a-gateway"))
        config.write_text(config.read_text().replace("delegate_consent = true", ""))
        with pytest.raises(Failed, match="needs the consent"):
            cluster.up()
        assert requests(cluster, "a").count("freeze: 1, of which 1 in under ten people") == 2
        cofit("history", "consent", "--config", config, "freeze")
        cluster.up()
        assert withheld(cluster) == {"A.lof"}

        kept = Path(cluster.node(name="a-gateway")["history_dir"]) / "allowed-pools"
        shutil.move(kept, tmp_path / "saved")
        freeze(cluster)
        assert withheld(cluster) == {"A.lof", "B.lof"}
        shutil.move(tmp_path / "saved", kept)
        write_first_site(slice(50, 600), records)
        with pytest.raises(Failed, match="needs the consent"):
            cluster.up()
        cofit("history", "consent", "--config", config, "freeze")
        cluster.up()
        assert not withheld(cluster)


def test_a_mask_whose_units_meet_at_one_site_is_withheld(tmp_path: Path) -> None:
    study = Sequenced(tmp_path)
    units = [
        study.add("ONE", range(13, 1800, 67)),
        study.add("ONE", range(1205, 3000, 71)),
        study.add("THREE", range(1, 2400, 67)),
        study.add("THREE", range(605, 3000, 71)),
        study.add("NONE", range(2, 1800, 67)),
        study.add("NONE", range(1805, 3600, 71)),
    ]
    with Cluster(study.write_sequenced(units), tmp_path / "state") as cluster:
        scan, rows = scan_rows(cluster, "--site-intercepts", "--masks")
        assert rows.BETA[map(variant_id, units)].notna().all()
        assert set(mask_rows(cluster, scan).dropna().index) == {"THREE", "NONE"}
        assert any("some of their units: 1" in it for it in cluster.scan_status(scan)["notices"])


def test_leaving_out_a_gene_does_not_part_the_pairs_of_one_that_overlaps_it(tmp_path: Path) -> None:
    study = Sequenced(tmp_path)
    shared = [study.add("SMALL", range(first, 1800, 67)) for first in (1, 2)]
    third = study.add("LARGE", range(1205, 3000, 71))
    study.genes["LARGE"] += shared
    with Cluster(study.write_sequenced([*shared, third]), tmp_path / "state") as cluster:
        scan = scan_rows(cluster, "--site-intercepts", "--masks")[0]
        assert list(mask_rows(cluster, scan).dropna().index) == ["SMALL"]
        names = tmp_path / "names.txt"
        names.write_text("\n".join(["LARGE.lof", *map(variant_id, study.genes["LARGE"])]))
        scan = scan_rows(cluster, "--site-intercepts", "--masks", "--extract", str(names))[0]
        assert mask_rows(cluster, scan).dropna().empty


@pytest.mark.parametrize("cause", ["excluded", "on the other strand"])
def test_a_sequenced_site_lacks_no_variant_because_a_few_people_carry_it(
    tmp_path: Path, cause: str
) -> None:
    study = Sequenced(tmp_path)
    study.add("A", range(0, study.count, 30))
    elsewhere = range(600, study.count, 60)
    rare, common, absent = (study.add("A", [*range(count), *elsewhere]) for count in (9, 10, 0))
    data, records = study.write_sequenced([rare, common, absent]), study.calls()
    del records[absent]
    if cause == "excluded":
        study.file("exclude.txt").write_text("\n".join(map(variant_id, [rare, common, absent])))
    else:
        study.file("declarations.toml").write_text(
            'absent = "ref"\ntargets = "genome"\naccept = ["ref"]\n'
        )
        other = str.maketrans("ACGT", "TGCA")
        for it in rare, common:
            records[it._replace(ref=it.ref.translate(other), alt=it.alt.translate(other))] = (
                records.pop(it)
            )
    write_records(study.file("genotypes.vcf.gz"), study.ids(), records)
    with pytest.raises(Failed, match="genotypes.vcf.gz: fails the test `absent`") as failure:
        with Cluster(data, tmp_path / "state"):
            pass
    assert str(rare.position) not in str(failure.value)
    shutil.copytree(data / "sites/a", own := tmp_path / "own")
    cofit("site", "init", "--allow-all", "genotypes.vcf.gz", cwd=own)
    listed = [variant_id(it).split(":") for it in (*snps(30), rare, common, absent)]
    lines = [f"{chromosome}\t{at}\t.\t{ref}\t{alt}\n" for chromosome, at, ref, alt in listed]
    (own / "variants.tsv").write_text("CHROM\tPOS\tID\tREF\tALT\n" + "".join(lines))
    settings = (own / "gateway.toml").read_text().split("\n[genotypes]")[0]
    settings += '\n[genotypes]\nfiles = ["genotypes.vcf.gz"]\nvariants = "variants.tsv"\n'
    settings += (own / "declarations.toml").read_text() + 'exclude = "exclude.txt"\n' * (
        cause == "excluded"
    )
    (own / "gateway.toml").write_text(settings)
    found = cofit("site", "check", "--config", "gateway.toml", check=False, cwd=own)
    assert f"these fail the test `absent`: {variant_id(rare)}\n" in found.stdout + found.stderr

    records = {it: calls for it, calls in records.items() if it.position != rare.position}
    write_records(study.file("genotypes.vcf.gz"), study.ids(), records)
    study.file("exclude.txt").write_text("\n".join(map(variant_id, [common, absent])))
    with Cluster(data, tmp_path / "again") as cluster:
        called = scan_rows(cluster)[1].N_CALLED
    assert (called[variant_id(rare)], called[variant_id(common)]) == (3600, 3000)


def test_pools_stay_open_without_their_file_and_close_if_they_change_under_new_ids(tmp_path):
    """No release before 0.6.0 wrote the file."""
    study = Sequenced(tmp_path)
    for number, gene in enumerate("AB"):
        study.add(gene, range(number, study.count, 30))
    single = study.add("A", [77])
    data, records = study.write_sequenced(), study.calls()
    shorter = {variant: calls[:400] for variant, calls in records.items()}
    write_records(study.file("genotypes.vcf.gz"), study.ids()[:400], shorter)
    with Cluster(data, tmp_path / "state") as cluster:
        write_records(study.file("genotypes.vcf.gz"), study.ids(), records)
        cluster.up()
        (Path(cluster.node(name="a-gateway")["history_dir"]) / "allowed-pools").unlink()
        freeze(cluster)
        assert not withheld(cluster)

        study.table.loc[study.at("a"), "IID"] += "x"
        study.write_sequenced()
        del records[single]
        write_records(study.file("genotypes.vcf.gz"), study.ids(), records)
        cluster.up()
        assert "of which 1 in under ten people" in requests(cluster, "a")


def test_a_pool_in_which_a_person_goes_from_zero_to_missing_is_withheld(tmp_path: Path) -> None:
    study = Sequenced(tmp_path)
    in_gene = [study.add("A", range(first, study.count, 150)) for first in range(5)]
    study.add("B", range(9, study.count, 30))
    with Cluster(study.write_sequenced(), tmp_path / "state") as cluster:
        assert not withheld(cluster)
        records = study.calls()
        for variant in in_gene:
            records[variant][77] = "./."
        write_records(study.file("genotypes.vcf.gz"), study.ids(), records)
        cluster.up()
        assert withheld(cluster) == {"A.lof"}
        assert "of which 1 in under ten people" in requests(cluster, "a")
