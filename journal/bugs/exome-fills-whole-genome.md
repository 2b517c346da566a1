# An exome makes up calls outside its targets

**Status.** Fixed.

**Found by.** A newcomer's trial of the manual, with an imputed file and an exome of the same people, and then an outside test of the known issues.

**How it showed.** In the trial, 4,881 listed variants that the imputation had dropped became homozygous REF for everybody. In the test, exome cases beside genome controls gave 138 false hits among 400 null variants.

**Cause.** `absent = "ref"` covered each whole chromosome of which the file had a record. A first fix took a file for an exome if it lacked two thirds of the common variants, which left the fault to every exome that had more.

**Fix.** A zero needs declared `targets`, or a file that has every common variant of the list. [The design](../absent-variants.md) has the rule.

**Cost.** Most sequenced sites must declare `targets`. Outside them, records with under ten carriers are left out.

**Test.** `no_share_of_the_list_earns_a_file_a_zero`, `two_exomes_do_not_vouch_for_each_other` and `a_rare_record_outside_the_targets_changes_nothing` in `crates/genotypes`.
