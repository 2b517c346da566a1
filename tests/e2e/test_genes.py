"""Gene tests, against statsmodels' fits of pools that are made here from everybody's genotypes."""

import json
import sqlite3
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from oracle import reference
from oracle.fill import filled
from scipy import special, stats

from .browser import Browser, login_link
from .cluster import COFIT, Cluster, Failed, audit_files, cofit, synth, until
from .test_analysing import blocks, follow

SIZES = [2400, 1500, 1200, 900]
PEOPLE = sum(SIZES)
SITES = np.repeat(range(len(SIZES)), SIZES)
MASKS = {"M1": ["lof"], "M2": ["lof", "missense"]}
CLASSES = MASKS["M2"]
HOSTILE = "Z<b>&'x"
# B overlaps A. Hardly anybody carries a variant of SMALL.
GENES = {"A": "1", "B": "1", HOSTILE: "2", "SMALL": "2", "ONX": "X"}
OPTIONS = {"anno-file": "annotations", "set-list": "sets", "aaf-file": "frequencies"}
OPTIONS["mask-def"] = "masks"
MODEL = ("--covar", "age", "--site-intercepts")


def read(path):
    return pd.read_csv(path, sep="\t")


def make_variants(random, is_male):
    """Each has a name, dosages, a public frequency, and its class in each of its genes."""
    variants = []

    def add(chromosome, frequency, classes, public=None):
        position = 50_000_000 + 100 * len(variants)
        ref, alt = [("A", "G"), ("C", "T"), ("CA", "C"), ("A", "T")][len(variants) % 4]
        dosages = random.binomial(2, frequency, PEOPLE).astype(float)
        if chromosome == "X":
            dosages[is_male] = 2 * random.binomial(1, frequency, is_male.sum())
        dosages[random.random(PEOPLE) < 0.01] = np.nan
        name = f"{chromosome}:{position}:{ref}:{alt}"
        public = frequency if public is None else public
        variants.append(SimpleNamespace(name=name, g=dosages, public=public, classes=classes))

    for gene, chromosome in GENES.items():
        for number in range(4 if gene == "SMALL" else 60):
            classes = {gene: ["lof", "missense", "synonymous"][number % 3]}
            if gene == "B" and number < 18:
                classes["A"] = CLASSES[number // 3 % 2]
            add(chromosome, 1e-4 if gene == "SMALL" else 10 ** random.uniform(-4, -2.5), classes)
        for frequency in [] if gene == "SMALL" else [3e-4, 0.003, 0.005, 0.007, 0.008, 0.05]:
            add(chromosome, frequency, {gene: random.choice(CLASSES)}, public=0.01)
        for _ in range(30):
            add(chromosome, 0.3, {})
    return variants


def write_vcf(path, variants, who, is_male):
    """Writes only the variants that these people carry. They are homozygous REF for the others."""
    lines = ["##fileformat=VCFv4.2", '##FORMAT=<ID=GT,Number=1,Type=String,Description="GT">']
    names = "#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT".split()
    lines.append("\t".join([*names, *(f"p{it}" for it in who)]))
    for it in variants:
        if not np.nansum(it.g[who]):
            it.g[who] = 0
            continue
        chromosome, position, ref, alt = it.name.split(":")
        codes = np.nan_to_num(it.g[who], nan=3).astype(int) + 4 * (
            is_male[who] & (chromosome == "X")
        )
        calls = np.array(["0/0", "0/1", "1/1", "./.", "0", "", "1", "."])[codes]
        lines.append("\t".join([chromosome, position, ".", ref, alt, ".", ".", ".", "GT", *calls]))
    path.write_text("\n".join(lines) + "\n")


def write_gene_files(folder, variants):
    folder.mkdir()
    lines = {
        "annotations": [f"{it.name} {g} {c}" for it in variants for g, c in it.classes.items()],
        "sets": [
            f"{gene} {chromosome} 50000001 "
            + ",".join(it.name for it in variants if gene in it.classes)
            for gene, chromosome in GENES.items()
        ],
        "frequencies": [f"{it.name} {it.public}" for it in variants],
        "masks": [f"{name} {','.join(classes)}" for name, classes in MASKS.items()],
    }
    for name, text in lines.items():
        (folder / f"{name}.txt").write_text("\n".join(text) + "\n")


def units_of(variants):
    """Returns each gene's units as their name, class, whether they are a pool, and dosages."""
    units = {gene: [] for gene in GENES}
    pools = {(gene, kind): np.zeros(PEOPLE) for gene in GENES for kind in CLASSES}
    for it in variants:
        classes = {gene: kind for gene, kind in it.classes.items() if kind in CLASSES}
        if 2 * PEOPLE * it.public >= 100:
            for gene, kind in classes.items():
                units[gene].append((it.name, kind, False, it.g))
        elif classes:
            gene = min(classes, key=lambda it_: (CLASSES.index(classes[it_]), [*GENES].index(it_)))
            pools[gene, classes[gene]] = np.fmax(pools[gene, classes[gene]], it.g)
    for (gene, kind), dosages in pools.items():
        units[gene].append((f"{gene}.{kind}", kind, True, dosages))
    return units


@pytest.fixture(scope="module")
def truth(tmp_path_factory):
    data, random = tmp_path_factory.mktemp("genes") / "data", np.random.default_rng(1)
    people = pd.DataFrame({"IID": [f"p{it}" for it in range(PEOPLE)]})
    people["age"], is_male = random.integers(40, 70, PEOPLE), random.random(PEOPLE) < 0.5
    variants = make_variants(random, is_male)
    for site in range(len(SIZES)):
        folder, who = data / f"sites/s{site}", np.flatnonzero(SITES == site)
        folder.mkdir(parents=True)
        for number, batch in enumerate(np.array_split(who, 2 if site == 0 else 1)):
            write_vcf(folder / f"genotypes.{number}.vcf", variants, batch, is_male)
        (folder / "declarations.toml").write_text('absent = "ref"\nsex = "ploidy"\n')
    write_gene_files(data / "genes", variants)
    units = units_of(variants)
    burden = sum(np.nan_to_num(it[3]) for gene in ("A", HOSTILE) for it in units[gene])
    people["y"] = (0.4 * burden + 0.01 * people.age + random.normal(size=PEOPLE)).round(3)
    people["case"] = 1 * (random.random(PEOPLE) < special.expit(0.7 * burden - 1.5 + 0.2 * SITES))
    people.loc[random.random(PEOPLE) < 0.1, "y"] = np.nan
    # No case carries a unit of B, and the last site has no case.
    in_b = sum(np.nan_to_num(it[3], nan=1) for it in units["B"]) > 0
    people["rare"] = 1 * ((random.random(PEOPLE) < 0.03) & ~in_b & (SITES < 3))
    people["sex"] = 1 * is_male
    for site in range(len(SIZES)):
        path = data / f"sites/s{site}/phenotypes.tsv"
        people[SITES == site].to_csv(path, sep="\t", index=False, na_rep="NA")
    return SimpleNamespace(data=data, people=people, variants=variants, units=units)


@pytest.fixture(scope="module")
def cluster(truth):
    with Cluster(truth.data, truth.data.with_name("state"), policy="none") as cluster:
        yield cluster


def scanned(cluster, *options, model=MODEL):
    """Returns a scan's id, its rows by name, and its genes."""
    scan = cluster.submit(*options, *model)
    cluster.wait(scan)
    rows, out = read(cluster.results(scan)), cluster.state / "genes.tsv"
    places = rows[["CHROM", "POS", "REF", "ALT"]].astype(str).agg(":".join, axis=1)
    cluster.run("scan", "genes", scan, "--out", out)
    return scan, rows.set_index(rows.ID.where(rows.REF == "N", places)), read(out).set_index("GENE")


def fit(people, trait, parts):
    """Returns the effect, its error and the p-value of the sum of `parts`."""
    who = people[trait].notna().to_numpy()
    y, x = people[trait][who], np.c_[np.eye(len(SIZES))[SITES], people.age][who]
    both = np.c_[sum(filled(part[who], SITES[who]) for part in parts), x]
    if trait == "y":
        result = sm.OLS(y, both).fit()
        return result.params.x1, result.bse.x1, result.pvalues.x1
    result, null = (sm.Logit(y, it).fit(disp=0, tol=1e-12) for it in (both, x))
    return result.params.x1, result.bse.x1, stats.chi2.sf(2 * (result.llf - null.llf), 1)


def acat(p_values):
    return stats.cauchy.sf(np.mean(stats.cauchy.isf(np.minimum(p_values, 0.99))))


def masks_of(units, rows):
    """Returns the first name of each distinct mask, by its units' names."""
    masks = {}
    for name, classes in MASKS.items():
        for limit in (0.01, 0.001, 0.0001):
            fitted = (it for it in units if it[1] in classes and pd.notna(rows.BETA[it[0]]))
            chosen = tuple(it[0] for it in fitted if it[2] or rows.ALT_FREQ[it[0]] <= limit)
            masks.setdefault(chosen, f"{name}.{limit}")
    return {chosen: name for chosen, name in masks.items() if chosen}


def assert_log10p(found, p):
    assert found == pytest.approx(-np.log10(p), rel=1e-4, abs=1e-4)


@pytest.mark.parametrize("trait", ["y", "case"])
def test_units_and_genes_are_those_of_the_pooled_genotypes(cluster, truth, trait):
    _, rows, genes = scanned(cluster, "--pheno", trait)
    listed = {it.name for it in truth.variants if 2 * PEOPLE * it.public >= 100}
    assert set(rows.index[rows.REF != "N"]) == listed
    assert list(genes.index) == list(GENES)
    for gene, units in truth.units.items():
        fits = {}
        for name, _, _, dosages in units:
            row = rows.loc[name]
            carriers = (dosages[truth.people[trait].notna()] > 0).sum()
            assert carriers >= 20 if pd.notna(row.BETA) else carriers < 45, name
            if pd.notna(row.BETA):
                beta, se, fits[name] = fit(truth.people, trait, [dosages])
                assert (row.BETA, row.SE) == pytest.approx((beta, se), abs=1e-6), name
        test = genes.loc[gene]
        assert (test.N_UNITS, test.N_WITHHELD) == (len(units), len(units) - len(fits))
        assert pd.isna(test.LOG10P_BURDEN) and pd.isna(test.LOG10P_GENE) == (gene == "SMALL")
        if masks := masks_of(units, rows):
            assert_log10p(test.LOG10P_ACATV, acat([acat([fits[it] for it in m]) for m in masks]))
            assert test.LOG10P_GENE == test.LOG10P_ACATV
            assert test.BETA_UNIT == rows.BETA[min(sum(masks, ()), key=fits.get)]
    assert genes.LOG10P_GENE["A"] > 5.6 and genes.N_WITHHELD["A"] > 0


def read_masks(cluster, scan):
    out = cluster.state / "masks.tsv"
    cluster.run("scan", "genes", scan, "--out", out.with_name("genes.tsv"), "--masks-out", out)
    return read(out).set_index(["GENE", "MASK"])


HALVED = ("--x-males", "0/1", "--males", "sex=1", "--build", "b38")


@pytest.mark.parametrize(
    "trait, options, methods",
    [
        ("y", ("--site-intercepts",), {"OLS"}),
        ("y", ("--no-site-intercepts", *HALVED), {"OLS"}),
        ("case", ("--site-intercepts", *HALVED), {"ML"}),
        ("case", ("--no-site-intercepts",), {"ML"}),
        ("rare", ("--site-intercepts",), {"ML", "LOGF"}),
        ("rare", ("--no-site-intercepts", "--firth", "fallback"), {"ML", "FIRTH"}),
    ],
)
def test_a_mask_is_the_pooled_fit_of_the_sum_of_its_published_units(
    cluster, truth, trait, options, methods
):
    scan, rows, genes = scanned(cluster, "--pheno", trait, "--masks", *options, model=MODEL[:2])
    found, people = read_masks(cluster, scan), truth.people
    groups = SITES * ("--site-intercepts" in options)
    who = (people[trait].notna() & (people[trait].groupby(groups).transform("std") > 0)).to_numpy()
    design = SimpleNamespace(
        x=np.c_[pd.get_dummies(groups[who]), people.age[who] / 10 - 5].astype(float).T,
        y=people[trait][who].to_numpy(float),
        offset=np.zeros(who.sum()),
        logistic=trait != "y",
        falls_back_to_firth="--firth" in options,
    )
    names, largest = [], 0
    for gene, units in truth.units.items():
        factor = 1 - 0.5 * people.sex[who].to_numpy() * (gene == "ONX" and HALVED[0] in options)
        columns = {it[0]: factor * filled(it[3][who], groups[who]) for it in units}
        masks, p_values = masks_of(units, rows), {}
        sums = [sum(columns[it] for it in mask) for mask in masks]
        for (mask, name), fit in zip(masks.items(), reference.fit_all(design, sums), strict=True):
            row = found.loc[gene, name]
            assert (row.METHOD, row.UNITS.count(",") + 1) == (fit.method, len(mask))
            assert (row.BETA, row.SE) == pytest.approx((fit.beta, fit.se), abs=1e-6)
            p_values[name] = (
                stats.chi2.sf(fit.likelihood_ratio, 1)
                if design.logistic
                else 2 * stats.t.sf(abs(fit.beta / fit.se), who.sum() - len(design.x) - 1)
            )
            assert_log10p(row.LOG10P, p_values[name])
            names.append((gene, name))
        if masks:
            largest = max(largest, np.max(sums))
            test, burden = genes.loc[gene], acat(list(p_values.values()))
            assert_log10p(test.LOG10P_BURDEN, burden)
            assert_log10p(test.LOG10P_GENE, acat([burden, 10**-test.LOG10P_ACATV]))
            assert test.BEST_MASK == min(p_values, key=p_values.get)
            assert test.BETA == found.BETA[gene, test.BEST_MASK]
    assert list(found.index) == names and len(names) > 10
    assert set(found.METHOD) == methods and largest > 2.5


def test_an_analyst_cannot_choose_a_mask(cluster, truth, tmp_path):
    names = [it[0] for gene in "AB" for it in truth.units[gene]]
    (tmp_path / "names.txt").write_text("\n".join(names[1:]))
    options = ("--pheno", "y", "--masks", "--extract", tmp_path / "names.txt")
    scan, _, genes = scanned(cluster, *options)
    assert list(genes.LOG10P_BURDEN.notna()) == [False, True]
    (tmp_path / "names.txt").write_text("\n".join(names[1:8]))
    assert "no mask was fitted" in cluster.run("scan", "wait", cluster.submit(*options)).stderr


@pytest.mark.parametrize(
    "options",
    [
        ("--coding", "dominant"),
        ("--case-freq",),
        ("--model", "cox", "--time", "age"),
        ("--condition", "1:50006600:CA:C"),
    ],
)
def test_masks_are_refused_where_they_would_show_more_than_their_units(cluster, options):
    with pytest.raises(Failed, match=f"--masks cannot be combined with {options[0]}"):
        cluster.scan("--pheno", "case", "--masks", *options)


def test_masks_wait_for_a_lost_site_and_outlast_every_restart(cluster):
    options = ("--pheno", "case", "--masks")
    before, rows, _ = scanned(cluster, *options)
    point = cluster.state / "pause-points/masks"
    point.mkdir(parents=True)
    scan = cluster.submit(*options, *MODEL)
    until(lambda: cluster.scan_status(scan)["published"] == len(rows), "the rows")
    names = [node["name"] for node in cluster.nodes()]
    cluster.kill(cluster.node(role="gateway", site="s3")["name"])
    point.rmdir()
    until(lambda: cluster.scan_status(scan)["waiting_for"] == "s3", "the wait")
    with pytest.raises(Failed, match="needs all its rows"):
        read_masks(cluster, scan)
    for name in names:
        if cluster.node(name=name)["pid"]:
            cluster.kill(name)
    for name in names:
        cluster.start(name)
    cluster.wait(scan)
    assert read_masks(cluster, scan).equals(read_masks(cluster, before))


def test_a_restart_keeps_the_parts_of_the_masks_that_have_ended(tmp_path):
    data = synth(tmp_path / "data", None, "--genes", sites=3, people=6000, variants=40_000)
    with Cluster(data, tmp_path / "state", policy="none") as cluster:
        options = ("--pheno", "apob", "--masks", "--site-intercepts")
        cluster.wait(before := cluster.submit(*options))
        location = f"file:{cluster.state}/ledger/ledger.sqlite?mode=ro"

        def parts(scan):
            with closing(sqlite3.connect(location, uri=True, timeout=60)) as ledger:
                names = ledger.execute(
                    "SELECT name FROM entries WHERE name LIKE ?", [f"masks/{scan}%"]
                )
                return [name.partition(f"{scan}/")[2] or "0" for (name,) in names]

        (point := cluster.state / "pause-points/part-of-masks").mkdir(parents=True)
        scan = cluster.submit(*options)
        [ended] = until(lambda: parts(scan), "the first part")
        # The sites have the ledger's end once the scan's status can be read.
        assert cluster.scan_status(scan)["state"] == "running"
        cluster.kill(name := cluster.node(role="coordinator")["name"])
        point.rmdir()
        state = cluster.node(role="gateway", site="site01")["state_dir"]

        def starts():
            lines = "".join(it.read_text() for it in audit_files(state))
            return lines.count(f"part {ended} of the burden masks")

        earlier = starts()
        cluster.start(name)
        cluster.wait(scan)
        assert sorted(parts(scan)) == ["0", "1", "2"] and starts() == earlier == 2
        masks = read_masks(cluster, scan)
        assert masks.equals(read_masks(cluster, before)) and masks.BETA.notna().all()
        assert masks.index.get_level_values("GENE").nunique() > 500


def test_no_row_shows_which_sites_carry_a_variant(cluster, truth):
    _, rows, _ = scanned(cluster, "--pheno", "y")
    lacking = [it.name for it in truth.variants if not np.nansum(it.g[SITES == 3])]
    assert set(lacking) & set(rows.index)
    assert rows.SITES.nunique() == 1


def test_a_site_holds_what_it_does_not_carry_and_an_indel_without_its_mirror(tmp_path):
    data, random = tmp_path / "data", np.random.default_rng(2)
    names = ["1:100:CA:C", "1:100:C:CA", "1:900:A:G", "2:500:A:G", "2:600:C:T"]
    classes = [{}, {}, {"A": "lof"}, {"B": "lof"}, {"B": "synonymous"}]
    # The last site has no carrier of the mirror, or of the pool on the second chromosome.
    lacking = [False, True, False, True, False]
    variants = [
        SimpleNamespace(name=name, g=random.binomial(2, 0.02 * ~(lacks & (SITES == 3))), classes=it)
        for name, it, lacks in zip(names, classes, lacking, strict=True)
    ]
    variants[2].g = random.binomial(2, 0.3, PEOPLE)
    for site in range(len(SIZES)):
        folder, who = data / f"sites/s{site}", np.flatnonzero(SITES == site)
        folder.mkdir(parents=True)
        write_vcf(folder / "genotypes.vcf", variants, who, np.zeros(PEOPLE, bool))
        (folder / "declarations.toml").write_text('absent = "ref"\n')
        lines = "".join(f"p{it}\t{random.normal():.3f}\n" for it in who)
        (folder / "phenotypes.tsv").write_text(f"IID\ty\n{lines}")
    (data / "genes").mkdir()
    for name, text in {
        "annotations": "1:900:A:G A lof\n2:500:A:G B lof\n2:600:C:T B synonymous",
        "sets": "A 1 900 1:900:A:G\nB 2 500 2:500:A:G,2:600:C:T",
        "frequencies": "1:900:A:G 0",
        "masks": "M1 lof",
    }.items():
        (data / f"genes/{name}.txt").write_text(text)
    with Cluster(data, tmp_path / "state", policy="none") as cluster:
        scan, rows, _ = scanned(cluster, "--pheno", "y", model=())
        done = cluster.run("scan", "genes", scan, "--out", tmp_path / "genes.tsv")
    assert list(rows.N_CALLED) == 4 * [PEOPLE]
    assert "above 0.1: 1, such as A.lof" in done.stderr


def test_a_restart_keeps_the_freeze_and_an_export_verifies(cluster):
    def freeze():
        out = cluster.results(scanned(cluster, "--pheno", "y")[0])
        cluster.run("verify", out)
        fields = json.loads(Path(f"{out}.provenance.json").read_text())
        return dict(fields["fields"])["freeze"]

    before = freeze()
    cluster.down()
    cluster.up()
    assert freeze() == before


def test_python_the_report_and_the_page_have_the_genes(cluster, tmp_path, monkeypatch):
    scan, _, genes = scanned(cluster, "--pheno", "y", "--masks")
    cluster.run("verify", cluster.results(scan))
    cluster.run("scan", "report", scan, "--out", tmp_path / "report.html")
    page = (tmp_path / "report.html").read_text()
    assert (
        "<h2>Genes</h2>" in page
        and "Z&lt;b&gt;" in page
        and genes.BEST_MASK["A"] in page
        and "Z<b>" not in page
    )
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "python/src")
    monkeypatch.setenv("COFIT_BIN", str(COFIT))
    import cofit as package

    handle = package.connect(cluster.profile).scan(scan)
    assert handle.genes().set_index("GENE").LOG10P_GENE.equals(genes.LOG10P_GENE)
    assert list(handle.masks().BETA) == list(read_masks(cluster, scan).BETA)
    with Browser(tmp_path) as browser:
        browser.driver.get(f"{login_link(cluster)}")
        browser.wait_for("body", "age")
        browser.driver.execute_script(f"location.hash = 'scan={scan}'")
        text = browser.wait_for("#gene-tests", HOSTILE)
        assert genes.BEST_UNIT["A"] in text and genes.BEST_MASK["A"] in text and "SMALL" not in text
        assert not browser.complaints()


def add_pools(data, folder, **replaced):
    (folder / "list.tsv").write_text("CHROM\tPOS\tID\tREF\tALT\n1\t5\trs1\tA\tG\n")
    for name in OPTIONS.values():
        text = (data / f"genes/{name}.txt").read_text()
        (folder / f"{name}.txt").write_text(text + replaced.get(name, ""))
    files = [f"--{option}={folder}/{name}.txt" for option, name in OPTIONS.items()]
    words = (folder / "list.tsv", *files, "--people", PEOPLE, "--out", folder / "pooled.tsv")
    return json.loads(cofit("variants", "pools", *words, "--json").stdout)


def test_a_list_with_pools_is_final(truth, tmp_path):
    report = add_pools(truth.data, tmp_path)
    assert (report["genes"], report["pools"], report["added"]) == (5, 10, 24)
    with pytest.raises(Failed, match="pooled.tsv has pools"):
        lists = (tmp_path / "pooled.tsv", tmp_path / "list.tsv")
        cofit("variants", "union", *lists, "--out", tmp_path / "union.tsv")


@pytest.mark.parametrize(
    "name, line, cause",
    [
        ("annotations", "rs12 A lof", "rs12 is no variant"),
        ("annotations", "1:5:A:G A", "too few columns"),
        ("sets", "A 1 7 1:5:A:G", "A has two lines"),
        ("sets", "C 2 7 1:5:A:G", "not on the chromosome of C"),
        ("sets", "=C 1 7 1:5:A:G", "cannot be the name of a gene"),
        ("frequencies", "1:5:A:G 1.5", "1.5"),
        ("masks", "M1 missense", "defined twice"),
        ("masks", "M3 lof, missense", "no spaces"),
    ],
)
def test_a_bad_line_is_named(truth, tmp_path, name, line, cause):
    number = (truth.data / f"genes/{name}.txt").read_text().count("\n") + 1
    with pytest.raises(Failed, match=f"{name}.txt.* {number}.*{cause}"):
        add_pools(truth.data, tmp_path, **{name: line})
    assert not (tmp_path / "pooled.tsv").exists()


def test_the_guide_runs_as_it_is_printed(tmp_path):
    follow(blocks("genes.md"), tmp_path)
    assert read(tmp_path / "genes.tsv").set_index("GENE").LOG10P_GENE["GENE1"] > 5.6


def test_a_studys_report_has_the_tables_of_genes_and_masks(cluster, tmp_path):
    (tmp_path / "plan.csv").write_text("name,pheno,masks\nplain,y,\nmasked,y,yes\n")
    cluster.run("study", "submit", tmp_path / "plan.csv", "--name", "paper", *MODEL)
    cluster.run("study", "report", "paper", "--out", paper := tmp_path / "paper")
    outs = {folder: tmp_path / f"{folder}.tsv" for folder in ("genes", "masks")}
    cluster.run("scan", "genes", "masked", "--out", outs["genes"], "--masks-out", outs["masks"])
    for folder, expected in outs.items():
        assert (paper / folder / "masked.tsv").read_text() == expected.read_text()
    assert (paper / "genes/plain.tsv").exists() and not (paper / "masks/plain.tsv").exists()
    significant = sum(read(outs["genes"]).LOG10P_GENE >= -np.log10(2.5e-6))
    assert read(paper / "traits.tsv").N_GENES[1] == significant
