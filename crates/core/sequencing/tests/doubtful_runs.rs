//! What the registry says of a file once it has forgotten or lost the run that sent it.

use keelhaul_clearing::{BrokerId, Date, Operation, Seq, Transaction};
use keelhaul_protocol::{
    NodeId, Role,
    file_runs::{FileRun, RunChange, name_of_forgotten, stream_name},
    log::{Bundle, Channel, Command, Recall, Reference, Request, StreamId},
};
use keelhaul_sequencing::{FILE_RUNS_MAX, Registry, simulate_streams_kept};

const ONE: BrokerId = BrokerId(1);
const VENUE: BrokerId = BrokerId::VENUE;
const NEW: u128 = u128::MAX;

#[derive(Default)]
struct Venue(Registry);

/// A file that begins with a line of broker 1's.
fn file(owner: BrokerId, day: u128, is_named: bool) -> FileRun {
    let digest = day.to_be_bytes();
    let name = if is_named { format!("day-{day}") } else { stream_name(owner, &digest) };
    FileRun {
        stream: StreamId { broker: owner, name },
        contents: digest,
        first: digest,
        first_by: ONE,
        last: None,
    }
}

impl Venue {
    fn admit(&mut self, command: &Command) {
        self.0.admit(self.0.position().index.next(), Default::default(), command).unwrap();
    }

    fn send(&mut self, request: Request) {
        let gateway = NodeId { role: Role::Gateway, index: 0 };
        self.admit(&Command::Bundle(Bundle {
            channel: Channel { gateway, nonce: 0, opened: self.0.position().index },
            number: 0,
            requests: vec![request],
            time: Default::default(),
            skew: Default::default(),
            key_proofs: Vec::new(),
        }));
    }

    fn finish(&mut self, run: FileRun) {
        let line = Transaction { by: ONE, operation: Operation::SetDate { date: Date(1) } };
        let before = self.0.position().seq;
        self.send(Request::FileRun(RunChange::Begin(run.clone())));
        self.send(Request::Submit {
            reference: Some(Reference::Stream(run.stream.clone(), 1)),
            transactions: [line].iter().collect(),
            recall: Some(Recall { next: 1, last_used: Seq(0), through: before }),
        });
        assert!(self.0.position().seq > before);
        self.send(Request::FileRun(RunChange::End(run.stream, Some(run.contents))));
        self.admit(&Command::Seal);
    }

    fn give_up_forgotten(&mut self, broker: BrokerId) {
        self.send(Request::FileRun(RunChange::End(
            StreamId { broker, name: name_of_forgotten(broker) },
            None,
        )));
    }

    fn doubts(&self, reader: BrokerId, day: u128) -> bool {
        let mut loaded = Registry::default();
        self.0.clone().into_pages().for_each(|page| loaded.load_page(&page).unwrap());
        !loaded.doubtful_runs(reader, ONE, day.to_be_bytes()).is_empty()
    }
}

#[test]
fn a_finished_file_is_in_doubt_once_its_stream_or_its_run_is_forgotten_whenever_the_switch_came() {
    let ways =
        [(ONE, false, 4, 9), (ONE, true, 4, 9), (ONE, true, 9_999, 1_030), (VENUE, true, 9_999, 1_030)];
    for (owner, is_named, streams_kept, days) in ways {
        for switch_before in [0, 1, days, NEW] {
            simulate_streams_kept(streams_kept);
            let mut venue = Venue::default();
            for day in 0..=days {
                if day == switch_before {
                    venue.admit(&Command::SwitchFormats);
                }
                assert!(day != 2 || !venue.doubts(ONE, NEW), "nothing is forgotten yet");
                venue.finish(file(owner, day, is_named));
            }
            assert!(
                venue.doubts(ONE, 0) && venue.doubts(VENUE, 0),
                "{owner} {is_named} {days} {switch_before}"
            );
            if switch_before == 0 {
                assert!(!venue.doubts(ONE, NEW) && !venue.doubts(BrokerId(2), 0));
            }
            venue.give_up_forgotten(owner);
            assert!(switch_before == NEW || !venue.doubts(ONE, NEW));
        }
    }
}

#[test]
fn every_file_is_in_doubt_while_an_unfinished_run_is_forgotten_and_not_given_up() {
    let (mut venue, days) = (Venue::default(), 0..=FILE_RUNS_MAX as u128);
    days.clone().for_each(|day| venue.send(Request::FileRun(RunChange::Begin(file(ONE, day, false)))));
    days.skip(1).for_each(|day| venue.finish(file(ONE, day, false)));
    assert!(venue.doubts(ONE, NEW));
    venue.give_up_forgotten(ONE);
    assert!(!venue.doubts(ONE, NEW));
}

#[test]
fn a_name_that_the_other_key_has_used_is_in_doubt_if_its_run_is_lost() {
    for (sender, resender) in [(ONE, VENUE), (VENUE, ONE)] {
        for is_stream_lost in [false, true] {
            let mut venue = Venue::default();
            let line = Transaction { by: ONE, operation: Operation::SetDate { date: Date(1) } };
            let reference = (!is_stream_lost).then(|| Reference::Stream(file(sender, 0, true).stream, 1));
            venue.send(Request::Submit { reference, transactions: [line].iter().collect(), recall: None });
            venue.0.lose_runs(sender, Seq(1)..=Seq(1));
            if is_stream_lost {
                venue.0.lose_streams(sender, Seq(1)..=Seq(1), false);
            }
            let mut again = file(resender, 0, true);
            assert_eq!(venue.0.earlier_runs(resender, &again)[0].stream, file(sender, 0, true).stream);
            again.stream.name = "after-1-monday".into();
            assert_eq!(venue.0.earlier_runs(resender, &again), []);
        }
    }
}
