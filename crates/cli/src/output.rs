//! Where commands read and write: files, the terminal, and a progress bar.

use std::{
    fs::{File, Permissions},
    io::{self, BufReader, BufWriter, Seek, SeekFrom, Write},
    os::{
        fd::{AsFd, BorrowedFd, RawFd},
        unix::fs::{MetadataExt, PermissionsExt},
    },
    path::{Path, PathBuf},
    sync::OnceLock,
};

use anyhow::{Context, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use keelhaul_clearing::{Transaction, files};
use tempfile::TempPath;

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

/// The transactions in a file, with errors that name it.
pub fn read_transactions(path: &Path) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Transaction>>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    Ok(read_lines(file, path).map(|line| line.map(|(_, transaction)| transaction)))
}

/// The same for a file that is open, with the number of each one's line.
pub fn read_lines(
    file: impl io::Read,
    path: &Path,
) -> impl Iterator<Item = anyhow::Result<(u64, Transaction)>> {
    let lines =
        files::read_lines(BufReader::with_capacity(BUFFER_BYTES, keelhaul_environment::decoded(file)));
    lines.map(|line| line.with_context(|| path.display().to_string()))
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

/// Standard output or error, if it is this very file. Opened anew, the file would be emptied, and get a second position from
/// which each writer overwrites the other.
fn standard_stream_at(path: &Path) -> Option<File> {
    let target = path.metadata().ok()?;
    let streams = [io::stdout().as_fd().try_clone_to_owned(), io::stderr().as_fd().try_clone_to_owned()];
    let mut streams = streams.into_iter().flatten().map(File::from);
    streams.find(|it| {
        it.metadata().is_ok_and(|it| it.is_file() && (it.dev(), it.ino()) == (target.dev(), target.ino()))
    })
}

/// The descriptor that it names or links to, as `/dev/fd/3` does.
fn descriptor_at(path: &Path) -> Option<RawFd> {
    const LINKS_MAX: usize = 40;
    let descriptors = Path::new("/dev/fd").canonicalize().ok()?;
    let follow = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    let mut paths = std::iter::successors(std::path::absolute(path).ok(), follow).take(LINKS_MAX);
    let is_in_folder =
        |path: &PathBuf| path.parent().is_some_and(|it| it.canonicalize().is_ok_and(|it| it == descriptors));
    paths.find(is_in_folder)?.file_name()?.to_str()?.parse().ok()
}

/// A duplicate of the descriptor that it names, if that is a regular file's. Opened anew, the file would have another position.
#[expect(unsafe_code, reason = "the standard library gives only the three standard descriptors")]
pub fn inherited_file(path: &Path) -> io::Result<Option<File>> {
    let Some(number) = descriptor_at(path).filter(|_| path.is_file()) else { return Ok(None) };
    // SAFETY: its path leads to a file, so the descriptor is open, and nothing closes one that was inherited.
    Ok(Some(unsafe { BorrowedFd::borrow_raw(number) }.try_clone_to_owned()?.into()))
}

/// Whoever opened a descriptor has emptied its file, or means to keep its lines, and may write more at its position.
fn open_output(path: &Path) -> io::Result<File> {
    match inherited_file(path)? {
        Some(mut file) => file.seek(SeekFrom::End(0)).map(|_| file),
        None if descriptor_at(path).is_some() => File::options().append(true).open(path),
        None => File::create(path),
    }
}

/// A file whose errors name it.
pub struct Output<'a> {
    path: &'a Path,
    writer: BufWriter<File>,
    /// The draft that is being written, and the file that it is to replace. Dropping it deletes the draft.
    draft: Option<(TempPath, PathBuf)>,
}

impl<'a> Output<'a> {
    /// Writes straight into the file, for lines that are worth having even if the command fails later.
    pub fn create(path: &'a Path) -> anyhow::Result<Self> {
        let file = standard_stream_at(path)
            .map_or_else(|| open_output(path), Ok)
            .with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { path, writer: BufWriter::with_capacity(BUFFER_BYTES, file), draft: None })
    }

    /// Writes a draft beside the file, so that whatever is there now stays whole until [`Self::finish`].
    pub fn replace(path: &'a Path) -> anyhow::Result<Self> {
        let old = path.metadata().ok();
        // A pipe or a terminal has no contents to lose, and must not be renamed over.
        if old.as_ref().is_some_and(|old| !old.is_file())
            || descriptor_at(path).is_some()
            || standard_stream_at(path).is_some()
        {
            return Self::create(path);
        }
        let begin = || {
            // The file behind a symbolic link is replaced, and not the link.
            let target = path.canonicalize().or_else(|_| std::path::absolute(path))?;
            let permissions = old.map_or(Permissions::from_mode(0o666), |old| old.permissions());
            let folder = target.parent().expect("a file is in a folder");
            let draft =
                tempfile::Builder::new().prefix(".keelhaul-").permissions(permissions).tempfile_in(folder)?;
            io::Result::Ok((draft.into_parts(), target))
        };
        let ((file, draft), target) = begin().with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { path, writer: BufWriter::with_capacity(BUFFER_BYTES, file), draft: Some((draft, target)) })
    }

    /// Where its draft is, if it has one.
    pub fn folder(&self) -> Option<&Path> {
        self.draft.as_ref()?.1.parent()
    }

    /// Puts the complete file in its place.
    pub fn finish(self) -> anyhow::Result<()> {
        let Some((draft, target)) = self.draft else { return Ok(()) };
        let replaced = self.writer.get_ref().sync_data().and_then(|()| Ok(draft.persist(target)?));
        replaced.with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub fn write_all<T>(
        &mut self,
        lines: impl IntoIterator<Item = T>,
        write: impl Fn(&mut BufWriter<File>, T) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        let written = lines
            .into_iter()
            .try_for_each(|line| write(&mut self.writer, line))
            .and_then(|()| self.writer.flush());
        written.with_context(|| format!("cannot write {}", self.path.display()))
    }
}
