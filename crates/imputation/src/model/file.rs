//! A model as one file: a mark, the chunks in order, the release, and the release's length.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use cofit_core::durable::{folder_of, is_stream};
use cofit_genotypes::{Variant, VariantList, VariantListBuilder};
use tempfile::{NamedTempFile, TempPath};

use super::{Block, Locus, Manifest, Release};
use crate::Error;

const MARK: &[u8; 16] = b"cofit model v1\n\0";
const MAX_RELEASE_BYTES: u64 = 64 << 20;

/// An open model file. Its signature has been checked, and each chunk is checked as it is read.
pub struct Model {
    path: PathBuf,
    file: File,
    release: Release,
    /// Where each chunk starts in the file.
    offsets: Vec<u64>,
    /// The number of each chunk's first variant, and then the count of them all.
    firsts: Vec<u32>,
}

impl Model {
    pub fn open(path: &Path) -> Result<Self, Error> {
        let file = File::open(path).map_err(Error::io(path))?;
        let (release, end) = read_release(&file).ok_or_else(|| {
            Error::model(path, "this is not a whole model from `cofit panel build`")
        })?;
        release.check().map_err(|problem| Error::model(path, problem))?;
        let (mut offsets, mut firsts) = (vec![MARK.len() as u64], vec![0]);
        for (index, chunk) in release.manifest.chunks.iter().enumerate() {
            offsets.push(offsets[index] + u64::from(chunk.bytes));
            firsts.push(firsts[index] + chunk.variants);
        }
        if offsets.pop() != Some(end) {
            return Err(Error::model(path, "the file holds more or less than its chunks"));
        }
        Ok(Self { path: path.into(), file, release, offsets, firsts })
    }

    pub fn release(&self) -> &Release {
        &self.release
    }

    pub fn manifest(&self) -> &Manifest {
        &self.release.manifest
    }

    /// The numbers of the variants in some consecutive chunks.
    pub fn variants_of(&self, chunks: Range<usize>) -> Range<u32> {
        self.firsts[chunks.start]..self.firsts[chunks.end]
    }

    pub fn chunk_bytes(&self, chunk: usize) -> Result<Vec<u8>, Error> {
        let entry = &self.manifest().chunks[chunk];
        let mut bytes = vec![0; entry.bytes as usize];
        self.file.read_exact_at(&mut bytes, self.offsets[chunk]).map_err(Error::io(&self.path))?;
        if !entry.matches_digest(&bytes) {
            return Err(self.damaged(format!(
                "chunk {chunk} is damaged: it is not what the custodian signed"
            )));
        }
        Ok(bytes)
    }

    pub fn blocks(&self, chunk: usize) -> Result<Vec<Block>, Error> {
        let blocks = self.manifest().chunks[chunk].unpack(&self.chunk_bytes(chunk)?);
        blocks.ok_or_else(|| {
            self.damaged(format!("chunk {chunk} does not hold what the manifest says"))
        })
    }

    pub fn loci(&self, chunk: usize) -> Result<Vec<Locus>, Error> {
        Ok(self
            .blocks(chunk)?
            .into_iter()
            .flat_map(|block| block.variants)
            .map(|variant| variant.locus)
            .collect())
    }

    pub fn variant_list(&self) -> Result<VariantList, Error> {
        let mut list = VariantListBuilder::default();
        for (chunk, entry) in self.manifest().chunks.iter().enumerate() {
            for Locus { position, id, reference, alternate } in &self.loci(chunk)? {
                list.push(Variant {
                    chromosome: &entry.chromosome,
                    position: *position,
                    id,
                    reference,
                    alternate,
                });
            }
        }
        Ok(list.finish())
    }

    pub(crate) fn damaged(&self, problem: impl ToString) -> Error {
        Error::model(&self.path, problem)
    }
}

/// The release, and where it starts.
fn read_release(file: &File) -> Option<(Release, u64)> {
    let (mut mark, mut length) = ([0; MARK.len()], [0; 8]);
    let end = file.metadata().ok()?.len().checked_sub(8)?;
    file.read_exact_at(&mut mark, 0).ok()?;
    file.read_exact_at(&mut length, end).ok()?;
    let length = Some(u64::from_le_bytes(length))
        .filter(|&length| mark == *MARK && length <= MAX_RELEASE_BYTES)?;
    let start = end.checked_sub(length)?;
    let mut bytes = vec![0; length as usize];
    file.read_exact_at(&mut bytes, start).ok()?;
    let (release, rest) = postcard::take_from_bytes(&bytes).ok()?;
    rest.is_empty().then_some((release, start))
}

/// Writes a model file, which appears only once it is whole.
pub struct ModelWriter {
    path: PathBuf,
    partial: NamedTempFile,
}

impl ModelWriter {
    pub fn create(path: &Path) -> Result<Self, Error> {
        if is_stream(path) {
            return Err(Error::input(path, "is no ordinary file; give the model another name"));
        }
        // Always the same name, so that crashes leave at most one behind.
        let name = TempPath::try_from_path(format!("{}.partial", path.display()))
            .map_err(Error::io(path))?;
        let mut partial =
            NamedTempFile::from_parts(File::create(&name).map_err(Error::io(path))?, name);
        partial.write_all(MARK).map_err(Error::io(path))?;
        Ok(Self { path: path.into(), partial })
    }

    pub fn append(&mut self, chunk: &[u8]) -> Result<(), Error> {
        self.partial.write_all(chunk).map_err(Error::io(&self.path))
    }

    pub fn finish(self, release: &Release) -> Result<(), Error> {
        let Self { path, mut partial } = self;
        let bytes = postcard::to_stdvec(release).expect("our own types serialise");
        let publish = || -> io::Result<()> {
            partial.write_all(&bytes)?;
            partial.write_all(&(bytes.len() as u64).to_le_bytes())?;
            partial.as_file().sync_all()?;
            partial.persist(&path)?;
            File::open(folder_of(&path))?.sync_all()
        };
        publish().map_err(Error::io(&path))
    }
}
