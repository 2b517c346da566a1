# Which files does a site use when it joins a reduced scan?

A recorded load raised an alarm: a site that had been away joined reduced scans with phenotypes that were edited after those scans' first rows. Its checker had assumed that every site's files are read between a scan's submission and its first row.

That assumption was wrong, and cofit is right. A site's data enter a scan in three ways.

| the site | what it uses | what holds it to that |
|---|---|---|
| has signed a plan for the scan | the columns that it kept | its pin, which the coordinator and every reader compare between all plans and batches |
| has signed one, and has lost its copy | its files, if they still give that pin | the same; otherwise it declines |
| has signed none | the files that it has when it joins | the admission of the new set of sites, and from then on its pin |

In the third case no earlier row has any of the site's data, and each row names its sites. So every row equals the pooled fit of its sites, and a scan never has two versions of one site. Holding the site to its files at the submission is impossible, since it was not running, and would ignore withdrawals that were made meanwhile.

The manual's sentence on this could be read as a promise about the returning site, and now gives both cases. `tests/faults/test_edits_while_away.py` edits an absent site's file in the first and the third, and checks the number of people in every row.
