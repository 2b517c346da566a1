"""`cofit doctor` does not call a store sound in which a node has found damage."""

from e2e.cluster import NO_ADMISSION, Cluster, cofit, synth, until


def test_doctor_reports_a_chunk_that_cannot_be_repaired(tmp_path):
    data, gateway = synth(tmp_path / "data", sites=3, people=600, variants=8000), "site01-gateway"
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        for path in data.glob("sites/site01/genotypes.*"):
            path.unlink()
        files = [path for path in cluster.state.glob("**/site01*/**/chunks*") if path.is_file()]
        largest = max(files, key=lambda path: path.stat().st_size)
        sound = largest.read_bytes()
        with largest.open("r+b", buffering=0) as file:
            file.write(sound[:-9] + bytes([sound[-9] ^ 1]))
            until(lambda: "cannot mend the store" in cluster.log(gateway), "the scrub")
            said = cofit("doctor", cluster.config(gateway), check=False)
            assert said.returncode != 0 and "restore the store from a backup" in said.stdout
            file.seek(0)
            file.write(sound)
        assert "found no damage" in cofit("doctor", cluster.config(gateway), check=False).stdout
