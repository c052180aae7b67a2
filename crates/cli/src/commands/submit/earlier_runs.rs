//! Earlier runs whose lines a new stream would apply again.
//!
//! The venue knows a stream by its name and its broker. So it sees nothing amiss if a file is mended after a run has
//! stopped, or is sent once with a broker's key and once with the venue's. For the first, each run keeps a *note* on
//! this machine until it has finished. For the second, the other key's streams are looked at too.

use std::{
    env, fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use keelhaul_clearing::{BrokerId, Packed, Transaction, json};
use keelhaul_client::{Client, Code};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::{Args, input::Survey};

#[derive(Serialize, Deserialize)]
struct Note {
    broker: BrokerId,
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
            broker,
            stream: args.stream.clone().unwrap_or_else(|| file.name.clone()),
            contents: file.name.clone(),
            first_hash: blake3::hash(file.first.iter().collect::<Packed<Transaction>>().bytes()).to_string(),
            path: path.map(|path| path.display().to_string()),
            is_finished: false,
        };
        let folders = folders(args.cluster.path());
        if client.stream_next(&note.stream).await? == 1 {
            ensure_other_key_has_not_begun(args, file, client, broker, &note.stream).await?;
            // A name is the user's word that this is another file, unless another key has used it for a like one.
            let counts = |earlier: &Note| {
                args.stream.is_none() || (earlier.stream == note.stream && earlier.broker != broker)
            };
            // A note counts even if its stream is unused, since what its run has sent may land yet.
            let related = notes(&folders).filter(|(_, earlier)| note.may_repeat(earlier) && counts(earlier));
            if let Some((place, earlier)) = related
                .min_by_key(|(_, earlier)| (earlier.contents != note.contents, earlier.broker != broker))
            {
                let (stream, other, place) = (earlier.stream, earlier.broker, place.display());
                ensure!(
                    other == broker,
                    "a run with broker {other}'s key has sent lines of this file, or of one like it: to go on with \
                     it, use that key, and give --stream {stream}. If this is another file, delete {place}"
                );
                ensure!(
                    earlier.contents == note.contents,
                    "a run that did not finish has sent lines of a file that had this path or began as this one \
                     does. To go on where it stopped, give --stream {stream}. If this is another file, give it a new \
                     name with --stream, or delete {place}"
                );
                note.stream = stream;
            }
        }
        Ok(Self { note, folders })
    }

    pub fn stream(&self) -> &str {
        &self.note.stream
    }

    /// Leaves a note that this file is being applied.
    pub fn leave_note(&self) {
        let Note { broker, stream, contents, .. } = &self.note;
        let name = format!(
            "{broker}-{}.json",
            &blake3::hash(format!("{contents}{stream}").as_bytes()).to_hex()[..32]
        );
        if !self.folders.iter().any(|folder| self.note.write(&folder.join(&name)).is_ok()) {
            remark!(
                "warning: cannot write to {}, so if this run stops and the file is changed, give --stream {stream}",
                self.folders[0].display()
            );
        }
    }

    /// Ends this run, and those of the file's earlier versions.
    pub fn finish(self) {
        let is_own = |note: &Note| note.broker == self.note.broker && note.stream == self.note.stream;
        for (place, note) in notes(&self.folders).filter(|(_, note)| is_own(note)).collect::<Vec<_>>() {
            if note.stream.starts_with("file-") && note.stream != note.contents {
                _ = Note { is_finished: true, ..note }.write(&place);
            } else {
                _ = fs::remove_file(place);
            }
        }
    }
}

impl Note {
    /// Whether this run's lines may include some that an earlier run has sent.
    fn may_repeat(&self, earlier: &Self) -> bool {
        let is_alike =
            earlier.first_hash == self.first_hash || (self.path.is_some() && earlier.path == self.path);
        let may_share_lines =
            earlier.broker == self.broker || [earlier.broker, self.broker].contains(&BrokerId::VENUE);
        may_share_lines && (earlier.contents == self.contents || (is_alike && !earlier.is_finished))
    }

    fn write(&self, place: &Path) -> anyhow::Result<()> {
        let folder = place.parent().expect("a note is in a folder");
        fs::create_dir_all(folder)?;
        let draft = NamedTempFile::new_in(folder)?;
        serde_json::to_writer(&draft, self)?;
        draft.as_file().sync_data()?;
        draft.persist(place)?;
        Ok(())
    }
}

/// Where notes are: beside the cluster's file, or with the user's own if that folder cannot be written.
fn folders(cluster: &Path) -> Vec<PathBuf> {
    let own = env::home_dir().map(|home| home.join(".local/state/keelhaul/submitted"));
    [cluster.with_file_name("submitted")].into_iter().chain(own).collect()
}

fn notes(folders: &[PathBuf]) -> impl Iterator<Item = (PathBuf, Note)> {
    let read = |place: PathBuf| {
        let note = serde_json::from_slice(&fs::read(&place).ok()?).ok()?;
        Some((place, note))
    };
    folders.iter().flat_map(fs::read_dir).flatten().flatten().filter_map(move |file| read(file.path()))
}

/// Looks at the stream of the other key that could have submitted this file, if that key is at hand.
async fn ensure_other_key_has_not_begun(
    args: &Args,
    file: &Survey,
    client: &Client,
    broker: BrokerId,
    stream: &str,
) -> anyhow::Result<()> {
    let Some(owner) = file.owner else { return Ok(()) };
    let other = if broker == owner { BrokerId::VENUE } else { owner };
    if let Some(key) = args.cluster.manifest()?.keys.get(&other.0) {
        let client = client.with_key(key);
        match client.stream_next(stream).await {
            Ok(1) => return Ok(()),
            Ok(_) => {
                // Two brokers may well choose one name for different files.
                let applied = client.stream_entry(stream, 1).await?.tx;
                ensure!(
                    json::parse(applied.as_bytes(), None).ok() != file.first,
                    "this file was submitted with broker {other}'s key: use that again, as with --as {other}"
                );
                return Ok(());
            }
            Err(failure) if failure.code == Code::Unauthenticated => {}
            Err(failure) => {
                return Err(failure).context("cannot tell whether another key has submitted this file");
            }
        }
    }
    ensure!(
        args.cluster.is_key_chosen(),
        "these lines are all broker {owner}'s, and without its key nobody can tell whether it has submitted them: \
         give its --key, or --as 0 to submit them as the venue"
    );
    Ok(())
}
