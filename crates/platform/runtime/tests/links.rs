//! Runtimes talking to each other over loopback.

use std::{
    collections::BTreeMap,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    sync::mpsc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use keelhaul_clearing::{AccountId, BrokerId, Packed, Seq};
use keelhaul_protocol::{
    Fatal, Io, MESSAGE_BYTES_MAX, Message, Node, NodeId, Report, Role, Time, Topology,
    archive::{ArchiveMessage, Block},
    clerical::Extract,
    log::{Command, LogIndex, LogMessage},
    results::{self, ResultMessage, VENUE_QUERY_ACCOUNTS_MAX},
};
use keelhaul_runtime::{ClusterView, Cut, Faults, Handle, Identity, Listing, NodeKey, Runtime, Sockets};

const ANN: NodeId = NodeId { role: Role::Sequencer, index: 0 };
const BEN: NodeId = NodeId { role: Role::Sequencer, index: 1 };
const CAT: NodeId = NodeId { role: Role::Sequencer, index: 2 };
const GUS: NodeId = NodeId { role: Role::Gateway, index: 0 };
const RAY: NodeId = NodeId { role: Role::Resolver, index: 0 };
const TIMEOUT: Duration = Duration::from_secs(60);
const RESEND_PERIOD: Duration = Duration::from_millis(20);

/// Passes on whatever it hears, and fails when told to.
struct Listener(mpsc::Sender<(NodeId, Vec<u8>)>);

impl Node for Listener {
    fn receive(&mut self, from: NodeId, message: Message, _: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            Message::Consensus(bytes) if bytes == "fail" => return Err(Fatal::other("told to fail")),
            Message::Consensus(bytes) => _ = self.0.send((from, bytes.into())),
            Message::Results(ResultMessage::Results(_)) => _ = self.0.send((from, "results".into())),
            Message::Results(ResultMessage::ReadResult { .. }) => _ = self.0.send((from, "answer".into())),
            Message::Results(ResultMessage::Read { .. }) | Message::Report(_) => {}
            _ => return Err(Fatal::other("a message that is not permitted got through")),
        }
        Ok(())
    }

    fn advance(&mut self, _: &mut dyn Io) -> Result<Time, Fatal> {
        Ok(Time::MAX)
    }

    fn reconfigure(&mut self, _: &Topology) {}

    fn report(&self) -> Report {
        Report::healthy()
    }
}

struct Running {
    handle: Handle<Listener>,
    heard: mpsc::Receiver<(NodeId, Vec<u8>)>,
    thread: JoinHandle<Result<(), Fatal>>,
}

impl Running {
    fn say(&self, to: NodeId, bytes: impl Into<Vec<u8>>) {
        let message = Message::Consensus(bytes.into().into());
        self.handle.cast(move |_, io| io.send(to, message)).unwrap();
    }

    fn metric(&self, name: &str) -> u64 {
        let threads = tokio::runtime::Builder::new_current_thread().build().unwrap();
        threads.block_on(self.handle.report()).unwrap().metric(name)
    }

    /// Repeats a word until it is heard, as a role would. Returns all that was heard before it.
    fn reach(&self, to: NodeId, other: &Self, word: &str) -> Vec<(NodeId, Vec<u8>)> {
        let mut heard = Vec::new();
        until(|| {
            self.say(to, word);
            heard.extend(other.heard.try_iter());
            heard.iter().any(|(_, bytes)| bytes == word.as_bytes())
        });
        heard.into_iter().take_while(|(_, bytes)| bytes != word.as_bytes()).collect()
    }

    fn stop(self) {
        drop(self.handle);
        self.thread.join().unwrap().unwrap();
    }
}

fn until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "it never happened");
        thread::sleep(RESEND_PERIOD);
    }
}

fn new_key() -> NodeKey {
    NodeKey::new(&rand::random())
}

fn listen() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").unwrap()
}

struct Network {
    listeners: BTreeMap<NodeId, TcpListener>,
    /// Each node uses the first of its keys.
    keys: BTreeMap<NodeId, Vec<NodeKey>>,
    faults: Faults,
    sockets: Sockets,
}

impl Network {
    /// One network whose nodes work their own sockets, and one where they have I/O threads.
    fn both() -> [Self; 2] {
        [Sockets::Inline, Sockets::IoThread].map(|sockets| {
            let (listeners, keys, faults) = Default::default();
            let mut network = Self { listeners, keys, faults, sockets };
            [ANN, BEN, CAT].into_iter().for_each(|id| network.buy_machine(id));
            network
        })
    }

    fn buy_machine(&mut self, id: NodeId) {
        self.listeners.insert(id, listen());
        self.keys.insert(id, vec![new_key()]);
    }

    /// Names, not numbers, so that lookups are tested too.
    fn cluster_view(&self) -> ClusterView {
        let listing = |id| Listing {
            address: format!("localhost:{}", self.listeners[id].local_addr().unwrap().port()),
            keys: self.keys[id].iter().map(NodeKey::fingerprint).collect(),
        };
        ClusterView {
            topology: Topology {
                nodes: self.listeners.keys().copied().collect(),
                shards: 1,
                slot: Duration::from_secs(1),
                ..Topology::default()
            },
            listings: self.listeners.keys().map(|id| (*id, listing(id))).collect(),
            faults: self.faults.clone(),
        }
    }

    fn identity(&self, id: NodeId) -> Identity {
        Identity { id, key: self.keys[&id][0].clone(), terms: [("shards", "1".into())].into(), tls: None }
    }

    fn start(&self, id: NodeId) -> Running {
        self.start_as(self.identity(id))
    }

    fn start_as(&self, identity: Identity) -> Running {
        let listener = self.listeners[&identity.id].try_clone().unwrap();
        self.start_on(listener, identity)
    }

    fn start_on(&self, listener: TcpListener, identity: Identity) -> Running {
        let (runtime, handle) = Runtime::new(identity, self.cluster_view(), listener, self.sockets).unwrap();
        let (sender, heard) = mpsc::channel();
        Running { handle, heard, thread: thread::spawn(move || runtime.run(Listener(sender))) }
    }

    /// Starts an impostor as Ann, and checks that Ben refuses it and still hears Cat.
    fn assert_refused(&self, impostor: Identity) {
        let (impostor, ben) = (self.start_as(impostor), self.start(BEN));
        until(|| {
            impostor.say(BEN, "forged");
            ben.metric("connections_refused_total") > 0
        });
        assert_eq!(self.start(CAT).reach(BEN, &ben, "honest"), []);
    }
}

#[test]
fn messages_of_every_size_arrive_whole_and_in_order() {
    for network in Network::both() {
        let (ann, ben) = (network.start(ANN), network.start(BEN));
        ann.reach(BEN, &ben, "hello");
        let payloads: Vec<Vec<u8>> = [0, 1, 16_384, 300_000, 3, 40 << 20]
            .map(|size| (0..size).map(|n: u32| (n % 251) as u8).collect())
            .into();
        payloads.iter().for_each(|payload| ann.say(BEN, payload.clone()));
        let mut heard = std::iter::repeat_with(|| ben.heard.recv_timeout(TIMEOUT).unwrap());
        for payload in payloads {
            assert!(heard.find(|(_, bytes)| bytes != b"hello") == Some((ANN, payload)));
        }
    }
}

#[test]
fn nothing_is_lost_or_reordered_as_traffic_turns_heavy_and_light_again() {
    for network in Network::both() {
        let nodes = [ANN, BEN].map(|id| network.start(id));
        nodes[0].reach(BEN, &nodes[1], "hello");
        let payload = |number: usize, size| [&number.to_le_bytes()[..], &vec![number as u8; size]].concat();
        let mut number = 0;
        for sizes in [[0, 700_000, 9, 60_000, 2_000_000], [3; 5], [70_000; 5], [0; 5]] {
            let began = Instant::now();
            // That is several of the windows in which traffic is judged.
            while began.elapsed() < Duration::from_millis(400) {
                let round = (number..).zip(sizes);
                for (node, to) in nodes.iter().zip([BEN, ANN]) {
                    round.clone().for_each(|(number, size)| node.say(to, payload(number, size)));
                }
                for node in &nodes {
                    let heard = std::iter::repeat_with(|| node.heard.recv_timeout(TIMEOUT).unwrap().1);
                    let heard = heard.filter(|bytes| bytes != b"hello").take(sizes.len());
                    assert!(heard.eq(round.clone().map(|(number, size)| payload(number, size))));
                }
                number += sizes.len();
            }
        }
    }
}

/// Syncs in every turn that brought something, and says how many bytes that was.
struct SlowDisk(usize, mpsc::Sender<usize>);

impl Node for SlowDisk {
    fn receive(&mut self, _: NodeId, message: Message, _: &mut dyn Io) -> Result<(), Fatal> {
        if let Message::Consensus(bytes) = message {
            self.0 += bytes.len();
        }
        Ok(())
    }

    fn advance(&mut self, _: &mut dyn Io) -> Result<Time, Fatal> {
        if self.0 > 0 {
            thread::sleep(Duration::from_millis(100));
            _ = self.1.send(std::mem::take(&mut self.0));
        }
        Ok(Time::MAX)
    }

    fn reconfigure(&mut self, _: &Topology) {}

    fn report(&self) -> Report {
        Report::default()
    }
}

#[test]
fn a_replica_whose_syncs_are_slow_is_handed_megabytes_for_each_but_never_without_bound() {
    let [network, _] = Network::both();
    let (ann, listener) = (network.start(ANN), network.listeners[&BEN].try_clone().unwrap());
    let (runtime, _ben) =
        Runtime::new(network.identity(BEN), network.cluster_view(), listener, Sockets::Inline).unwrap();
    let (sender, batches) = mpsc::channel();
    thread::spawn(move || runtime.run(SlowDisk(0, sender)));
    let mut large_batches = 0;
    until(|| {
        (0..256).for_each(|_| ann.say(BEN, vec![0; 16 << 10]));
        for bytes in batches.try_iter() {
            assert!(bytes < 9 << 20, "{bytes}");
            large_batches += usize::from(bytes > 1 << 20);
        }
        large_batches >= 5
    });
}

#[test]
fn a_message_that_the_senders_role_may_not_send_never_reaches_the_node() {
    for network in Network::both() {
        let (ann, ben) = (network.start(ANN), network.start(BEN));
        ann.reach(BEN, &ben, "hello");
        let release = LogMessage::Release(LogIndex(1));
        ann.handle.cast(|_, io| io.send(BEN, release.into())).unwrap();
        ann.reach(BEN, &ben, "still there?");
        assert_eq!(ben.metric("messages_denied_total"), 1);
    }
}

#[test]
fn keys_are_replaced_in_three_steps_and_whoever_keeps_an_old_one_is_cut_off() {
    for mut network in Network::both() {
        let (ann, ben, thief) = (network.start(ANN), network.start(BEN), network.start(CAT));
        thief.reach(BEN, &ben, "before");
        let steps: [fn(&mut Vec<NodeKey>); 3] =
            [|keys| keys.push(new_key()), |keys| keys.reverse(), |keys| keys.truncate(1)];
        for (number, step) in steps.into_iter().enumerate() {
            network.keys.values_mut().for_each(step);
            for (id, node) in [(ANN, &ann), (BEN, &ben)] {
                node.handle.reconfigure(network.cluster_view()).unwrap();
                node.handle.set_identity(network.identity(id)).unwrap();
                ann.reach(BEN, &ben, &format!("{id} {number}"));
            }
        }
        until(|| {
            thief.say(BEN, "still here");
            ben.metric("connections_refused_total") > 0
        });
        ann.reach(BEN, &ben, "after");
    }
}

#[test]
fn a_reply_uses_the_same_connection() {
    for network in Network::both() {
        let (ann, ben) = (network.start(ANN), network.start(BEN));
        ann.reach(BEN, &ben, "ping");
        ben.reach(ANN, &ann, "pong");
        assert_eq!(ann.metric("connections_opened_total"), 1);
    }
}

#[test]
fn a_restarted_peer_is_reached_again() {
    for network in Network::both() {
        let ann = network.start(ANN);
        for _ in 0..2 {
            let ben = network.start(BEN);
            ann.reach(BEN, &ben, "ping");
            ben.reach(ANN, &ann, "pong");
            ann.heard.try_iter().count();
            ben.stop();
        }
    }
}

#[test]
fn a_peer_that_does_not_listen_costs_a_bounded_queue_and_holds_up_nobody() {
    for network in Network::both() {
        let (ann, ben, cat) = (network.start(ANN), network.start(BEN), network.start(CAT));
        ann.reach(BEN, &ben, "hello");
        let (release, stuck) = mpsc::channel::<()>();
        ben.handle.cast(move |_, _| _ = stuck.recv()).unwrap();
        (0..100).for_each(|_| ann.say(BEN, vec![0; 1 << 20]));
        ann.reach(CAT, &cat, "still here");
        assert!(ann.metric("messages_dropped_total") > 0);
        drop(release);
        ann.reach(BEN, &ben, "welcome back");
    }
}

#[test]
fn a_node_is_refused_with_an_unlisted_key_or_with_another_nodes() {
    for is_listed in [false, true] {
        for network in Network::both() {
            let key = if is_listed { network.keys[&CAT][0].clone() } else { new_key() };
            network.assert_refused(Identity { key, ..network.identity(ANN) });
        }
    }
}

#[test]
fn a_node_whose_file_has_other_terms_is_refused() {
    for network in Network::both() {
        network.assert_refused(Identity { terms: [("shards", "2".into())].into(), ..network.identity(ANN) });
    }
}

#[test]
fn a_replaced_node_is_refused_even_if_its_file_has_its_successors_address() {
    for mut network in Network::both() {
        let stolen = network.identity(ANN);
        network.buy_machine(ANN);
        network.assert_refused(stolen);
    }
}

#[test]
fn two_nodes_that_a_stranger_connects_to_each_other_do_not_take_it_for_a_link() {
    let [network, _] = Network::both();
    let (ann, ben, cat) = (network.start(ANN), network.start(BEN), network.start(CAT));
    let connect = |id| TcpStream::connect(network.listeners[&id].local_addr().unwrap()).unwrap();
    let (to_ann, to_ben) = (connect(ANN), connect(BEN));
    thread::scope(|scope| {
        scope.spawn(|| std::io::copy(&mut &to_ann, &mut &to_ben));
        scope.spawn(|| std::io::copy(&mut &to_ben, &mut &to_ann));
        cat.reach(ANN, &ann, "hello");
        cat.reach(BEN, &ben, "hello");
        [&to_ann, &to_ben].iter().for_each(|socket| _ = socket.shutdown(std::net::Shutdown::Both));
    });
    assert_eq!([ann, ben].map(|node| node.metric("connections_opened_total")), [1, 1]);
}

#[test]
fn of_two_processes_with_one_file_only_the_one_at_the_address_is_linked_whichever_came_first() {
    for network in Network::both() {
        let (twin, ben) = (network.start_on(listen(), network.identity(ANN)), network.start(BEN));
        twin.reach(BEN, &ben, "I am Ann");
        let ann = network.start(ANN);
        ann.reach(BEN, &ben, "no, I am");
        let refused = ben.metric("connections_refused_total");
        ben.heard.try_iter().count();
        until(|| {
            twin.say(BEN, "I am Ann");
            ben.metric("connections_refused_total") > refused + 1
        });
        ben.reach(ANN, &ann, "it is you");
        assert!(ben.heard.try_iter().all(|(_, bytes)| bytes != b"I am Ann"));
        assert_eq!(twin.heard.try_iter().count(), 0);
    }
}

#[test]
fn a_replaced_node_is_shut_out_and_its_successor_is_heard() {
    for mut network in Network::both() {
        let (old_ann, ben) = (network.start(ANN), network.start(BEN));
        old_ann.reach(BEN, &ben, "hello");
        assert_eq!(ben.metric("connections_refused_total"), 0);
        network.buy_machine(ANN);
        ben.handle.reconfigure(network.cluster_view()).unwrap();
        // Ben answers once he has the new list. A repeat of her greeting may have made Ann dial again by then.
        let refused = ben.metric("connections_refused_total");
        ben.heard.try_iter().count();
        until(|| {
            old_ann.say(BEN, "I am Ann");
            ben.metric("connections_refused_total") > refused
        });
        assert_eq!(network.start(ANN).reach(BEN, &ben, "no, I am"), []);
    }
}

#[test]
fn what_an_io_thread_read_from_a_node_before_it_was_replaced_is_not_heard_after() {
    let [_, mut network] = Network::both();
    let (old_ann, ben, cat) = (network.start(ANN), network.start(BEN), network.start(CAT));
    old_ann.reach(BEN, &ben, "hello");
    let ((stopping, stopped), (release, stuck)) = (mpsc::channel(), mpsc::channel::<()>());
    ben.handle.cast(move |_, _| _ = (stopping.send(()), stuck.recv())).unwrap();
    stopped.recv().unwrap();
    ben.heard.try_iter().count();
    // Only Ben's I/O thread can greet Cat, which shows that it has been at the sockets.
    until(|| {
        old_ann.say(BEN, "I am Ann");
        cat.say(BEN, "I am Cat");
        cat.metric("connections_opened_total") > 0
    });
    network.buy_machine(ANN);
    ben.handle.reconfigure(network.cluster_view()).unwrap();
    drop(release);
    assert!(cat.reach(BEN, &ben, "still Cat").iter().all(|&(from, _)| from == CAT));
}

#[test]
fn silent_strangers_are_pushed_out_and_keep_no_member_away() {
    for network in Network::both() {
        let ben = network.start(BEN);
        let connect = || TcpStream::connect(network.listeners[&BEN].local_addr().unwrap()).unwrap();
        let mut strangers: Vec<TcpStream> = (0..300).map(|_| connect()).collect();
        connect().write_all(&[0xff; 64]).unwrap();
        assert_eq!(network.start(ANN).reach(BEN, &ben, "hello"), []);
        strangers[0].set_read_timeout(Some(TIMEOUT)).unwrap();
        strangers[0].read_to_end(&mut Vec::new()).unwrap();
    }
}

#[test]
fn a_cut_works_one_way_and_can_be_healed() {
    for mut network in Network::both() {
        network.faults.cuts = vec![Cut { from: ANN, to: BEN }];
        let (ann, ben) = (network.start(ANN), network.start(BEN));
        ben.reach(ANN, &ann, "ping");
        ann.say(BEN, "lost");
        network.faults = Faults::default();
        ann.handle.reconfigure(network.cluster_view()).unwrap();
        assert_eq!(ann.reach(BEN, &ben, "healed"), []);
    }
}

#[test]
fn faults_drop_repeat_and_reorder_messages() {
    for mut network in Network::both() {
        let (ann, ben) = (network.start(ANN), network.start(BEN));
        ann.reach(BEN, &ben, "hello");
        network.faults = Faults { drop_percent: 20, repeat_percent: 20, jitter_ms: 20, ..Faults::default() };
        ann.handle.reconfigure(network.cluster_view()).unwrap();
        ann.handle
            .cast(|_, io| (0..200).for_each(|n| io.send(BEN, Message::Consensus(vec![n].into()))))
            .unwrap();
        // The closing word is held for longer than any of the numbers.
        network.faults = Faults { delay_ms: 21, ..Faults::default() };
        ann.handle.reconfigure(network.cluster_view()).unwrap();
        let heard = ann.reach(BEN, &ben, "end");
        let numbers: Vec<u8> =
            heard.iter().filter(|(_, bytes)| bytes.len() == 1).map(|(_, bytes)| bytes[0]).collect();
        let copies = |number| numbers.iter().filter(|&&other| other == number).count();
        assert!((0..=2).all(|count| (0..200).any(|number| copies(number) == count)));
        assert!(!numbers.is_sorted());
    }
}

#[test]
fn a_report_that_waited_for_a_stopped_thread_does_not_say_what_the_node_believed_before() {
    let [network, _] = Network::both();
    let (ann, (queued, hears_queued)) = (network.start(ANN), mpsc::channel());
    let threads = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let pause = move |_: &mut Listener, _: &mut dyn Io| {
        hears_queued.recv().unwrap();
        thread::sleep(keelhaul_protocol::timing::HEALTHY_LAG_MAX);
    };
    ann.handle.cast(pause).unwrap();
    let (report, _) =
        threads.block_on(async { tokio::join!(ann.handle.report(), async { queued.send(()) }) });
    assert!(report.unwrap().not_ready.is_some_and(|why| why.contains("woken")));
    until(|| threads.block_on(ann.handle.report()).unwrap().is_ready());
}

#[test]
fn a_fatal_error_ends_the_run_and_later_calls_are_refused() {
    for network in Network::both() {
        let ann = network.start(ANN);
        ann.say(ANN, "fail");
        assert_eq!(ann.thread.join().unwrap().unwrap_err().to_string(), "told to fail");
        assert!(ann.handle.cast(|_, _| {}).is_err());
    }
}

#[test]
fn a_gateways_message_of_millions_of_items_is_not_decoded() {
    for mut network in Network::both() {
        network.buy_machine(GUS);
        let (gus, ben) = (network.start(GUS), network.start(BEN));
        // A sequencer is sent no read, so one that was decoded is counted as denied.
        let send = |accounts: Vec<_>| {
            use results::balances::BalanceQuery;
            let (reader, read) =
                (BrokerId::VENUE, results::Read::Balances(BalanceQuery { accounts, ..BalanceQuery::of([]) }));
            let read = ResultMessage::Read { id: 0, reader, min_seq: Seq(0), min_index: LogIndex(0), read };
            gus.handle.cast(|_, io| io.send(BEN, read.into())).unwrap();
        };
        send(vec![AccountId(u32::MAX); VENUE_QUERY_ACCOUNTS_MAX]);
        until(|| ben.metric("messages_denied_total") == 1);
        send(vec![AccountId(0); 2_000_000]);
        until(|| ben.metric("messages_denied_total") > 1 || ben.metric("connections_refused_total") > 0);
        assert_eq!(ben.metric("messages_denied_total"), 1);
    }
}

#[test]
fn a_block_that_is_larger_than_any_page_travels_from_a_resolver_and_from_an_archive() {
    let (link, outcomes, particulars) = Default::default();
    let writes = Packed::from_parts(0, vec![0; MESSAGE_BYTES_MAX + 1].into());
    let block = Block {
        index: LogIndex(1),
        link,
        command: Command::Seal,
        outcomes,
        particulars,
        writes,
        runs: Default::default(),
        brokers: Default::default(),
    };
    for role in [Role::Resolver, Role::Archive, Role::Mirror] {
        let ([mut network, _], id) = (Network::both(), NodeId { role, index: 0 });
        network.buy_machine(id);
        let (sender, ben) = (network.start(id), network.start(BEN));
        until(|| {
            ben.say(id, "hello");
            sender.metric("connections_opened_total") > 0
        });
        let blocks = ArchiveMessage::Blocks(vec![block.clone().into()], Default::default());
        sender.handle.cast(|_, io| io.send(BEN, blocks.into())).unwrap();
        // A sequencer is sent no blocks, so one that has arrived whole is counted as denied.
        let fate = || (ben.metric("messages_denied_total"), sender.metric("messages_dropped_total"));
        until(|| fate() != (0, 0));
        assert_eq!(fate(), if role == Role::Mirror { (0, 1) } else { (1, 0) }, "from {id}");
    }
}

fn answer(bytes: usize) -> Message {
    let writes = Packed::from_parts(0, vec![0; bytes].into());
    let extract = Extract { writes, resume: None, next_number: 1, sequenced: Seq(0), before_level_2: None };
    ResultMessage::ReadResult { id: 0, seq: Seq(0), found: results::ReadResult::Extract(extract.into()) }
        .into()
}

#[test]
fn results_overtake_a_large_answer_and_are_not_dropped_for_it() {
    for mut network in Network::both() {
        [GUS, RAY].into_iter().for_each(|id| network.buy_machine(id));
        let (gus, ray) = (network.start(GUS), network.start(RAY));
        let arrivals = |bytes| {
            let messages = [answer(bytes), ResultMessage::Results(Vec::new()).into()];
            ray.handle.cast(|_, io| messages.into_iter().for_each(|it| io.send(GUS, it))).unwrap();
            [(); 2].map(|()| String::from_utf8(gus.heard.recv_timeout(TIMEOUT).unwrap().1).unwrap())
        };
        arrivals(0);
        // The second is more than a link may have queued.
        for bytes in [12 << 20, 20 << 20] {
            assert_eq!(arrivals(bytes), ["results", "answer"]);
        }
    }
}

#[test]
fn a_gateway_that_only_reads_opens_the_link_for_results_too() {
    for mut network in Network::both() {
        [GUS, RAY].into_iter().for_each(|id| network.buy_machine(id));
        let (gus, ray) = (network.start(GUS), network.start(RAY));
        until(|| {
            let (reader, read) = (BrokerId::VENUE, results::Read::Keys);
            let read = ResultMessage::Read { id: 0, reader, min_seq: Seq(0), min_index: LogIndex(0), read };
            gus.handle.cast(|_, io| io.send(RAY, read.into())).unwrap();
            ray.metric("connections_opened_total") >= 2
        });
    }
}
