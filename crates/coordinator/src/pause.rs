//! Named points at which a test can hold a coordinator, so that it need not catch one in passing.
//!
//! They are off unless the process starts with `COFIT_PAUSE_POINTS`, which names a folder. A point
//! is closed while that folder has a subfolder of its name. A file `permit` in the subfolder lets
//! one piece of work through. The file `NAME.waiting` beside it shows that some has been held.

use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Duration;

static FOLDER: LazyLock<Option<PathBuf>> =
    LazyLock::new(|| std::env::var_os("COFIT_PAUSE_POINTS").map(PathBuf::from));

/// Waits until the point `name` lets `work` through. Work that is retried keeps its permit.
pub(crate) async fn point(name: &str, work: impl ToString) {
    let Some(point) = FOLDER.as_ref().map(|folder| folder.join(name)) else { return };
    let taken = point.join(work.to_string());
    while point.exists()
        && !taken.exists()
        && std::fs::rename(point.join("permit"), &taken).is_err()
    {
        std::fs::write(point.with_extension("waiting"), "").ok();
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
