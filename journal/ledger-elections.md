# Who may lead the replicated ledger

This describes the guard for Patroni, which was [deleted](refilling-the-database.md) once the sites kept the ledger.

Patroni and etcd only propose a leader. A small program beside them, the *guard* (`deploy/ledger_guard`), decides. Its rule is that of
[Raft](https://raft.github.io/raft.pdf), with PostgreSQL's timeline as the term, and with the recovery protocol of Viewstamped Replication
for a member that may have lost its disk. No commit depends on a lease, a clock or the contents of etcd.
The settings were the same for `deploy/ledger.sh` and for a Patroni of your own.

## The rule

A log is *later* than another if it is on a higher timeline, or is longer on the same one. Each member keeps a *term* on its disk, which
is never below its log's timeline.

1. **Commits.** A commit waits for one of the two other members, from the very first start. That set never shrinks.
2. **Starts.** PostgreSQL starts as a replica, replays its whole log and adds nothing to it. The exceptions are a new ledger, which needs
   three empty disks, and a primary whose PostgreSQL is restarted while its Patroni runs on and its term is unchanged.
3. **Following.** A replica can stream, and so acknowledge, only from the one address that its own guard has given it. The guard names a
   primary only if its timeline is at least the member's term, and its log extends the member's.
4. **Elections.** The candidate picks a term above all that it hears of. First the candidate and then each voter records that term, gives
   up its address, ends its WAL receiver, and only then reports its log. A member votes once in a term, and a primary does not vote.
   The candidate needs **all three members, or two that are both current**, and no voter's log may be later than its own. It is then
   promoted onto the timeline that has the term's number, unless it has learnt of a higher term meanwhile.
5. **Restarts.** A disk cannot say that it is old. So after each start of Patroni, a member follows nobody until it has heard from **both**
   others and taken the highest of their terms. It is *current* once it has then caught up with a primary, or has won an election.
6. **Discarding.** A log is never rewound. It is replaced, in one step, by a complete copy of a primary whose timeline is at least the
   member's term.

A member counts as empty only if its own guard listed the data directory and found it empty when it started Patroni, that Patroni has
seen no log since, and its `guard watch` finds the directory empty again when it is asked. The watch answers on PostgreSQL's port, which it gives
up as soon as the member has a log. One whose disk cannot be read, or whose PostgreSQL does not start or answer, is absent. So restart a member after you
have emptied its disk. It keeps its term and its vote, in case the directory returns. The guard starts no Patroni on a disk that it cannot read, and ends one that tries to copy onto such a disk.

A new log holds the file `cofit-uncopied`, which is removed for good before any member copies it. Until then it has had no replica, and so no commit (1).
If a member restarts with that file, and etcd does not show that the founding of that log was finished, its guard moves the folder to `postgres.guard/unfinished.*`,
which you may delete. Once all three disks are empty and nobody is founding, the guard of the member whose name sorts first ends Patroni's claim in etcd,
and the founding begins again. For both steps, the settings of etcd must be in Patroni's file and not in its environment.

## Why that keeps every commit

Take a commit that was acknowledged in term *t*. Two members stored it (1), and suppose that one of them keeps its disk. We show by
induction on *u* that the winner of every later term *u* has the commit.

- **A member that has it keeps it.** Its log only grows (2, 3), or is replaced by a copy of a primary of term *t* or later (6), which has it.
- **Some voter has it.** If all three vote, the member that kept its disk does. If two vote, one of them stored it. If that one has
  restarted since, it is current, so it learnt *t* from the other and then caught up with a primary of term *t* or later (5).
- **That voter had it when it reported its log.** After its vote it acknowledges nothing below term *u* (3, 4). If it loses its disk and
  forgets the vote, it learns *u* again from the candidate, which recorded it first (5).
- **So the winner has it.** Its log is at least as late as that voter's. On the same timeline, it extends the voter's, since a timeline has
  one primary. On a higher one, it extends the log of an earlier winner, which had the commit.

**A former primary is fenced by its replicas.** An election that it takes no part in needs both of them, and each has left it for good.
It may outlive its lease for any time, paused or cut off, and commits nothing. The coordinators show nothing that such a commit has not
confirmed ([data model](../crates/ledger/src/lib.rs)). Its guard stops it as soon as it hears of the new term.

## What the rule assumes

- A disk keeps what `fsync` has confirmed, until it is exchanged.
- A disk is exchanged only while that member's Patroni is stopped. Never restore a snapshot of a member's *memory*.
- Nobody promotes a member by hand with `pg_ctl` or `pg_promote()`, or starts its PostgreSQL without the guard. `patronictl` goes through the guard,
  except for `reinit --from-leader`. A plain `reinit` returns at once, and the guard then makes the copy. One that is cancelled at that
  moment, by a second `reinit --force` or by stopping Patroni, can still delete the log.
- A disk that is away gives an error. An empty folder in its place, which PostgreSQL's user can write, is an empty disk. So mount the disk
  before you start its member; `deploy/ledger.sh start` makes that folder if it is missing.
- Of the two members that stored a commit, one keeps its disk. Otherwise the commit may be lost, and the sites
  [notice that](../docs/backups.md#a-ledger-that-was-rolled-back). Once two members have started on empty disks, do not bring either old disk back, since its log can replace later commits.
- If two members both go back to disks from before an election, its term can be won again. Do not then bring back a disk from the
  abandoned branch; empty it. The guard waits if it sees two such logs, but cannot tell them apart if both began at the same position.

## A disk that hangs

A primary whose disk hangs still answers Patroni from memory, and would keep its lease. So each `guard watch` syncs a file beside the data
directory every two seconds. The primary's guard pauses its Patroni and stops its PostgreSQL once all of this holds, and has held for a minute in all:

- One of those writes has not ended, and neither replica has received a record. A slow disk finishes one or the other.
- Both replicas answer, are current, and can write. Otherwise no election could succeed, and the primary waits for its disk.

That only lets the lease end, and the rule above decides who leads. Patroni is resumed when the write ends. For this, the guard must run as Patroni's
user and see its process, `run` must start Patroni itself and not a program that forks it, and `pg_wal` must be on the disk that has `postgres.guard`.
Keep the guard's own files on another disk.

## What it costs

- With two members down, writes wait until **all three** are back, if only with an empty disk. That includes a member that restarts while
  another is down.
- Under `deploy/ledger.sh`, an etcd that has had no quorum for 40 s starts afresh. If a second one does, writes also wait for all three.
- An empty member is absent while its `guard watch` does not run. While it does, `psql` with several hosts may stop at that member with an error
  about SSL, so name the primary. Coordinators ask all members at once, and are not affected.
- A former primary that holds commits which no replica received is copied in full. It needs room for two copies meanwhile.

## Testing it

`tests/faults/test_election.py` and `test_election_rule.py` stage each case. Random faults, several at a time, need root:

```sh
cd tests && unshare --net python -m faults.member_faults FOLDER --seed 7 --faults 75
```

That kills and pauses PostgreSQL, Patroni, etcd and the guard separately, stalls replication, cuts the network in six ways, and crashes one
member or all, with old and empty disks. Its crashes end processes, and do not drop the machine's page cache.

Two runs of 150 faults on one busy machine lost none of 125,073 acknowledged commits, 2,393 accepted scans and 717,900 exported rows. They had 66
elections, 39 power cuts, 24 old disks and 19 empty ones. After the last fault of a round, the ledger could afford to lose a member again in a median of 11 s.
The longest wait, 143 s, showed [a delay in copying](bugs/ledger-replica-never-streams.md) that has since been removed.
