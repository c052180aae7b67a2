//! The inbox. A whole file is moved to `.taken` before it is believed, so that its writer may use the name again, and
//! from there to `.done` once it has been answered.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, ErrorKind, Read},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::Context;

use crate::{
    Event,
    document::{Document, FILE_BYTES_MAX, Fault},
    request::Message,
    state::{digest, hex},
};

const TAKEN: &str = ".taken";
const DONE: &str = ".done";
/// A file that ends early is rejected once nobody has written to it for so long.
const UNFINISHED_TIMEOUT: Duration = Duration::from_secs(60);
/// So many messages go into one request at most.
const FILES_MAX: usize = 2_000;
/// What programs call a file until they have written it.
const TEMPORARY_ENDINGS: [&str; 3] = ["tmp", "part", "filepart"];

pub struct Taken {
    pub path: PathBuf,
    pub message: Message,
    done: PathBuf,
}

impl Taken {
    pub fn put_away(&self) -> anyhow::Result<()> {
        // If a resend is a hard link to the first file, a rename onto that does nothing.
        _ = fs::remove_file(&self.done);
        fs::rename(&self.path, &self.done).with_context(|| format!("cannot move {}", self.path.display()))
    }
}

pub struct Inbox {
    folder: PathBuf,
    /// The files that were left where they are, and reported.
    left: HashSet<PathBuf>,
}

impl Inbox {
    /// The caller holds the folder's lock.
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.to_owned(), left: HashSet::new() }
    }

    /// The messages that were taken and not put away, or else the next ones. The oldest is first.
    pub fn take(&mut self, report: &dyn Fn(Event)) -> anyhow::Result<Vec<Taken>> {
        [TAKEN, DONE].into_iter().try_for_each(|it| fs::create_dir_all(self.folder.join(it)))?;
        let earlier = self.taken()?;
        if !earlier.is_empty() {
            return Ok(earlier);
        }
        self.claim(report)?;
        self.taken()
    }

    /// One of them may be unfinished, if its writer began it again just before it was moved.
    fn taken(&self) -> anyhow::Result<Vec<Taken>> {
        let mut taken = Vec::new();
        for (_, path) in files(&self.folder.join(TAKEN))? {
            let read = read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            let Some((bytes, document)) = read else { continue };
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let file = digest(&(&name, &bytes));
            let message = match document {
                Ok(document) => Message::read(document).in_file(&name),
                Err(why) => Message::unreadable(format!("the file {why}: {name}"), file),
            };
            taken.push(Taken { path, message, done: self.folder.join(DONE).join(hex(file) + ".xml") });
        }
        Ok(taken)
    }

    fn claim(&mut self, report: &dyn Fn(Event)) -> anyhow::Result<()> {
        let (reported, mut count) = (std::mem::take(&mut self.left), 0);
        for (_, path) in files(&self.folder)? {
            let taken = self.folder.join(TAKEN).join(path.file_name().unwrap_or_default());
            let claimed = read(&path).and_then(|read| match read {
                Some(_) if !taken.try_exists()? => fs::rename(&path, taken),
                _ => Err(io::Error::other("it is not whole yet")),
            });
            match claimed {
                Ok(()) => count += 1,
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => {
                    if !reported.contains(&path) {
                        report(Event::Left { file: &path, why: &error });
                    }
                    self.left.insert(path);
                }
            }
            if count == FILES_MAX {
                break;
            }
        }
        Ok(())
    }
}

type Contents = (Vec<u8>, Result<Document, String>);

/// A file's bytes, of which it reads one more than is allowed, and its message. It is `None` while more may be written.
fn read(path: &Path) -> io::Result<Option<Contents>> {
    if !path.symlink_metadata()?.is_file() {
        return Err(io::Error::other("it is not a plain file"));
    }
    let (file, mut bytes) = (File::open(path)?, Vec::with_capacity(4 << 10));
    (&file).take(FILE_BYTES_MAX as u64 + 1).read_to_end(&mut bytes)?;
    let document = match Document::parse(&bytes) {
        Ok(document) => Ok(document),
        Err(Fault::Invalid(why)) => Err(why),
        Err(Fault::Unfinished) => match file.metadata()?.modified()?.elapsed() {
            Ok(idle) if idle > UNFINISHED_TIMEOUT => Err("ends early".to_owned()),
            _ => return Ok(None),
        },
    };
    Ok(Some((bytes, document)))
}

/// What a folder holds, by when it was last written and then by name.
fn files(folder: &Path) -> anyhow::Result<Vec<(SystemTime, PathBuf)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder).with_context(|| format!("cannot list {}", folder.display()))? {
        let (metadata, name) = entry.map(|it| (it.metadata(), it.file_name()))?;
        let ending = Path::new(&name).extension().unwrap_or_default();
        let is_temporary = name.as_encoded_bytes().starts_with(b".")
            || TEMPORARY_ENDINGS.iter().any(|it| ending.eq_ignore_ascii_case(it));
        if let (Ok(metadata), false) = (metadata, is_temporary) {
            files.push((metadata.modified()?, folder.join(name)));
        }
    }
    files.sort();
    Ok(files)
}
