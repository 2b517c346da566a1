"""`local up` follows the sites' folders, and loses nothing when they change."""

from e2e.cluster import Failed

from .marker import known_issue, require
from .study import Study, write_records
from .support import finish


@known_issue("a renamed site is recognised only by exactly the same samples")
def test_a_renamed_site_with_one_sample_fewer_keeps_its_withdrawals(start, tmp_path):
    study = Study(tmp_path, sites=4)
    data = study.write()
    study.file("withdrawn.txt").write_text("a5\na6\n")
    cluster = start(data)

    def people():
        return cluster.scan_status(finish(cluster, "--pheno", "y"))["people"]

    assert people() == 1198
    cluster.down()
    study.file("withdrawn.txt").write_text("")
    fewer = {variant: calls[:-1] for variant, calls in study.calls().items()}
    write_records(study.file("genotypes.vcf.gz"), study.ids()[:-1], fewer)
    (data / "sites/a").rename(data / "sites/oslo")
    try:
        cluster.up()
    except Failed as refusal:
        assert "name its folder a again" in refusal.stderr
    else:
        require(people() != 1199, "two people who have withdrawn are analysed")
