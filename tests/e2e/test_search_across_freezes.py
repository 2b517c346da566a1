"""The web page's search of all scans follows a variant from one list to the next."""

import json
from urllib.parse import urlencode

from known_issues.study import Study, snps, variant_id

from .browser import Browser, fetch, login_link, sign_in
from .cluster import Cluster, synth, until


def test_a_search_follows_a_variant_whose_id_has_changed_or_moved(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=50)
    listed = data / "variants.tsv"
    with Cluster(data, tmp_path / "state", policy="none") as cluster:
        cluster.wait(first := cluster.submit("--pheno", "height"))
        lines = [line.split("\t") for line in listed.read_text().splitlines()]
        by_id = {line[2]: line for line in lines if len(line) > 2}
        by_id["syn7"][2] = "rs7"
        by_id["syn8"][1] = str(int(by_id["syn8"][1]) + 1)
        listed.write_text("".join("\t".join(line) + "\n" for line in lines))
        cluster.up()
        cluster.wait(second := cluster.submit("--pheno", "height"))
        address, secret = sign_in(cluster)

        def search(name):
            status, body = fetch(f"{address}/api/search?query={name}", secret)
            assert status == 200, body
            return [(row["scan"], row["id"]) for row in json.loads(body)["rows"]]

        assert search("rs7") == search("syn7") == [(second, "rs7"), (first, "syn7")]
        assert search("syn8") == [(second, "syn8"), (first, "syn8")]
        assert search("syn9") == [(second, "syn9"), (first, "syn9")]


def test_no_position_is_taken_from_one_build_to_another(tmp_path):
    variants = snps(12)
    study = Study(tmp_path, variants)
    study.table["y"] = (study.table.y + study.dosages[variants[0]]).round(4)
    data = study.write()
    plain = (
        (data / "variants.tsv").read_text().replace("\n", "\t0\n").replace("T\t0", "T\tSHIFT", 1)
    )
    gene = '1\tx\tgene\t1000000\t1001000\t.\t+\t.\tgene_name "OLD";\n'
    (data / "genes.gtf").write_text(f"#!genome-build GRCh37.p13\n{gene}")

    def write_list(build, shift):
        """Variants that are six apart have the same alleles. The last one makes the lists differ,
        since another build's name on the same list counts as a correction."""
        text = f"##reference={build}\n{plain}1\t{2_000_000 + shift}\t.\tA\tG\t0\n"
        for number, variant in enumerate(variants):
            text = text.replace(variant_id(variant), f"rs{100 + number - shift}")
        (data / "variants.tsv").write_text(text)

    write_list("GRCh37", 0)
    with Cluster(data, tmp_path / "state", policy="none") as cluster:
        cluster.wait(old := cluster.submit("--pheno", "y"))
        write_list("GRCh38", 6)
        cluster.up()
        cluster.wait(new := cluster.submit("--pheno", "y"))
        address, secret = sign_in(cluster)

        def search(query, **more):
            def ask():
                url = f"{address}/api/search?{urlencode({'query': query, **more})}"
                found = json.loads(fetch(url, secret)[1])
                return not found["unindexed"] and found

            found = until(ask, "the indexes")
            return {row["scan"]: row["id"] for row in found["rows"]}, found["on_other_build"]

        assert search("rs100") == search(variant_id(variants[6]))
        assert search("rs100") == ({new: "rs100", old: "rs100"}, 0)
        assert search(variant_id(variants[0])) == ({new: "rs94"}, 1)
        assert search(variant_id(variants[0]), id="rs100") == search("rs100")
        assert search("1:1000000-1002000") == ({new: "rs94"}, 1)
        assert search("OLD") == ({old: "rs100"}, 1)

        genes = "--genes", data / "genes.gtf", "--out", tmp_path / "loci.tsv"
        refusal = "the gene file is of GRCh37, but the scan's variants are on GRCh38"
        assert refusal in cluster.run("scan", "loci", new, *genes, check=False).stderr
        assert "not checked" not in cluster.run("scan", "loci", old, *genes).stderr
        with Browser(tmp_path) as page:
            page.driver.get(login_link(cluster, new))
            page.wait_for_plot()
            page.search("rs94")
            page.wait_for("#genes", refusal)
            assert "OLD" not in page.text("#loci") + page.text("#chosen")
            page.search("OLD")
            page.wait_for("#miss", refusal)
