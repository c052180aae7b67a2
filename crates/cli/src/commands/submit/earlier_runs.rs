//! Earlier runs whose lines a new stream would apply again.
//!
//! The venue knows a stream by its name and its broker. So it sees nothing amiss if a file is mended after a run has
//! stopped, or is sent once with a broker's key and once with the venue's. For the first, each run keeps a *note* on
//! this machine until it has finished. For the second, the other key's streams are looked at too.

use std::{
    env, fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail};
use keelhaul_clearing::{BrokerId, Packed, Transaction, json};
use keelhaul_client::{Client, Code};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::{Args, input::Survey};

#[derive(Serialize, Deserialize)]
struct Note {
    stream: String,
    /// The name that the file's contents would give.
    contents: String,
    first_hash: String,
    /// A pipe has none.
    path: Option<String>,
    /// A file that was finished under another file's name keeps its note, which is the only way to that name.
    is_finished: bool,
}

/// One run of `submit`, among the others.
pub struct Run {
    note: Note,
    note_name: String,
    folders: Vec<PathBuf>,
}

impl Run {
    /// Chooses the stream, and fails if that might apply some lines a second time.
    pub async fn begin(
        args: &Args,
        file: &Survey,
        client: &Client,
        broker: BrokerId,
    ) -> anyhow::Result<Self> {
        let path = args.file.canonicalize().ok().filter(|path| path.is_file());
        let mut note = Note {
            stream: args.stream.clone().unwrap_or_else(|| file.name.clone()),
            contents: file.name.clone(),
            first_hash: blake3::hash(file.first.iter().collect::<Packed<Transaction>>().bytes()).to_string(),
            path: path.map(|path| path.display().to_string()),
            is_finished: false,
        };
        let folders = folders(args.cluster.path());
        if !is_used(client, &note.stream).await? {
            let other = other_key(args, file, client, broker, &note.stream).await?;
            let mut related = if args.stream.is_none() { related_notes(&note, &folders) } else { Vec::new() };
            related.sort_by_key(|(_, earlier)| earlier.contents != note.contents);
            for (place, Note { stream, contents, .. }) in related {
                if let Some((other, client)) = &other
                    && is_used(client, &stream).await?
                {
                    bail!(
                        "a run with broker {other}'s key has applied lines of this file, or of one like it: to go on \
                         with it, use that key, and give --stream {stream}"
                    );
                }
                if !is_used(client, &stream).await? {
                    continue;
                }
                if contents == note.contents {
                    note.stream = stream;
                    break;
                }
                bail!(
                    "a run that did not finish has applied lines of a file that had this path or began as this one \
                     does. To go on where it stopped, give --stream {stream}. If this is another file, give it a new \
                     name with --stream, or delete {}",
                    place.display()
                );
            }
        }
        let note_name = format!("{broker}-{}.json", &blake3::hash(note.stream.as_bytes()).to_hex()[..32]);
        Ok(Self { note, note_name, folders })
    }

    pub fn stream(&self) -> &str {
        &self.note.stream
    }

    /// Leaves a note that this file is being applied.
    pub fn leave_note(&self) {
        let write = |folder: &PathBuf| {
            fs::create_dir_all(folder)?;
            let draft = NamedTempFile::new_in(folder)?;
            serde_json::to_writer(&draft, &self.note)?;
            draft.as_file().sync_data()?;
            anyhow::Ok(draft.persist(folder.join(&self.note_name))?)
        };
        if !self.folders.iter().any(|folder| write(folder).is_ok()) {
            remark!(
                "warning: cannot write to {}, so if this run stops and the file is changed, give --stream {}",
                self.folders[0].display(),
                self.stream()
            );
        }
    }

    pub fn finish(mut self) {
        self.folders.iter().for_each(|folder| _ = fs::remove_file(folder.join(&self.note_name)));
        if self.note.stream.starts_with("file-") && self.note.stream != self.note.contents {
            self.note.is_finished = true;
            self.leave_note();
        }
    }
}

/// Where notes are: beside the cluster's file, or with the user's own if that folder cannot be written.
fn folders(cluster: &Path) -> Vec<PathBuf> {
    let own = env::home_dir().map(|home| home.join(".local/state/keelhaul/submitted"));
    [cluster.with_file_name("submitted")].into_iter().chain(own).collect()
}

fn related_notes(own: &Note, folders: &[PathBuf]) -> Vec<(PathBuf, Note)> {
    let read = |place: PathBuf| {
        let note: Note = serde_json::from_slice(&fs::read(&place).ok()?).ok()?;
        let is_alike = note.first_hash == own.first_hash || (own.path.is_some() && note.path == own.path);
        (note.contents == own.contents || (is_alike && !note.is_finished)).then_some((place, note))
    };
    folders.iter().flat_map(fs::read_dir).flatten().flatten().filter_map(|file| read(file.path())).collect()
}

/// The other key that could have submitted this file, if it is at hand. Fails if that key has begun to.
async fn other_key(
    args: &Args,
    file: &Survey,
    client: &Client,
    broker: BrokerId,
    stream: &str,
) -> anyhow::Result<Option<(BrokerId, Client)>> {
    let Some(owner) = file.owner else { return Ok(None) };
    let other = if broker == owner { BrokerId::VENUE } else { owner };
    if let Some(key) = args.cluster.manifest()?.keys.get(&other.0) {
        let client = client.with_key(key);
        match client.stream_next(stream).await {
            Ok(1) => return Ok(Some((other, client))),
            Ok(_) => {
                // Two brokers may well choose one name for different files.
                let applied = client.stream_entry(stream, 1).await?.tx;
                if json::parse(applied.as_bytes(), None).ok() == file.first {
                    bail!(
                        "this file was submitted with broker {other}'s key: use that again, as with --as {other}"
                    );
                }
                return Ok(Some((other, client)));
            }
            Err(failure) if failure.code == Code::Unauthenticated => {}
            Err(failure) => {
                return Err(failure).context("cannot tell whether another key has submitted this file");
            }
        }
    }
    if !args.cluster.is_key_chosen() {
        bail!(
            "these lines are all broker {owner}'s, and without its key nobody can tell whether it has submitted them: \
             give its --key, or --as 0 to submit them as the venue"
        );
    }
    Ok(None)
}

async fn is_used(client: &Client, stream: &str) -> anyhow::Result<bool> {
    Ok(client.stream_next(stream).await? > 1)
}
