# What may a scan read of a store that an earlier release imported?

## The problem

Earlier importers [misread some files](misread-inputs.md). Their stores stayed in use with a notice, so a scan could give wrong rows with the
status `OK`. A store keeps dosages, and nothing that shows how they were read.

## The options

1. **Decline classes of variants,** such as X and positions with several listed variants. That was our first idea, and it is not safe. The third
   allele need not be listed, and stale dosages or calls with a `DP` of 0 can be at any SNP.
2. **Treat doubtful variants as absent at the site.** That changes the data under a freeze, and an old row less a new one is that site's own.
3. **Import again unasked.** A BED without declarations would lose its A/T and C/G SNPs and its indels, which ends the freeze and destroys the old store.
4. **Decline everything until `cofit import`.** It is safe and simple, but every site must act, also one whose store is right.
5. **Read the files again, and compare.** We took this one. A chromosome whose records all come out the same is as good as newly imported. The site
   declines scans of the others. The outcome is a warning in the index, so the comparison runs once, and no dosage or freeze changes.

## Choices

- The unit is the chromosome, as for every warning, so that an analyst cannot probe single variants. Records are compared one by one, since a chunk can span two chromosomes.
- The comparison takes the forward strand as declared, because earlier releases required it. Nothing required an order of alleles, so an indel of unknown REF is not confirmed.
- A store whose files are gone can vouch for nothing. Its site can, as it does with any declaration, and scans report that.
- An imputed store is imputed again, since there is no cheaper comparison.
- The importer's revision rose to 7, because revision 6 could [read an insertion as a deletion](bugs/unanchored-list-takes-mirror.md).

This replaced the rule for a store in which 0.2.0 had noted halved men, and the doctor's sample of 16 chunks for each chromosome.

## The cost

The first start after an upgrade reads the files once. A site with indels in a BED or BGEN declines nearly every scan until it declares `ref`.
