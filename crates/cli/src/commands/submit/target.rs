//! The stream that a file's name means: whose it is, how far it has come, and closing it.

use std::{
    fmt,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_client::{Client, Code, Failure, rpc::StatusReply};
use keelhaul_protocol::{log::StreamId, streams::owner_in_name};

const BACKUP_POLL_PERIOD: Duration = Duration::from_millis(100);

pub struct Target {
    /// It uses the owner's streams.
    pub client: Client,
    pub stream: StreamId,
    /// The stream's broker, unless the venue's key has named none.
    pub owner: Option<BrokerId>,
}

/// How far a stream has come.
#[derive(Clone, Copy)]
pub struct Reach {
    /// How many lines it has applied, without the transaction that closed it.
    pub applied: u64,
    pub is_closed: bool,
}

impl Target {
    pub async fn choose(
        client: &Client,
        status: &StatusReply,
        given_owner: Option<u16>,
        name: &str,
    ) -> anyhow::Result<Self> {
        let (key, given) = (BrokerId(status.broker.try_into()?), given_owner.map(BrokerId));
        let fixed = if key == BrokerId::VENUE { owner_in_name(name) } else { Some(key) };
        if let Some((fixed, given)) = fixed.zip(given).filter(|(fixed, given)| fixed != given) {
            bail!("with this key, {name} can only be broker {fixed}'s stream, so --for cannot name {given}");
        }
        let target = Self::of(client, fixed.or(given), name);
        ensure!(!target.stream.is_clerks(), "{name} is the clerks' stream: choose another name");
        if fixed.is_none() && target.stream.broker != BrokerId::VENUE {
            ensure!(
                Self::of(client, None, name).reach().await?.applied == 0,
                "the venue has a stream called {name} too, which may hold this file's lines: give --for 0 to go on with that \
                 one, or another name if this is another file"
            );
        }
        Ok(target)
    }

    fn of(client: &Client, owner: Option<BrokerId>, name: &str) -> Self {
        let stream = StreamId { broker: owner.unwrap_or(BrokerId::VENUE), name: name.to_owned() };
        Self { client: client.with_streams_of(stream.broker), stream, owner }
    }

    pub async fn reach(&self) -> Result<Reach, Failure> {
        let status = self.client.stream_status(&self.stream.name).await?;
        let is_closed = status.closed == Some(true);
        Ok(Reach { applied: status.next - 1 - u64::from(is_closed), is_closed })
    }

    /// Gives the stream's next number to the transaction that closes it. Each request that a run gets in first costs a try.
    pub async fn close(&self, timeout: Duration) -> anyhow::Result<()> {
        // To close the venue's unused stream in place of a broker's would say that a file's lines are all still to be sent.
        ensure!(
            self.owner.is_some(),
            "say whose stream to close: --for BROKER, or --for 0 if it is the venue's own"
        );
        let (deadline, mut reach) = (Instant::now() + timeout, self.reach().await?);
        while !reach.is_closed {
            ensure!(
                Instant::now() < deadline,
                "{self} is not closed, as a run keeps sending on it: stop that run first"
            );
            let closing = [&self.stream.closing()].into_iter().collect();
            match self.client.serial_stream(&self.stream.name, reach.applied + 1).submit(closing).await {
                Err(failure) if !matches!(failure.code, Code::StreamConflict | Code::AlreadyApplied) => {
                    return Err(failure).with_context(|| format!("{self} may not be closed: run this again"));
                }
                _ => reach = self.reach().await?,
            }
        }
        let applied = reach.applied;
        self.await_backup(deadline).await.with_context(|| {
            format!(
                "{self} is closed after {applied} lines, but a disaster could still undo that: run this again"
            )
        })?;
        say!("Closed, with {applied} lines applied.");
        if applied == 0 {
            remark!(
                "warning: {self} was never used: if lines were sent under another name or owner, close that one"
            );
        }
        Ok(())
    }

    /// Waits until the store has all that is sequenced by now.
    async fn await_backup(&self, deadline: Instant) -> anyhow::Result<()> {
        let mut status = self.client.status().await?;
        let last = Seq(status.sequenced);
        while backup_end(&status) < last {
            ensure!(Instant::now() < deadline, "the store's backup has yet to reach transaction {last}");
            tokio::time::sleep(BACKUP_POLL_PERIOD).await;
            status = self.client.status().await?;
        }
        Ok(())
    }
}

/// All archives write to one backup, so the word of any will do. `backed_up` waits for each, even one that is ill.
fn backup_end(status: &StatusReply) -> Seq {
    let seen = status.nodes.iter().filter_map(|node| node.metrics.get("backup_seq"));
    Seq(seen.fold(status.backed_up, |end, &seq| end.max(seq as u64)))
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.stream.broker {
            BrokerId::VENUE => write!(formatter, "the venue's stream {}", self.stream.name),
            broker => write!(formatter, "broker {broker}'s stream {}", self.stream.name),
        }
    }
}

#[test]
fn an_archive_that_cannot_follow_the_backup_does_not_hold_a_closing_up() {
    let archive = |seq| keelhaul_client::rpc::NodeStatus {
        metrics: [("backup_seq".into(), seq)].into(),
        ..Default::default()
    };
    let nodes = vec![archive(3.0), archive(9.0), Default::default()];
    assert_eq!(backup_end(&StatusReply { backed_up: 3, nodes, ..Default::default() }), Seq(9));
}
