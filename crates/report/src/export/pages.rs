//! Keeps from the Parquet library the pages for which it would allocate whatever they claim.

use parquet::basic::Encoding::{DELTA_BYTE_ARRAY, DELTA_LENGTH_BYTE_ARRAY};
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result};

pub struct CheckedPages(pub Box<dyn PageReader>);

fn check(page: Page) -> Result<Page> {
    // No value of our columns takes under four bytes.
    let problem =
        if page.is_dictionary_page() && page.num_values() as usize > page.buffer().len() / 4 {
            "a dictionary claims more values than it holds"
        } else if [DELTA_BYTE_ARRAY, DELTA_LENGTH_BYTE_ARRAY].contains(&page.encoding()) {
            "its text has a delta encoding; write it plain or with a dictionary"
        } else {
            return Ok(page);
        };
    Err(ParquetError::General(problem.into()))
}

impl PageReader for CheckedPages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        self.0.get_next_page()?.map(check).transpose()
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.0.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.0.skip_next_page()
    }
}

impl Iterator for CheckedPages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Result<Page>> {
        self.get_next_page().transpose()
    }
}
