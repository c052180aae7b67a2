//! Where commands write: files, and a progress bar.

use std::{
    fs::File,
    io::{BufWriter, Write},
    path::Path,
};

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};

/// Files are read and written in pieces of this size.
pub const BUFFER_BYTES: usize = 1 << 18;

/// A bar that counts transactions. It shows only on a terminal.
pub fn progress_bar(total: Option<u64>) -> ProgressBar {
    let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} transactions, {eta} left");
    total
        .map_or_else(ProgressBar::no_length, ProgressBar::new)
        .with_style(style.expect("the template is valid"))
}

/// A file whose errors name it.
pub struct Output<'a> {
    path: &'a Path,
    writer: BufWriter<File>,
}

impl<'a> Output<'a> {
    pub fn create(path: &'a Path) -> anyhow::Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { path, writer: BufWriter::with_capacity(BUFFER_BYTES, file) })
    }

    pub fn write_all<T>(
        &mut self,
        mut lines: impl Iterator<Item = T>,
        write: impl Fn(&mut BufWriter<File>, T) -> std::io::Result<()>,
    ) -> anyhow::Result<()> {
        let written =
            lines.try_for_each(|line| write(&mut self.writer, line)).and_then(|()| self.writer.flush());
        written.with_context(|| format!("cannot write {}", self.path.display()))
    }
}
