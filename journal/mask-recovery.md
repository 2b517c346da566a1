# Going on when a site is lost in mid-round

**Decision.** Mask afresh in a new epoch. No seed is ever disclosed, and the old uploads stay sealed.
Recovery from Shamir shares (Bonawitz et al. 2017) is kept in `experiments/share-recovery`:

    cargo run --release -p share-recovery [SEED]        # about four minutes

## The problem

Pair masks cancel only over all of an epoch's sites. When one goes, the uploads in flight are noise. Either the
survivors help to take the lost site's masks off, or they send the same vectors again under new masks.

## What was built

- **Afresh** is `crates/masking` itself. Every loss and every return costs a handshake of two round trips, and a
  loss also repeats the rounds in flight. The survivors do not compute again, so no statistics are counted.
- **Shares** has self-masks, pair masks, Shamir shares of both seeds at a threshold above 2/3, and the consistency
  round. We made it as cheap as we could: public keys ride inside the sealed shares, MACs replace signatures,
  Lagrange weights are kept, dealing overlaps the window before, and it carries no tag and no pad, which afresh does.
  The paper's protocol opens any set of survivors. Ours has to declare a lost site's whole group lost.

Both ran the same seeded schedules, and every total was compared with the plain sum. A *window* is the rounds in
flight together (8 at 14 sites, 2 at 100). In a window that is hit, one site goes before its upload; a third of the
time a second goes during the recovery. Both are back for the next window.

## Attacks

Nine sites in three groups, and a coordinator that lies. "Exposed" means that it computed one site's whole vector,
from one opened sum or the difference of two. It may read every total here, so the pad plays no part.

| design | late upload | second dropout | split survivor lists | earlier rounds | same sum with and without |
|---|---|---|---|---|---|
| **afresh, whole groups (shipped)** | safe | safe | safe | safe | safe |
| afresh, any site set | exposed | exposed | exposed | safe | exposed |
| shares, whole groups | safe | safe | safe | safe | safe |
| shares, any site set (the paper) | safe | safe | safe | safe | exposed |
| shares, groups, no self-masks | exposed | safe | safe | safe | exposed |
| shares, groups, threshold 4 of 9, no consistency round | safe | safe | exposed | safe | safe |
| shares, groups, one X25519 key for all rounds | safe | safe | safe | exposed | safe |

"Safe" is only about these attacks. Three things came out of them.

1. **Within one round, shares protect more.** They never open both the full sum and the survivors' sum, and masking
   afresh does whenever the coordinator holds back an upload. But the next scan sums the same genotypes again, and then
   the paper's protocol gives the lost site away too. So both need groups, and with groups both are safe.
2. **Shares cannot keep a key for an epoch.** Disclosing a lost site's X25519 secret unmasks each round that it had
   finished before, since those rounds' self-masks are public by then. So every round needs a new key and n - 1
   exchanges, whether or not anything fails. That is most of the cost below.
3. **Groups eat the threshold.** Losing one of three equal groups leaves exactly 2/3, which is not above it. The
   attacks had to run at 6 of 9.

## Cost

Per round, on one core of a 2.3 GHz Xeon; the range is over seeds 1 to 3. The machine was busy (load about 25 on
32 cores). 7,168 words are 512 variants at 14 words each.

| sites | words | windows hit | way | round trips a window | kB up, a site | µs, a site | µs, coordinator |
|---|---|---|---|---|---|---|---|
| 14 | 7,168 | 0 of 60 | afresh | 1.03 | 57.4 | 99-115 | 26-31 |
| | | | shares | 3 | 59.8 | 818-959 | 120-148 |
| 14 | 7,168 | 4 and 8 of 60 | afresh | 1.4-1.8 | 60.6-63.3 | 139-145 | 28-31 |
| | | | shares | 3 | 59.3-59.5 | 813-888 | 263-397 |
| 14 | 7,168 | 26-33 of 60 | afresh | 3.5-4.2 | 76.9-81.2 | 247-278 | 34-36 |
| | | | shares | 3 | 57.5-58.0 | 786-897 | 1,079-1,238 |
| 14 | 512 | 0 of 60 | afresh | 1.03 | 4.1 | 15 | 2 |
| | | | shares | 3 | 6.6 | 750-879 | 35-44 |
| 100 | 7,168 | 0 of 20 | afresh | 1.1 | 57.4 | 719-760 | 586-650 |
| | | | shares | 3 | 75.0 | 8,010-8,680 | 2,414-2,599 |
| 100 | 7,168 | 8-10 of 20 | afresh | 3.4-4.0 | 84.8-93.0 | 5,523-6,730 | 1,564-1,781 |
| | | | shares | 3 | 74.7-74.8 | 8,291-8,498 | 9,846-12,914 |
| 100 | 512 | 0 of 20 | afresh | 1.1 | 4.1 | 332-386 | 15-18 |
| | | | shares | 3 | 21.8 | 8,345-9,102 | 1,438-1,592 |

Shares win on bytes once about one window in twenty is hit (14 sites), and on round trips at about one in three.
They never won on processor time. A real scan has thousands of windows and a few dropouts.

## Why afresh

It is 8 to 12 times cheaper for a site when nothing fails, needs one round trip where shares need three, and has no
message whose purpose is to give a secret away. It also fits the job: a Newton iteration cannot change its people
halfway, so the sums that shares would rescue are thrown away regardless. On a reduced set a batch starts again from
that set's own null fit; and if the site comes back in time, the survivors' sum was never wanted.

What it costs: a site that flaps makes everybody repeat the rounds in flight, each time.
