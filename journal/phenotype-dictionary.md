# How does a site's phenotype file stop being misread?

**Problem.** The reader decided from a column's values whether -9 was missing, whether a number in a second file was a code, and whether a trait was binary.
A sound column and a coded one can have the same values, so four bugs stayed open, and one fix had caused another. `NULL`, `\N` and a -1 beside 0, 1 and 2 were used as values.

**Decision.** A value is read as it is written, or as `recode.txt` says. The dictionary and one test for likely codes can only fail a scan.

| option | why not |
|---|---|
| read a value outside its entry as missing | a site in the wrong unit would silently lose most of its people |
| let the site wait, as for a half-copied file | the site would count as lost, and a reduced scan would publish rows without it |
| send the dictionary with the request | an analyst could then probe one person's value with its bounds |
| skip the test for every column with an entry | `quantitative NA NA` would let -9 through, so the test still applies on a side without a bound |
| test only for codes beyond the other values | a spike of -9 among signed values was caught before, and would have become a wrong row |

The checks run when the sites agree on the model, before admission, and again in the first plan, since a file can change while a scan waits.
They do not run whenever a column is read. The history's comparisons read earlier scans' columns, and an error there would stop unrelated scans.

**What it reveals.** The error names the site even if one person has the value. Before, a rare label went through a secure sum, and every operator had to search a log.
The analyst learns neither the value nor the count, and cannot choose the bounds. Text in a numeric column already named its site.

**What stays.** `null/codes.rs` keeps extreme values out of a separating direction. A site can declare such a value as true, so the contract does not replace it.
A trait without an entry that has only 1 and up to two other whole numbers still fails, because 1, 2 and 3 are often a control, a case and an unknown.
Sites no longer vote on a trait's kind. An unusual code, such as -12345, passes unless the dictionary has a range.

**A column named like a range.** The signed request holds expanded names, and the checks of registered and allowed columns rely on that. So the analyst's program asks the sites for their columns first.
That reads whole tables, so it is skipped for principal components and given up after 15 seconds. A site fails any scan that has the expansion of one of its columns' names.

## Formulas

**Problem.** Derived traits went round by email, and nothing showed that every site had computed the same one.

**Decision.** The table hands out a derived column like any other, so withdrawals, pins and the history see only values. Formulas and units travel in the report
that sites already exchange before admission. The agreed formula becomes a notice of the signed plan. A batch reads the inputs from there to check `allowed_columns` again.

| option | why not |
|---|---|
| let the request carry the formula | an analyst could build sums of columns that single people out |
| use the analyst's parser | it reads `21001-0.0` as a name and has no sums, and LDL needs both constants and a difference. The two share the tree and its evaluation |
| write `a / b` as `a * b^-1` | 80/100 and 72/90 need not tie then, which changes ranks |
| let a site's own column of that name stand in | nothing would show that it is the same trait |
| allow a derived column without its inputs | `x * 1` in a dictionary from the organiser would undo the site's list |
| a field for formulas in the resolved model | it is stored by position in plans and histories, so each would need a new format |

**What stays.** There are no conditions, `min` or `max`, so CKD-EPI's eGFR still needs a column. A formula cannot read another. Units are compared as text.
