"""How a new ledger is made, and made again after a crash.

A new log holds the file `UNCOPIED` until a member asks for a copy of it. No commit is acknowledged
without a replica, so a log that still has the file has none.
"""

import functools
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

from copies import end_processes_in, exchange, remove_copies
from emptiness import says_it_is_empty
from member import UNCOPIED, Refusal, say, sync
from reports import ask_patroni, has_seen_no_log, survey

# A Patroni that has just claimed the founding shows that well within this time.
CLAIM_PAUSE_S = 2


def initdb(member, words):
    """Founds the ledger. An empty etcd does not show that there is none yet; three empty disks do."""
    run, patroni = member.run_of_patroni(), os.getppid()

    def require_patroni():
        if os.getppid() != patroni:
            raise Refusal("no ledger is founded by a Patroni that has ended")

    say("a new ledger is founded once each other `guard watch` has said that its disk is empty")
    while True:
        require_patroni()
        reports = survey(member, member.others).values()
        if holders := [report.name for report in reports if report and not report.is_empty]:
            raise Refusal(f"no ledger is founded, since {holders[0]} has one")
        if all(reports):
            break
        time.sleep(0.3)
    with member.lock("copy-lock"):
        remove_copies(member)
        draft = Path(tempfile.mkdtemp(prefix="copy.", dir=member.state))
        try:
            if subprocess.run([member.bin / "initdb", *words[:-1], draft]).returncode:
                raise Refusal("`initdb` failed")
            (draft / UNCOPIED).touch()
            sync(draft)
            with member.lock():
                require_patroni()
                if not member.is_empty():
                    raise Refusal(f"no ledger is founded, since {member.name} has got one")
                member.forget("term", "voted")
                member.mark(f"heard.{run}", f"current.{run}", f"leads.{run}")
                member.data.mkdir(mode=0o700, exist_ok=True)
                exchange(draft, member.data)
                sync(member.data.parent)
                sync(member.state)
        finally:
            remove_copies(member)


def keep_log(member):
    with member.lock():
        (member.data / UNCOPIED).unlink(missing_ok=True)
        sync(member.data)


@functools.cache
def store(member):
    """Patroni's etcd, which `patronictl` opens in the same way."""
    from patroni.dcs import get_dcs

    return get_dcs({"ttl": 30, "retry_timeout": 10, **member.settings, "patronictl": True})


def claim(member):
    """None before a founding, empty during one, and the log's identifier after it."""
    from patroni.exceptions import PatroniException

    try:
        return store(member).get_cluster().initialize
    except PatroniException as error:
        raise Refusal(f"Patroni's etcd does not say if the ledger is founded: {error}") from None


def identifier_of_log(member):
    options = {"capture_output": True, "text": True, "env": {**os.environ, "LC_ALL": "C"}}
    control = subprocess.run([member.bin / "pg_controldata", member.data], **options)
    if found := re.search(r"Database system identifier: +(\d+)", control.stdout):
        return found[1]
    why = control.stderr.partition("\n")[0]
    raise Refusal(f"{member.data} has no commit and cannot be read ({why}); move it away")


def set_unfinished_log_aside(member):
    """Before Patroni starts. Such a log may lack the roles, which only a founding creates."""
    if member.is_empty() or not (member.data / UNCOPIED).exists():
        return
    if (founded := claim(member)) and founded == identifier_of_log(member):
        keep_log(member)
        return
    with member.lock():
        if (member.data / UNCOPIED).exists():
            aside = Path(tempfile.mkdtemp(prefix="unfinished.", dir=member.state))
            say(f"the founding was cut short; its folder has no commit, and is moved to {aside}")
            member.stop_postgres()
            exchange(aside, member.data)
            sync(member.data.parent)
            end_processes_in(aside)


def is_nobody_founding(member):
    answers = ((name, ask_patroni(member, name) or {}) for name in member.members)
    return all(
        answer.get("state") == "stopped"
        and has_seen_no_log(answer)
        and says_it_is_empty(member, name)
        for name, answer in answers
    )


def release_abandoned_claim(member):
    """That claim has no lease. Only one member does this, or it could end the next founder's."""
    if member.name != min(member.members) or not member.is_empty():
        return
    if is_nobody_founding(member) and claim(member) == "":
        time.sleep(CLAIM_PAUSE_S)
        if is_nobody_founding(member):
            say("a founding was cut short and all three disks are empty, so it may begin again")
            store(member).cancel_initialization()
