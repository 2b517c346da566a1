"""The web page's search of all scans follows a variant from one list to the next."""

import json

from .browser import fetch, sign_in
from .cluster import Cluster, synth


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
