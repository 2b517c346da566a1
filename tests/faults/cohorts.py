"""Small cohorts on which the sites admit the client's scans, on either privacy group alone too."""

from e2e.cluster import synth


def draw_cohorts(folder, seed, sites=6, people=2000, variants=12_000, **options):
    """Everyone has `disease` and `rare_disease`, and every third person lacks `height`.

    Every site has four rare cases or more, since a privacy group of three sites needs ten.
    The default number of variants is more than a scan ever has in flight.
    """
    synth(folder, seed=seed, sites=sites, people=people, variants=variants, **options)
    for path in folder.glob("sites/*/phenotypes.tsv"):
        header, *rows = (line.split("\t") for line in path.read_text().splitlines())
        disease, rare, height = map(header.index, ("disease", "rare_disease", "height"))
        for number, row in enumerate(rows):
            row[disease] = row[disease].replace("NA", "0")
            is_case = number % 400 == 1 or number in (11, 21, 31)
            row[rare] = "1" if is_case else row[rare].replace("NA", "0")
            row[height] = row[height] if number % 3 else "NA"
        path.write_text("".join("\t".join(row) + "\n" for row in [header, *rows]))
    return folder
