# How do a scan's rows leave the keepers, and come back?

Nothing could be deleted up to 0.4.0. By [the growth of the ledger](ledger-growth.md), the sites' default quotas were full after about 2,400 genome-wide scans, which is one large freeze.
Rows are nearly all of that: 450 MB a scan, against 0.2 MB of log. So only bodies move, and the entries stay. Every remembered position can then still be checked.

## The order of the steps

| step | what is true afterwards | if everything dies here |
|---|---|---|
| 1. The approver writes both files, reads them back past the page cache, and verifies every batch | two more copies | the command starts again, and keeps a file that is whole |
| 2. The approver signs the root. Five keepers write files of their own, and then the event `archive/SCAN/0` is published | readers are sent to the archives | every coordinator finds the event, and goes on |
| 3. Databases and keepers delete, 25 and 8 MB at a time. A keeper first reads those bodies from its file | only the archives have the rows | the same |
| 4. `archive/SCAN/1` is published | nobody deletes any more | readers still use the archives |
| 5. The approver uploads what the database lacks, and the usual repair copies it to five keepers | | the command asks again what is lacking |
| 6. `archive/SCAN/2` is published | the scan is like any other | |

## Decisions

**The log says which rows may be absent.** A flag in each database would have had to be carried by refills, backups and restores, and no hash would cover it. The event's key has the scan and a number, so the ledger's crate can read it without knowing the event.
The key's uniqueness also makes each step a compare-and-swap. The database itself refuses to delete unless that step is published and no later one is recorded.

**A recall has two events.** With one at its end, a second coordinator could delete rows while they are uploaded. With one at its start, an interrupted recall would look like lost rows, and fail every check and backup.

**Keepers check the approver's signature,** as they check receipts for a surplus copy. They do not look in their own logs, which have no index by key. So a coordinator can show an old signature after a recall, and the signature expires after 30 days to bound that.
Signing afresh is what `retire` does anyway when it verifies the archives again.

**The approver's client verifies the files as an export would.** A coordinator could otherwise list half of a scan, or add another scan's digests to have those deleted. The list is signed only if every body in it has batches of this scan, and they cover all of its variants.

**An archive is a folder, and no member.** Archives that sign receipts would take the trust off the approver, and could watch their own files. They would also need a new kind of node, with keys, links and an operator, for disks that are meant to be cold.
[Each keeper has an archive of its own](#whose-word-deletes-a-row) instead.

**A file has no index and no signature.** The log has both. Each body has its digest before it, by which a reader finds it after any damage, so two files that are damaged in different bodies still give the scan. A file's name has the root, so that the scan of another history never replaces it.

**Only complete scans are retired,** since any other may be resumed.

## Whose word deletes a row?

At first the approver's signature was enough. A dishonest approver could name two folders that did not exist, or empty them afterwards, and so destroy complete scans.
A coordinator could also show the signature again after a recall, when the files might be gone. The threat model said both, but confirmed rows must not depend on one party.

| design | verdict |
|---|---|
| A second approver verifies the archives, and signs too | Whoever owns the two folders can still empty them, the replay remains, and most charters have one approver. |
| Each keeper verifies the approver's archives | The sites would have to mount them, and they can be emptied a minute later. |
| Each site's operator agrees to each retirement | It takes a command at every site each time. An operator can check no more than a keeper can, and an old disk brings a used consent back. |
| A keeper looks for a later recall in its log | It stops only the replay, and a coordinator can keep that entry from a site. |
| **A keeper deletes a body only just after reading it from a folder that its own operator has named** | Chosen. It needs no state and no trust, and a replay only moves the rows again. |

The cost is five more files, about 1 GB for a genome-wide scan, on whatever cheap disks the sites have.

**The retirement is published only after five keepers have written their files.** Keepers that merely refused to delete would keep the rows, but nothing would replace a lost copy any more, since the repair skips retired scans.
So by default, with no `archive_dir`, a retirement is refused and changes nothing. `cofit local` sets one, since all of its sites have one owner.

**A keeper checks the list against its own log.** An approver and a coordinator together could otherwise have the rows filed under another scan's name or false sequence numbers, where no reader would find them, or outside the folder.
They can still sign a part of the list, which changes the root in the file's name. So readers open every file that is named for the scan.

**A file is replaced only by one that has all of it.** A keeper of one of several site sets has only a part of the scan, and may have deleted what the old file has.

## Who watches the archives?

Seven files that nobody reads are lost one by one. An outside test also showed that a backup's rows were deleted again on the strength of an old entry, and that a failed recall could not be undone. None of these options was measured.

| design | verdict |
|---|---|
| `doctor` fails if `retire` has not been repeated lately | It asks a person for a monthly command, and says nothing about the keepers' files. |
| Each site walks its own folder | It needs a list of what should be there, which is lost with the site's disk. Nobody counts the copies. |
| The coordinator has every file read whenever it asks | A thousand scans are 200 GB at each keeper, and a restart begins again. |
| **The coordinator asks from the log's list, and a site reads a file only if it has changed or a week has passed** | Chosen. A note beside each file has the time, so restarts neither repeat nor postpone a reading. A damaged file gets no note. |

A retirement accepts a reading of the last hour. Our first version read the file for every request, so an archive that needed over the minute of one reply would never have been counted. That was found by reading, and has no test of its own.

The same answer is what lets a database delete its rows, so rows that a backup has put back stay unless the archives really have them. A standby asks for itself.

**A lost file is mended by a recall and a new retirement,** which `retire` runs by itself. Copying from archive to archive would need no room in the ledger, but also a second way to choose keepers and to move rows.
It needs the approver's command, since every retirement needs a fresh signature.

**Scans that 0.5.0 retired have no keeper's file,** and no event says so. They are told by the answers: no site has any body, and some site has no archive. `retire` then only warns, since a recall would fill the disks and could not be followed by a retirement.

**An unfinished recall is undone by its own last event and the next retirement, in one commit.** A fourth kind of step would have changed the meaning of the stored numbers.

## What the tests found

`cofit-simulation --retirement` retires and recalls a scan while coordinators and sites are killed, and lose or damage their disks. It damages an archive too, and destroys both after each recall.
Two of its first 600 schedules failed. Neither lost a row, but both left retired rows on a disk for good. After these two fixes, the first 800 passed:

- A replaced leader gave rows to a sixth site, which had already reported to the new leader. All sites now report again 30 s after the last retirement or takeover.
- A leader was replaced just after it had added the retirement. As a standby it had every entry, so it never marked that one as published. It now does.

With the keepers' own archives, it also requires five whole files at the sites once their rows are gone. 116 schedules passed.

An outside tester retired and recalled the stored scans of three earlier builds, revoked the approver after a retirement, and added both commands to [the recorded load](promises-under-change.md).
One run had 70 faults, 311 scans, 29 retirements and 27 recalls, of which 12 were interrupted, and kept all 25 checks. The tester found three faults, which are fixed:

- A link to the other archive's file passed for a second copy.
- One damaged length hid all later bodies of its file.
- An archive in memory was accepted without a word. It now gets a warning.

Somebody else then attacked the keepers' archives, and found no way to lose a row. But an `archive_dir` that hung stopped that site from keeping new rows, and so stopped every scan at three sites. Requests for the archive now have a queue of their own.
A deletion could so [end after a recall](bugs/hung-archive-deletes-after-recall.md), which now voids it.

## What remains

- No genome-wide scan has been retired. With 500,000 variants at three sites, a site's copy fell from 17.2 to 9.7 MB, by the 7.5 MB of the file. Retiring took 0.7 s, and recalling 1.4.
- Nothing watches the approver's archives, which only `retire` reads. Keepers whose archives share one disk count as several.
- The log still grows by 0.2 MB a scan.
