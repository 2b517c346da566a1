# Weighing the sites by which two scans differ

[A review](review-of-optional-analyses.md#leaks) left out three sites with 200, 2 and 2 cases by a filter, and got the first one's scores by subtraction.
The pair check counted three sites, and weighed them only if they were a privacy group.

## The rule

Two traits are versions of one if they are equal, and not zero, at some site. The pair round counts such sites, with one more count for each pair of traits.
The difference of a new trait from each version must then pass the share check's limits. That opens one total of rounded weights and two of votes for each pair,
within the share check's own rounds. A failure is one of the pair check, so approvals and consents work as before. No stored format changes.

A site's weight is the change in a binary trait's sum of squares. For a quantitative trait it is the number of people left out times the variance, since the
true squares of a few people would hold scans by chance. A site recomputes the earlier trait's spread from its files.

The `workload` example (`standard`, 40,000 people, 150 scans, three seeds) has the same numbers of holds with and without the rule, and of rounds in its first and last weeks.

## Rejected

Only the first was tried.

- **Weighing right after the pair round.** It added three rounds to four of six weeks of the `workload` example, whose traits often have versions.
- **Storing each weight in the history.** Earlier entries would have none.
- **Weighing every pair of traits.** Unrelated traits do not cancel.
- **Telling versions from the counts already opened.** Those miss two filters that overlap, and count a dominated group as one site.
- **Weighing who is analysed too.** Unrelated traits share their people at most sites, so any trait that a large and two small sites lack would be held.

## What remains

- A transformed trait is no version of its original. Scans that differ a little at every site [now are](bugs/few-people-in-other-differences.md).
- A scan that the distance check holds is not weighed until it is approved, so it can need a second approval.
- By reading: covariates, controls, and combinations of
  three scans are not weighed.
