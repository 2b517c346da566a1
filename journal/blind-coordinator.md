# The coordinator sees no total

**Decision.** Every total carries a pad from the sites' group key. The coordinator adds noise to noise, and only sites
take the pad off.

## The problem

With pair masks alone the coordinator reads every total: each variant's gradient and information, the carrier counts
of variants that the gate then withholds, and admission's Gram matrices. Most attacks that work through a perfect
secure sum need just those, and the coordinator is the party that sees every scan and picks when a site counts as lost.

It had one use for them: computing the rows. But the sites must take each Newton step themselves anyway, or a
coordinator could have them evaluate coefficients of its own making. So they already hold the rows, and can sign them.

## Options

| | the coordinator learns | cost |
|---|---|---|
| no pad | every total | it must also run the statistics, bit for bit, or trust the sites as now |
| a pad on admission's sums only | every per-variant total | two kinds of round, and a flag that someone will get wrong |
| a pad on everything (chosen) | sizes, timing, and the signed records | one more AES stream to open a total, and one at seat 0 to mask |

Only the last was built; the attack suite runs the first by removing the pad, and reads the totals off the wire.
Opening a round of 7,168 words takes 28 µs in all, with the pad, the tag and the transcript hash.

Seat 0 alone adds the pad. If every site added one, opening would take n streams; a pad has only to be in the sum once.

## What had to be added back

A blind coordinator cannot tell a good total from one with an upload missing. So each upload ends in a **check word**:
zero, under the pair masks but not the pad. It sums to zero when the masks cancel. It has no key, so it catches
accidents only.

Against a liar there is the **tag**, a secret linear combination of the words. In the words' own ring it fails: adding
2^63 to a word changes the tag by 0 or 2^63, a coin toss. SPDZ2k widens the *words* to 128 bits, which would double
the traffic. We widen only the tag, and take it over the words as signed integers. That works because an honest total
never wraps, and it has a bonus: one that does wrap fails its tag instead of giving a wrong answer.

## A real that cannot be encoded

A sum cannot return an error, and a site must not clip. The first idea was a marker in the word's spare bits, with zero
as the value; but then the other sites open the total *without* that site, which is no union of groups. Now the site
sends noise, a last word counts such sites, and every site gets NaN throughout.

## What it does not do

Every site sees every total, so the disclosure rules are needed as much as before. The coordinator reads the published
rows. And one site's group key in the coordinator's hands removes both pad and tag, though not the pair masks.
