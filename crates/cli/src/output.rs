//! Where commands write: the terminal, files, and a progress bar.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
    path::Path,
};

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};

/// Files are read and written in pieces of this size.
pub const BUFFER_BYTES: usize = 1 << 18;

/// What a shell reports for a program that a closed pipe has ended.
const CLOSED_PIPE_EXIT_CODE: i32 = 141;

/// Prints a line of the command's result.
macro_rules! say {
    ($($line:tt)*) => { $crate::output::print(&(format!($($line)*) + "\n")) };
}

/// Prints a line on standard error, if anybody is there to read it.
macro_rules! remark {
    ($($line:tt)*) => {{
        use std::io::Write;
        _ = writeln!(std::io::stderr(), $($line)*);
    }};
}

/// Prints the command's result. If the reader has gone, as `head` does, the program ends in silence.
pub fn print(text: &str) {
    match io::stdout().write_all(text.as_bytes()) {
        Ok(()) => {}
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => std::process::exit(CLOSED_PIPE_EXIT_CODE),
        Err(error) => {
            remark!("keelhaul: cannot print: {error}");
            std::process::exit(1)
        }
    }
}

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
        write: impl Fn(&mut BufWriter<File>, T) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        let written =
            lines.try_for_each(|line| write(&mut self.writer, line)).and_then(|()| self.writer.flush());
        written.with_context(|| format!("cannot write {}", self.path.display()))
    }
}
