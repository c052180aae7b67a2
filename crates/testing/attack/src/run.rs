//! Setting an attack up, keeping it going, and timing the venue's remedies while it lasts.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU32, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use bytes::Bytes;
use keelhaul_manifest::Manifest;
use reqwest::Method;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::{task::JoinSet, time::sleep};

use crate::{
    api::Caller,
    back_office::{BackOffice, BackOfficeWaits},
    catalog::{Arena, Attack, Request},
    strangers::{self, Stranger},
};

/// An attacker tries again this soon after a refusal, whatever it was told.
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// A patient attacker behaves for this long.
const OVERTURE: Duration = Duration::from_secs(2);
/// One transaction of the set-up can open a thousand accounts.
const SET_UP_REQUEST_MAX: usize = 50;

/// How hard to attack.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Settings {
    /// How many brokers attack together
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=10))]
    pub attackers: u16,
    /// How many requests each has open at each gateway
    #[arg(long, default_value_t = 8)]
    pub connections: usize,
    /// The cost_max that the venue declares for the attackers' rule [default: none, which means 10,000,000]
    #[arg(long)]
    pub cost_max: Option<u32>,
}

/// What became of the attackers' requests, and of the venue's remedies.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Outcome {
    /// How many requests ended each way: `ok`, or an error's code with the share that it names.
    pub requests: BTreeMap<String, u64>,
    /// What the venue needed, while the attack went on.
    pub remedies: Remedies,
    /// What an honest back office saw, if there was one.
    pub back_office: Option<BackOfficeWaits>,
}

/// How many milliseconds each remedy took, or `None` if it failed for half a minute.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Remedies {
    /// Freezing an account.
    pub freeze_ms: Option<f64>,
    /// Taking the rule off its asset.
    pub take_off_rule_ms: Option<f64>,
    /// Revoking a key.
    pub revoke_ms: Option<f64>,
}

/// An attack that is ready to begin.
pub struct Prepared {
    attack: Attack,
    arena: Arena,
    venue: Caller,
    key_ids: Vec<String>,
    senders: Vec<Sender>,
    strangers: Vec<Stranger>,
    back_office: Option<BackOffice>,
}

/// One of an attacker's connections.
struct Sender {
    caller: Caller,
    attacker: u16,
    /// The number of the attacker's next request.
    numbers: Arc<AtomicU32>,
    request: Option<Arc<Encoded>>,
}

struct Encoded {
    request: Request,
    path: String,
    body: Bytes,
}

impl From<Request> for Encoded {
    fn from(request: Request) -> Self {
        let (path, body) = match &request {
            Request::Submit(txs) => ("/v1/transactions", serde_json::to_vec(&BTreeMap::from([("txs", txs)]))),
            Request::Query(accounts) => ("/v1/query", serde_json::to_vec(&json!({"accounts": accounts}))),
            Request::Raw(_, path, body) => (path.as_str(), Ok(body.clone())),
        };
        Self { path: path.to_owned(), request, body: body.expect("encoding into memory cannot fail").into() }
    }
}

/// Has the venue set up what the attack needs, and give the attackers their keys.
pub async fn prepare(manifest: &Manifest, attack: Attack, settings: Settings) -> anyhow::Result<Prepared> {
    let venue = Caller::new(manifest, 0, manifest.keys.get(&0).context("the venue's key is needed")?)?;
    // Each attack adds keys, so their number tells the arenas that are taken.
    let added = venue.insist(Method::POST, "/v1/keys", &json!({"broker": u16::MAX})).await?;
    ensure!(added["key"].is_string(), "the venue could not add a key");
    let keys = venue.insist(Method::GET, "/v1/keys", &Value::Null).await?;
    let number =
        keys["keys"].as_array().into_iter().flatten().filter(|key| key["broker"] == u16::MAX).count() as u16;
    let Settings { attackers, connections, cost_max } = settings;
    let mut arena = Arena {
        base: (1 << 27) + u32::from(number) * 32_768,
        first_broker: 1_000 + number * 10,
        attackers,
        first_seq: 1,
        cost_max,
    };

    let (stream, mut first) = (format!("attack-{number}"), 1);
    for txs in attack.set_up(&arena).chunks(SET_UP_REQUEST_MAX) {
        let body = json!({"stream": stream, "first": first, "txs": txs});
        let answer = venue.insist(Method::POST, "/v1/transactions", &body).await?;
        let is_ok = answer["results"].as_array().into_iter().flatten().all(|result| result["status"] == "ok");
        ensure!(is_ok, "the attack's set-up failed: {answer}");
        first += txs.len();
        let seq = answer["results"][txs.len() - 1]["seq"].as_str();
        arena.first_seq = seq.context("a result has a sequence number")?.parse()?;
    }
    let (mut key_ids, mut senders) = (Vec::new(), Vec::new());
    for attacker in 0..attackers {
        let key =
            venue.insist(Method::POST, "/v1/keys", &json!({"broker": arena.first_broker + attacker})).await?;
        let text = |field: &str| key[field].as_str().context("a new key has an id and a secret");
        key_ids.push(text("id")?.to_owned());
        let (numbers, request) =
            (Arc::default(), attack.request(&arena, attacker, 0).map(|it| Arc::new(it.into())));
        let connections = connections * attack.connections_factor();
        let secret = if attack == Attack::Snapshots { "" } else { text("key")? };
        for gateway in 0..manifest.gateways.len() {
            let caller = Caller::new(manifest, gateway, secret)?;
            let sender = || Sender {
                caller: caller.clone(),
                attacker,
                numbers: Arc::clone(&numbers),
                request: request.clone(),
            };
            senders.extend(std::iter::repeat_with(sender).take(connections));
        }
    }
    let back_office = match attack.has_back_office() {
        true => Some(BackOffice::open(manifest, &venue, &arena).await?),
        false => None,
    };
    Ok(Prepared {
        back_office,
        attack,
        arena,
        venue,
        key_ids,
        senders,
        strangers: strangers::for_attack(attack, manifest)?,
    })
}

impl Prepared {
    /// Attacks for this long, and then for as long as the venue needs to stop it.
    pub async fn run(self, duration: Duration) -> Outcome {
        let Self { attack, arena, venue, key_ids, senders, strangers, back_office } = self;
        let requests = Arc::new(Mutex::new(BTreeMap::new()));
        let mut tasks = JoinSet::new();
        for sender in senders {
            tasks.spawn(sender.run(attack, arena, requests.clone()));
        }
        for stranger in strangers {
            let requests = requests.clone();
            tasks.spawn(stranger.run(move |ending| count(&requests, ending.to_owned())));
        }
        let watch = async { Some(back_office?.watch(duration).await) };
        let (back_office, ()) = tokio::join!(watch, sleep(duration));
        let requests = requests.lock().expect("nothing panics under this lock").clone();

        let submit =
            |transaction| ("/v1/transactions".to_owned(), Method::POST, json!({"txs": [transaction]}));
        let revoke = |id| (format!("/v1/keys/{id}"), Method::DELETE, Value::Null);
        let time = async |(path, method, body): (String, Method, Value)| {
            let began = Instant::now();
            venue.insist(method, &path, &body).await.ok().map(|_| began.elapsed().as_secs_f64() * 1e3)
        };
        // They are timed side by side, as any one of them could end the attack and so make the others easy.
        let (freeze_ms, take_off_rule_ms, revoke_ms) = tokio::join!(
            time(submit(json!({"op": "set_frozen", "account": arena.account(0, 0), "frozen": true}))),
            time(submit(json!({"op": "set_rule", "asset": arena.fund(), "rule": 0}))),
            time(revoke(&key_ids[0])),
        );
        tasks.shutdown().await;
        for id in &key_ids[1..] {
            time(revoke(id)).await;
        }
        Outcome { requests, back_office, remedies: Remedies { freeze_ms, take_off_rule_ms, revoke_ms } }
    }
}

impl Sender {
    async fn run(self, attack: Attack, arena: Arena, endings: Arc<Mutex<BTreeMap<String, u64>>>) {
        let Some(mut encoded) = self.request else { return };
        let send = async |encoded: &Encoded| {
            if let Request::Raw(method, ..) = &encoded.request {
                let ending = self.caller.drain(method.clone(), &encoded.path, encoded.body.clone()).await;
                let is_refused = ending != "HTTP 200";
                count(&endings, ending);
                if is_refused {
                    sleep(RETRY_PAUSE).await;
                }
                return None;
            }
            let answer = self.caller.call(Method::POST, &encoded.path, encoded.body.clone()).await;
            let ending = answer.as_ref().map_or_else(describe, |_| "ok".to_owned());
            count(&endings, ending);
            if answer.is_err() {
                sleep(RETRY_PAUSE).await;
            }
            answer.err()
        };
        let began = Instant::now();
        while began.elapsed() < OVERTURE
            && let Some(overture) = attack.overture(&arena, self.attacker, rand::random())
        {
            send(&overture.into()).await;
        }
        let mut is_taken = true;
        loop {
            if attack.varies() && is_taken {
                let number = self.numbers.fetch_add(1, Ordering::Relaxed);
                encoded =
                    Arc::new(attack.request(&arena, self.attacker, number).expect("it has sent one").into());
            }
            let error = send(&encoded).await;
            is_taken = error.as_ref().is_none_or(|error| error["code"] == "forbidden");
            if let (Some(fits), Request::Submit(txs)) =
                (error.and_then(|error| error["fits"].as_u64()), &encoded.request)
            {
                encoded = Arc::new(Request::Submit(txs[..fits.max(1) as usize].to_vec()).into());
            }
        }
    }
}

fn count(endings: &Mutex<BTreeMap<String, u64>>, ending: String) {
    *endings.lock().expect("nothing panics under this lock").entry(ending).or_default() += 1;
}

fn describe(error: &Value) -> String {
    let code = error["code"].as_str().unwrap_or("no_answer");
    error["share"].as_str().map_or_else(|| code.to_owned(), |share| format!("{code} ({share})"))
}
