//! Gives the dosages that no single record has: a pool's, and those of a variant that a sequenced file lacks.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use cofit_core::VariantIndex;

use super::MIN_SHOWN_CARRIERS;
use super::batch::Batch;
use super::doubts::Doubt;
use crate::import::matching::SourceRecord;
use crate::import::record_reader::RecordReader;
use crate::import::site_files::SiteFiles;
use crate::import::warnings::within;
use crate::{Dosages, ImportTest, InputError, MISSING, Omission};

/// Somebody who has no call in this many of a file's records in a gene was not sequenced there. Fewer could be chance,
/// and a missing dosage would then show that the site has a rare record.
const MIN_UNCALLED_RECORDS: usize = 5;

/// Says why a file fails the test `absent`. An error may be read outside the site, so it names no variant.
pub(in crate::import) const SHOWS_CARRIERS: &str = "some listed variants that under ten people carry are excluded \
    or set aside. They would be missing here while absent ones are not, which tells everybody that \
    this site has a carrier. `cofit site check` lists them. Correct those records, or remove them \
    from the file and from `exclude`, so that their carriers count as homozygous REF";

/// Returns the batch of `file`, if it is sequenced but would be missing without a record of `variant`.
fn uncovered<'a>(site: &'a SiteFiles, file: u32, variant: VariantIndex) -> Option<&'a Batch> {
    let all = &site.sequenced;
    Some(&all.batches[all.batch_of[file as usize]?]).filter(|it| !it.covers(site, all, variant))
}

/// Returns the records that supply a listed variant.
///
/// Where a sequenced file would be missing without a record, one that few people carry is left out. Their dosages
/// would otherwise tell everybody that the site has a carrier.
pub(in crate::import) fn shown_records<'a>(
    site: &SiteFiles,
    reader: &mut RecordReader,
    variant: VariantIndex,
    sources: &'a [SourceRecord],
) -> Result<Cow<'a, [SourceRecord]>, InputError> {
    let all = within(sources, &(variant..variant + 1));
    let mut shown = Cow::Borrowed(all);
    for file in all.iter().map(|it| it.file) {
        if let Some(batch) = uncovered(site, file, variant)
            && batch.is_rare(site, variant, reader.carriers_in(file as usize, variant)?)
        {
            shown.to_mut().retain(|it| it.file != file);
            let is_reached = batch.reaches(site, &site.sequenced, variant);
            let reason =
                if is_reached { Omission::RarerThanListed } else { Omission::OutsideTargets };
            reader.partial_losses.insert(reason);
        }
    }
    Ok(shown)
}

/// Runs the test `absent` on a listed variant at which nobody has a dosage, and returns a file that fails it.
pub(in crate::import) fn file_that_shows_carriers(
    site: &SiteFiles,
    reader: &mut RecordReader,
    variant: VariantIndex,
) -> Result<Option<usize>, InputError> {
    let (import, mut carriers, mut failing) = (site.import, 0, None);
    let files = site.sequenced.covering(site, variant).flat_map(|it| it.0.files_at(variant));
    for file in files.map(|&it| it as usize) {
        if site.matches[file].has_record_of(variant)
            && !import.declared(file).accepts(ImportTest::Absent)
        {
            carriers += reader.carriers_in(file, variant)?;
            failing = failing.or(Some(file));
        }
    }
    let is_few = (1..MIN_SHOWN_CARRIERS).contains(&carriers);
    Ok(failing.filter(|_| is_few && !import.exclusions.contains_by_rule(import.list.get(variant))))
}

/// Sets `values` to zero for the people of `file` who have none yet, and who can have a dosage at `variant`.
fn fill_with_reference(site: &SiteFiles, variant: VariantIndex, file: usize, values: &mut [f64]) {
    let codes = vec![0; site.files[file].sample_ids().len()];
    let mut own = Dosages::Dense { codes, denominator: 1 };
    let is_sound =
        site.surveys[file].reading.apply(site.regions.at(variant), &mut own, &mut []).is_ok();
    if let (true, Dosages::Dense { codes, .. }) = (is_sound, own) {
        let called = site.samples.places_of(file).zip(codes).filter(|it| it.1 != MISSING);
        // The maximum of a number and NaN is the number.
        called.for_each(|(place, _)| values[place] = values[place].max(0.0));
    }
}

fn stored_form(values: Vec<f64>) -> Dosages {
    Dosages::quantise(&values).unwrap_or(Dosages::Float(values))
}

/// Returns a listed variant's dosages: any that were `read` from its shown `records`, and zero for the people who
/// are only in batches that cover it and lack it. It is `None` if there is no such batch.
pub(in crate::import) fn with_reference(
    site: &SiteFiles,
    variant: VariantIndex,
    records: &[SourceRecord],
    read: Option<&Dosages>,
) -> Option<Dosages> {
    let lacking = site.sequenced.covering(site, variant);
    let lacking =
        lacking.filter(|it| !it.0.has_record_of(site, variant) && !site.import.excludes(variant));
    let mut lacking = lacking.peekable();
    lacking.peek()?;
    let mut values = vec![f64::NAN; site.samples.ids.len()];
    lacking.for_each(|(_, file)| fill_with_reference(site, variant, file as usize, &mut values));
    let decides = |&file: &u32| {
        site.matches[file as usize].has_record_of(variant)
            && (uncovered(site, file, variant).is_none()
                || records.iter().any(|it| it.file == file))
    };
    let held = site.samples.held_by((0..site.files.len() as u32).filter(decides));
    for (person, _) in held.into_iter().enumerate().filter(|it| it.1) {
        values[person] = read.map_or(f64::NAN, |dosages| dosages.get(person));
    }
    Some(stored_form(values))
}

/// Returns the doubt about a listed variant whose shown `records` gave the dosages `read`, if a batch lacks it.
pub(in crate::import) fn doubt_of_listed(
    site: &SiteFiles,
    variant: VariantIndex,
    records: &[SourceRecord],
    read: &Dosages,
) -> Option<Doubt> {
    let lacking = site.sequenced.reaching(site, variant).filter(|(batch, _)| {
        !records.iter().any(|it| batch.files_at(variant).contains(&it.file))
            && (batch.must_carry(site, variant) || !batch.has_record_of(site, variant))
    });
    Doubt::find(site, variant, lacking, (read, records.len()))
}

/// Returns a pool's dosages, or `None` if no batch covers it. It sets `doubt` if a batch has no record in the gene
/// although many of the site's other people carry the pool.
///
/// A person's dosage is their largest among its records, with a missing call as zero. They have none if they have no
/// calls in the gene.
pub(in crate::import) fn pool_dosages(
    site: &SiteFiles,
    reader: &mut RecordReader,
    pool: VariantIndex,
    doubt: &mut Option<Doubt>,
) -> Result<Option<Dosages>, InputError> {
    let all = &site.sequenced;
    let Some(gene) = all.genes_of(pool).next() else { return Ok(None) };
    let (empty, with_records): (Vec<_>, Vec<_>) =
        all.covering(site, pool).partition(|it| it.0.empty_genes.contains(&gene));
    if site.import.excludes(pool) || empty.is_empty() && with_records.is_empty() {
        return Ok(None);
    }
    let (mut largest, mut values) = (vec![f64::NAN; site.samples.ids.len()], Vec::new());
    for record in all.records_in(pool).iter().filter(|it| uncovered(site, it.file, pool).is_none())
    {
        match reader.read(record)? {
            Ok(dosages) => dosages.to_f64(&mut values),
            Err(reason) => {
                reader.partial_losses.insert(reason);
                continue;
            }
        }
        largest.iter_mut().zip(&values).for_each(|(largest, value)| *largest = largest.max(*value));
    }
    let uncalled = people_without_calls(site, gene, pool)?;
    for &(batch, file) in &with_records {
        let lost = batch.files_at(pool).iter().filter_map(|it| uncalled.get(it)).flatten();
        let kept = Vec::from_iter(lost.map(|&person| (person, largest[person])));
        fill_with_reference(site, pool, file as usize, &mut largest);
        kept.into_iter().for_each(|(person, value)| largest[person] = value);
    }
    if !empty.is_empty() {
        let read = (&Dosages::Float(largest.clone()), with_records.len());
        *doubt = Doubt::find(site, pool, empty.iter().copied(), read);
        for (_, file) in empty {
            fill_with_reference(site, pool, file as usize, &mut largest);
        }
    }
    Ok(largest.iter().any(|it| !it.is_nan()).then(|| stored_form(largest)))
}

/// Returns, for each file, those of its people who have no call in any of its many records in a gene. A file of
/// merged batches has that where one batch was not sequenced.
fn people_without_calls(
    site: &SiteFiles,
    gene: u32,
    pool: VariantIndex,
) -> Result<BTreeMap<u32, BTreeSet<usize>>, InputError> {
    let units = site.import.list.genes().into_iter().flat_map(|it| &it.genes[gene as usize].units);
    let records = units.map(|it| it.variant).flat_map(|unit| {
        site.sequenced.records_in(unit).iter().chain(within(&site.sources, &(unit..unit + 1)))
    });
    // Another reader keeps these records' faults out of the pool's counts.
    let (mut reader, mut files) =
        (RecordReader::new(site), BTreeMap::<u32, (usize, Vec<usize>)>::new());
    for record in records.filter(|it| site.sequenced.batch_of[it.file as usize].is_some()) {
        let everybody = || (0, site.samples.places_of(record.file as usize).collect());
        let (count, uncalled) = files.entry(record.file).or_insert_with(everybody);
        if !uncalled.is_empty()
            && site.regions.of(record) == site.regions.at(pool)
            && let Ok(dosages) = reader.read(record)?
        {
            uncalled.retain(|&person| dosages.get(person).is_nan());
            *count += 1;
        }
    }
    let telling = files.into_iter().filter(|(_, (count, _))| *count >= MIN_UNCALLED_RECORDS);
    Ok(telling.map(|(file, (_, uncalled))| (file, uncalled.into_iter().collect())).collect())
}
