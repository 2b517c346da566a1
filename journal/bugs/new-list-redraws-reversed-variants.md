# A new variant list opened rows with and without an outvoted site

**Status.** Fixed.

**Found by.** An outside test of the privacy guards. An outside test of the operator's tools found the same after a site had lost its key.

**How it showed.** One variant was appended to the list, and no site touched its files. Four to six of about 70 reversed variants changed sides, and each gave the site's exact allele count.

**Cause.** The site kept its missing variants only while the fingerprint of its whole store stayed, and that covers the list and the key. Otherwise the vote drew new secret limits.

**Fix.** The freeze records a keyed checksum of each missing variant's dosages, by which the site finds it in any list. A variant at which a scanned site is newly outvoted is withheld. [The design](../memory-of-freezes.md) has the options.

**Cost.** A variant that is new to the list, or that a new batch reverses, is now withheld everywhere instead of missing at that site. A freeze reads each chunk's table once more at a site that has outvoted variants.

**Test.** `test_an_outvoted_site_stays_out_of_its_variants_in_another_build`, and the tests of `jobs/set_aside.rs`.
