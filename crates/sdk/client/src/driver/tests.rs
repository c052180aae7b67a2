//! A driver on a clock of the test's own, in front of gateways that answer when a script says.

use std::sync::Mutex;

use keelhaul_clearing::{
    Amount, AssetId, BrokerId, Operation, Outcome, Packed, Price, Seq, Status, Transaction,
};

use super::*;
use crate::link::Pong;

/// How long things take at a gateway, in milliseconds.
#[derive(Clone, Copy)]
struct Gateway {
    round_trip: u64,
    /// What the venue adds to that for a request.
    wait: u64,
    is_silent: bool,
    /// An idle gateway has no request by which to see a stall.
    is_idle: bool,
}

const NEAR: Gateway = Gateway { round_trip: 2, wait: 8, is_silent: false, is_idle: false };
const SILENT: Gateway = Gateway { is_silent: true, ..NEAR };

struct Scene {
    driver: Driver,
    start: Instant,
    now: u64,
    gateways: Vec<Gateway>,
    /// Nothing is committed before this, at any gateway.
    stall: std::ops::Range<u64>,
    inboxes: Vec<VecDeque<Submissions>>,
    answers: Vec<(u64, usize, Event)>,
}

/// What a second of one request each millisecond came to.
#[derive(Debug, Default)]
struct Tally {
    messages: usize,
    copies: usize,
    /// When each was sent, and to which gateway.
    pings: Vec<(u64, usize)>,
    longest_wait: u64,
}

fn one() -> Noted {
    let operation = Operation::SetPrice { asset: AssetId(1), price: Price(1) };
    Noted::from(Packed::from_iter([Transaction { by: BrokerId(0), operation }]))
}

impl Scene {
    /// The queue's home is the first gateway, and it has had a second of calm.
    fn new(gateways: &[Gateway]) -> Self {
        let (start, urls) = (Instant::now(), vec![String::new(); gateways.len()]);
        let mut driver = Driver::new(Options { linger: Duration::ZERO, ..Options::new(urls, "") }, start);
        driver.handle_command(Command::Open { queue: 0, home: 0, key: "".into(), stream: None }, start);
        (0..gateways.len()).for_each(|link| driver.handle_event(link, Event::Opened, start));
        let (inboxes, gateways) = (vec![VecDeque::new(); gateways.len()], gateways.to_vec());
        let mut scene = Self { driver, start, now: 0, gateways, stall: 0..0, inboxes, answers: Vec::new() };
        scene.run_a_second();
        scene
    }

    fn run_a_second(&mut self) -> Tally {
        let (mut tally, answered) = (Tally::default(), Arc::new(Mutex::new(Vec::new())));
        for _ in 0..1_000 {
            self.now += 1;
            let (sent, now, log) = (self.now, self.start + Duration::from_millis(self.now), answered.clone());
            let done = Box::new(move |result: Result<_, _>| log.lock().unwrap().push(result.map(|_| sent)));
            let submit = Command::Submit { queue: 0, id: None, transactions: one(), done };
            self.driver.handle_command(submit, now);
            for (_, link, event) in self.answers.extract_if(.., |(due, ..)| *due <= self.now) {
                if !self.gateways[link].is_silent {
                    self.driver.handle_event(link, event, now);
                }
            }
            self.driver.advance(now, |link, message| self.inboxes[link].push_back(message));
            (0..self.gateways.len()).for_each(|link| self.serve(link, &mut tally));
            for sent in answered.lock().unwrap().drain(..) {
                tally.longest_wait = tally.longest_wait.max(self.now - sent.unwrap());
            }
        }
        tally
    }

    fn serve(&mut self, link: usize, tally: &mut Tally) {
        let Gateway { round_trip, wait, is_idle, .. } = self.gateways[link];
        while let Some(Submissions { submissions, ping, .. }) = self.inboxes[link].pop_front() {
            let stalled = if self.stall.contains(&self.now) { self.now - self.stall.start } else { 0 };
            let oldest_wait = Duration::from_millis(if is_idle { 0 } else { wait + stalled });
            let pong = ping.then_some(Pong { connected: true, log_round_trip: Duration::ZERO, oldest_wait });
            self.answers.push((self.now + round_trip, link, Event::Heard { answers: Vec::new(), pong }));
            tally.messages += usize::from(!submissions.is_empty());
            tally.pings.extend(ping.then_some((self.now, link)));
            tally.copies += submissions.len();
            let answers = submissions.iter().map(|it| (it.id, Ok(Results::default()))).collect();
            let due = self.now.max(self.stall.end) + wait + round_trip;
            self.answers.push((due, link, Event::Heard { answers, pong: None }));
        }
    }
}

#[test]
fn a_paused_gateway_costs_a_few_usual_waits() {
    let mut scene = Scene::new(&[NEAR; 4]);
    scene.gateways[0] = SILENT;
    let tally = scene.run_a_second();
    assert!((20..=35).contains(&tally.longest_wait), "{tally:?}");
}

#[test]
fn a_calm_client_sends_two_pings_a_second() {
    assert_eq!(Scene::new(&[NEAR; 2]).run_a_second().pings.len(), 2);
}

#[test]
fn a_hiccup_costs_one_ping_and_only_a_longer_stall_has_the_own_gateway_asked_too() {
    for (stall, expected) in [(15, &[1][..]), (25, &[1, 0, 1])] {
        let mut scene = Scene::new(&[NEAR; 2]);
        scene.stall = scene.now..scene.now + stall;
        let pings = scene.run_a_second().pings.into_iter().take_while(|&(at, _)| at < scene.stall.end + 100);
        assert_eq!(Vec::from_iter(pings.map(|(_, link)| link)), expected);
    }
}

#[test]
fn a_stall_of_the_whole_venue_costs_no_copy() {
    let mut scene = Scene::new(&[NEAR, NEAR, Gateway { round_trip: 20, is_idle: true, ..NEAR }]);
    scene.stall = scene.now..scene.now + 300;
    let tally = scene.run_a_second();
    assert!(tally.longest_wait >= 300 && tally.copies <= 1_000, "{tally:?}");
}

/// The other site is 20 ms away, and its gateways look as slow as the lost ones until it has elected a leader.
#[test]
fn the_loss_of_the_nearer_gateways_with_the_leader_costs_only_the_election() {
    let (near, far) = (Gateway { wait: 28, ..NEAR }, Gateway { round_trip: 20, wait: 28, ..NEAR });
    let mut scene = Scene::new(&[near, near, near, far, far]);
    scene.gateways[..3].fill(SILENT);
    scene.stall = scene.now..scene.now + 80;
    let tally = scene.run_a_second();
    // The oldest request was about to be answered, and its copy then takes the longer way.
    assert!((80..=30 + 80 + 48).contains(&tally.longest_wait), "{tally:?}");
}

#[test]
fn a_distant_gateway_is_left_as_soon_as_a_near_one_answers_again() {
    let mut scene = Scene::new(&[NEAR, Gateway { round_trip: 20, ..NEAR }]);
    scene.gateways[0].round_trip = 200;
    scene.run_a_second();
    assert_eq!(scene.driver.queues[&0].link, 1);
    scene.gateways[0] = NEAR;
    scene.run_a_second();
    scene.run_a_second();
    let tally = scene.run_a_second();
    assert!(tally.longest_wait <= 11, "{tally:?}");
}

#[test]
fn requests_share_messages_while_the_venue_is_slower_than_it_can_be_and_not_when_it_is_only_far() {
    let mut scene = Scene::new(&[Gateway { wait: 40, ..NEAR }]);
    assert_eq!(scene.run_a_second().messages, 1_000);
    let mut scene = Scene::new(&[NEAR]);
    for (wait, messages) in [(16, 1_000..=1_000), (40, 100..=200), (8, 1_000..=1_000)] {
        scene.gateways[0].wait = wait;
        scene.run_a_second();
        let tally = scene.run_a_second();
        assert!(messages.contains(&tally.messages), "{wait} ms: {tally:?}");
    }
}

#[test]
fn requests_that_a_gateway_finds_unavailable_are_refused_only_once_the_others_have_said_so_too() {
    for (cut_off_count, queue) in (0..=3).flat_map(|count| [(count, 0), (count, 1)]) {
        let mut scene = Scene::new(&[NEAR; 3]);
        let stream =
            StreamStart { name: "desk".into(), owner: None, next: 1, may_repeat: false, is_serial: false };
        let open = Command::Open { queue: 1, home: 0, key: "".into(), stream: Some(stream) };
        scene.driver.handle_command(open, scene.start);
        let (now, outcomes) =
            (scene.start + Duration::from_millis(scene.now), Arc::new(Mutex::new(Vec::new())));
        scene.answers.drain(..).for_each(|(_, link, event)| scene.driver.handle_event(link, event, now));
        for noted in [outcomes.clone(), outcomes.clone()] {
            let done = Box::new(move |result: Result<_, Failure>| {
                noted.lock().unwrap().push(result.map(drop).map_err(|failure| failure.code));
            });
            scene.driver.handle_command(Command::Submit { queue, id: None, transactions: one(), done }, now);
        }
        let mut tried = Vec::new();
        for _ in 0..10 {
            let mut sent = Vec::new();
            scene.driver.advance(now, |link, it| sent.extend(it.submissions.iter().map(|it| (link, it.id))));
            for (link, attempt) in sent {
                let refusal = (link < cut_off_count).then(|| Code::Unavailable.because("it is cut off"));
                let outcome = Outcome { status: Status::Ok, amount: Amount(0) };
                let results = Results { outcomes: vec![(Seq(1), outcome)], ..Results::default() };
                let answers = vec![(attempt, refusal.map_or(Ok(results), Err))];
                scene.driver.handle_event(link, Event::Heard { answers, pong: None }, now);
                tried.push(link);
            }
        }
        assert_eq!(tried, Vec::from_iter((0..=cut_off_count.min(2)).flat_map(|link| [link; 2])));
        let expected = if cut_off_count == 3 { Err(Code::Unavailable) } else { Ok(()) };
        assert_eq!(*outcomes.lock().unwrap(), [expected; 2]);
    }
}

#[test]
fn unavailable_counts_only_once_the_gateway_without_a_session_has_been_dialed() {
    let dials = [(Event::Opened, Ok(())), (Event::Unreachable("down".into()), Err(Code::Unavailable))];
    for (dial, due) in dials {
        let mut scene = Scene::new(&[NEAR; 2]);
        let (mut now, (done, told)) =
            (scene.start + Duration::from_millis(scene.now), std::sync::mpsc::channel());
        scene.answers.drain(..).for_each(|(_, link, event)| scene.driver.handle_event(link, event, now));
        let driver = &mut scene.driver;
        driver.handle_event(1, Event::Closed("it restarts".into()), now);
        driver.handle_event(1, Event::Unreachable("it is not back yet".into()), now);
        let done =
            Box::new(move |result: Result<_, Failure>| _ = done.send(result.map(drop).map_err(|it| it.code)));
        driver.handle_command(Command::Submit { queue: 0, id: None, transactions: one(), done }, now);
        // The first gateway is cut off.
        let mut run = |driver: &mut Driver| {
            for _ in 0..30 {
                now += TICK;
                let mut sent = Vec::new();
                driver.advance(now, |link, message| sent.push((link, message)));
                for (link, Submissions { submissions, ping, .. }) in sent {
                    let answer = || {
                        if link == 0 { Err(Code::Unavailable.because("")) } else { Ok(Results::default()) }
                    };
                    let answers = submissions.iter().map(|it| (it.id, answer())).collect();
                    let pong = Pong { connected: link != 0, log_round_trip: TICK, oldest_wait: TICK };
                    driver.handle_event(link, Event::Heard { answers, pong: ping.then_some(pong) }, now);
                }
            }
            now
        };
        let dialed_at = run(driver);
        assert!(told.try_recv().is_err() && !driver.is_served(dialed_at));
        driver.handle_event(1, dial, dialed_at);
        run(driver);
        assert_eq!(told.try_recv(), Ok(due));
    }
}

#[test]
fn copies_that_a_lost_gateway_took_with_it_do_not_hasten_its_redialing() {
    let mut scene = Scene::new(&[NEAR; 2]);
    let is_served = |scene: &Scene| scene.driver.is_served(scene.start + Duration::from_millis(scene.now));
    scene.gateways[0] = SILENT;
    for _ in 0..6 {
        scene.run_a_second();
        assert!(is_served(&scene), "after {} ms", scene.now);
    }
    // The other answers its pings, and no request.
    scene.stall = scene.now..scene.now + 2_500;
    let are_served = [(); 3].map(|()| (scene.run_a_second(), is_served(&scene)).1);
    assert_eq!(are_served, [true, false, true]);
}
