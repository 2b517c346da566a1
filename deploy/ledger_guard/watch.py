"""The loop beside Patroni, which decides whom this member follows.

While it does not run, the member follows no new primary. That costs time, and never a commit.
"""

import time

from copies import replace_by_copy
from election import end_receiver, is_quorum, later_logs, voters_among
from member import Refusal, say
from reports import (
    are_of_one_ledger,
    ask_patroni,
    ask_postgres,
    forks,
    has_seen_no_log,
    newest_primary,
    survey,
)

BUSY_PAUSE_S, IDLE_PAUSE_S = 0.4, 2
# How long a replica may make no progress beside a primary, before it is restarted and then copied.
FIRST_PATIENCE_S = 15
NOMINATION_PAUSE_S = 10


class Watcher:
    def __init__(self, member):
        self.member = member
        self.goal = None  # A run of Patroni, and the log that makes the member current in it.
        self.nominated = time.monotonic()
        self.progress = self.streamed = None
        self.note_health()

    def run(self):
        while True:
            is_idle = False
            try:
                is_idle = self.look()
            except (Refusal, OSError) as error:
                say(error)
                time.sleep(IDLE_PAUSE_S)
            time.sleep(IDLE_PAUSE_S if is_idle else BUSY_PAUSE_S)

    def look(self):
        """Takes the next step, and returns whether all is well."""
        member = self.member
        if member.is_empty():
            self.note_health()
            return False
        # The others are asked afterwards, so that their answers are newer than this run of Patroni.
        own = ask_postgres(member, member.name)
        others = survey(member, member.others)
        reports = {member.name: own, **others}
        answers = [report for report in reports.values() if report]
        if not are_of_one_ledger(answers):
            raise Refusal("the members hold different ledgers; empty the disk of the wrong one")
        primary = newest_primary(reports)
        if own and own.is_primary:
            self.note_health()
            if primary is not own:
                say(f"{member.name} stops being the primary, since there was a later election")
                with member.lock():
                    member.forget("leads")
                    member.stop_postgres()
            return primary is own

        with member.lock():
            term = max((report.term for report in answers), default=0)
            if term > member.term():
                member.raise_term(term)
                end_receiver(member)
            if own and all(others.values()):
                member.mark(f"heard.{own.run}")
            if primary and primary.timeline < member.term():
                primary = None
        if own and member.has(f"leads.{own.run}"):
            if self.is_stuck(own):
                say(f"{member.name} restarts, since its promotion makes no progress")
                self.patience *= 2
                member.stop_postgres()
            return False
        if not primary:
            self.stuck_since = time.monotonic()
            if own and not own.is_streaming:
                self.stop_following(own)
                self.nominate(own, reports)
            return False
        self.nominated = time.monotonic()
        if own and not member.has(f"heard.{own.run}"):
            self.stuck_since = time.monotonic()
            return False
        if own and member.has(f"reinit.{own.run}"):
            member.forget("reinit")
            self.copy(primary)
            return False
        if own and member.followed(own.run) != primary.name:
            self.join(own, primary)
        elif own and own.is_streaming:
            # A receiver also streams for a moment before it learns that its records are gone.
            if own.log >= primary.log or own.log > (self.streamed or own.log):
                self.note_health()
            self.streamed = own.log
            return own.is_current or self.catch_up(own, primary)
        self.repair(own, primary)
        return False

    def note_health(self):
        self.stuck_since, self.patience = time.monotonic(), FIRST_PATIENCE_S
        self.has_restarted = False

    def stop_following(self, own):
        if self.member.followed(own.run):
            with self.member.lock():
                self.member.forget("follow")

    def join(self, own, primary):
        """Follows the primary, if its log extends this member's.

        A replica whose log has diverged would report positions for records that it does not have.
        """
        member = self.member
        self.stop_following(own)
        if not end_receiver(member):
            return
        run, own = own.run, ask_postgres(member, member.name)
        if not own or own.run != run or own.is_primary or not own.is_settled:
            return
        if not own.is_current:
            # It must acknowledge nothing while it could still be taken for empty.
            answer = ask_patroni(member, member.name)
            if not answer or has_seen_no_log(answer):
                return
        fork = forks(primary.history).get(own.timeline, -1)
        is_on_its_timeline = own.timeline == primary.timeline and not own.is_rival_of(primary)
        if is_on_its_timeline or own.end <= fork:
            with member.lock():
                if primary.timeline == member.term() and not member.has(f"leads.{run}"):
                    say(f"{member.name} follows {primary.name} in term {primary.timeline}")
                    member.follow(run, primary.name)
        elif own.replayed > fork:
            self.copy(primary)
        else:
            say(f"{member.name} restarts, to see whether its log ends in part of a record")
            member.stop_postgres()

    def catch_up(self, own, primary):
        if not self.goal or self.goal[0] != own.run:
            self.goal = own.run, primary.log
        if own.log < self.goal[1]:
            return False
        say(f"{own.name} has caught up, and is current")
        self.member.mark(f"current.{own.run}")
        self.goal = None
        return True

    def is_stuck(self, own):
        if own and (own.log, own.replayed) != self.progress:
            self.progress, self.stuck_since = (own.log, own.replayed), time.monotonic()
        # A PostgreSQL that does not answer may be replaying a long log.
        if time.monotonic() - self.stuck_since < self.patience * (1 if own else 4):
            return False
        self.stuck_since = time.monotonic()
        return True

    def repair(self, own, primary):
        """Whatever keeps a replica from streaming, a restart or else a new copy ends it."""
        if not self.is_stuck(own):
            return
        if not ask_patroni(self.member, self.member.name):
            return  # Nothing would start PostgreSQL again.
        if not self.has_restarted and own:
            say(f"{own.name} restarts, since it does not stream from {primary.name}")
            self.has_restarted = True
            self.member.stop_postgres()
        else:
            self.copy(primary)
            self.patience *= 2

    def copy(self, primary):
        member = self.member
        with member.lock():
            if primary.timeline != member.term():
                return
            # It must acknowledge nothing that the copy lacks.
            member.forget("follow")
            if not end_receiver(member):
                member.stop_postgres()
        replace_by_copy(member, primary)
        self.stuck_since, self.has_restarted = time.monotonic(), False

    def nominate(self, own, reports):
        """Patroni proposes the longest log, which after a divergence need not be the latest."""
        voters = voters_among(reports)
        if (
            time.monotonic() - self.nominated > NOMINATION_PAUSE_S
            and is_quorum(own.name, voters)
            and not later_logs(own.name, voters)
            and any(voter.end > own.end for voter in voters)
        ):
            say(f"{own.name} has the latest log, and asks Patroni to propose it")
            ask_patroni(self.member, own.name, "failover", {"candidate": own.name})
            self.nominated = time.monotonic()
