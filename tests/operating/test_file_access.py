"""A charter that is replaced stays readable by its node, which may run as another user."""

import os
import struct
import subprocess

import pytest
from e2e.cluster import COFIT, NO_ADMISSION, Cluster, cofit, synth
from e2e.settings import amend

from .test_charter import GATEWAY, charter

STRANGER = (1234, 5678)
ACL = "system.posix_acl_access"


def give_away(path):
    try:
        os.lchown(path, *STRANGER)
    except OSError:
        pytest.skip("only root can give a file away")


def without(capability):
    """Returns the words that start a command without one of root's rights."""
    words = ["setpriv", f"--bounding-set=-{capability}"] if os.geteuid() == 0 else []
    status = subprocess.run([*words, "cat", "/proc/self/status"], capture_output=True, text=True)
    effective = status.stdout.partition("CapEff:")[2].split()[:1]
    if not effective or int(effective[0], 16) >> ["chown", "dac_override"].index(capability) & 1:
        pytest.skip("root may not give up its rights here")
    return words


def new_member(folder):
    return "--analyst", f"ben,{cofit('key', 'new', folder / 'ben.key').stdout.strip()}"


@pytest.fixture(scope="module")
def state(tmp_path_factory):
    folder = tmp_path_factory.mktemp("file-access")
    data = synth(folder / "data", sites=3, people=900, variants=30)
    with Cluster(data, folder / "state", NO_ADMISSION, workers=1) as cluster:
        return (cluster.state / "charter.toml").read_text(), cluster.config(GATEWAY).read_text()


@pytest.fixture
def file(state, tmp_path):
    (tmp_path / "charter.toml").write_text(state[0])
    return tmp_path / "charter.toml"


def add_access_control_list(file):
    """Gives the result of `chmod 600` and `setfacl -m u:1234:r`."""
    entries = [(1, 6, -1), (2, 4, 1234), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    try:
        os.setxattr(file, ACL, acl)
    except OSError:
        pytest.skip("this file system has no access control lists")
    return acl


def test_an_amended_charter_keeps_its_access_control_list(file, tmp_path):
    acl = add_access_control_list(file)
    charter("add", file, *new_member(tmp_path))
    assert ACL in os.listxattr(file) and os.getxattr(file, ACL) == acl


def test_a_charter_whose_owner_cannot_be_kept_stays_readable(file, tmp_path):
    file.chmod(0o660)
    give_away(file)
    words = [*without("chown"), COFIT, "charter", "add", file, *new_member(tmp_path)]
    subprocess.run(words, check=True, umask=0o027)
    assert file.stat().st_mode & 0o777 == 0o664


def test_no_access_control_list_shuts_a_former_owner_out(file, tmp_path):
    add_access_control_list(file)
    give_away(file)
    words = [*without("chown"), COFIT, "charter", "add", file, *new_member(tmp_path)]
    subprocess.run(words, check=True)
    assert ACL not in os.listxattr(file) and file.stat().st_mode & 0o444 == 0o444


def test_a_site_accepts_through_a_link_into_a_folder_that_it_cannot_write(state, file, tmp_path):
    as_user = without("dac_override")
    link, target = tmp_path / "link.toml", tmp_path / "etc/charter.toml"
    target.parent.mkdir()
    target.write_text(state[0])
    target.parent.chmod(0o555)
    link.symlink_to(target)
    config = tmp_path / "gateway.toml"
    config.write_text(state[1])
    amend(config, charter=link)
    member = new_member(tmp_path)
    fingerprint = charter("add", file, *member)["fingerprint"]
    # An amendment is meant for the target's readers, so it must fail.
    done = subprocess.run([*as_user, COFIT, "charter", "add", link, *member], capture_output=True)
    assert done.returncode and link.is_symlink()
    words = ["charter", "accept", "--gateway", config, "--from", file, "--fingerprint", fingerprint]
    subprocess.run([*as_user, COFIT, *words], check=True)
    assert charter("check", link)["fingerprint"] == fingerprint
