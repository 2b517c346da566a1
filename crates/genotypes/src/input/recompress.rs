//! Recompresses a gzip or zstd file as BGZF, so that it can be read in any order.

use std::io::{self, BufWriter, Read, Write};
use std::path::Path;

use rayon::prelude::*;

use super::bgzf::{BLOCK_INPUT_BYTES, compress};
use super::{Compression, InputFile, InputStream};
use crate::InputError;
use crate::error::ParseError;

impl InputFile {
    /// Makes a temporary BGZF copy of this file.
    ///
    /// The copy takes disk space in `scratch` but has no name there, so not even a crash leaves it
    /// behind.
    pub(crate) fn copy_as_bgzf(
        &self,
        compression: Compression,
        scratch: &Path,
    ) -> Result<InputFile, InputError> {
        let write_failed = |error: io::Error| {
            let problem = format!("cannot be decompressed in {} ({error})", scratch.display());
            InputError::new(
                &self.path,
                problem + "; free disk space there, or compress it with bgzip",
            )
        };
        let damaged = |error: io::Error| ParseError::from(error).in_file(&self.path);
        cofit_core::private_folder::create_dir_all(scratch).map_err(write_failed)?;
        let mut copy = BufWriter::new(tempfile::tempfile_in(scratch).map_err(write_failed)?);
        let mut stream = InputStream::sequential(self, compression);
        let mut batch = Vec::new();
        loop {
            batch.clear();
            (&mut stream)
                .take(128 * BLOCK_INPUT_BYTES as u64)
                .read_to_end(&mut batch)
                .map_err(damaged)?;
            if batch.is_empty() {
                break;
            }
            let blocks = batch.par_chunks(BLOCK_INPUT_BYTES).map(|piece| compress(piece, 1));
            for block in blocks.collect::<Vec<_>>() {
                block.and_then(|block| copy.write_all(&block)).map_err(write_failed)?;
            }
        }
        let file = copy.into_inner().map_err(|error| write_failed(error.into_error()))?;
        InputFile::of_file(&self.path, file).map_err(write_failed)
    }
}
