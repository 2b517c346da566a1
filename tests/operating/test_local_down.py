"""`cofit local down` kills only the nodes, and says that they have stopped only if they have."""

import fcntl
import os
import subprocess

import pytest
from e2e.cluster import NO_ADMISSION, Cluster, cofit, require_no_node_under, synth


@pytest.fixture
def cluster(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=600, variants=30)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        yield cluster


@pytest.fixture
def stranger(cluster):
    """A process that has come by the id in a stopped cluster's pid file."""
    cluster.down()
    with subprocess.Popen(["sleep", "600"]) as process:
        (cluster.state / "run/coordinator-1.pid").write_text(f"{process.pid}\n")
        yield process
        process.kill()


def down(cluster, mock=None):
    """Runs `local down`, with the C function `mock` in place of the system's."""
    env = dict(os.environ)
    if mock:
        env["LD_PRELOAD"] = str(cluster.state.with_name("mock.so"))
        words = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", env["LD_PRELOAD"]]
        subprocess.run(words, input=f"#include <errno.h>\n{mock}", text=True, check=True)
    return cofit("local", "down", "--state", cluster.state, env=env, check=False)


def test_another_machines_lock_kills_nobody_here(cluster, stranger):
    with (cluster.state / "run/coordinator-1.pid").open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        done = down(cluster)
    assert stranger.poll() is None
    assert done.returncode and "coordinator-1 was not stopped" in done.stderr


def test_failing_locks_kill_nobody(cluster, stranger):
    assert down(cluster, "int flock() { errno = ENOLCK; return -1; }").returncode == 0
    assert stranger.poll() is None


def test_nodes_are_stopped_although_their_locks_are_not_seen(cluster):
    assert down(cluster, "int flock() { return 0; }").returncode == 0
    require_no_node_under(cluster.state)


def test_a_cluster_of_another_machine_is_left_alone_until_it_has_stopped(cluster, stranger):
    (cluster.state / "run/host").write_text("login2")
    with (cluster.state / "run/coordinator-1.pid").open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        for words in ["down"], ["status"], ["start", "site01-gateway"], ["up", cluster.data]:
            done = cofit("local", *words, "--state", cluster.state, check=False)
            assert done.returncode and "was started on login2" in done.stderr
    cluster.up()
    assert stranger.poll() is None


def test_free_locks_on_lustre_do_not_show_that_another_machine_has_stopped(cluster, stranger):
    lustre = "int statfs64(char *path, long *kind) { *kind = 0x0BD00BD0; return 0; }"
    (cluster.state / "run/host").write_text("login2")
    done = down(cluster, lustre)
    assert done.returncode and f"delete {cluster.state}/run/host" in done.stderr
    (cluster.state / "run/host").unlink()
    assert down(cluster, lustre).returncode == 0
