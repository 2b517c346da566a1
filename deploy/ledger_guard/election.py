"""How a member becomes the primary."""

import os
import shlex
import signal
import subprocess
import time
from contextlib import suppress

from member import Refusal, say, sync
from reports import are_of_one_ledger, ask, ask_postgres, forks, run_guard, survey

# How long a candidate keeps Patroni's key while it waits for voters. After a refusal Patroni lets
# it stand again only a lease later, so it waits longer if it is not the one that is cut off.
PATIENCE_S, PATIENCE_ALONE_S = 90, 10
VOTE_TIMEOUT_S = 20
# A Patroni that begins a copy forgets its log. This is time for its guard to look at the disk.
EMPTY_PAUSE_S = 2
PLACEHOLDER = "# No log of this ledger continues this timeline.\n"


def voters_among(reports):
    return [it for it in reports.values() if it and not it.is_primary and it.is_settled]


def is_quorum(name, voters):
    """Whether the candidate `name` and its voters are sure to hold every commit among them."""
    return (
        any(voter.name == name and not voter.is_empty for voter in voters)
        and are_of_one_ledger(voters)
        and not any(one.is_rival_of(other) for one in voters for other in voters)
        and (len(voters) == 3 or sum(voter.is_current for voter in voters) == 2)
    )


def later_logs(name, voters):
    own = next((voter.log for voter in voters if voter.name == name), None)
    return [voter.name for voter in voters if own and voter.log > own]


def end_receiver(member):
    """Returns whether the WAL receiver has gone. Without a service file, no other can connect."""
    for _ in range(20):
        report = ask_postgres(member, member.name)
        if not report or not report.receiver:
            return bool(report)
        with suppress(ProcessLookupError):
            os.kill(report.receiver, signal.SIGTERM)
        time.sleep(0.1)
    return False


def promise(member, term):
    """Makes this member acknowledge nothing more for an earlier term. Each term gets one promise."""
    with member.lock():
        if any(member.state.glob("leads.*")):
            raise Refusal(f"{member.name} is a primary, or is becoming one, so it cannot vote")
        if term < member.term() or term == member.timeline() or member.has(f"voted.{term}"):
            raise Refusal(f"{member.name} cannot vote in term {term}, which is taken")
        member.raise_term(term)
        member.forget("follow")
        member.record("voted", term)
    if not end_receiver(member):
        raise Refusal(f"the WAL receiver of {member.name} does not end, so it cannot vote")


def vote(member, voter, term):
    """The voter's report after its promise, or None."""
    if voter.is_empty:
        time.sleep(EMPTY_PAUSE_S)
        report = ask(member, voter.name)
        return report if report and report.is_empty else None
    if not run_guard(member, voter.name, f"promise {term}", VOTE_TIMEOUT_S):
        return None
    report = ask_postgres(member, voter.name)
    return report if report and report.term == term and report.started == voter.started else None


def stand(member, voters, term):
    """Returns whether this member has won `term`."""
    votes = {}
    # The candidate promises first, so that a voter that loses its disk learns the term from it.
    for voter in sorted(voters, key=lambda voter: voter.name != member.name):
        votes[voter.name] = vote(member, voter, term)
        if not votes[member.name]:
            return False
    voters = voters_among(votes)
    if not is_quorum(member.name, voters) or later_logs(member.name, voters):
        return False
    with member.lock():
        own = ask_postgres(member, member.name)
        if member.term() != term or not own or own.started != votes[member.name].started:
            return False
        member.mark(f"won.{term}")
    say(f"{member.name} has won term {term}, with the logs { {it.name: it.log for it in voters} }")
    return True


def elect(member):
    """Returns once this member may be promoted, and refuses if it may not."""
    began, said = time.monotonic(), None
    while True:
        reports = survey(member)
        voters = voters_among(reports)
        if later := later_logs(member.name, voters):
            raise Refusal(f"{member.name} may not lead, since the log of {later[0]} is later")
        if not reports[member.name]:
            raise Refusal(f"{member.name} may not lead, since its PostgreSQL does not answer")
        if any(forks(file.read_text()) for file in member.later_history_files()):
            # Promotion would record a timeline that this log never reached as its parent.
            member.stop_postgres()
            raise Refusal(f"{member.name} was between two timelines, and restarts before it leads")
        if is_quorum(member.name, voters):
            term = 1 + max(report.term for report in reports.values() if report)
            if stand(member, voters, term):
                return
        heard = {voter.name: "current" if voter.is_current else "restarted" for voter in voters}
        why = f"an election needs all three members, or two current ones, and has {heard}"
        if why != said:
            say(said := why)
        if time.monotonic() - began > (PATIENCE_S if len(voters) > 1 else PATIENCE_ALONE_S):
            raise Refusal(f"{member.name} may not lead yet; start the other members")
        time.sleep(0.5)


def write_history_files(member, term):
    """PostgreSQL takes the first timeline that has no history file, so all below `term` get one.

    Replicas also fetch all of these files, and a member that was copied lacks the earlier ones.
    """
    own = member.history_file(member.timeline())
    lines = own.read_text().splitlines() if own.exists() else []
    ancestors = forks("\n".join(lines))
    for timeline in range(2, term):
        file, text = member.history_file(timeline), PLACEHOLDER
        if timeline in ancestors:
            text = "".join(f"{it}\n" for it in lines if max(forks(it), default=term) < timeline)
        if not file.exists() or (timeline in ancestors and not forks(file.read_text())):
            draft = member.wal / "history.draft"
            draft.write_text(text)
            sync(draft)
            draft.rename(file)
    sync(member.wal)


def promote(member):
    """Stands in for `pg_ctl promote`, which Patroni may run any time after the election."""
    run = member.run_of_patroni()
    with member.lock() as lock:
        term = member.term()
        if not member.has(f"won.{term}"):
            raise Refusal(f"{member.name} is not promoted, since it has not won term {term}")
        write_history_files(member, term)
        member.mark(f"heard.{run}", f"current.{run}", f"leads.{run}")
        command = [member.bin / "pg_ctl", "promote", "-W", "-D", member.data]
        if subprocess.run(command, pass_fds=[lock.fileno()]).returncode:
            raise Refusal(f"`{shlex.join(map(str, command))}` failed")
