//! Runtimes talking to each other over loopback.

use std::{
    collections::BTreeMap,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    sync::mpsc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use keelhaul_clearing::{AccountId, BrokerId, Seq};
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Time, Topology,
    log::{LogIndex, LogMessage},
    results::{self, ResultMessage, VENUE_QUERY_ACCOUNTS_MAX},
};
use keelhaul_runtime::{ClusterView, Cut, Faults, Handle, Identity, Runtime, Sockets, Tls};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};

const ANN: NodeId = NodeId { role: Role::Sequencer, index: 0 };
const BEN: NodeId = NodeId { role: Role::Sequencer, index: 1 };
const CAT: NodeId = NodeId { role: Role::Sequencer, index: 2 };
const TIMEOUT: Duration = Duration::from_secs(60);
const RESEND_PERIOD: Duration = Duration::from_millis(20);

/// Passes on whatever it hears, and fails when told to.
struct Listener(mpsc::Sender<(NodeId, Vec<u8>)>);

impl Node for Listener {
    fn receive(&mut self, from: NodeId, message: Message, _: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            Message::Consensus(bytes) if bytes == "fail" => return Err(Fatal::other("told to fail")),
            Message::Consensus(bytes) => _ = self.0.send((from, bytes.into())),
            Message::Report(_) => {}
            _ => return Err(Fatal::other("a message that is not permitted got through")),
        }
        Ok(())
    }

    fn advance(&mut self, _: &mut dyn Io) -> Result<Time, Fatal> {
        Ok(Time::MAX)
    }

    fn reconfigure(&mut self, _: &Topology) {}

    fn report(&self) -> Report {
        Report::default()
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

type Authority = CertifiedIssuer<'static, KeyPair>;

fn authority() -> Authority {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
}

/// A node that trusts `trusted`, and whose own certificate is from `signer`.
fn tls(id: NodeId, signer: &Authority, trusted: &Authority) -> Tls {
    let key = KeyPair::generate().unwrap();
    let params = CertificateParams::new([Tls::subject(id).to_str().into_owned()]).unwrap();
    let certificate = params.signed_by(&key, signer).unwrap();
    Tls::new(id, &(signer.pem() + &trusted.pem()), &certificate.pem(), &key.serialize_pem()).unwrap()
}

struct Network {
    listeners: BTreeMap<NodeId, TcpListener>,
    authority: Option<Authority>,
    faults: Faults,
    sockets: Sockets,
}

impl Network {
    /// One network whose nodes work their own sockets, and one where they have I/O threads.
    fn both(signer: fn() -> Option<Authority>) -> [Self; 2] {
        [Sockets::Inline, Sockets::IoThread].map(|sockets| {
            let listeners = [ANN, BEN, CAT].map(|id| (id, TcpListener::bind("127.0.0.1:0").unwrap())).into();
            Self { listeners, authority: signer(), faults: Faults::default(), sockets }
        })
    }

    fn plain() -> [Self; 2] {
        Self::both(|| None)
    }

    fn tls() -> [Self; 2] {
        Self::both(|| Some(authority()))
    }

    fn plain_and_tls() -> impl Iterator<Item = Self> {
        Self::plain().into_iter().chain(Self::tls())
    }

    /// Names, not numbers, so that lookups are tested too.
    fn cluster_view(&self) -> ClusterView {
        let address = |listener: &TcpListener| format!("localhost:{}", listener.local_addr().unwrap().port());
        ClusterView {
            topology: Topology {
                nodes: self.listeners.keys().copied().collect(),
                shards: 1,
                slot: Duration::from_secs(1),
                ..Topology::default()
            },
            addresses: self.listeners.iter().map(|(&id, listener)| (id, address(listener))).collect(),
            faults: self.faults.clone(),
        }
    }

    fn identity(&self, id: NodeId) -> Identity {
        Identity {
            id,
            secret: [7; 32],
            other_secret: None,
            tls: self.authority.as_ref().map(|signer| tls(id, signer, signer)),
        }
    }

    fn start(&self, id: NodeId) -> Running {
        self.start_as(self.identity(id))
    }

    fn start_as(&self, identity: Identity) -> Running {
        let listener = self.listeners[&identity.id].try_clone().unwrap();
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
    for network in Network::plain_and_tls() {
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
fn a_message_that_the_senders_role_may_not_send_never_reaches_the_node() {
    for network in Network::plain() {
        let (ann, ben) = (network.start(ANN), network.start(BEN));
        ann.reach(BEN, &ben, "hello");
        let release = LogMessage::Release(LogIndex(1));
        ann.handle.cast(|_, io| io.send(BEN, release.into())).unwrap();
        ann.reach(BEN, &ben, "still there?");
        assert_eq!(ben.metric("messages_denied_total"), 1);
    }
}

#[test]
fn a_secret_is_replaced_in_three_steps_and_whoever_keeps_the_old_one_is_cut_off() {
    let (old, new) = ([7; 32], [8; 32]);
    for network in Network::plain_and_tls() {
        let (ann, ben, thief) = (network.start(ANN), network.start(BEN), network.start(CAT));
        thief.reach(BEN, &ben, "before");
        for (secret, other_secret) in [(old, Some(new)), (new, Some(old)), (new, None)] {
            for (id, node) in [(ANN, &ann), (BEN, &ben)] {
                node.handle.set_identity(Identity { secret, other_secret, ..network.identity(id) }).unwrap();
                ann.reach(BEN, &ben, &format!("{id} {secret:?} {other_secret:?}"));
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
    for network in Network::plain() {
        let (ann, ben) = (network.start(ANN), network.start(BEN));
        ann.reach(BEN, &ben, "ping");
        ben.reach(ANN, &ann, "pong");
        assert_eq!(ann.metric("connections_opened_total"), 1);
    }
}

#[test]
fn a_restarted_peer_is_reached_again() {
    for network in Network::plain_and_tls() {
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
    for network in Network::plain() {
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
fn a_node_without_the_secret_is_refused() {
    for network in Network::plain() {
        network.assert_refused(Identity { secret: [8; 32], ..network.identity(ANN) });
    }
}

#[test]
fn the_secret_is_not_enough_without_this_nodes_certificate_from_this_cluster() {
    type Forge = fn(&Authority) -> Option<Tls>;
    let forgeries: [Forge; 3] =
        [|_| None, |ours| Some(tls(ANN, &authority(), ours)), |ours| Some(tls(CAT, ours, ours))];
    for forge in forgeries {
        for network in Network::tls() {
            network.assert_refused(Identity {
                tls: forge(network.authority.as_ref().unwrap()),
                ..network.identity(ANN)
            });
        }
    }
}

#[test]
fn a_replaced_node_is_shut_out_and_its_successor_is_heard() {
    for mut network in Network::plain() {
        let (old_ann, ben) = (network.start(ANN), network.start(BEN));
        old_ann.reach(BEN, &ben, "hello");
        network.listeners.insert(ANN, TcpListener::bind("127.0.0.1:0").unwrap());
        ben.handle.reconfigure(network.cluster_view()).unwrap();
        assert_eq!(ben.metric("connections_refused_total"), 0);
        ben.heard.try_iter().count();
        until(|| {
            old_ann.say(BEN, "I am Ann");
            ben.metric("connections_refused_total") > 0
        });
        assert_eq!(network.start(ANN).reach(BEN, &ben, "no, I am"), []);
    }
}

#[test]
fn what_an_io_thread_read_from_a_node_before_it_was_replaced_is_not_heard_after() {
    let [_, mut network] = Network::plain();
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
    network.listeners.insert(ANN, TcpListener::bind("127.0.0.1:0").unwrap());
    ben.handle.reconfigure(network.cluster_view()).unwrap();
    drop(release);
    assert!(cat.reach(BEN, &ben, "still Cat").iter().all(|&(from, _)| from == CAT));
}

#[test]
fn silent_strangers_are_pushed_out_and_keep_no_member_away() {
    for network in Network::plain_and_tls() {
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
    for mut network in Network::plain() {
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
    for mut network in Network::plain() {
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
fn a_fatal_error_ends_the_run_and_later_calls_are_refused() {
    for network in Network::plain() {
        let ann = network.start(ANN);
        ann.say(ANN, "fail");
        assert_eq!(ann.thread.join().unwrap().unwrap_err().to_string(), "told to fail");
        assert!(ann.handle.cast(|_, _| {}).is_err());
    }
}

#[test]
fn a_gateways_message_of_millions_of_items_is_not_decoded() {
    const GUS: NodeId = NodeId { role: Role::Gateway, index: 0 };
    for mut network in Network::plain() {
        network.listeners.insert(GUS, TcpListener::bind("127.0.0.1:0").unwrap());
        let (gus, ben) = (network.start(GUS), network.start(BEN));
        // A sequencer is sent no read, so one that was decoded is counted as denied.
        let send = |accounts: Vec<_>| {
            let (reader, read) = (BrokerId::VENUE, results::Read::Accounts(accounts));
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
