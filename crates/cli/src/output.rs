//! Where commands read and write: files, the terminal, and a progress bar.

use std::{
    fs::File,
    io::{self, BufReader, BufWriter, Seek, SeekFrom, Write},
    os::unix::fs::MetadataExt,
    path::Path,
    sync::OnceLock,
};

use anyhow::{Context, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use keelhaul_clearing::{Malformed, Transaction, files};

use self::{
    descriptors::{descriptor_at, inherited_file, standard_stream_at},
    draft::Draft,
};

/// Files are read and written in pieces of this size.
const BUFFER_BYTES: usize = 1 << 18;

/// What a shell reports for a program that a closed pipe has ended.
const CLOSED_PIPE_EXIT_CODE: i32 = 141;

/// The exit code for a result that cannot be printed. A command sets it if its 1 is a finding.
pub static UNPRINTED_EXIT_CODE: OnceLock<u8> = OnceLock::new();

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

// They come after the macros, which they use.
mod descriptors;
mod draft;

/// Prints the command's result. If the reader has gone, as `head` does, the program ends in silence.
pub fn print(text: &str) {
    match io::stdout().write_all(text.as_bytes()) {
        Ok(()) => {}
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => std::process::exit(CLOSED_PIPE_EXIT_CODE),
        Err(error) => {
            remark!("keelhaul: cannot print: {error}");
            std::process::exit(UNPRINTED_EXIT_CODE.get().map_or(1, |&code| code.into()))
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

/// Opens a file to read it. A descriptor's is read from that one's position, which is left as it is, for a rerun.
pub fn open_input(path: &Path) -> anyhow::Result<File> {
    let open = || {
        let (inherited, mut file) = (inherited_file(path)?, File::open(path)?);
        if let Some(mut inherited) = inherited {
            file.seek(SeekFrom::Start(inherited.stream_position()?))?;
        }
        io::Result::Ok(file)
    };
    open().with_context(|| format!("cannot open {}", path.display()))
}

/// The transactions in a file, with errors that name it.
pub fn read_transactions(path: &Path) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Transaction>>> {
    Ok(read_lines(open_input(path)?, path).map(|line| line.map(|line| line.transaction)))
}

/// The same for a file that is open, with each one's note and the number of its line.
pub fn read_lines(file: impl io::Read, path: &Path) -> impl Iterator<Item = anyhow::Result<files::Line>> {
    let lines =
        files::read_lines(BufReader::with_capacity(BUFFER_BYTES, keelhaul_environment::decoded(file)));
    let explained = lines.map(|line| match line {
        Err(error @ files::FileError::Line { line: 1, fault: Malformed { field: None, .. } }) => {
            bail!("{error}. CSV is read only from a file whose name ends in .csv")
        }
        line => Ok(line?),
    });
    explained.map(|line| line.with_context(|| path.display().to_string()))
}

/// Fails if one of a command's outputs would overwrite one of its inputs, or another output.
pub fn ensure_apart<'a>(
    inputs: impl IntoIterator<Item = &'a Path>,
    outputs: impl IntoIterator<Item = &'a Path>,
) -> anyhow::Result<()> {
    // Many may share a pipe or a terminal. A file that does not exist yet has only its path.
    let identity = |path: &Path| match path.metadata() {
        Ok(file) => file.is_file().then(|| Ok((file.dev(), file.ino()))),
        Err(_) => std::path::absolute(path).ok().map(Err),
    };
    let mut taken: Vec<_> = inputs.into_iter().filter_map(identity).collect();
    for (path, file) in outputs.into_iter().filter_map(|path| Some((path, identity(path)?))) {
        // The next file that the command opens could get that number.
        ensure!(path.exists() || descriptor_at(path).is_none(), "{} is not open", path.display());
        ensure!(
            !taken.contains(&file),
            "this command uses {} already: write to another file",
            path.display()
        );
        taken.push(file);
    }
    Ok(())
}

/// Opens a file to write it. Whoever opened a descriptor has emptied its file, or means to keep its lines, and may write more
/// at its position.
pub fn open_output(path: &Path) -> anyhow::Result<File> {
    let open = || match inherited_file(path)? {
        Some(mut file) => file.seek(SeekFrom::End(0)).map(|_| file),
        None if descriptor_at(path).is_some() => File::options().append(true).open(path),
        None => File::create(path),
    };
    standard_stream_at(path)
        .map_or_else(open, Ok)
        .with_context(|| format!("cannot create {}", path.display()))
}

/// How many lines [`open_output`] would wipe out.
pub fn lines_at_stake(path: &Path) -> u64 {
    let is_emptied = path.is_file() && descriptor_at(path).is_none() && standard_stream_at(path).is_none();
    let file = is_emptied.then(|| File::open(path).ok()).flatten();
    file.map_or(0, |file| {
        io::BufRead::split(BufReader::new(file), b'\n').map_while(Result::ok).count() as u64
    })
}

/// A file whose errors name it.
pub struct Output<'a> {
    path: &'a Path,
    writer: BufWriter<File>,
    draft: Option<Draft>,
}

impl<'a> Output<'a> {
    /// Writes straight into the file, for lines that are worth having even if the command fails later.
    pub fn create(path: &'a Path) -> anyhow::Result<Self> {
        Ok(Self { path, writer: BufWriter::with_capacity(BUFFER_BYTES, open_output(path)?), draft: None })
    }

    /// Writes a draft, so that whatever is there now stays whole until [`Self::finish`].
    pub fn replace(path: &'a Path) -> anyhow::Result<Self> {
        // A pipe or a terminal has no contents to lose, and must not be renamed over.
        if path.metadata().is_ok_and(|old| !old.is_file())
            || descriptor_at(path).is_some()
            || standard_stream_at(path).is_some()
        {
            return Self::create(path);
        }
        let begun = Draft::begin(path).and_then(|draft| Ok((draft.file.try_clone()?, draft)));
        let (file, draft) = begun.with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { path, writer: BufWriter::with_capacity(BUFFER_BYTES, file), draft: Some(draft) })
    }

    /// A folder on its own disk for temporary files, if there is one.
    pub fn folder(&self) -> Option<&Path> {
        self.draft.as_ref()?.folder()
    }

    /// Puts the complete file in its place.
    pub fn finish(self) -> anyhow::Result<()> {
        self.draft
            .map_or(Ok(()), Draft::finish)
            .with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub fn write_all<T>(
        &mut self,
        lines: impl IntoIterator<Item = T>,
        mut write: impl FnMut(&mut BufWriter<File>, T) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        let written = lines
            .into_iter()
            .try_for_each(|line| write(&mut self.writer, line))
            .and_then(|()| self.writer.flush());
        written.with_context(|| format!("cannot write {}", self.path.display()))
    }
}
