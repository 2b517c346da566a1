# Two scans can differ by the one absent site that has a variant

**Status.** Fixed.

**Found by.** An outside test of privacy.

**How it showed.** If some sites or a group lack a trait, subtracting two scans gives one site's allele
counts. An outage does the same to a scan of a stratum.

**Cause.** The pair check counted the differing sites once for the whole scan. The rule for privacy groups looked at the connected sites, and at
the carriers among all their people.

**Fix.** Three rules count the sites that contribute to each variant.

1. If an admitted column equals an earlier one at some sites, the sites at which it differs are named in the plan. A variant is withheld if just one or
   two of them hold it. If they analyse nobody, they also count which of them have a carrier.
2. A scan in which a whole group analyses nobody is treated like one that leaves the group out with `--sites`.
3. An absent group cannot be asked about a stratum, so the scan that includes it pays. For each variant that may ever be fitted on fewer sites, each
   group counts its sites with an analysed carrier, and one or two withhold it. Every published row of such a variant is thus a sum of groups' parts with
   no site or three, in whatever order the scans run. The count precedes the carrier filter, whose totals could be subtracted too.

Rule 1 looks only at columns that precede the first admission of the new one. A later column was compared with that first one, and has withheld
those variants itself, so scanning a trait that some sites lack costs the scans of everyone nothing. That holds within one job, for look-ups and
cancelled scans, and after a rebuild, since entries keep their order and each repeat finds the same earlier ones again. Rows that were published
before this fix cannot be taken back.

If two scans differ in some people at many sites, those people's carriers may still all be at one site. No total says whether they are, or at which.

**Cost.** [The measurements](../disclosure.md#what-the-rules-for-one-sites-sums-cost) give the share of variants withheld. With several groups, each
batch takes one more round. Sites that rule 1 asks for carriers read the batch once more. The coordinator learns the names of rule 1, and the sites learn each
group's count, as they do in the freeze.

**Test.** `test_two_traits_do_not_differ_by_the_one_other_site_that_has_a_variant` and
`test_a_stratum_does_not_differ_by_one_site_from_its_scan_without_a_group` in `tests/disclosure/test_one_site.py`.
