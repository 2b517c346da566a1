//! Access to the bytes of input files, at an offset or as a decompressed stream.

pub mod bgzf;
mod cursor;
mod recompress;
mod stream;

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

pub(crate) use cursor::{ByteCursor, bit_field};
pub(crate) use stream::{Compression, InputStream};

use crate::InputError;

/// A file that many threads can read at once.
pub(crate) struct InputFile {
    pub path: PathBuf,
    pub size: u64,
    bytes: Backing,
}

enum Backing {
    File(File),
    Memory(Vec<u8>),
}

impl InputFile {
    pub(crate) fn open(path: &Path) -> Result<Self, InputError> {
        let input = File::open(path).and_then(|file| Self::of_file(path, file));
        input.map_err(|error| InputError::unreadable(path, error))
    }

    fn of_file(path: &Path, file: File) -> io::Result<Self> {
        Ok(Self { path: path.into(), size: file.metadata()?.len(), bytes: Backing::File(file) })
    }

    pub(crate) fn of_bytes(name: &str, bytes: &[u8]) -> Self {
        Self { path: name.into(), size: bytes.len() as u64, bytes: Backing::Memory(bytes.into()) }
    }

    /// Replaces `into` with `length` bytes. Allocates only for bytes that the file has.
    pub(crate) fn read_at(&self, offset: u64, length: u64, into: &mut Vec<u8>) -> io::Result<()> {
        if offset.checked_add(length).is_none_or(|end| end > self.size) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        into.resize(length as usize, 0);
        match &self.bytes {
            Backing::File(file) => file.read_exact_at(into, offset)?,
            Backing::Memory(bytes) => {
                into.copy_from_slice(&bytes[offset as usize..][..length as usize])
            }
        }
        Ok(())
    }

    /// Reads as `read_at` does, but stops at the end of the file instead of failing.
    fn read_up_to(&self, offset: u64, length: u64, into: &mut Vec<u8>) -> io::Result<()> {
        self.read_at(offset, length.min(self.size.saturating_sub(offset)), into)
    }
}

/// Implements `Read` over a file from its start, as the decompressors require.
struct SequentialReader<'a> {
    input: &'a InputFile,
    offset: u64,
    buffer: Vec<u8>,
}

impl io::Read for SequentialReader<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.input.read_up_to(self.offset, into.len() as u64, &mut self.buffer)?;
        into[..self.buffer.len()].copy_from_slice(&self.buffer);
        self.offset += self.buffer.len() as u64;
        Ok(self.buffer.len())
    }
}
