//! Earlier runs whose lines a new stream would apply again.
//!
//! A file that is mended after its run has stopped has other contents, and so another stream. Each run therefore tells
//! the venue when it begins and ends, and a file that is like an unfinished one is refused until the user says which it is.

use std::ops::RangeInclusive;

use anyhow::{Context, bail, ensure};
use keelhaul_clearing::{BrokerId, Transaction};
use keelhaul_client::{
    Client, Code, Failure,
    rpc::{EarlierRun, FileRun, StatusReply, file_run_change::Change},
};
use keelhaul_protocol::file_runs::{
    Digest, digest, digest_of_line, name_of_forgotten, parse_lost, stream_name, stream_of,
};

use super::{
    Args, applied_files, doubtful_runs,
    input::{Snapshot, Survey},
    repeated_lines::Comparison,
    stopped_versions,
};

const ENDED_BY_ANOTHER: &str =
    "another run has ended this one meanwhile, and the rest of its lines may have been sent in another file";

/// One run of `submit`, among the others.
pub struct Run<'a> {
    pub client: &'a Client,
    pub survey: &'a Survey,
    /// A pipe that is sent as it comes has none.
    pub snapshot: Option<&'a Snapshot<'a>>,
    pub file: FileRun,
    /// The broker whose key sends it.
    pub broker: BrokerId,
    /// How many transactions its stream has applied.
    pub applied: u64,
    /// How far other runs may have come, before this one or beside it.
    pub shared_through: u64,
    /// How many lines it has, and the last of them.
    pub end: Option<(u64, Transaction)>,
    /// Whether its stream is named after these contents, and no other version of the file has used it.
    pub is_only_version: bool,
    /// Whether a run on its stream is unfinished.
    is_unfinished: bool,
    has_begun: bool,
    /// Whether its stream is unused and has a name of the user's.
    claims_name: bool,
    /// There is one if its stream is unused, and the user has not said that the file is new.
    pub comparison: Option<Comparison>,
    /// The streams whose finished runs do not count against it, as the user has just given those up, or they were its own.
    pub given_up: Vec<String>,
    /// Whether the venue lacks or has to change its record of this file, even if no line is new.
    is_record_stale: bool,
    /// Whether no other run has sent anything on its stream.
    is_first: bool,
}

impl<'a> Run<'a> {
    /// Chooses the stream, and fails if that might apply some lines a second time.
    pub async fn choose(
        args: &Args,
        survey: &'a Survey,
        snapshot: Option<&'a Snapshot<'a>>,
        client: &'a Client,
        status: &StatusReply,
    ) -> anyhow::Result<Self> {
        let (broker, mut given_up) = (BrokerId(status.broker.try_into()?), Vec::new());
        if let Some(name) = &args.abandon {
            if applied_files::can_be_found(status) {
                given_up = doubtful_runs::names_once_given_up(client, survey, name).await?;
            }
            client.record_run(Change::Abandon(name.clone())).await?;
        }
        let own_name = stream_name(survey.owner, &survey.contents);
        let mut file = describe(survey, args.stream.as_ref().unwrap_or(&own_name));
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
            .min_by_key(|run| (!run.same_file, run.broker != whose(&run.stream), is_forgotten(run)));
        if let Some(run @ EarlierRun { broker: holder, stream, same_file, .. }) =
            nearest.filter(|_| applied == 0)
        {
            ensure!(*holder == whose(stream), other_key(*holder));
            ensure!(!is_forgotten(run), forgotten(run));
            ensure!(takes_all_lines(*holder), only_for(*holder, stream));
            ensure!(
                same_file,
                "a run that did not finish has sent lines of a file that began or ended as this one does. To go \
                 on where it stopped, give --stream {stream}. If this is another file, give it a new name with \
                 --stream, or give that run up with --abandon {stream}"
            );
            (file.stream, applied) = (stream.clone(), client.stream_next(stream).await? - 1);
        }
        let holder = whose(&file.stream);
        ensure!(survey.count == 0 || takes_all_lines(holder), only_for(holder, &file.stream));
        let mut versions = earlier.iter().filter(|run| run.stream == file.stream && run.broker == holder);
        let is_only_version = file.stream == own_name && versions.clone().all(|run| run.same_file);
        let is_unfinished = versions.clone().any(|run| !run.finished);
        let is_first = applied == 0 && !is_unfinished;
        // To record a version is to end those before it, whose later lines may still land unless this one takes their numbers.
        let is_record_stale = match is_unfinished {
            true => versions.any(|run| run.same_file && !run.finished),
            false => file.stream != own_name && !versions.any(|run| run.same_file),
        };
        Ok(Self {
            client,
            survey,
            file,
            broker,
            applied,
            shared_through: applied,
            end: survey.last.clone().map(|last| (survey.count, last)),
            is_only_version,
            has_begun: false,
            claims_name: args.stream.is_some() && applied == 0,
            comparison: None,
            given_up,
            is_record_stale,
            is_unfinished,
            is_first,
            snapshot,
        })
    }

    pub fn stream(&self) -> &str {
        &self.file.stream
    }

    /// The broker whose stream a name means to this run's key.
    pub fn whose(&self, name: &str) -> u32 {
        stream_of(self.broker, name.to_owned()).broker.0.into()
    }

    /// Whether lines that a stream has applied count against this file.
    pub fn must_differ_from(&self, stream: &str) -> bool {
        stream != self.stream() && self.given_up.iter().all(|it| it != stream)
    }

    pub async fn record_beginning(&self) -> Result<(), Failure> {
        self.client.record_run(Change::Begin(self.file.clone())).await
    }

    /// A pipe's length is not known, so it says how far each request goes before it sends that. This opens its run again, and
    /// must not hide that another version has ended it, even just as the record was on its way.
    pub async fn record_reach(&self, numbers: RangeInclusive<u64>, is_overtaken: bool) -> anyhow::Result<()> {
        let before = self.versions().await?;
        if !before.iter().any(is_own_and_open) {
            let next = self.client.stream_next(self.stream()).await?;
            if next > *numbers.end() {
                return Ok(());
            }
            // Another pipe shares this record, and can end it without adding lines. A run that was only forgotten goes on.
            let was_open = self.claims_name
                || (self.is_unfinished && self.is_record_stale)
                || *numbers.start() > self.applied + 1;
            let was_ended = was_open && before.iter().any(|it| it.same_file);
            ensure!(!was_ended && !is_overtaken && next <= *numbers.start(), ENDED_BY_ANOTHER);
        }
        let last = stopped_versions::digest_of_reach(*numbers.end()).to_vec().into();
        self.client.record_run(Change::Begin(FileRun { last, ..self.file.clone() })).await?;
        let finished =
            |versions: &[EarlierRun]| versions.iter().filter(|it| it.finished && !it.same_file).count();
        ensure!(finished(&self.versions().await?) <= finished(&before), ENDED_BY_ANOTHER);
        Ok(())
    }

    /// Another version may have ended this run while it stood still. Its remaining lines may then have gone in any file.
    pub async fn ensure_may_send(&self, through: u64) -> anyhow::Result<()> {
        ensure!(
            self.versions().await?.iter().any(is_own_and_open)
                || self.client.stream_next(self.stream()).await? > through,
            ENDED_BY_ANOTHER
        );
        Ok(())
    }

    /// The runs on this one's stream.
    async fn versions(&self) -> Result<Vec<EarlierRun>, Failure> {
        let mut runs = self.client.earlier_runs(self.file.clone()).await?;
        runs.retain(|it| it.stream == self.stream() && it.broker == self.whose(&it.stream));
        Ok(runs)
    }

    /// Makes this version of an unfinished file known at once, which holds up nothing that the earlier one does not.
    pub async fn begin_if_resumed(&mut self) -> anyhow::Result<()> {
        if self.is_unfinished && self.applied < self.survey.count { self.begin().await } else { Ok(()) }
    }

    /// It must come before the first new line. A run that only asks for results again writes nothing.
    pub async fn begin(&mut self) -> anyhow::Result<()> {
        // Such a pipe may have stood still, so it is left to `record_reach`, which asks what has happened meanwhile.
        let is_resumed_pipe = self.snapshot.is_none() && self.applied > 0;
        if std::mem::replace(&mut self.has_begun, true) || is_resumed_pipe {
            return Ok(());
        }
        let failure = "cannot begin, and has sent none of the new lines";
        self.record_beginning().await.context(failure)?;
        if let Some(mut comparison) = self.comparison.take() {
            if let Err(refusal) = doubtful_runs::take_turn(self, comparison.timeout).await {
                self.withdraw().await;
                return Err(refusal);
            }
            if let Err(refusal) = comparison.ensure_new(self).await {
                self.step_back().await;
                return Err(refusal);
            }
            // The marks of a file that has ever stepped back cannot show this, as it has left the same ones.
            if let Some(like) = comparison.with_common_end {
                self.withdraw().await;
                bail!(
                    "this file begins or ends like one that was applied as {like}. {}, such as {}",
                    applied_files::NEW_NAME,
                    self.stream()
                );
            }
        }
        if self.claims_name {
            let runs = earlier_runs(self.client, &self.file, self.survey).await.context(failure)?;
            if let Some(rival) = runs
                .iter()
                .find(|run| run.stream == self.file.stream && run.broker != self.whose(&run.stream))
            {
                bail!(other_key(rival.broker));
            }
        }
        Ok(())
    }

    /// Ends a run whose first request was refused for what it says. None of its lines can be on its way, so it need hold up
    /// no other file. If the venue does not hear this, it only asks for a name needlessly.
    pub async fn withdraw_after(&self, failure: &Failure) {
        if matches!(failure.code, Code::Malformed | Code::Forbidden | Code::TooLarge) {
            self.withdraw().await;
        }
    }

    /// Ends a run that has applied nothing, and says whether it did. Like any end, that marks the file's first and last lines.
    pub async fn withdraw(&self) -> bool {
        // A request may have been split, and only a later piece refused.
        self.is_first
            && self.client.stream_next(self.stream()).await == Ok(1)
            && self.client.record_run(Change::Finish(self.file.clone())).await.is_ok()
    }

    /// Withdraws a run that has found no file like its own, and leaves a further mark, by which a rerun knows that.
    pub async fn step_back(&self) {
        let marked = FileRun { first: self.mark_of_stepping_back().to_vec().into(), ..self.file.clone() };
        if self.withdraw().await {
            _ = self.client.record_run(Change::Begin(marked)).await;
            self.withdraw().await;
        }
    }

    pub fn mark_of_stepping_back(&self) -> Digest {
        digest(blake3::derive_key("keelhaul file that stepped back", &self.survey.contents).into())
    }

    /// A pipe's last line is known only once all are sent.
    pub fn ended_with(&mut self, count: u64, last: &Transaction) {
        self.end = Some((count, last.clone()));
        self.file.last = digest_of_line(Some(last)).to_vec().into();
    }

    /// Ends this run and those of the file's earlier versions, unless one of those may be longer.
    pub async fn finish(&self) -> anyhow::Result<()> {
        let lacks_record = if self.has_begun { self.snapshot.is_none() } else { self.is_record_stale };
        if lacks_record {
            self.record_beginning().await?;
        }
        if (self.has_begun || self.is_record_stale)
            && (!self.is_unfinished || stopped_versions::are_replaced(self).await?)
        {
            self.client.record_run(Change::Finish(self.file.clone())).await?;
        } else if self.is_unfinished {
            remark!(
                "warning: another version of this file did not finish, and may still have lines on their way. Files without \
                 a name are refused until it is run again, or given up with --abandon {}",
                self.stream()
            );
        }
        Ok(())
    }
}

async fn earlier_runs(client: &Client, file: &FileRun, survey: &Survey) -> Result<Vec<EarlierRun>, Failure> {
    let mut runs = client.earlier_runs(file.clone()).await?;
    runs.retain(|run| survey.concerns(run.broker));
    Ok(runs)
}

fn is_own_and_open(version: &EarlierRun) -> bool {
    version.same_file && !version.finished
}

/// Whether it stands for runs that had to make room, or whose records a recovery could not restore.
pub fn is_forgotten(run: &EarlierRun) -> bool {
    run.stream == name_of_forgotten(BrokerId(run.broker as u16)) || parse_lost(&run.stream).is_some()
}

fn describe(survey: &Survey, stream: &str) -> FileRun {
    FileRun {
        stream: stream.to_owned(),
        contents: survey.contents.to_vec().into(),
        first: digest_of_line(survey.first.as_ref()).to_vec().into(),
        first_by: survey.first.as_ref().map_or(0, |first| first.by.0.into()),
        last: survey.last.as_ref().map(|last| digest_of_line(Some(last)).to_vec().into()).unwrap_or_default(),
    }
}

pub fn forgotten(run: &EarlierRun) -> String {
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
            "a run that did not finish, long ago or before a recovery, may have sent lines of a file like this one, and \
             {ways}, or give all such runs up with --abandon {}",
            run.stream
        ),
    }
}

pub fn other_key(broker: u32) -> String {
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
