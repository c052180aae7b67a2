//! Earlier runs whose lines a new stream would apply again.
//!
//! A file that is mended after its run has stopped has other contents, and so another stream. Each run therefore tells
//! the venue when it begins and ends, and a file that is like an unfinished one is refused until the user says which it is.

use std::os::unix::ffi::OsStrExt;

use anyhow::{Context, bail, ensure};
use keelhaul_clearing::BrokerId;
use keelhaul_client::{
    Client, Failure,
    rpc::{EarlierRun, FileRun, file_run_change::Change},
};
use keelhaul_protocol::file_runs::{digest, digest_of_first, stream_name, stream_of};

use super::{Args, input::Survey};

/// One run of `submit`, among the others.
pub struct Run<'a> {
    client: &'a Client,
    survey: &'a Survey,
    file: FileRun,
    /// How many transactions its stream has applied.
    pub applied: u64,
    has_new_lines: bool,
    /// The broker whose stream it is, if that is unused and has a name of the user's.
    claimant: Option<u32>,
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
        if let Some(name) = &args.abandon {
            client.record_run(Change::Abandon(name.clone())).await?;
        }
        let own_name = stream_name(survey.owner, &survey.contents);
        let mut file = describe(args, survey, args.stream.as_ref().unwrap_or(&own_name));
        let whose = |name: &str| u32::from(stream_of(broker, name.to_owned()).broker.0);
        let takes_all_lines = |holder: u32| holder == 0 || holder == u32::from(survey.owner.0);
        // A run that ends between the two questions is seen by the second.
        let earlier = earlier_runs(client, &file, survey).await.context("cannot ask about earlier runs")?;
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
            .min_by_key(|run| (!run.same_file, run.broker != whose(&run.stream)));
        if let Some(EarlierRun { broker: holder, stream, same_file, .. }) = nearest.filter(|_| applied == 0) {
            ensure!(*holder == whose(stream), other_key(*holder));
            ensure!(takes_all_lines(*holder), only_for(*holder, stream));
            ensure!(
                same_file,
                "a run that did not finish has sent lines of a file that had this path or began as this one does. To go \
                 on where it stopped, give --stream {stream}. If this is another file, give it a new name with \
                 --stream, or give that run up with --abandon {stream}"
            );
            (file.stream, applied) = (stream.clone(), client.stream_next(stream).await? - 1);
        }
        let holder = whose(&file.stream);
        ensure!(survey.count == 0 || takes_all_lines(holder), only_for(holder, &file.stream));
        let mut versions = earlier.iter().filter(|run| run.stream == file.stream && run.broker == holder);
        let is_record_stale = versions.clone().any(|run| !run.finished)
            || (file.stream != own_name && !versions.any(|run| run.same_file));
        let claimant = (args.stream.is_some() && applied == 0).then_some(holder);
        Ok(Self {
            client,
            survey,
            file,
            applied,
            has_new_lines: applied < survey.count,
            claimant,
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
        self.client.record_run(Change::Begin(self.file.clone())).await.context(failure)?;
        // Of two keys that begin under one name at once, at least one now sees the other.
        if let Some(claimant) = self.claimant {
            let runs = earlier_runs(self.client, &self.file, self.survey).await.context(failure)?;
            if let Some(rival) =
                runs.iter().find(|run| run.stream == self.file.stream && run.broker != claimant)
            {
                bail!(other_key(rival.broker));
            }
        }
        Ok(())
    }

    /// Ends this run, and those of the file's earlier versions.
    pub async fn finish(&self) -> Result<(), Failure> {
        if !self.has_new_lines {
            if !self.is_record_stale {
                return Ok(());
            }
            self.client.record_run(Change::Begin(self.file.clone())).await?;
        }
        self.client.record_run(Change::Finish(self.file.clone())).await
    }
}

/// A broker's stream has only its own lines, so its runs hold up no file that has none of those.
async fn earlier_runs(client: &Client, file: &FileRun, survey: &Survey) -> Result<Vec<EarlierRun>, Failure> {
    let mut runs = client.earlier_runs(file.clone()).await?;
    runs.retain(|run| run.broker == 0 || survey.brokers.contains(&run.broker));
    Ok(runs)
}

fn describe(args: &Args, survey: &Survey, stream: &str) -> FileRun {
    let path = args.file.canonicalize().ok().filter(|path| path.is_file());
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
