"""Decides which member of a replicated ledger may lead, and whom the others may follow.

Patroni only proposes a leader. docs/ledger-elections.md has the rule, its proof and the settings.

usage: python ledger_guard PATRONI_SETTINGS COMMAND

  run PROGRAM...  start Patroni            watch    run beside Patroni, for as long as it runs
  elect           Patroni's `pre_promote`  copy     Patroni's method for creating a replica
  status          say what is not ready    primary  print the primary's name

Patroni also runs this program in place of `initdb`, `postgres` and `pg_ctl`.
"""

import sys

import disk
import election
import founding
import programs
import reports
from copies import fill_empty_disk
from member import Member, Refusal, say
from watch import Watcher


def status(member):
    problems = reports.problems(reports.survey(member))
    print("\n".join(problems) or "The ledger can afford to lose any one member.")
    return 1 if problems else 0


def main(settings, *words):
    member = Member(settings)
    match words:
        case ["run", *command]:
            programs.patroni(member, command)
        case ["watch"]:
            disk.DiskWatcher(member).start()
            Watcher(member).run()
        case ["stand-aside"]:
            disk.stand_aside(member)
        case ["elect"]:
            election.elect(member)
        case ["promise", term]:
            election.promise(member, int(term))
        case ["keep-log"]:
            founding.keep_log(member)
        case ["copy"]:
            fill_empty_disk(member)
        case ["status"]:
            return status(member)
        case ["primary"]:
            primary = reports.newest_primary(reports.survey(member))
            if not primary:
                raise Refusal("there is no primary now")
            print(primary.name)
        case ["promote", *_]:
            election.promote(member)
        case [first, *_] if not first.startswith("-"):
            programs.replace_process(member, "pg_ctl", words)
        case [*_, last] if last == member.data_setting and "-D" not in words:
            founding.initdb(member, words)
        case _:
            programs.postgres(member, words)
    return 0


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    try:
        sys.exit(main(*sys.argv[1:]))
    except (Refusal, OSError) as error:
        say(error)
        sys.exit(1)
