//! Limits on the size of a model, and on what a site reveals about its columns.

/// The most columns that a model may have. The value is far above any real analysis, and bounds the
/// memory that a request can make a site allocate.
pub(crate) const MAX_COLUMNS: usize = 500;
/// The most genome segments that an analysis may have, which allows one for each human chromosome.
pub(crate) const MAX_SEGMENTS: usize = 32;
/// The most memory that one site's list of columns or levels may take once it is decoded.
pub(crate) const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// The fewest males whose dosages may be halved, and the fewest samples that must have a level at one site
/// before that site names it. The value is a policy choice, and is not derived.
pub(crate) const MIN_SAMPLES: usize = 5;
/// The most distinct values in a column that is used as a category. A column with more is likely to
/// identify participants. The value is a policy choice, and is not derived.
pub(crate) const MAX_LEVELS: usize = 100;
/// The most levels that a site's categorical site covariates may have together. The value is far
/// above any real analysis, and bounds the memory of a Newton-Raphson round.
pub(crate) const MAX_SITE_LEVELS: usize = 1000;
/// The most that those levels times the site's samples may be. Derived: the design takes 8 bytes
/// for each, and must reach a worker in one frame of 1 GiB, together with the other columns.
pub(crate) const MAX_SITE_LEVEL_VALUES: usize = 100_000_000;
