//! Keeps a scan's certified batches in a temporary file, since an export only passes them on.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::{fmt, io};

use serde::de::{SeqAccess, Visitor};
use serde::ser::{Error as _, SerializeSeq};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::ByteBuf;

/// How many bytes gather in memory before they are written. A small scan so needs no file.
const MAX_BUFFERED_BYTES: usize = 8 << 20;

/// A sequence of certified batches, which is encoded as a `Vec<ByteBuf>` is.
///
/// What the temporary folder has no room for stays in memory.
#[derive(Default)]
pub struct BatchSpool {
    /// The first `written` bytes of the batches.
    file: Option<File>,
    written: usize,
    /// The other bytes.
    buffer: Vec<u8>,
    has_failed_to_write: bool,
    /// The offset and the length of each batch.
    spans: Vec<(usize, usize)>,
}

impl BatchSpool {
    pub(crate) fn push(&mut self, batch: &[u8]) {
        self.spans.push((self.written + self.buffer.len(), batch.len()));
        self.buffer.extend_from_slice(batch);
        if self.buffer.len() > MAX_BUFFERED_BYTES && !self.has_failed_to_write {
            self.has_failed_to_write = self.write_buffer().is_err();
        }
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile()?),
        };
        file.write_all_at(&self.buffer, self.written as u64)?;
        self.written += self.buffer.len();
        self.buffer.clear();
        Ok(())
    }

    /// Reads the batches in order. An item is an error if the temporary file cannot be read.
    pub fn iter(&self) -> impl Iterator<Item = io::Result<ByteBuf>> {
        self.spans.iter().map(|&(offset, length)| {
            let mut batch = vec![0; length];
            match self.file.as_ref().filter(|_| offset < self.written) {
                Some(file) => file.read_exact_at(&mut batch, offset as u64)?,
                None => batch.copy_from_slice(&self.buffer[offset - self.written..][..length]),
            }
            Ok(batch.into())
        })
    }
}

impl FromIterator<ByteBuf> for BatchSpool {
    fn from_iter<I: IntoIterator<Item = ByteBuf>>(batches: I) -> Self {
        let mut spool = Self::default();
        batches.into_iter().for_each(|batch| spool.push(&batch));
        spool
    }
}

impl Serialize for BatchSpool {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.spans.len()))?;
        for batch in self.iter() {
            sequence.serialize_element(&batch.map_err(S::Error::custom)?)?;
        }
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for BatchSpool {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for BatchSpool {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a sequence of batches")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut batches: A) -> Result<Self, A::Error> {
        while let Some(batch) = batches.next_element::<ByteBuf>()? {
            self.push(&batch);
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spool_is_encoded_as_a_vector_whether_or_not_its_file_takes_more() {
        let batch = |number: u8| ByteBuf::from(vec![number; usize::from(number % 4) << 20]);
        let batches = Vec::from_iter((0..20).map(batch));
        let encoded = postcard::to_stdvec(&batches).unwrap();
        let decoded: BatchSpool = postcard::from_bytes(&encoded).unwrap();
        let mut full = BatchSpool::from_iter(batches[..10].iter().cloned());
        full.has_failed_to_write = true;
        batches[10..].iter().for_each(|batch| full.push(batch));
        assert!(0 < full.written && full.written < decoded.written);
        assert!([decoded, full].iter().all(|spool| postcard::to_stdvec(spool).unwrap() == encoded));
    }
}
