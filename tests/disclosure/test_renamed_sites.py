"""A site that gets a new key and a new name is still the site that earlier scans had."""

import time

from e2e.cluster import NO_ADMISSION, SMALL_GROUPS, Cluster, cofit, synth, until
from e2e.settings import amend
from known_issues.support import HEIGHT, amend_charter, finish, new_key, public_key
from operating.test_charter_history import install_key, key_of

from .cohort import restart
from .test_kept_records import snapshot

SITES = ("site01", "site02", "site03", "site04")


def freeze(cluster):
    words = ("freeze", "--variants", cluster.state / "variants.tsv")

    def is_frozen():
        # A freeze also fails until every gateway has read the amended charter.
        if cluster.as_approver(*words, check=False).returncode == 0:
            return True
        for site in SITES:
            config = cluster.config(f"{site}-gateway")
            cofit("history", "consent", "--config", config, "freeze", check=False)

    until(is_frozen, "a freeze", interval_s=0.1)


def replace_key(cluster, site):
    old = public_key(cluster.config(f"{site}-gateway"))
    new = new_key(key_of(cluster, site).with_suffix(".next"))
    cluster.kill(f"{site}-gateway")
    amend_charter(cluster, "rotate", "--site", f"{site},{new}")
    amend_charter(cluster, "revoke", old)
    install_key(cluster, site, new)
    cluster.start(f"{site}-gateway")


def rename(cluster, site):
    edited = cluster.state.parent / "edited.toml"
    text = (cluster.state / "charter.toml").read_text()
    edited.write_text(text.replace(f'"{site}"', f'"new-{site}"'))
    cluster.kill(f"{site}-gateway")
    amend_charter(cluster, "amend", "--from", edited)
    time.sleep(1)  # The coordinator should read the new name before the site connects with it.
    cluster.start(f"{site}-gateway")


def test_a_withdrawal_holds_a_repeat_after_three_sites_get_new_keys_and_names(tmp_path):
    data = synth(tmp_path / "data", sites=4, people=4800, variants=60)

    def rebuild(sites):
        for site in sites:
            cofit("history", "consent", "--config", cluster.config(f"{site}-gateway"), "changes")
        cluster.as_approver("history", "rebuild", check=False)

    with Cluster(data, tmp_path / "state", {"policy": "standard", **SMALL_GROUPS}) as cluster:
        for site in SITES:
            amend(cluster.config(f"{site}-gateway"), delegate_consent=False)
            cluster.kill(f"{site}-gateway")
            cluster.start(f"{site}-gateway")
        people = cluster.scan_status(finish(cluster, *HEIGHT))["people"]
        (data / "sites/site04/withdrawn.txt").write_text("s4p1\n")
        for site in SITES[:3]:
            for change in (replace_key, rename):
                change(cluster, site)
                freeze(cluster)
        scan = cluster.submit(*HEIGHT)

        def is_stopped():
            status = cluster.scan_status(scan)
            assert status["published"] == 0, "the repeat differs in one person"
            return "cannot decrypt its history" in (status["reason"] or "")

        until(is_stopped, "the sites to decline")
        rebuild(SITES[:3])
        assert cluster.outcome(scan)["state"] == "held"
        rebuild(SITES[3:])
        until(lambda: cluster.scan_status(scan)["state"] == "complete", "the repeat")
        assert cluster.scan_status(scan)["people"] == people - 1


def test_a_site_that_cannot_read_its_withdrawals_waits_until_the_list_is_confirmed(tmp_path):
    data = synth(tmp_path / "data", sites=4, people=1200, variants=60)
    (listed := data / "sites/site04/withdrawn.txt").write_text("")
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        restore = snapshot(cluster, "site04", tmp_path)
        listed.write_text("s4p1\n")
        people = cluster.scan_status(finish(cluster, *HEIGHT))["people"]
        time.sleep(3)  # The gateway reports its genotypes at its next look at the list.
        restart(cluster, ["site04"], restore)
        replace_key(cluster, "site04")
        freeze(cluster)
        scan = cluster.submit(*HEIGHT)

        def is_stopped():
            status = cluster.scan_status(scan)
            assert status["published"] == 0, "the person who withdrew is analysed"
            return "cofit withdrawals confirm-list" in (status["reason"] or "")

        until(is_stopped, "the site to decline")
        findings = cofit("doctor", cluster.config("site04-gateway"), check=False).stdout
        assert "it pins this site's present genotypes" in findings, findings
        listed.write_text("s4p1\n")
        cofit("withdrawals", "confirm-list", "--gateway", cluster.config("site04-gateway"))
        assert cluster.outcome(scan)["people"] == people
