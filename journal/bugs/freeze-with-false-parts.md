# A freeze with false parts made its scans unreadable

**Status.** Fixed.

**Found by.** An outside test of the disclosure and access rules.

**How it showed.** An ordinary analyst signed a freeze that named no parts of its list. Others' scans completed, and could never be
exported.

**Cause.** Nobody checked that the parts make up the list, and readers took it from nowhere else.

**Fix.** The coordinator checks the parts, the identities and the layout before the sites see a freeze. A reader takes the list from any
other freeze with the same digest.

**Cost.** The coordinator parses the list once for each freeze, which was not measured. A compressed list above 128 MiB needs 16 times its
size in `peer_memory_mb`. There is one new request.

**Test.** `testing/attacks/tests/protocol/false_freezes.rs`.
