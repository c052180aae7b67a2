//! Earlier runs whose lines a new stream would apply again.
//!
//! A file that is mended after its run has stopped has other contents, and so another stream. Each run therefore tells
//! the venue when it begins and ends, and a file that is like an unfinished one is refused until the user says which it is.

use std::{ops::RangeInclusive, os::unix::ffi::OsStrExt, path::Path};

use anyhow::{Context, bail, ensure};
use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_client::{
    Client, Failure,
    rpc::{EarlierRun, FileRun, file_run_change::Change},
};
use keelhaul_protocol::file_runs::{
    digest, digest_of_first, name_of_forgotten, parse_lost, parse_name, stream_name, stream_of,
};

use super::{Args, input::Survey, notes::Notes};

/// One run of `submit`, among the others.
pub struct Run<'a> {
    client: &'a Client,
    survey: &'a Survey,
    file: FileRun,
    /// The broker whose stream it is.
    holder: u32,
    notes: Notes,
    /// How many transactions its stream has applied.
    pub applied: u64,
    /// If it must be compared with them, the stretch with the lines of runs that the venue knows nothing else of.
    pub lost: Option<RangeInclusive<Seq>>,
    /// The broker whose key may have used its name in that stretch.
    pub namesake: Option<u32>,
    has_new_lines: bool,
    /// Whether its stream is unused and has a name of the user's.
    claims_name: bool,
    /// Whether the venue lacks or has to change its record of this file, even if no line is new.
    is_record_stale: bool,
}

impl<'a> Run<'a> {
    /// Chooses the stream, and fails if that might apply some lines a second time.
    pub async fn choose(
        args: &Args,
        survey: &'a Survey,
        client: &'a Client,
        broker: BrokerId,
    ) -> anyhow::Result<Self> {
        let path = args.file.canonicalize().ok().filter(|path| path.is_file());
        let notes = Notes::of(path.as_deref(), args.cluster.path());
        if let Some(name) = &args.abandon {
            client.record_run(Change::Abandon(name.clone())).await?;
            notes.remove(name);
        }
        let own_name = stream_name(survey.owner, &survey.contents);
        let mut file = describe(path.as_deref(), survey, args.stream.as_ref().unwrap_or(&own_name));
        let whose = |name: &str| u32::from(stream_of(broker, name.to_owned()).broker.0);
        let takes_all_lines = |holder: u32| holder == 0 || holder == u32::from(survey.owner.0);
        // A run that ends between the two questions is seen by the second.
        let mut earlier =
            earlier_runs(client, &file, survey).await.context("cannot ask about earlier runs")?;
        // Only the last of them can stand for the runs that a recovery has lost.
        let all_lost =
            earlier.pop_if(|run| run.broker == u32::from(broker.0) && parse_lost(&run.stream).is_some());
        let namesake = earlier.iter().find(|run| is_lost_namesake(run));
        let namesake = namesake.map(|run| run.broker).filter(|_| args.stream.is_some());
        let mut applied = client.stream_next(&file.stream).await? - 1;
        // A run counts even if its stream is unused, since what it has sent may land yet.
        let counts = |run: &&EarlierRun| match &args.stream {
            // A name is the user's word that this is another file, unless another key has used it for a like one.
            Some(name) => run.stream == *name && run.broker != whose(name),
            None => !run.finished || run.same_file,
        };
        let nearest = earlier
            .iter()
            .filter(counts)
            .min_by_key(|run| (!run.same_file, run.broker != whose(&run.stream), is_forgotten(run)));
        if let Some(run @ EarlierRun { broker: holder, stream, same_file, .. }) =
            nearest.filter(|_| applied == 0)
        {
            ensure!(*holder == whose(stream), other_key(*holder));
            ensure!(!is_forgotten(run), forgotten(run));
            ensure!(takes_all_lines(*holder), only_for(*holder, stream));
            ensure!(
                same_file,
                "a run that did not finish has sent lines of a file that had this path or began as this one does. To go \
                 on where it stopped, give --stream {stream}. If this is another file, give it a new name with \
                 --stream, or give that run up with --abandon {stream}"
            );
            (file.stream, applied) = (stream.clone(), client.stream_next(stream).await? - 1);
        } else if applied == 0 && args.stream.is_none() {
            let is_other = |name: &String| *name != own_name && args.abandon.as_ref() != Some(name);
            for (holder, stream) in
                notes.read().into_iter().filter(|(it, name)| survey.concerns(*it) && is_other(name))
            {
                // Only its own key can ask whether it has ended.
                ensure!(holder == whose(&stream), lost(&stream));
                let run = FileRun { stream, ..file.clone() };
                if ensure_ended(client, &run, holder).await? {
                    notes.remove(&run.stream);
                }
            }
        }
        let holder = whose(&file.stream);
        ensure!(survey.count == 0 || takes_all_lines(holder), only_for(holder, &file.stream));
        let mut versions = earlier.iter().filter(|run| run.stream == file.stream && run.broker == holder);
        let is_record_stale = versions.clone().any(|run| !run.finished)
            || (file.stream != own_name && !versions.any(|run| run.same_file));
        let may_repeat_lost = match args.stream {
            // That its own stream is used says nothing of the lines that are added to it.
            Some(_) => namesake.is_some() && (applied < survey.count || survey.is_beginning),
            None => applied == 0,
        };
        Ok(Self {
            client,
            survey,
            file,
            holder,
            notes,
            applied,
            lost: all_lost.filter(|_| may_repeat_lost).and_then(|run| parse_lost(&run.stream)),
            namesake,
            has_new_lines: applied < survey.count,
            claims_name: args.stream.is_some() && applied == 0,
            is_record_stale,
        })
    }

    pub fn stream(&self) -> &str {
        &self.file.stream
    }

    /// A run that only asks for results again must work while the venue takes nothing new.
    pub async fn begin(&self) -> anyhow::Result<()> {
        if !self.has_new_lines {
            return Ok(());
        }
        let failure = "cannot begin, and has sent none of the new lines";
        self.notes.add(self.holder, self.stream());
        self.client.record_run(Change::Begin(self.file.clone())).await.context(failure)?;
        // Of two keys that begin under one name at once, at least one now sees the other.
        if self.claims_name {
            let runs = earlier_runs(self.client, &self.file, self.survey).await.context(failure)?;
            if let Some(rival) =
                runs.iter().find(|run| run.stream == self.file.stream && run.broker != self.holder)
            {
                bail!(other_key(rival.broker));
            }
        }
        Ok(())
    }

    /// Ends this run, and those of the file's earlier versions.
    pub async fn finish(&self) -> Result<(), Failure> {
        if !self.has_new_lines && self.is_record_stale {
            self.client.record_run(Change::Begin(self.file.clone())).await?;
        }
        if self.has_new_lines || self.is_record_stale {
            self.client.record_run(Change::Finish(self.file.clone())).await?;
        }
        self.notes.remove(self.stream());
        Ok(())
    }
}

async fn earlier_runs(client: &Client, file: &FileRun, survey: &Survey) -> Result<Vec<EarlierRun>, Failure> {
    let mut runs = client.earlier_runs(file.clone()).await?;
    runs.retain(|run| survey.concerns(run.broker) || (survey.is_beginning && is_lost_namesake(run)));
    Ok(runs)
}

/// Fails unless the venue shows that a run which left a note has ended or has had nothing applied, and says if it has ended.
async fn ensure_ended(client: &Client, run: &FileRun, holder: u32) -> anyhow::Result<bool> {
    let mut versions = client.earlier_runs(run.clone()).await.context("cannot ask about earlier runs")?;
    versions.retain(|it| it.stream == run.stream && it.broker == holder);
    ensure!(versions.iter().all(|it| it.finished), lost(&run.stream));
    let is_used = client.stream_next(&run.stream).await? > 1;
    // A recovery presumes no run on a stream that the user has named, but one that ends there leaves a record.
    ensure!(!is_used || !versions.is_empty() || parse_name(&run.stream).is_some(), lost(&run.stream));
    Ok(is_used)
}

fn is_lost_namesake(run: &EarlierRun) -> bool {
    run.finished && parse_lost(&run.stream).is_some()
}

fn is_forgotten(run: &EarlierRun) -> bool {
    run.stream == name_of_forgotten(BrokerId(run.broker as u16))
}

fn describe(path: Option<&Path>, survey: &Survey, stream: &str) -> FileRun {
    FileRun {
        stream: stream.to_owned(),
        contents: survey.contents.to_vec().into(),
        first: digest_of_first(survey.first.as_ref()).to_vec().into(),
        first_by: survey.first.as_ref().map_or(0, |first| first.by.0.into()),
        path: path
            .map(|path| digest(blake3::hash(path.as_os_str().as_bytes())).to_vec().into())
            .unwrap_or_default(),
    }
}

fn forgotten(run: &EarlierRun) -> String {
    let ways = "the venue no longer has that run's name. To go on with it, give --stream with the name that it printed. If \
                this is another file, give it a new name with --stream";
    match run.same_file {
        true => {
            format!(
                "this file may have been applied as the mended version of another, long ago or before a recovery, and \
                 {ways}"
            )
        }
        false => format!(
            "a run that did not finish, long ago, may have sent lines of a file like this one, and {ways}, or give all such \
             runs up with --abandon {}",
            run.stream
        ),
    }
}

fn lost(stream: &str) -> String {
    format!(
        "a run of a file that had this path has stopped, and the venue cannot show that it has ended since. To go on where it \
         stopped, with its key, give --stream {stream}. If that is unavailable, look for its lines in the log. If this is \
         another file, give it a new name with --stream, or give that run up with --abandon {stream}"
    )
}

fn other_key(broker: u32) -> String {
    format!(
        "this file, or one like it, was submitted with broker {broker}'s key: to go on with it, use that key. If this is \
         another file, give it a new name with --stream"
    )
}

fn only_for(broker: u32, stream: &str) -> String {
    format!(
        "a file like this one was begun on {stream}, which takes only lines that broker {broker}'s key may submit: go on \
         there without the others, and put those in another file. If this is another file, give it a new name with --stream"
    )
}
