//! Reads a site's genotype files into a lossless store that is aligned to the consortium's variants.
//!
//! [`GenotypeFile`] reads PGEN, BED, BGEN, VCF and BCF files. [`Import`] matches their variants to a
//! [`VariantList`] and writes the dosages through a [`StoreWriter`]. A scan then reads the [`Store`]
//! one [`Chunk`] of consecutive variants at a time.
//!
//! # Example
//!
//! ```
//! use cofit_genotypes::{Dosages, Import, Store, VariantList};
//!
//! let folder = tempfile::tempdir()?;
//! let files = [folder.path().join("genotypes.vcf")];
//! let vcf = "#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT a b c\n\
//!            1 100 rs1 A G . . . DS 0 1.25 2\n";
//! std::fs::write(&files[0], vcf.replace(' ', "\t"))?;
//!
//! let list = VariantList::of_files(&files)?;
//! let store = folder.path().join("store");
//! Import::new(&files, &list, &store).run()?;
//!
//! // Read variant 0, which is in chunk 0.
//! let (mut dosages, mut values) = (Dosages::default(), Vec::new());
//! Store::open(&store)?.read(0, &[0])?.decode(0, &mut dosages)?;
//! dosages.to_f64(&mut values);
//! assert_eq!(values, [0.0, 1.25, 2.0]);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod alleles;
mod carriers;
mod declarations;
mod dosages;
mod error;
mod formats;
mod import;
mod input;
mod omission;
mod outside;
mod overlap;
mod record;
mod score;
mod simd_level;
mod store;
mod text_table;
mod variants;

pub use alleles::{AlleleKind, AlleleMatch, AlleleMatcher, FileRecord, ListIndex, RefEvidence};
pub use carriers::Carriers;
pub use declarations::{
    Absent, Declarations, HaploidScale, ImportTest, RefAllele, SexSource, Strand, Targets,
};
pub use dosages::{Dosages, MISSING};
pub use error::{ImportError, InputError, StoreError};
pub use formats::{
    ArrayWarning, DIPLOID_KEY, GenotypeFile, GenotypeFormat, HaplotypeFile, ImputationOrigin,
    NO_CALL, PhasedVariant, Sex, SexTable, expand_pattern, find_genotype_files, has_genotype_files,
    matches_pattern, other_model_warning, sexes_in_sample_files, with_sidecar_files,
};
pub use import::{
    ChunkRequest, DraftLine, Exclusions, FILLED_CALLS, FileEvidence, Import, ImportCheck,
    ImportReport, MAX_GAP_PERCENT, TestFailure, confirm_by_declarations, confirm_by_headers,
    draft_declarations, judged_for_gaps,
};
pub use input::bgzf;
pub use omission::Omission;
pub use outside::{
    EffectAllele, Mismatch, OnOtherBuild, OutsideRow, RowMatch, RowOutcome, TableFindings,
    TableMatcher, VariantColumns,
};
pub use overlap::{Overlap, alleles_clash, unlikely_gap};
pub use record::{FloatDecoder, QuantisedDecoder};
pub use score::{SCORE_FREQUENCIES, ScoreWeights, WEIGHTS_EXTENSION, Weight};
pub use simd_level::SimdLevel;
pub use store::{
    Chunk, ChunkPiece, EncodedChunk, IMPORTER_VERSION, Inventory, RoughFrequency, Shard, Store,
    StoreRepair, StoreWriter, TRUSTED_IMPORT, UNCONFIRMED_IMPORT, VariantSummary,
    trust_earlier_import,
};
pub use text_table::{Header, TextLines, TextTable};
pub use variants::{
    Anchor, AnchorReport, ChromosomeKey, Excerpt, ExcerptSource, FREQUENCY_BINS,
    GENOME_WIDE_LOG10P, GeneFiles, GeneTable, GeneUnits, GenomePosition, HAPLOID_X, IdentityProof,
    ListExcerpt, ListUnion, Locus, MAX_EXCERPT_VARIANTS, MAX_LOCUS_GAP_BASES, Mask, OfferedExcerpt,
    PoolReport, Unit, Variant, VariantList, VariantListBuilder, VariantMoves, VariantNames,
    VariantQuery, chromosome_covers, chromosome_key, is_pseudoautosomal, symbolic,
    usual_build_name,
};
