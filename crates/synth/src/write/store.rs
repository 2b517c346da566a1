//! Writes a worker's store directly. The result is what importing the site's PGEN files would give,
//! without the disk space for those files.

use std::path::Path;

use cofit_core::{CHUNK_VARIANTS, Digest};
use cofit_genotypes::{Dosages, Shard, StoreError, StoreWriter, Variant, VariantListBuilder};
use rayon::prelude::*;

use crate::consortium::{SyntheticSite, VariantListing};
use crate::dosages::ONE;
use crate::genome::{Genome, variant_id};

/// Writes one shard of the site's store into `dir`. It resumes from where an interrupted run with
/// the same arguments last saved.
pub(crate) fn store(site: &SyntheticSite, shard: Shard, dir: &Path) -> Result<(), StoreError> {
    let consortium = site.consortium;
    let (genome, variants) = (&consortium.genome, consortium.genome.variants());
    let source = (env!("CARGO_PKG_VERSION"), consortium.seed, &consortium.sizes, site.number);
    let source =
        Digest::of("cofit synthetic site", &(source, genome.preset.map(|preset| preset as u8)));
    let source = match genome.has_exact_zeros {
        true => Digest::of("cofit synthetic site with exact zeros", &source),
        false => source,
    };
    let writer =
        StoreWriter::resume(dir, list_digest(genome), variants, site.ids(), shard, source)?;
    // Chunks are taken in order, so that they lie on the disk nearly as a scan will read them.
    writer.missing_chunks().into_iter().par_bridge().try_for_each(|chunk| {
        let first = chunk * CHUNK_VARIANTS;
        let dosages = (first..variants.min(first + CHUNK_VARIANTS)).map(|index| {
            (site.listing(index) != VariantListing::Absent).then(|| {
                let mut codes = vec![];
                site.dosages(&genome.variant(index), &mut codes);
                Dosages::Dense { codes, denominator: ONE }
            })
        });
        writer.put_chunk(chunk, dosages)
    })?;
    writer.finish()
}

/// Computes the digest of the variant list, as reading `variants.tsv` would.
fn list_digest(genome: &Genome) -> Digest {
    let mut list = VariantListBuilder::default();
    for index in 0..genome.variants() {
        let locus = genome.variant(index).locus;
        list.push(Variant {
            chromosome: &locus.chromosome.to_string(),
            position: locus.position,
            id: &variant_id(index),
            reference: locus.reference,
            alternate: locus.alternate,
        });
    }
    list.finish().digest()
}
