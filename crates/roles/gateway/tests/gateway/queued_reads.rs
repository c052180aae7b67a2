//! When a read that has no answer is sent again.

use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    Node,
    archive::ArchiveStatus,
    history::StatementQuery,
    results::{QueuedReads, Read, ResultMessage},
};

use super::*;

const READER: BrokerId = BrokerId(1);

/// The milliseconds at which a read of the state after `min_seq` is sent in 1,200 ms. Every 8 ms for the first `busy_ms`,
/// the resolver says that it has executed nothing, and has queued the id that is `offset` after the read's.
fn sendings(min_seq: u64, offset: u64, busy_ms: u64) -> Vec<u64> {
    let mut scene = Scene::new(1, 100_000, Settings::default());
    scene.ask(0, submission(1, None, [1])).unwrap();
    let sent = Rc::new(RefCell::new(Vec::new()));
    let noted = sent.clone();
    scene.world.set_filter(move |_, _, message| match *message {
        Message::Results(ResultMessage::Read { id, reader: READER, .. }) => {
            noted.borrow_mut().push(id);
            Delivery::Drop
        }
        _ => Delivery::Pass,
    });
    let began = scene.world.now();
    scene.call(0, 0, Call::Read { reader: READER, read: Read::Keys, min_seq: Some(Seq(min_seq)) });
    scene.step();
    let (id, mut times) = (sent.take()[0].wrapping_add(offset), vec![0]);
    for step in 1..1_200 {
        let now = (scene.world.now() - began).as_millis() as u64;
        if step % 8 == 0 && now < busy_ms {
            let queued = QueuedReads { ids: [(READER, (id, id))].into(), ..QueuedReads::default() };
            let (resolver, message) =
                (NodeId { role: Role::Resolver, index: 0 }, ResultMessage::QueuedReads(queued));
            scene.world.call(gateway(0), |node: &mut Gateway, io| {
                node.receive(resolver, message.into(), io).unwrap()
            });
        }
        scene.step();
        times.extend(sent.take().iter().map(|_| now));
    }
    times
}

#[test]
fn a_read_that_stays_queued_is_sent_only_twice_a_second() {
    // A simulated node's clock gains a little whenever it is read.
    let times = sendings(0, 0, u64::MAX);
    assert!(matches!(times[..], [0, 480..520, 960..1_040]), "{times:?}");
}

#[test]
fn a_queued_read_is_sent_again_as_soon_as_its_resolver_falls_silent() {
    let times = sendings(0, 0, 200);
    assert!(matches!(times[..], [0, 200..225, ..]), "{times:?}");
}

#[test]
fn a_busy_resolver_delays_no_copy_of_a_read_that_it_lacks_or_is_too_far_behind_for() {
    for times in [sendings(0, 1, u64::MAX), sendings(1, 0, u64::MAX)] {
        assert!(matches!(times[..], [0, 35..45, 115..125, ..]), "{times:?}");
    }
}

#[test]
fn a_resolver_that_answers_nothing_gets_each_read_again_within_a_second_and_few_more() {
    let mut scene = Scene::new(1, 100_000, Settings::default());
    scene.ask(0, submission(1, None, [1])).unwrap();
    let sent = Rc::new(RefCell::new(Vec::new()));
    let noted = sent.clone();
    scene.world.set_filter(move |_, _, message| match *message {
        Message::Results(ResultMessage::Read { id, reader: READER, .. }) => {
            noted.borrow_mut().push(id);
            Delivery::Drop
        }
        _ => Delivery::Pass,
    });
    for _ in 0..2_000 {
        scene.call(0, 0, Call::Read { reader: READER, read: Read::Keys, min_seq: Some(Seq(1)) });
    }
    for _ in 0..900 {
        scene.step();
    }
    let mut sent = sent.take();
    sent.sort_unstable();
    assert_eq!(sent.chunk_by(|a, b| a == b).filter(|copies| copies.len() > 1).count(), 2_000);
    assert!(sent.len() < 4_800, "{}", sent.len());
}

/// The milliseconds at which a statement that nobody answers is sent in 1,200 ms. Archives are heard for the first `heard_ms`.
fn sendings_of_a_statement(heard_ms: u64) -> Vec<u64> {
    let mut scene = Scene::new(1, 100_000, Settings::default());
    scene.ask(0, submission(1, None, [1])).unwrap();
    let sent = Rc::new(RefCell::new(0));
    let noted = sent.clone();
    scene.world.set_filter(move |_, _, message| match message {
        Message::Archive(ArchiveMessage::Lookup { lookup: Lookup::Statement(_), .. }) => {
            *noted.borrow_mut() += 1;
            Delivery::Drop
        }
        Message::Archive(ArchiveMessage::Status(_)) => Delivery::Drop,
        _ => Delivery::Pass,
    });
    let (account, from, to) = (Default::default(), Seq(1), Seq(1));
    let query = StatementQuery { account, from, to, limit: 1, is_from_end: false, reader: READER };
    let (began, mut times) = (scene.world.now(), Vec::new());
    scene.call(0, 0, Call::Lookup(Lookup::Statement(query)));
    for step in 0..1_200 {
        let now = (scene.world.now() - began).as_millis() as u64;
        for index in (0..3).filter(|_| step % 100 == 0 && now < heard_ms) {
            let status =
                ArchiveStatus { is_current: true, backup: Some(Default::default()), ..Default::default() };
            let (archive, status) =
                (NodeId { role: Role::Archive, index }, ArchiveMessage::Status(status.into()));
            scene
                .world
                .call(gateway(0), |node: &mut Gateway, io| node.receive(archive, status.into(), io).unwrap());
        }
        scene.step();
        times.extend((0..sent.take()).map(|_| now));
    }
    times
}

#[test]
fn a_statement_goes_to_a_second_archive_only_once_the_first_is_silent_or_has_taken_a_second() {
    let times = [u64::MAX, 250].map(sendings_of_a_statement);
    assert!(matches!([&times[0][..], &times[1][..]], [[0, 960..1_040], [0, 470..530, ..]]), "{times:?}");
}
