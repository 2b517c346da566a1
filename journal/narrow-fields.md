# Narrow fields

How are exact totals found from fields too narrow to hold a site's own number?

## The problem

The coordinator's link limits the week: it takes about 14 minutes, and 0.6 more for each byte that a site uploads for a row. A field
that holds a proved range wastes about half of its bits, because a total is nearly always close to what earlier rounds predict.
[The protocol](../docs/protocol.md#narrow-fields) describes what was built.

## Decisions

**Each round has a real tag.** The tag of words needs the whole integers, so it fails after every wrap. One option was to take a failed tag
for a wrap, and to check only at the end. Unchecked totals would then have steered the widths, and a coordinator could have probed a total by shifting it
and watching what is sent again. A linear tag in the fields' own ring gives only one bit against a flipped top bit, so there are 64. Buckets make
that 8 additions a field. It costs 8 bytes a message for each bit of the widest field, and leaves the rule as it was: no site acts on an unchecked total.

**No prime modulus.** A wrap is a multiple of a power of two, so a short checksum modulo 2^16 misses it. A prime would find it, but the
coordinator would have to add, and the sites to mask and tag, in a second ring. Adding reduced checksums as integers instead would open their carries,
which depend on single sites' values. So the checksum is added to the block's widest field, which gets 16 more bits. It is then wider than any
wrap, and costs the same 16 bits. The whole message's checksum is in a ring of 128 bits, for the same reason.

**Fields are sorted by width.** The coordinator must know where each field ends, to stop its carry. A width for each field would cost
6 bits. A count for each width costs about 60 bytes a message, and lets whole words be added at once, with each field's top bit set aside.

**Widths are learnt within one sum.** Widths that are learnt from earlier jobs need no extra round. But jobs overlap and sites restart, so the sites would
have to agree on that state, and to save it for [a replay](saved-rounds.md). If the coordinator chose the widths, it could measure any total by the wraps.

**The gate opens less than it did.** The calls were added twice. A count of dominant sites is 0 or 1, so it takes one bit. A sum of dosages took 64
bits, and now takes about 28 if no call is missing, since it then only gives the frequency and a centre. The filters for the two sexes share a round.

## What a wrap opens

Nothing, to a site: each residue and checksum is a function of the exact totals, which it gets anyway. A job that ends between two tries has opened less.
The coordinator learns the numbers of fields of each width, and of blocks that are sent again. Both are functions of pooled totals and not of any one site's. With a batch of one
variant, that is the rough size of numbers that its row mostly shows.
