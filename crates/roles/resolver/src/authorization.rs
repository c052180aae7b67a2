//! Checks committed entries against their API keys, before the pipeline gives out sequence numbers.

use keelhaul_engine::Engine;
use keelhaul_protocol::{
    Time,
    keys::Keyring,
    log::{Command, LogIndex, Request},
    timing::LogLimiter,
};
use keelhaul_sequencing::{Authorizer, Submitter};

use crate::pipeline::Pipeline;

pub(crate) struct Authorization {
    authorizer: Authorizer,
    pub requests_unauthorized: u64,
    log: LogLimiter,
}

impl Authorization {
    pub fn new(initial_keys: Keyring) -> Self {
        Self {
            authorizer: Authorizer::new(initial_keys),
            requests_unauthorized: 0,
            log: LogLimiter::default(),
        }
    }

    /// Hands the pipeline those of the entries that come next, with every request that its key did not allow replaced.
    pub fn push(
        &mut self,
        mut entries: Vec<(LogIndex, Command)>,
        pipeline: &mut Pipeline,
        engine: &mut Engine,
        now: Time,
    ) {
        entries.retain(|(index, _)| *index > pipeline.taken());
        let submitters = examine(&entries, engine);
        let mut submitters = &submitters[..];
        for (index, mut command) in entries {
            if index != pipeline.taken().next() {
                return;
            }
            if let Command::Bundle(bundle) = &mut command {
                let own = submitters.split_off(..bundle.requests.len()).expect("every request was examined");
                let replaced = self.authorizer.authorize(bundle, own, &pipeline.registry);
                self.requests_unauthorized += replaced as u64;
                if replaced > 0
                    && let Some(suppressed) = self.log.admit(now)
                {
                    tracing::warn!(
                        gateway = %bundle.channel.gateway,
                        replaced,
                        suppressed,
                        "left out requests that their keys did not allow: a key has just ended, or the gateway lies"
                    );
                }
            }
            if let Command::Recovered(bundle) = command {
                command = Command::Bundle(bundle);
            }
            pipeline.push(index, command);
        }
    }
}

/// Decodes every request, on all cores if there are so many transactions that it is worth waking them.
fn examine(entries: &[(LogIndex, Command)], engine: &mut Engine) -> Vec<Submitter> {
    let requests = entries.iter().flat_map(|(_, command)| match command {
        Command::Bundle(bundle) => &bundle.requests[..],
        _ => &[],
    });
    let mut found: Vec<_> = requests.map(|request| (request, Submitter::Nobody)).collect();
    let length = |request: &Request| match request {
        Request::Submit { transactions, .. } => transactions.len(),
        _ => 0,
    };
    let examine_one = |(request, submitter): &mut (&Request, Submitter)| *submitter = Submitter::of(request);
    match engine.workers_for(found.iter().map(|(request, _)| length(request)).sum()) {
        Some(workers) => workers.for_each(found.iter_mut(), examine_one),
        None => found.iter_mut().for_each(examine_one),
    }
    found.into_iter().map(|(_, submitter)| submitter).collect()
}
