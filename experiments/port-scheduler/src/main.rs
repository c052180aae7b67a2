//! A load that costs less than a gateway does. Each call has a new id.
//!
//! `rates=A,B` offers each rate for `seconds`, with Poisson arrivals. `depth=N` keeps N calls open for each broker
//! instead. A call that could not be written within `patience` ms is *unsent*. Waits count from when a call was due.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use plain_load::{wire::Wire, *};
use hdrhistogram::Histogram;
use mio::{Events, Interest, Poll, Token, net::TcpStream};
use prost::Message;
use rustc_hash::FxHashMap;
use rustls::pki_types::{CertificateDer, pem::PemObject};

const BLANK_ID: &str = "00000000-0000-7000-8000-000000000000";

struct Open {
    due: Instant,
    sent: Instant,
    is_served: bool,
}
struct Connection {
    wire: Wire,
    broker: usize,
    open: FxHashMap<u32, Open>,
    next: u32,
    streams: usize,
    window: i64,
    received: u32,
    is_dirty: bool,
    is_new: bool,
    opened: Instant,
}
#[derive(Default)]
struct Broker {
    first_head: Vec<u8>,
    head: Vec<u8>,
    body: Vec<u8>,
    id_at: Option<usize>,
    free: VecDeque<usize>,
    pool: usize,
    connecting: usize,
    due: VecDeque<Instant>,
}

struct Tally {
    served: Histogram<u64>,
    refused: Histogram<u64>,
    since_sent: Histogram<u64>,
    unsent: u64,
    broken: u64,
    opened: u64,
}

impl Tally {
    fn new() -> Self {
        let new = || Histogram::new_with_max(100_000_000, 2).unwrap();
        Self { served: new(), refused: new(), since_sent: new(), unsent: 0, broken: 0, opened: 0 }
    }
    fn add(&mut self, other: &Self) {
        self.served += &other.served;
        self.refused += &other.refused;
        self.since_sent += &other.since_sent;
        self.unsent += other.unsent;
        self.broken += other.broken;
        self.opened += other.opened;
    }
    fn line(&self, seconds: u64) -> String {
        let ms = |h: &Histogram<u64>| {
            [0.5, 0.99, 1.].map(|q| format!("{:.1}", h.value_at_quantile(q) as f64 / 1e3)).join("/")
        };
        format!(
            "served/s={} refused/s={} unsent/s={} broken={} opened={} served_ms={} refused_ms={} since_sent_ms={}",
            self.served.len() / seconds,
            self.refused.len() / seconds,
            self.unsent / seconds,
            self.broken,
            self.opened,
            ms(&self.served),
            ms(&self.refused),
            ms(&self.since_sent)
        )
    }
}

fn frame(output: &mut Vec<u8>, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
    output.extend(&(payload.len() as u32).to_be_bytes()[1..]);
    output.extend([kind, flags]);
    output.extend(stream.to_be_bytes());
    output.extend(payload);
}

fn broker(number: u32, key: &str, protocol: &str) -> Broker {
    let (kind, from, count) = (arg("kind", String::new()), number * 10, arg("txs", 1));
    let bearer = format!("Bearer {key}{}", if kind == "badkey" { "0" } else { "" });
    let framed = |message: Vec<u8>| [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
    let json = format!(r#"{{"op":"transfer","from":{from},"to":{},"asset":1,"amount":1}}"#, from + 1);
    let typed = Transaction { transfer: Some(Transfer { from, to: from + 1, asset: 1, amount: 1 }) };
    let (path, body) = match (protocol == "grpc", kind == "read") {
        (true, true) => (
            "/keelhaul.v1.Keelhaul/Query",
            framed(QueryRequest { accounts: vec![from], min_seq: 1 }.encode_to_vec()),
        ),
        (true, _) => (
            "/keelhaul.v1.Keelhaul/Submit",
            framed(SubmitRequest { txs: vec![typed; count], id: BLANK_ID.into() }.encode_to_vec()),
        ),
        (_, true) => ("/v1/query", format!(r#"{{"accounts":[{from}],"min_seq":"1"}}"#).into()),
        _ => (
            "/v1/transactions",
            format!(r#"{{"id":"{BLANK_ID}","txs":[{}]}}"#, vec![json; count].join(",")).into(),
        ),
    };
    let literal = |name: &[u8], value: &str| [name, &[value.len() as u8], value.as_bytes()].concat();
    let (media, key) = (
        if protocol == "grpc" { "application/grpc" } else { "application/json" },
        literal(&[0x1f, 8], &bearer),
    );
    // The first call puts three fields in HPACK's table. The key is spelled out each time.
    let first_head = [
        vec![0x83, 0x86],
        literal(&[0x44], path),
        literal(&[0x41], "127.0.0.1"),
        literal(&[0x5f], media),
        key.clone(),
    ]
    .concat();
    let head = match protocol {
        "h1" => format!("POST {path} HTTP/1.1\r\nhost: 127.0.0.1\r\nauthorization: {bearer}\r\ncontent-type: {media}\r\ncontent-length: {}\r\n\r\n", body.len()).into(),
        _ => [vec![0x83, 0x86, 0xc0, 0xbf, 0xbe], key].concat(),
    };
    Broker {
        first_head,
        head,
        id_at: body.windows(36).position(|w| w == BLANK_ID.as_bytes()),
        body,
        ..Broker::default()
    }
}

impl Connection {
    /// Gives each call that has ended, and whether it was answered.
    fn take_answers(&mut self, is_http1: bool, mut end: impl FnMut(Open, bool)) {
        let mut rest = &self.wire.input[..];
        while is_http1 && !rest.is_empty() {
            let mut headers = [httparse::EMPTY_HEADER; 16];
            let mut response = httparse::Response::new(&mut headers);
            let httparse::Status::Complete(head) = response.parse(rest).unwrap() else { break };
            let header = |name| {
                response
                    .headers
                    .iter()
                    .find(|h| h.name == name)
                    .map(|h| std::str::from_utf8(h.value).unwrap())
            };
            let Some(after) = rest.get(head + header("content-length").unwrap().parse::<usize>().unwrap()..)
            else {
                break;
            };
            if header("connection") == Some("close") {
                self.streams = 0;
            }
            self.open
                .remove(&0)
                .into_iter()
                .for_each(|open| end(Open { is_served: response.code == Some(200), ..open }, true));
            rest = after;
        }
        let word = |bytes: &[u8]| u32::from_be_bytes(bytes[..4].try_into().unwrap());
        while !is_http1
            && rest.len() >= 9
            && let Some(payload) = rest.get(9..9 + (word(rest) >> 8) as usize)
        {
            let (kind, is_last, stream) = (rest[3], rest[4] & 1 == 1, word(&rest[5..]));
            match kind {
                0 if !payload.is_empty() => {
                    self.received += payload.len() as u32;
                    self.open
                        .entry(stream)
                        .and_modify(|open| open.is_served = !payload.starts_with(br#"{"error""#));
                }
                3 => self.open.remove(&stream).into_iter().for_each(|open| end(open, word(payload) == 7)),
                4 if !is_last => {
                    self.streams = payload
                        .chunks(6)
                        .find(|setting| setting[1] == 3)
                        .map_or(4096, |setting| word(&setting[2..]) as usize);
                    frame(&mut self.wire.output, 4, 1, 0, &[]);
                }
                6 if !is_last => frame(&mut self.wire.output, 6, 1, 0, payload),
                8 if stream == 0 => self.window += word(payload) as i64,
                _ => {}
            }
            if kind <= 1
                && is_last
                && let Some(open) = self.open.remove(&stream)
            {
                end(open, true);
            }
            rest = &rest[9 + payload.len()..];
        }
        if self.received > 1 << 24 {
            frame(&mut self.wire.output, 8, 0, 0, &std::mem::take(&mut self.received).to_be_bytes());
        }
        self.wire.input.drain(..self.wire.input.len() - rest.len());
    }
}

fn offer(lane: usize, lanes: usize, start: Instant, rates: &[f64], seconds: u64) -> Vec<Tally> {
    let (protocol, keys, first) = (arg("protocol", "h1".to_owned()), keys(), arg("first", 1));
    let (is_http1, depth, skew) = (protocol == "h1", arg("depth", 0), arg("skew", 0.));
    let (warm, patience, hangup) = (
        arg("pool", 1),
        Duration::from_millis(arg("patience", 5000)),
        Duration::from_millis(arg("hangup", 0)),
    );
    let pool_max = arg("pool_max", warm);
    let numbers = (lane..arg("brokers", 200)).step_by(lanes);
    let mut brokers: Vec<_> =
        numbers.clone().map(|n| broker(1 + n as u32, &keys[first + n], &protocol)).collect();
    let weight = |n: usize| {
        (1. + n as f64).powf(-skew)
            / (0..arg("brokers", 200)).map(|n| (1. + n as f64).powf(-skew)).sum::<f64>()
    };
    let lots: Vec<_> = numbers
        .enumerate()
        .flat_map(|(index, n)| vec![index as u16; (weight(n) * 2e4).round() as usize])
        .collect();
    let tls = arg("tls", false).then(|| {
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(
            CertificateDer::pem_file_iter(arg("ca", "ca.pem".to_owned())).unwrap().flatten(),
        );
        let mut config = rustls::ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        config.alpn_protocols = vec![if is_http1 { b"http/1.1".into() } else { b"h2".into() }];
        Arc::new(config)
    });
    let unix = || SystemTime::UNIX_EPOCH.elapsed().unwrap();
    let mut state = unix().as_nanos() as u64 ^ (lane as u64) << 56;
    let mut random = move || {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        state
    };
    let total = seconds as usize * rates.len();
    let (mut tallies, end) =
        ((0..total).map(|_| Tally::new()).collect::<Vec<_>>(), start + Duration::from_secs(total as u64));
    let second = |at: Instant| ((at - start).as_secs() as usize).min(total - 1);
    let (mut poll, mut events, mut connections) =
        (Poll::new().unwrap(), Events::with_capacity(256), slab::Slab::<Connection>::new());
    let (mut next_due, mut swept, mut scratch, mut dirty, mut closed, mut open_calls) =
        (start, start, vec![0; 64 << 10], vec![], vec![], 0usize);
    let (address, is_in_turn, mut has_begun) = (address(), arg("in_turn", false), false);
    loop {
        let (now, millis) = (Instant::now(), unix().as_millis() as u64);
        if now > end + Duration::from_secs(10)
            || now > end && open_calls == 0 && brokers.iter().all(|b| b.due.is_empty())
        {
            break;
        }
        if now >= start && !std::mem::replace(&mut has_begun, true) {
            brokers.iter_mut().for_each(|b| b.due.extend(vec![now; depth]));
        }
        while depth == 0 && next_due <= now && next_due < end {
            brokers[lots[random() as usize % lots.len()] as usize].due.push_back(next_due);
            let rate = rates[second(next_due) / seconds as usize] * lots.len() as f64 / 2e4;
            next_due +=
                Duration::from_nanos((-(random() as f32 / u64::MAX as f32).ln() as f64 * 1e9 / rate) as u64);
        }
        for (index, broker) in brokers.iter_mut().enumerate() {
            while let Some(due) = broker.due.pop_front_if(|due| now - *due > patience) {
                tallies[second(due)].unsent += 1;
            }
            while !broker.due.is_empty()
                && let Some(&token) = broker.free.front()
            {
                let c = &mut connections[token];
                if c.open.len() >= c.streams || c.window < broker.body.len() as i64 {
                    break;
                }
                if let Some(at) = broker.id_at {
                    let (id, bits, hex) = (&mut broker.body[at..], random(), b"0123456789abcdef");
                    for digit in 0..12 {
                        id[digit + digit / 8] = hex[(millis >> (44 - 4 * digit)) as usize & 15];
                        id[24 + digit] = hex[(bits >> (4 * digit)) as usize & 15];
                    }
                }
                c.open.insert(
                    if is_http1 { 0 } else { c.next },
                    Open { due: broker.due.pop_front().unwrap(), sent: now, is_served: false },
                );
                open_calls += 1;
                if is_http1 {
                    broker.free.pop_front();
                    c.wire.output.extend(&broker.head);
                    c.wire.output.extend(&broker.body);
                } else {
                    frame(
                        &mut c.wire.output,
                        1,
                        4,
                        c.next,
                        if c.next == 1 { &broker.first_head } else { &broker.head },
                    );
                    frame(&mut c.wire.output, 0, 1, c.next, &broker.body);
                    (c.next, c.window) = (c.next + 2, c.window - broker.body.len() as i64);
                }
                if !std::mem::replace(&mut c.is_dirty, true) {
                    dirty.push(token);
                }
            }
            if broker.pool < pool_max
                && (broker.pool < warm && broker.connecting < 2 || broker.connecting < broker.due.len())
                && let Ok(mut socket) = TcpStream::connect(address)
            {
                socket.set_nodelay(true).unwrap();
                socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO)).unwrap();
                poll.registry()
                    .register(
                        &mut socket,
                        Token(connections.vacant_key()),
                        Interest::READABLE | Interest::WRITABLE,
                    )
                    .unwrap();
                let mut wire = Wire::new(
                    socket,
                    tls.clone()
                        .map(|tls| rustls::ClientConnection::new(tls, address.ip().into()).unwrap().into()),
                );
                if !is_http1 {
                    wire.output.extend(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
                    frame(&mut wire.output, 4, 0, 0, &[]);
                    frame(&mut wire.output, 8, 0, 0, &(1u32 << 30).to_be_bytes());
                }
                connections.insert(Connection {
                    wire,
                    broker: index,
                    open: Default::default(),
                    next: 1,
                    streams: is_http1 as usize,
                    window: 65535,
                    received: 0,
                    is_dirty: false,
                    is_new: true,
                    opened: now,
                });
                (broker.pool, broker.connecting) = (broker.pool + 1, broker.connecting + 1);
                tallies[second(now)].opened += has_begun as u64;
            }
        }
        for token in dirty.drain(..) {
            connections[token].is_dirty = false;
            if connections[token].wire.flush().is_err() {
                closed.push(token);
            }
        }
        let _ = poll.poll(&mut events, Some(Duration::from_millis((rates[0] < 1000. && depth == 0) as u64)));
        for event in &events {
            let (token, c) = (event.token().0, &mut connections[event.token().0]);
            let (broker, mut result) = (&mut brokers[c.broker], Ok(event.is_readable()));
            while let Ok(true) = result {
                result = c.wire.read(&mut scratch);
            }
            let (now, mut is_free) = (Instant::now(), c.is_new && !c.wire.is_handshaking());
            if is_free {
                (c.is_new, broker.connecting) = (false, broker.connecting - 1);
            }
            c.take_answers(is_http1, |open, is_answered| {
                let tally = &mut tallies[second(open.due)];
                (open_calls, is_free) = (open_calls - 1, is_http1);
                if depth > 0 && now < end {
                    broker.due.push_back(now);
                }
                if !is_answered {
                    return tally.broken += 1;
                }
                if open.is_served { &mut tally.served } else { &mut tally.refused }
                    .saturating_record((now - open.due).as_micros() as u64);
                tally.since_sent.saturating_record((now - open.sent).as_micros() as u64);
            });
            if result.is_err()
                || event.is_read_closed()
                || is_http1 && c.streams == 0
                || c.wire.flush().is_err()
            {
                closed.push(token);
            } else if is_free && is_in_turn {
                broker.free.push_back(token);
            } else if is_free {
                broker.free.push_front(token);
            }
        }
        if !hangup.is_zero() && now - swept > Duration::from_millis(10) {
            swept = now;
            closed.extend(
                connections
                    .iter()
                    .filter(|(_, c)| {
                        c.is_new && now - c.opened > hangup
                            || c.open.values().any(|open| now - open.sent > hangup)
                    })
                    .map(|(token, _)| token),
            );
        }
        for token in closed.drain(..) {
            let Some(c) = connections.try_remove(token) else { continue };
            let broker = &mut brokers[c.broker];
            broker.free.retain(|&free| free != token);
            (broker.pool, broker.connecting, open_calls) =
                (broker.pool - 1, broker.connecting - c.is_new as usize, open_calls - c.open.len());
            for open in c.open.values() {
                if hangup.is_zero() {
                    tallies[second(open.due)].broken += 1
                } else {
                    broker.due.push_front(open.due)
                }
            }
        }
    }
    tallies[total - 1].broken += open_calls as u64;
    tallies
}

/// Each thread's processor time, in nanoseconds.
fn times(pid: u32) -> Vec<f64> {
    let tasks = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    tasks
        .filter_map(|task| {
            std::fs::read_to_string(task.path().join("schedstat")).ok()?.split(' ').next()?.parse().ok()
        })
        .collect()
}

fn main() {
    let rates: Vec<f64> = arg("rates", "0".to_owned()).split(',').map(|rate| rate.parse().unwrap()).collect();
    let (lanes, seconds, pid, skip) = (arg("lanes", 1), arg("seconds", 3), arg("pid", 0), arg("skip", 1));
    let (start, total, rates) =
        (Instant::now() + Duration::from_millis(arg("lead", 300)), seconds * rates.len() as u64, &rates);
    std::thread::scope(|scope| {
        let lanes: Vec<_> =
            (0..lanes).map(|lane| scope.spawn(move || offer(lane, lanes, start, rates, seconds))).collect();
        let wait = |millis| std::thread::sleep(start + Duration::from_millis(millis) - Instant::now());
        wait(skip * 1000);
        let before = times(pid);
        if let pause @ 1.. = arg("pause", 0)
            && pid > 0
        {
            for (at, signal) in [(2000, libc::SIGSTOP), (2000 + pause, libc::SIGCONT)] {
                wait(at);
                unsafe { libc::kill(pid as i32, signal) };
            }
        }
        wait(total * 1000 - 2);
        let (after, status) =
            (times(pid), std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default());
        let memory = status
            .lines()
            .find_map(|line| line.strip_prefix("RssAnon:")?.split_whitespace().next()?.parse().ok())
            .unwrap_or(0u64);
        let (lanes, mut all) =
            (lanes.into_iter().map(|lane| lane.join().unwrap()).collect::<Vec<_>>(), Tally::new());
        for second in 0..total {
            let mut tally = Tally::new();
            lanes.iter().for_each(|lane| tally.add(&lane[second as usize]));
            if arg("each", false) {
                println!("  second {second}: {}", tally.line(1));
            }
            if second >= skip {
                all.add(&tally);
            }
        }
        let time = after.iter().sum::<f64>() - before.iter().sum::<f64>();
        println!(
            "us/call={:.2} cores={:.2} MiB={} {}",
            time / 1e3 / all.since_sent.len() as f64,
            time / 1e9 / (total - skip) as f64,
            memory >> 10,
            all.line(total - skip)
        );
    });
}
