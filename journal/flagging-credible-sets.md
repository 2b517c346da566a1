# Flagging credible sets

## The problem

A set's probabilities add up to one over the variants that were fitted. [If the causal variant is withheld](bugs/set-lacks-withheld-variant.md), the best proxy gets them, and nothing in the numbers shows that.

## What a withheld variant allows

| option | why not, or why |
|---|---|
| No set where a variant is withheld | An imputed list has rare withheld variants in nearly every megabase, so there would be no sets. |
| Flag only common withheld variants | A withheld row has no frequency, and the rule that withheld it does not tell a rare variant from a common one that two sites lack. |
| Have the sites test the withheld variants' linkage with the lead | That opens a new total about variants for which the rules allow none. |
| **Flag the signal, and name the variants** | The analyst can check them in a reference panel. It reveals nothing new, and was chosen. |

The cost is that `WITHHELD` is a common flag, so the count and the names matter more than the flag.

## Variants that some sites lack

Such a variant has an estimate, from fewer people. The earlier caveat needed it to be significant and called in under 90%. That misses both ends: at a chi-square of 500, lacking 5% of the people costs 25, which loses to a proxy with an r² of 0.99; and in a fifth of the people a causal variant is not significant at all.

Flagging every variant with a missing call would flag every set of array data. So a variant outside the set is flagged if its missing calls cost at least 2 of the top chi-square, and its Z score is within three standard deviations of what a member of the set would have in that share of the people.
The three thresholds were derived, and not tuned. The rule takes the share of people for the share of information, which understates the loss if the variant is commonest at the sites that lack it.
