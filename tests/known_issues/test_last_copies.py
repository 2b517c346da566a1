"""No export should replace the last copy of published rows."""

import shutil

from e2e.cluster import NO_ADMISSION
from faults.test_ledger_damage import wait_until_uploaded
from faults.test_rollbacks import HUB, Consortium

from .marker import known_issue, require
from .study import Study
from .support import published, try_export

GATEWAYS = [f"{site}-gateway" for site in "abc"]


@known_issue("another scan's file is protected only after an accepted loss")
def test_another_scans_export_spares_rows_that_no_keeper_has(undo, tmp_path):
    data = Study(tmp_path, sites=3).write()
    cluster = undo.enter_context(Consortium(data, tmp_path / "state", NO_ADMISSION))
    lost = cluster.finish("--pheno", "y")
    export = cluster.results(lost, tmp_path / "export.tsv")
    last_copy = export.read_bytes()
    wait_until_uploaded(cluster)
    cluster.stop(HUB, *GATEWAYS)
    shutil.rmtree(cluster.state / "ledger")
    for gateway in GATEWAYS:
        for path in cluster.copy_at(gateway).glob("rows.sqlite*"):
            path.unlink()
    cluster.launch(HUB, *GATEWAYS)
    other = cluster.finish("--pheno", "y", "--covar", "age")
    published(cluster, other)
    assert not try_export(cluster, lost)[1]
    cluster.run("scan", "results", other, "--out", export, check=False)
    require(export.read_bytes() == last_copy, "the last copy of the rows is replaced")
