# How does a standby gateway learn what its site has decided?

Only the withdrawals and the history reached [a standby](standby-gateway.md). Outside tests then found that it scanned half-copied files, undid a decision to forget a withdrawal, lacked every confirmation, and kept values that had been erased.
All had one cause: nobody had said, for each of a gateway's files, what the other gateway needs of it.

`crates/site/src/gateway/state_files.rs` now declares each file a cache, a decision or irreplaceable. Decisions travel, and a standby deletes the caches that hold participants' data.

## How decisions travel

These options were weighed by reading, and only the chosen one was built.

| design | verdict |
|---|---|
| The operator repeats each command on the standby | The commands need notes that only a serving gateway has, and a consent that is given twice can be spent twice. |
| The standby reads the files while it stands by | It has no workers, so it does not know the samples. It also misses whatever happens while it is down. |
| A new kind of ledger entry, and messages for it | It would repeat the withdrawals' rules for publication, lost databases, renamed sites and lost keys. |
| A type and a rule of merging for each decision | Five rules, and the next decision would lack one. |
| **Whole files with numbered versions, in the withdrawals' encrypted parts** | Chosen. The coordinator is unchanged, and a new decision is one line of the declaration. |

A removal is a version too. If a file has changed both in the ledger and on a disk, the ledger wins, so the operator may be asked twice but no spent consent returns. A gateway keeps one unpublished version of a file at a time.
Otherwise it could take its own grant of a consent, published late, for the other gateway's, and undo the consent's use.

Only a site that has or has had two gateways sends decisions. Sending them for every site would also guard a single gateway that returns with empty disks. But every site would then have to confirm its withdrawal list after losing its key, and every ledger would grow.

A standby waits if its primary has never described the files. That made 4 of 10 new pairs wait whose primary was killed as soon as the standby said that it stood by, since the ledger had no leader yet.
Accepting any files then was rejected as unsafe. Instead a coordinator counts a standby as a spare only once the ledger has something of its site's, and waits up to five seconds for that before it tells it to stand by.

## What the description of the files holds

| design | size for a million people, by arithmetic | verdict |
|---|---|---|
| A digest of the files' bytes | 32 bytes | With the primary dead, every corrected value would need a confirmation. |
| A keyed digest of each id | 8 MB | A site has 64 MB in the ledger, which its withdrawals need. |
| **A digest of all ids, and a deflated flag for each genotyped sample** | some kB if nearly all have a line, and over 125 kB if a random half do | Chosen. It cannot judge other rows together with other samples, and then asks. |

## Which listings a decision to forget covers

Each gateway numbers its edits by its own clock, in seconds, so the numbers cannot order a listing at one against a decision at the other. A standby that remembered nothing while it stood by would lose an entry that came and went while no gateway served.
The list's change time orders them by one clock, if both read one file. With two copies of the list, a standby whose clock is behind could forget an entry that was listed again and removed again within that difference, if the primary never saw it.

## What remains

- The notes of accepted requests and approvals, of a scan's first choice of leads, and of allowed pools stay on their gateway.
- Nothing makes the code declare a new file.
- A standby hears of no scan's end, so it keeps an ended scan's columns until it serves, or until the withdrawal list is edited.
- A primary that was away during a rebuild erases those values at its next admission.
- `cofit doctor` on an idle standby knows only the decisions up to its last turn.
- Decisions count towards a site's 64 MB, which is about 30,000 small changes.
