# A sequenced site's missing variant shows a carrier

**Status.** Fixed.

**Found by.** The design of gene tests.

**How it showed.** A sequenced site holds every variant of which it has no record. So the freeze's list of holders showed each record that it had excluded or that its import had set aside, and a record means a carrier.

**Cause.** Only a record can be set aside.

**Fix.** The import fails the test `absent` if a listed variant is missing and its records have one to nine carriers. Its error names no variant, since an error may leave the site. Chromosomes and A/T and C/G SNPs that are excluded as a whole pass.

Reading such a record as homozygous REF needs no operator, but changes rows without anybody's decision. For a site that excludes a public list of regions, it would also mark the variants there that it carries.

**Cost.** A site corrects or removes those records once.

**Test.** `test_a_sequenced_site_lacks_no_variant_because_a_few_people_carry_it`.
