# An internal review of the cryptography

A maintainer who wrote none of this code read it, briefly. It was a reading and a few probes, with no proofs.
**There has still been no outside review.**

Read: all of `crates/masking/src`; `transport/src/tls.rs`; the web page's tickets, passes, listener and routes; the gateway's
session, rounds, briefs and batch job; and the looser rule 1 for scans on some groups. Not read: imputation, the ledger's
witnesses, the page's scripts, the census, and the libraries themselves. Side channels were not measured.

## Three scans could single out a person (partly mended)

Scan A has everybody. Scan B is of a trait that the second group lacks, and one person in the first. They differ by a whole
group, so both pass. Scan C repeats A on the second group alone, where it is an ordinary rerun. A − B − C is that one person.
If B lacks only 60 people at each site of the second group, it takes a repeat of B too. On six simulated sites, at the default
limits, admission passed every scan of both sequences. Rule 3 is meant for this, but it runs at the last scan's sites, and the
person's site is not among them. The hole is older than the looser rule 1, and does not use it.

| option | |
|---|---|
| refuse B | bars any trait that a small group has nearly complete |
| call the group fragile in B | misses the first sequence, where it is A that is repeated |
| **note the pair, and refuse the last repeat** | chosen: one more round of capped counts for a scan with new people |

A pair is noted where a group's part of the difference is under a quarter of `min_difference` (`admission/remainders.rs`).
The price is that after a site is lost, the second of two such scans cannot go on without its group. How often that happens
was not measured then; [a second reading](reduced-scans.md) did, and found that it worked in most other orders.

Still open, by reasoning and not by trial: strata that add up to a repeat, and two scans with the same people in the absent
group that differ there in one value. The first needs rule 3 to reason for an absent group, and the second needs rule 2 for
each pair in each group. The threat model lists both.

## A coordinator's old key could still make web passes (mended)

Passes were sealed with a keyed digest, and those come from the lasting secret, which `key rotate` carries over. So whoever had
the old key file could make a pass for any analyst, and read all results, after the rotation and the revocation. The sealing
key now comes from a signature that is never shown, and so changes with the signing key. The lasting secret's other uses are a
site's own digests and noise, which are meant to last.

## The looser rule 1 (kept)

It applies only where the other scan has `min_difference` people, at three sites, in a group that the new one leaves out. So a
pair still differs by that many. "Everyone" is not checked for this, but no sum over everyone is opened except by a scan, which
is. The part at the new scan's sites is still none, or a quarter of `min_difference` at three sites, and rule 2 is as strict as
before over those sites. A variant that the other group lacks is never opened on fewer sites.

What it does give up: a column that is zero in the other group bares the smaller difference without any third scan. That is 25
people at the defaults, and no fewer.

## Found sound

- **The handshake.** Each site's own fresh key is in the epoch's id, and the id salts every key. Replayed offers, or different
  offers for different sites, give unrelated keys and a group key that does not open. Each sealing key seals one message.
- **Streams.** Mask, pad and coefficients have separate keys for each header. Headers cannot repeat, since tickets and rounds
  rise. The trailer's counters are beyond any body's.
- **The tag.** An error in a word is below 2^64 (or 2^512), and the ring is 64 bits wider, so the 2^64 products differ. The pad
  covers the tag, and a site stops at its first failure. The protocol's bound was slightly wrong for overflow: a total that
  wraps twice passes once in 2^63. It now says so.
- **Wide AES.** We have no such code: the `aes` crate picks its back end. Two sites whose back ends disagreed would fail the tag.
- **TLS.** Keys are pinned both ways, possession is proved, and there is no resumption. A TLS signature cannot pass for one of a
  digest. The NIST curves are accepted as well as X25519, which does no harm.
- **Tickets** are random, work once, expire, and are bound to a purpose. Seals are compared in constant time.

## A second reading, of the rules for outages

Somebody who had written none of them read the changes in [going on without a group](reduced-scans.md), [the small leaks](small-leaks.md) and the rule for
complete traits. Each attack was run on real clusters, from published rows, against the rules before and after those changes.

| attack | gave | before the changes | after | now |
|---|---|---|---|---|
| a veiled scan, then a narrower one with one outlying value | 39 of a person's 40 genotypes | refused | **worked** | refused |
| the same, with the narrower trait split in two | at least 37 of 40 | refused | **worked** | refused |
| a wide scan and a narrow one, one person apart there; a third scan and its repeat give the other group's part | 40 of 40 | **worked** in two orders of three | **worked** in all three | refused in all 24 (simulated sites) |
| two reruns that differ in 27 people, on three traits whose values are known | 135 of 135 | refused, but the same sums came out of the absent group, to 1e-11 | **worked** | **works**; in the threat model |

**The veil** waived every verdict on a pair, because the absent group holds 2% of the *earlier* scan. That bounds nothing in the new one, where
one person may hold 45%. Now the tests about people stand, in pairs and in combinations, and the share is judged with that 2% added. Removing
the veil would have been simpler, but it is what lets a consortium of two groups go on.

**Remainders** knew only a repeat that *holds* a group. One that leaves a group out gives that group's part just as well, and for every scan with the same people
there. Two ordinary outages, of different groups, do it too. Records now note such twins. Strata that add up to a repeat are still not recognised.

**The quarter** stays, since taking it from two reruns would leave the same 25 people bare in the absent group. The search met in the middle, over 3^14 sums.

Neither mend cost a scan in `examples/outages.rs`: 18 runs, with 6 to 14 sites and 20,000 or 100,000 people, stopped 131 of 708 scans in flight both before and after, and
refused the same number on all sites. Six sites with 100,000 people (seeds 1 to 10) stopped 58 of 294, not the 84 measured earlier; we did not look for the cause. Nothing was run at 620,000.

Tried, and found sound: `local up` on six sets of uneven sites, two of them at the edge of 80%; a freeze and scans after a site lost its state, and its archive as well. A site that
imports the same people in another order is refused a new freeze until it puts the files back. A cluster from before these changes could read none of its records, and only warned.

Read, and not attacked: the new verdicts and the sizes of their rounds follow from totals and shared records; `if_reducible` opens only variants that the narrower scan could not;
the rule for complete traits only refuses more. The refusal benchmark's workload is the same, draw for draw, and its history now faces every rule. That is how the
product behaves, but it also keeps out the scans that used to bar others. The rate rests on one trait in 28 being both complete and lacked by some site.
