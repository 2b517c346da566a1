//! Checks the counts against the reference, whoever a scan leaves out, and that company never changes a bit.

use cofit_genotypes::{Chunk, Dosages};
use cofit_kernels::{Engine, PreparedDesign, Scratch};
use cofit_regression::{Design, DosageCounts, Partials, SampleGroup, Task, Work};
use fastrand::Rng;

use super::site::{ScanKind, Site};
use super::{GRIDS, LEVELS, answer, hard_site, variants_of};

/// Marks the variants that are made from a site covariate.
const EXPLAINED_DENOMINATOR: u16 = 10;

fn counts(chunk: &Chunk, design: &PreparedDesign, task: &Task) -> Vec<DosageCounts> {
    let Partials::Counts(all) = answer(chunk, design, task) else { panic!() };
    all
}

/// Compares a design's counts with the reference's. Returns the number of rows whose carriers the limit cut.
fn check_against_reference(chunk: &Chunk, design: &Design) -> usize {
    let (reference, mut limited) =
        (PreparedDesign::with_engine(Engine::Reference, design.clone()), 0);
    let groups = [SampleGroup::All, SampleGroup::Males, SampleGroup::Females];
    let groups = &groups[..if design.males.is_some() { 3 } else { 1 }];
    let tiled = LEVELS.map(|it| PreparedDesign::with_engine(Engine::Tiled(it), design.clone()));
    for (group, enough) in groups.iter().flat_map(|&it| [(it, 10), (it, u32::MAX)]) {
        let task = Task::new(variants_of(chunk), Work::Count { group, enough });
        let plain = counts(chunk, &reference, &task);
        limited +=
            plain.iter().filter(|it| it.counted_carriers < it.carriers().min(enough)).count();
        for (fast, plain) in
            tiled.iter().flat_map(|it| counts(chunk, it, &task).into_iter().zip(&plain))
        {
            let [fast_counts, plain_counts] = [fast, *plain].map(|it| {
                [
                    it.called,
                    it.away_from_zero.min(enough),
                    it.away_from_two.min(enough),
                    it.counted_carriers,
                ]
            });
            assert_eq!(fast_counts, plain_counts);
            let [found, exact] =
                [fast.variation, plain.variation].map(|it| [it.adjusted, it.conditioned]);
            // Float dosages are rounded to 14 bits.
            // The columns are rounded too, which shows only where they explain nearly everything.
            let is_explained =
                plain.denominator.is_some_and(|it| it.get() == EXPLAINED_DENOMINATOR);
            let of_columns = 1e-4 * plain.dosage as f32;
            let allowed = exact
                .map(|it| 1e-3 * it.sqrt().max(it) + if is_explained { of_columns } else { 0.0 });
            assert!(
                (0..2).all(|i| (found[i] - exact[i]).abs() <= allowed[i]),
                "{found:?} {exact:?}"
            );
            assert!((fast.dosage - plain.dosage).abs() < 1e-9, "{} {}", fast.dosage, plain.dosage);
        }
    }
    limited
}

#[test]
fn conditioned_counts_are_those_of_the_reference() {
    let (site, mut designs) = hard_site(0.0005, &mut Rng::with_seed(2));
    let chunk = &site.chunks()[0];
    let (mut decoded, mut lead) = Default::default();
    let is_common =
        |&it: &u32| !chunk.has_missing(it) && chunk.carriers(it) > chunk.sample_count() / 8;
    chunk.decode(chunk.variants().find(is_common).unwrap(), &mut decoded).unwrap();
    decoded.to_f64(&mut lead);
    for design in &mut designs[2..4] {
        (design.site_covariate_count, design.conditioning) = (1, vec![lead.clone()]);
        check_against_reference(chunk, design);
    }
}

/// Returns a chunk, and scans whose site covariates are the principal components and up to two more columns.
/// They analyse from everybody to a twentieth, one sex, one end of the store, and one cluster of ancestry.
fn scans_of_subsets(rng: &mut Rng) -> (Chunk, Vec<Design>) {
    const PEOPLE: usize = 20_000 + 11;
    let mut site = Site::new(PEOPLE, 4, rng);
    // The last component is a batch, and the third has people so far out that its rounding drowns the others.
    site.components[3] = (0..PEOPLE).map(|person| f64::from(person % 20 == 3)).collect();
    (0..PEOPLE).step_by(100).for_each(|person| site.components[2][person] = 0.5 + rng.f64());
    for variant in 0..122 {
        let frequency = 0.0002 * 2500f64.powf(rng.f64());
        site.add_variant(
            GRIDS[variant % 6],
            frequency,
            [0.0, 0.0, 0.005, 0.4][rng.usize(..4)],
            rng,
        );
    }
    // These have many carriers, but the site covariates explain all of them.
    for (column, levels) in
        [(&site.components[3], [0, 7]), (&site.components[3], [6, 13]), (&site.others[1], [0, 9])]
    {
        for missing in [None, Some(23)] {
            let code = |(person, &value): (usize, &f64)| match Some(person) == missing {
                true => cofit_genotypes::MISSING,
                false => levels[value as usize],
            };
            let codes = column.iter().enumerate().map(code).collect();
            site.variants.push(Dosages::Dense { codes, denominator: EXPLAINED_DENOMINATOR });
        }
    }
    let chosen: [&dyn Fn(usize, f64) -> bool; 8] = [
        &|_, _| true,
        &|_, draw| draw < 0.96,
        &|_, draw| draw < 0.51,
        &|_, draw| draw < 0.45,
        &|_, draw| draw < 0.05,
        &|person, _| site.others[1][person] == 0.0,
        &|person, _| person > 9000,
        &|person, _| person % 100 > 0 && site.components[0][person] < 0.05,
    ];
    let mut designs = Vec::new();
    for (number, chosen) in chosen.into_iter().enumerate() {
        for (log_odds, further) in [(None, number % 3), (Some(-2.0), (number + 1) % 3)] {
            let kind = ScanKind {
                log_odds,
                components: 4,
                has_other_covariates: true,
                halves_males: false,
            };
            let analysed =
                (0..PEOPLE).map(|it| site.members[it] && chosen(it, rng.f64())).collect();
            let mut design = site.design_among(kind, analysed, rng);
            // A scan of one sex has no column for it.
            design.columns.truncate(if number == 5 { 6 } else { 7 });
            design.basis_columns = design.columns.len();
            design.site_covariate_count = (4 + further).min(design.columns.len() - 1);
            designs.push(design);
        }
    }
    (site.chunks().remove(0), designs)
}

#[test]
fn counts_are_those_of_the_reference_whoever_is_left_out() {
    let (chunk, designs) = scans_of_subsets(&mut Rng::with_seed(7));
    for design in &designs {
        assert!(check_against_reference(&chunk, design) >= 8);
    }
}

/// Nearly every product with the first component has the same sign and the greatest size.
#[test]
fn no_sum_over_a_list_overflows() {
    let (rng, people) = (&mut Rng::with_seed(11), 6000);
    let mut site = Site::new(people, 2, rng);
    site.components[0] = (0..people).map(|_| if rng.bool() { 1.0 } else { -1.0 }).collect();
    for extremes in [[0, 32_768], [32_768, 0], [0, 32_767]] {
        let code = |&sign: &f64| extremes[usize::from((sign > 0.0) != (rng.f64() < 0.05))];
        let codes = site.components[0].iter().map(code).collect();
        site.variants.push(Dosages::Dense { codes, denominator: 16_384 });
    }
    let codes = (0..people).map(|person| if person % 50 == 0 { 0 } else { 32_767 }).collect();
    site.variants.resize(128, Dosages::Dense { codes, denominator: 16_384 });
    let chunk = &site.chunks()[0];
    for (share, components) in [(1.0, 2), (0.7, 2), (0.55, 2), (0.4, 2), (1.0, 0)] {
        let analysed = site.members.iter().map(|&is| is && rng.f64() < share).collect();
        let (has_other_covariates, halves_males) = (false, false);
        let kind = ScanKind { log_odds: None, components, has_other_covariates, halves_males };
        let mut design = site.design_among(kind, analysed, rng);
        design.site_covariate_count = components;
        check_against_reference(chunk, &design);
    }
}

#[test]
fn counts_have_the_same_bits_alone_in_any_company_and_with_any_instructions() {
    let rng = &mut Rng::with_seed(8);
    let (chunk, designs) = scans_of_subsets(rng);
    let count = |variants| Task::new(variants, Work::Count { group: SampleGroup::All, enough: 7 });
    let bytes = |counts: &DosageCounts| postcard::to_stdvec(counts).unwrap();
    let alone = Vec::from_iter(designs.iter().map(|design| {
        let design = PreparedDesign::new(design.clone());
        Vec::from_iter(
            chunk.variants().map(|it| bytes(&counts(&chunk, &design, &count(vec![it]))[0])),
        )
    }));
    for level in LEVELS {
        let prepare =
            |design: &Design| PreparedDesign::with_engine(Engine::Tiled(level), design.clone());
        let (prepared, scratch) =
            (Vec::from_iter(designs.iter().map(prepare)), &mut Scratch::default());
        for share in [0.2, 1.0] {
            let mut some = || count(chunk.variants().filter(|_| rng.f64() < share).collect());
            let mut tasks = Vec::from_iter((0..designs.len()).map(|scan| (scan, some())));
            rng.shuffle(&mut tasks);
            let work = Vec::from_iter(tasks.iter().map(|(scan, task)| (&prepared[*scan], task)));
            for ((scan, task), reply) in
                tasks.iter().zip(cofit_kernels::run(&chunk, &work, scratch).unwrap())
            {
                let Partials::Counts(all) = reply else { panic!() };
                for (&variant, counts) in task.variants().iter().zip(&all) {
                    assert!(
                        bytes(counts) == alone[*scan][variant as usize],
                        "{level:?} {scan} {variant}"
                    );
                }
            }
        }
    }
}
