use std::collections::VecDeque;
use std::io::{self, BufRead, BufReader, Read};

use flate2::bufread::MultiGzDecoder;
use rayon::prelude::*;

use super::{Input, Sequential, bgzf};
use crate::InputError;
use crate::error::Problem;

/// Room for 2 million people with a dozen FORMAT fields each.
const MAX_LINE_BYTES: u64 = 1 << 29;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Packing {
    Plain,
    Bgzf,
    Gzip,
    Zstd,
}

impl Packing {
    /// Goes by the file's first bytes, not by its name.
    pub fn of(input: &Input) -> Result<Self, InputError> {
        let failed = |error| InputError::unreadable(&input.path, error);
        let mut bytes = Vec::new();
        input.read_up_to(0, bgzf::HEADER_BYTES, &mut bytes).map_err(failed)?;
        if bgzf::block_size(&bytes).is_none() {
            return Ok(match bytes[..] {
                [0x1f, 0x8b, ..] => Self::Gzip,
                [0x28, 0xb5, 0x2f, 0xfd, ..] => Self::Zstd,
                _ => Self::Plain,
            });
        }
        let end = bgzf::END.len() as u64;
        input.read_up_to(input.size.saturating_sub(end), end, &mut bytes).map_err(failed)?;
        if bytes != bgzf::END {
            return Err(Problem::damaged("the end-of-file block is missing").in_file(&input.path));
        }
        Ok(Self::Bgzf)
    }

    pub fn seeks_quickly(self) -> bool {
        matches!(self, Self::Plain | Self::Bgzf)
    }
}

/// An input's unpacked bytes, with positions that can be returned to.
pub(crate) struct Stream<'a> {
    input: &'a Input,
    packing: Packing,
    /// How many blocks to fetch at once.
    stride: u64,
    /// Offsets count the file's bytes in BGZF, and unpacked bytes otherwise.
    block_offset: u64,
    next_offset: u64,
    block: Vec<u8>,
    consumed: usize,
    inflated: VecDeque<(u64, io::Result<Vec<u8>>)>,
    decoder: Option<Box<dyn Read + 'a>>,
}

impl<'a> Stream<'a> {
    /// For jumping from record to record.
    pub fn random(input: &'a Input, packing: Packing) -> Self {
        let (block, inflated) = (Vec::new(), VecDeque::new());
        Self {
            input,
            packing,
            stride: 1,
            block_offset: 0,
            next_offset: 0,
            block,
            consumed: 0,
            inflated,
            decoder: None,
        }
    }

    /// For reading all of it: inflates blocks ahead, on the current pool's threads.
    pub fn sequential(input: &'a Input, packing: Packing) -> Self {
        Self { stride: 128, ..Self::random(input, packing) }
    }

    pub fn position(&self) -> u64 {
        match self.packing {
            Packing::Bgzf if self.consumed == self.block.len() => {
                self.inflated.front().map_or(self.next_offset, |(offset, _)| *offset) << 16
            }
            Packing::Bgzf => self.block_offset << 16 | self.consumed as u64,
            _ => self.block_offset + self.consumed as u64,
        }
    }

    pub fn seek(&mut self, position: u64) -> io::Result<()> {
        if position == self.position() {
            return Ok(());
        }
        let within = match self.packing {
            Packing::Bgzf => {
                if position >> 16 != self.block_offset || self.block.is_empty() {
                    self.restart_at(position >> 16);
                    self.next_block()?;
                }
                position & 0xffff
            }
            Packing::Plain => {
                if !(self.block_offset..=self.next_offset).contains(&position) {
                    self.restart_at(position);
                }
                position - self.block_offset
            }
            Packing::Gzip | Packing::Zstd => {
                if position < self.block_offset {
                    self.restart_at(0);
                }
                while self.next_offset < position && self.next_block()? {}
                position - self.block_offset
            }
        };
        if within > self.block.len() as u64 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        self.consumed = within as usize;
        Ok(())
    }

    pub fn at_end(&mut self) -> io::Result<bool> {
        Ok(self.fill_buf()?.is_empty())
    }

    /// Replaces `into` with the next `length` bytes. Memory grows only as they arrive.
    pub fn bytes<'b>(&mut self, length: u64, into: &'b mut Vec<u8>) -> Result<&'b [u8], Problem> {
        into.clear();
        if (self.take(length).read_to_end(into)? as u64) < length {
            return Err(Problem::damaged("it ends too soon"));
        }
        Ok(into)
    }

    pub fn u16(&mut self) -> io::Result<u16> {
        let mut bytes = [0; 2];
        self.read_exact(&mut bytes).map(|()| u16::from_le_bytes(bytes))
    }

    pub fn u32(&mut self) -> io::Result<u32> {
        let mut bytes = [0; 4];
        self.read_exact(&mut bytes).map(|()| u32::from_le_bytes(bytes))
    }

    /// Replaces `line` with the next one and its line break, if there is one.
    pub fn line(&mut self, line: &mut Vec<u8>) -> Result<bool, Problem> {
        line.clear();
        loop {
            let bytes = self.fill_buf()?;
            let end = memchr::memchr(b'\n', bytes);
            let length = end.map_or(bytes.len(), |end| end + 1);
            line.extend_from_slice(&bytes[..length]);
            self.consume(length);
            if end.is_some() || length == 0 {
                return Ok(!line.is_empty());
            } else if line.len() as u64 > MAX_LINE_BYTES {
                return Err(Problem::damaged("the line does not end"));
            }
        }
    }

    fn restart_at(&mut self, offset: u64) {
        (self.block_offset, self.next_offset, self.consumed) = (offset, offset, 0);
        self.block.clear();
        self.inflated.clear();
        self.decoder = None;
    }

    /// Gives `false` at the end of the file.
    fn next_block(&mut self) -> io::Result<bool> {
        if self.packing == Packing::Bgzf {
            if self.inflated.is_empty() {
                self.inflate_ahead()?;
            }
            let Some((offset, block)) = self.inflated.pop_front() else { return Ok(false) };
            (self.block_offset, self.block, self.consumed) = (offset, block?, 0);
            return Ok(true);
        }
        let length = self.stride << 13;
        (self.block_offset, self.consumed) = (self.next_offset, 0);
        if self.packing == Packing::Plain {
            self.input.read_up_to(self.next_offset, length, &mut self.block)?;
        } else {
            let mut decoder = self.decoder.take().map_or_else(|| self.new_decoder(), Ok)?;
            self.block.clear();
            decoder.by_ref().take(length).read_to_end(&mut self.block)?;
            self.decoder = Some(decoder);
        }
        self.next_offset += self.block.len() as u64;
        Ok(!self.block.is_empty())
    }

    fn new_decoder(&self) -> io::Result<Box<dyn Read + 'a>> {
        let file = Sequential { input: self.input, offset: 0, buffer: Vec::new() };
        let file = BufReader::with_capacity(1 << 16, file);
        Ok(match self.packing {
            Packing::Zstd => Box::new(zstd::Decoder::with_buffer(file)?),
            _ => Box::new(MultiGzDecoder::new(file)),
        })
    }

    fn inflate_ahead(&mut self) -> io::Result<()> {
        let mut blocks = Vec::new();
        while (blocks.len() as u64) < self.stride && self.next_offset < self.input.size {
            let (offset, mut block) = (self.next_offset, Vec::new());
            self.input.read_at(offset, bgzf::HEADER_BYTES, &mut block)?;
            let lost = || io::Error::other(format!("no compressed block starts at byte {offset}"));
            let size = bgzf::block_size(&block).ok_or_else(lost)?;
            self.input.read_at(offset, size, &mut block)?;
            blocks.push((offset, block));
            self.next_offset += size;
        }
        let inflate = |(offset, block): &(u64, Vec<u8>)| (*offset, bgzf::inflate(block));
        match &blocks[..] {
            [one] => self.inflated.push_back(inflate(one)),
            many => self.inflated.par_extend(many.par_iter().map(inflate)),
        }
        Ok(())
    }
}

impl BufRead for Stream<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        while self.consumed == self.block.len() && self.next_block()? {}
        Ok(&self.block[self.consumed..])
    }

    fn consume(&mut self, amount: usize) {
        self.consumed += amount;
    }
}

impl Read for Stream<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let length = self.fill_buf()?.read(into)?;
        self.consume(length);
        Ok(length)
    }
}
