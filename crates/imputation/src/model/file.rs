//! Reads and writes model files.
//!
//! A file holds a magic string, the chunks in order, the signed [`Release`], and the release's
//! length in bytes.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use cofit_core::durable::{create_afresh, folder_of, follow_links, is_stream, keep_access};
use cofit_genotypes::{Variant, VariantList, VariantListBuilder};
use tempfile::{NamedTempFile, TempPath};

use super::{Block, Manifest, ModelLocus, Release};
use crate::Error;

const MAGIC: &[u8; 16] = b"cofit model v1\n\0";
/// Limits what a damaged length field can make a reader allocate.
const MAX_RELEASE_BYTES: u64 = 64 << 20;

/// An open model file. Its signature has been checked, and each chunk is checked as it is read.
pub struct Model {
    path: PathBuf,
    file: File,
    release: Release,
    /// The byte offset of each chunk in the file.
    offsets: Vec<u64>,
    /// The index of each chunk's first variant, followed by the total number of variants.
    firsts: Vec<u32>,
}

impl Model {
    /// Opens a model file, and verifies its signature against the key that the file names.
    ///
    /// The caller must decide whether to trust that key or the manifest's digest.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be read, is truncated or malformed, or has a wrong signature.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let file = File::open(path).map_err(Error::io(path))?;
        let (release, end) = read_release(&file).ok_or_else(|| {
            Error::model(path, "this is not a whole model from `cofit panel build`")
        })?;
        release.check().map_err(|problem| Error::model(path, problem))?;
        let (mut offsets, mut firsts) = (vec![MAGIC.len() as u64], vec![0]);
        for (index, chunk) in release.manifest.chunks.iter().enumerate() {
            offsets.push(offsets[index] + u64::from(chunk.bytes));
            firsts.push(firsts[index] + chunk.variants);
        }
        if offsets.pop() != Some(end) {
            return Err(Error::model(path, "the file holds more or less than its chunks"));
        }
        Ok(Self { path: path.into(), file, release, offsets, firsts })
    }

    /// Returns the manifest together with its signature.
    pub fn release(&self) -> &Release {
        &self.release
    }

    /// Returns the manifest.
    pub fn manifest(&self) -> &Manifest {
        &self.release.manifest
    }

    /// Returns the indices of the variants in a range of chunks.
    ///
    /// # Panics
    ///
    /// Panics if the range extends beyond the last chunk.
    pub(crate) fn variants_of(&self, chunks: Range<usize>) -> Range<u32> {
        self.firsts[chunks.start]..self.firsts[chunks.end]
    }

    /// Reads a chunk's compressed bytes.
    ///
    /// # Errors
    ///
    /// Fails if they cannot be read, or do not match the manifest's digest.
    ///
    /// # Panics
    ///
    /// Panics if there is no such chunk.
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

    /// Returns the path of the model's file.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Reads and decodes a chunk.
    ///
    /// # Errors
    ///
    /// Fails if the chunk cannot be read, or does not match its entry in the manifest.
    ///
    /// # Panics
    ///
    /// Panics if there is no such chunk.
    pub fn blocks(&self, chunk: usize) -> Result<Vec<Block>, Error> {
        let blocks = self.manifest().chunks[chunk].decode(&self.chunk_bytes(chunk)?);
        blocks.ok_or_else(|| {
            self.damaged(format!("chunk {chunk} does not hold what the manifest says"))
        })
    }

    /// Reads the positions and alleles of a chunk's variants. It fails as [`Self::blocks`] does.
    pub(crate) fn loci(&self, chunk: usize) -> Result<Vec<ModelLocus>, Error> {
        Ok(self
            .blocks(chunk)?
            .into_iter()
            .flat_map(|block| block.variants)
            .map(|variant| variant.locus)
            .collect())
    }

    /// Lists all the model's variants, which reads every chunk.
    ///
    /// # Errors
    ///
    /// Fails if any chunk cannot be read or is damaged.
    pub fn variant_list(&self) -> Result<VariantList, Error> {
        let mut list = VariantListBuilder::default();
        for (chunk, entry) in self.manifest().chunks.iter().enumerate() {
            for ModelLocus { position, id, reference, alternate } in &self.loci(chunk)? {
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

/// Reads the release from the end of the file, and returns it with its byte offset.
fn read_release(file: &File) -> Option<(Release, u64)> {
    let (mut magic, mut length) = ([0; MAGIC.len()], [0; 8]);
    let end = file.metadata().ok()?.len().checked_sub(8)?;
    file.read_exact_at(&mut magic, 0).ok()?;
    file.read_exact_at(&mut length, end).ok()?;
    let length = Some(u64::from_le_bytes(length))
        .filter(|&length| magic == *MAGIC && length <= MAX_RELEASE_BYTES)?;
    let start = end.checked_sub(length)?;
    let mut bytes = vec![0; length as usize];
    file.read_exact_at(&mut bytes, start).ok()?;
    let (release, rest) = postcard::take_from_bytes(&bytes).ok()?;
    rest.is_empty().then_some((release, start))
}

/// A writer of a model file. The file gets its final name only when it is complete.
pub struct ModelWriter {
    path: PathBuf,
    partial: NamedTempFile,
}

impl ModelWriter {
    /// Starts to write a model to a temporary file beside `path`.
    ///
    /// # Errors
    ///
    /// Fails if `path` is a pipe or a device, or if the temporary file cannot be written.
    pub fn create(path: &Path) -> Result<Self, Error> {
        if is_stream(path) {
            return Err(Error::input(path, "is not a regular file; give the model another name"));
        }
        let path = &follow_links(path).map_err(Error::io(path))?;
        // The name is fixed, so that repeated crashes leave at most one temporary file.
        let name = TempPath::try_from_path(format!("{}.partial", path.display()))
            .map_err(Error::io(path))?;
        let mut partial =
            NamedTempFile::from_parts(create_afresh(&name).map_err(Error::io(path))?, name);
        partial.write_all(MAGIC).map_err(Error::io(path))?;
        Ok(Self { path: path.into(), partial })
    }

    /// Appends a chunk's compressed bytes. Chunks must come in the manifest's order.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be written.
    pub fn append(&mut self, chunk: &[u8]) -> Result<(), Error> {
        self.partial.write_all(chunk).map_err(Error::io(&self.path))
    }

    /// Appends the release, syncs the file to disk and gives it its final name.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be written, synced or renamed.
    pub fn finish(self, release: &Release) -> Result<(), Error> {
        let Self { path, mut partial } = self;
        let bytes = postcard::to_stdvec(release).expect("our own types serialise");
        let publish = || -> io::Result<()> {
            partial.write_all(&bytes)?;
            partial.write_all(&(bytes.len() as u64).to_le_bytes())?;
            keep_access(partial.as_file(), &path);
            partial.as_file().sync_all()?;
            partial.persist(&path)?;
            File::open(folder_of(&path))?.sync_all()
        };
        publish().map_err(Error::io(&path))
    }
}
