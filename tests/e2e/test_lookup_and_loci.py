"""`cofit lookup` and `cofit scan loci` give the very rows that whole exports have."""

import gzip
import json
import re

import pandas as pd
import pytest

from .cluster import Cluster, Failed, synth

STUDY = "name\tpheno\tinfo\tregion\n=height\theight\tyes\ndisease\tdisease\npart\theight\t\t1-4\n"


def read(path):
    return pd.read_csv(path, sep="\t", dtype=str, keep_default_na=False)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("lookup")
    data = synth(folder / "data", sites=5, people=8000, variants=3000)
    with Cluster(data, folder / "state") as cluster:
        (folder / "study.tsv").write_text(STUDY)
        words = ("study", "submit", folder / "study.tsv", "--name", "s", "--covar", "age,sex")
        cluster.ids = json.loads(cluster.run(*words, "--json").stdout)["scans"]
        cluster.run("study", "wait", "s")
        cluster.run("study", "export", "s", "--out", folder)
        cluster.exports = {name: read(folder / f"{name}.tsv") for name in cluster.ids}
        yield cluster


@pytest.mark.parametrize("places", [[3, 600, 2999], range(0, 3000, 15)])
def test_a_lookup_has_each_scans_rows_of_the_named_variants(cluster, tmp_path, places):
    wanted = cluster.exports["disease"].iloc[list(places)]
    first = wanted.iloc[0]
    names = [f"{first.CHROM}:{first.POS}:{first.REF}:{first.ALT}", "rs0", *wanted.ID[1:][::-1]]
    (tmp_path / "known.txt").write_text("\r\n".join(names), encoding="utf-16")
    words = ("lookup", tmp_path / "known.txt", "--out", tmp_path / "known.tsv.gz")
    assert "1 names in" in cluster.run(*words, "--study", "s").stderr
    found = read(tmp_path / "known.tsv.gz")
    assert list(found) == ["SCAN", "NAME", "TRAIT", *cluster.exports["=height"]]
    labels = found[["NAME", "TRAIT"]].drop_duplicates().to_numpy().tolist()
    assert labels == [["'=height", "height"], ["disease", "disease"], ["part", "height"]]
    for name, export in cluster.exports.items():
        expected = export[export.ID.isin(wanted.ID)].reindex(
            columns=list(found)[3:], fill_value="NA"
        )
        rows = found[cluster.ids[name] == found.SCAN].iloc[:, 3:]
        assert rows.to_numpy().tolist() == expected.to_numpy().tolist()
    assert json.loads(cluster.run(*words, "--json").stdout)["verified"] == len(found)
    assert read(tmp_path / "known.tsv.gz").equals(found)


def test_a_lookup_follows_a_variant_whose_id_has_changed(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=50)
    known, out, listed = tmp_path / "known.txt", tmp_path / "known.tsv", data / "variants.tsv"
    with Cluster(data, tmp_path / "state", policy="none") as cluster:

        def look_up(name):
            known.write_text(name)
            assert "match no variant" not in cluster.run("lookup", known, "--out", out).stderr
            return read(out)[["SCAN", "ID"]].to_numpy().tolist()

        cluster.wait(first := cluster.submit("--pheno", "height"))
        listed.write_text(listed.read_text().replace("\tsyn7\t", "\trs7\t"))
        cluster.up()
        assert look_up("rs7") == [[first, "syn7"]]
        cluster.wait(second := cluster.submit("--pheno", "height"))
        assert look_up("rs7") == look_up("syn7") == [[first, "syn7"], [second, "rs7"]]
        listed.write_text(re.sub(r".*\tsyn8\t.*\n", "", listed.read_text()))
        cluster.up()
        cluster.wait(third := cluster.submit("--pheno", "height"))
        known.write_text("syn7\nsyn8\n")
        notices = cluster.run("lookup", known, "--out", out).stderr
        assert f"{third}, lacks 1 of the names, such as syn8" in notices and second not in notices


def test_a_lookup_of_nothing_fails_and_keeps_its_input(cluster, tmp_path):
    known = tmp_path / "known.txt"
    known.write_text("rs0\n")
    with pytest.raises(Failed, match="match no variant"):
        cluster.run("lookup", known, "--out", tmp_path / "known.tsv")
    with pytest.raises(Failed):
        cluster.run("lookup", known, "--out", known)
    assert list(tmp_path.iterdir()) == [known] and known.read_text() == "rs0\n"


def test_loci_have_their_leads_rows_and_nearest_genes(cluster, tmp_path):
    export = cluster.exports["=height"]
    hits = export[pd.to_numeric(export.P, errors="coerce") <= 5e-8]
    is_new = (hits.CHROM.shift() != hits.CHROM) | (hits.POS.astype(int).diff() > 500_000)
    leads = export.loc[hits.LOG10P.astype(float).groupby(is_new.cumsum()).idxmax()]
    assert len(leads) > 0
    with gzip.open(tmp_path / "genes.gtf.gz", "wt") as genes:
        for lead in leads.itertuples():
            for name, start, end in [("near", -90, -10), ("far", 20, 25)]:
                span = f"{int(lead.POS) + start}\t{int(lead.POS) + end}"
                gene = f'gene_id "G"; gene_name "{name}{lead.POS}";'
                genes.write(f"chr{lead.CHROM}\tx\tgene\t{span}\t.\t+\t.\t{gene}\n")
    words = ("scan", "loci", cluster.ids["=height"], "--out", tmp_path / "loci.tsv")
    cluster.run(*words, "--genes", tmp_path / "genes.gtf.gz")
    loci = read(tmp_path / "loci.tsv")
    assert list(loci) == ["LOCUS", "SIGNAL", *export, "GENE", "HET_Q", "HET_DF", "HET_P"]
    assert loci[list(export)].to_numpy().tolist() == leads.to_numpy().tolist()
    assert list(loci.GENE) == list("near" + leads.POS)
    assert list(loci.LOCUS.astype(int)) == list(range(1, len(leads) + 1))


def test_a_table_is_no_file_of_traits(cluster, tmp_path):
    (tmp_path / "traits.txt").write_text("height\tquantitative\ndisease\tbinary\n")
    with pytest.raises(Failed, match="one name a line"):
        cluster.run("scan", "submit", "--traits", tmp_path / "traits.txt")
