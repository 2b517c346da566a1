# What the fixes since 0.5.0 cost a week and a paper

The fixes of 0.4.0's bugs added 38% CPU and held a third of a paper, so both are measured beside `e7129cda` as the fixes land.

## At `28863a67`

This has the work on lost data, absent variants, outside files, the standby's decisions, the sets of people, approvals and earlier freezes. It also has the speed work that followed `e7129cda`, so the fixes' own cost cannot be told from that gain.
The two programs took turns three times on an otherwise idle EPYC of 32 cores with AVX2. In each turn these two commands ran at once:

    bench/week.py 'week borealis own' --variants 2048 --seed 270110 --turns 1 --threads 1 --plink 0
    PYTHONPATH=bench python -m paper --seed SEED    # 2711, 2712 and 2713

| the week, 620,000 people | `e7129cda` | `28863a67` |
|---|---|---|
| ns of all processes' CPU for each dosage | 2.34, 2.25, 2.25 | 2.22, 2.23, 2.09 |
| CPU seconds of admission and null fits | 189, 162, 161 | 164, 155, 165 |
| bytes uploaded for each row | 31.6 | 31.5 to 31.6 |
| worst error of 49 refitted rows a turn | 7.6e-8 | 1.1e-7 |

| the paper, 78 scans, for each seed | `e7129cda` | `28863a67` |
|---|---|---|
| scans held in the plan's order | 25, 22, 22 | **32, 22, 32** |
| scans held in reverse order | 37, 34, 36 | 38, 34, 37 |
| rounds of approval | 1 | 1 |
| withheld rows with a MAF under 1%, in percent | 22.9, 23.9, 24.9 | 23.8, 25.8, 26.1 |
| the same from 1% to 5% | 5.8, 5.7, 6.1 | 6.3, 6.7, 6.6 |
| the same above 5% | 0.55, 0.71, 0.52 | 0.55, 0.82, 0.60 |

The week costs no more. The paper still needs one round and obtains the same scans, but it misses the aim of at most two more holds on two seeds of three, and that of one more point of withheld rare rows on two.
Which change adds the holds was not measured. One seed, 4127, held 23 scans both before and after the check of sets of people.

The week was not run on separate machines. Its last such run, of 50.4 minutes, was before all these fixes.
