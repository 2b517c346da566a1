# A study, as a new user

Somebody who had built none of it followed the manual from the package to figures.

## What was done

`deploy/package.sh --program` made the wheel and the tarball, and the wheel went into a fresh virtual environment. Six sites were
set up with `site init`, on 18,000 synthetic people and 3,000 variants of the `diverse` preset. Three ancestries were cut from PC1, so
that two of them were at only four sites. The sixth site and the analyst went through Tinyproxy, with a password.

The study had 30 traits in each ancestry. Its dry run took 3 seconds and held 62 scans. After one approval, and one consent at each of five
sites, 84 scans completed and six were refused. All 84 gave exports and loci, and six were drawn. No row was compared with a pooled fit.

A wrong password, none, a forbidden port, a stopped proxy and six malformed settings each gave an error, and none printed the password.
The proxy was killed for 8 seconds while scans ran. The site and `study wait` both went on by themselves. No log had the password.

## What misled, and was changed

| what happened | the change |
|---|---|
| `study status` printed 62 paragraphs, nearly all alike, because each reason has its scan's id. Each gave the command for one scan, and none the study's. | Reasons are grouped without the id, and the study's two commands follow. |
| `scan loci height-EUR` said that there was no such scan. Exports are named, so loci took a join of names to ids. | A unique name does for an id. Dry runs do not count, since they repeat the names. |
| Once the study had finished, the page still said "62 held", and listed those first. They were the dry run's verdicts. | An ended dry run is not listed, whatever its verdict. |
| `proxy`, appended to the file that `site init` wrote, fell into `[genotypes]` and was an "unknown field". | The file starts with a comment that says where settings go. |

The coordinator could instead name `study approve` in each scan's reason. That was rejected, because somebody who had read only one
scan's status would then be told to sign all the others.

## What remains

- The dry run foresaw none of the six refusals, all for a covariate that is "not shared". It admitted one, and held five, so the approver and
  the sites signed for scans that could never run. This is [a known bug](bugs/dry-run-admits-refused-scan.md).
- `variants union` took the ID that most lists have. Three sites called a variant `5:101098771` and two gave its name, so `lookup` did not find that name. A name now outranks a position.
- Loci and figures take a command for each scan, which prints all of its notices again: over 500 lines for this study.
- On the page, eight notices pushed the plot to the bottom of the window. The approval shows twice among them.

## Again, by the shorter manual

After the manual had been halved, another newcomer installed the wheel and wrote six sites' settings by hand, for 30,000 people of the `diverse` preset
and 1,542 variants. One site and the analyst went through Tinyproxy. The three ancestries were random labels, two of them at four sites each.

| study of 90 scans | held | complete after one approval | refused as "not shared" |
|---|---|---|---|
| `--covar age,sex,PC1-PC9`, as in the worked example | 62 | 61 | 29 |
| then `--covar age,sex --site-covar PC1-PC9` | 3 | 87 | 3 |

The second study came after the first one's approval, so its few holds say nothing about a fresh consortium. Its refusals were of rare traits.
All 87 scans gave loci, figures and exports that verified. A Cox scan ran, and `--stepwise` ran on it, on a linear scan and on two logistic ones without another approval.
No row was compared with a pooled fit.

The dry run foresaw none of the 29 refusals. The manual had lost its warning of that, and where `proxy` goes, so an appended line again fell into `[genotypes]`.
It also said that an approver who has listed nothing signs every hold, whereas they are refused. `doctor` failed beside a coordinator that was still starting. The pages now say these things.

Two nuisances remain. A corrected study that repeats its scans' names makes them ambiguous, even where the first scan was refused. And Python's `study.loci()` raised if any scan was refused, which [has since changed](studies.md#loci-of-a-study-that-is-not-complete).
