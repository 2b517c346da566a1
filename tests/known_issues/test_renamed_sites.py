"""A site stays the site that earlier scans had, whatever one amendment changes."""

from disclosure.test_renamed_sites import SITES, freeze
from e2e.cluster import SMALL_GROUPS, until
from e2e.settings import amend
from operating.support import restart
from operating.test_charter_history import install_key, key_of

from .marker import require
from .support import HEIGHT, amend_charter, finish, new_key, public_key


def replace_name_and_key(cluster, site):
    gateway, edited = f"{site}-gateway", cluster.state / "edited.toml"
    old = public_key(cluster.config(gateway))
    new = new_key(key_of(cluster, site).with_suffix(".next"))
    text = (cluster.state / "charter.toml").read_text()
    edited.write_text(text.replace(f'"{site}"', f'"new-{site}"').replace(old, new))
    cluster.kill(gateway)
    amend_charter(cluster, "amend", "--from", edited)
    install_key(cluster, site, new)
    cluster.start(gateway)


def test_a_withdrawal_holds_a_repeat_after_names_and_keys_changed_together(start):
    finish(cluster := start(rules=SMALL_GROUPS, sites=4), *HEIGHT)
    for site in SITES:
        amend(cluster.config(f"{site}-gateway"), delegate_consent=False)
        restart(cluster, f"{site}-gateway")
    finish(cluster, *HEIGHT)
    (cluster.data / "sites/site04/withdrawn.txt").write_text("s4p1\n")
    for site in SITES[:3]:
        replace_name_and_key(cluster, site)
        freeze(cluster)
    scan = cluster.submit(*HEIGHT)

    def verdict():
        status = cluster.scan_status(scan)
        declines = "cannot decrypt its history" in (status["reason"] or "")
        return (declines or status["state"] in ("held", "complete")) and status

    require(not until(verdict, "a verdict")["published"], "the repeat differs in one person")
