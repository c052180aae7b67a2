//! The manual's steps in a random order, each perhaps interrupted, and then the loss of every machine.
//!
//! `KEELHAUL_SEED=N` adds N to each test's seed. The moment of a kill depends on the machine too.

use std::collections::BTreeMap;

use keelhaul_node::StoreChange;
use keelhaul_protocol::{Role, mirror::Publish};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use serde_json::json;

use super::{
    answers::{Desk, new_id, payments},
    older_plans::tip,
    *,
};
use crate::process::Running;

#[derive(Clone, Copy, Debug)]
enum Step {
    Resize,
    Rotate,
    MoveStore,
    ChangeMode,
    CloseDay,
    Correct,
    Recover,
    NewLedger,
}

struct Run {
    venue: Venue,
    rng: StdRng,
    replicas: u16,
    mode: Publish,
    store: PathBuf,
    /// The last transaction that was acknowledged, and the last that was settled in private.
    last: u64,
    private_through: u64,
    /// The open day of January 2027.
    today: u32,
    /// What each closed day's report said when it was first read.
    reports: BTreeMap<u32, Value>,
    /// Each plan that the venue has run on.
    plans: Vec<Value>,
}

impl Run {
    fn begin(seed: u64) -> Self {
        let (venue, mut rng) = (Venue::new(), StdRng::seed_from_u64(seed));
        let mode = if rng.random() { Publish::Never } else { Publish::Always };
        let (store, (last, private_through, reports, plans)) = (venue.path("store"), Default::default());
        let mut run =
            Self { venue, rng, replicas: 3, mode, store, last, private_through, today: 4, reports, plans };
        let counts = [(Role::Gateway, 1), (Role::Resolver, 1), (Role::Executor, 1), (Role::Poster, 1)].into();
        let desk = run.start(Options {
            counts,
            clerks: Some(0),
            mirrors: Some(2),
            publish: Some(mode),
            ..Options::default()
        });
        let setup = [
            json!([{"op": "set_feature_level", "level": 4}]),
            json!([{"op": "set_date", "date": "2027-01-04"}]),
            json!([
                {"op": "list_asset", "asset": 1, "symbol": "EUR", "kind": "cash"},
                {"op": "open_accounts", "first": 10, "count": 20, "broker": 1},
                {"op": "list_asset", "asset": 2, "symbol": "FUND", "kind": "fund", "cash": 1, "issuer": 10, "price": 1_000_000},
                {"op": "issue", "asset": 1, "first": 10, "count": 20, "amount": 1_000_000},
            ]),
        ];
        setup.into_iter().for_each(|txs| run.submit(&desk, json!({"id": new_id(), "txs": txs})));
        run
    }

    fn start(&mut self, options: Options) -> Desk {
        let desk = Desk::of(start(&self.venue.dir, Options { slot_ms: Some(SLOT_MS), ..options }));
        self.plans.push(self.plan());
        desk
    }

    fn plan(&self) -> Value {
        serde_json::from_slice(&fs::read(self.venue.path("plan.json")).unwrap()).unwrap()
    }

    /// Its numbers show that nothing before was lost or applied twice.
    fn submit(&mut self, desk: &Desk, request: Value) {
        for result in desk.insist(0, "transactions", Some(request))["results"].as_array().unwrap() {
            self.last += 1;
            assert_eq!([&result["seq"], &result["status"]], [&json!(self.last.to_string()), &json!("ok")]);
        }
    }

    /// Starts the venue and trades. It then has a power cut at once, or when all is settled and every report has been read.
    fn trade(&mut self, options: Options, settles: bool) -> Desk {
        let desk = self.start(options);
        self.submit(&desk, payments(1, json!({"id": new_id()}), &[1, 2, 3]));
        if settles {
            await_settlement(&desk.connection, self.last);
            self.private_through = if self.mode == Publish::Never { self.last } else { self.private_through };
            for day in 4..self.today {
                let report =
                    desk.insist(0, &format!("instructions?date=2027-01-{day:02}"), None)["instructions"]
                        .take();
                assert_eq!(report.as_array().unwrap().len(), day as usize - 3, "each day adds a fail");
                assert_eq!(*self.reports.entry(day).or_insert(report.clone()), report);
            }
        }
        desk
    }

    /// Runs a command to its end, perhaps after a run that was killed within so many milliseconds.
    fn command(&mut self, words: &str, duration_ms: u64) {
        if self.rng.random() {
            let mut command = Command::new(PROGRAM);
            command.args(words.split(' ')).current_dir(&self.venue.dir).env(VENUE_IS_DEAD, "1");
            let _killed = Running::start(&mut command);
            thread::sleep(Duration::from_millis(self.rng.random_range(0..duration_ms)));
        }
        keelhaul(&self.venue.dir, words);
    }

    fn recover(&mut self, flags: &str) {
        self.command(&format!("recover --dir . --confirm {flags}"), 2_000);
    }

    fn lose_every_machine(&mut self) {
        drop(self.trade(Options::default(), true));
        fs::remove_dir_all(self.venue.path("data")).unwrap();
    }

    fn take(&mut self, step: Step) {
        let mut options = Options::default();
        match step {
            Step::Resize => {
                self.replicas = 8 - self.replicas;
                options.counts = [Role::Sequencer, Role::Ledger].map(|role| (role, self.replicas)).into();
            }
            Step::Rotate => {
                (0..self.rng.random_range(1..=3)).for_each(|_| self.command("rotate --dir .", 100))
            }
            Step::MoveStore => {
                let next = self.venue.path(&format!("store-{}", self.last));
                copy(&std::mem::replace(&mut self.store, next), &self.store);
                options.store = format!("file://{}", self.store.display()).parse().ok();
                options.store_change = Some(StoreChange::Move);
            }
            Step::ChangeMode => {
                self.mode = if self.mode == Publish::Never { Publish::Always } else { Publish::Never };
                options.publish = Some(self.mode);
            }
            Step::CloseDay => {
                let desk = self.start(Options::default());
                let fail = json!({"op": "instruct", "by": 1, "seller": 20, "buyer": 11, "ref": self.today, "asset": 2,
                                  "quantity": 5, "cash_amount": 9, "settle_date": "2027-01-04"});
                self.today += 1;
                let next_day = json!({"op": "set_date", "date": format!("2027-01-{:02}", self.today)});
                [fail, next_day]
                    .into_iter()
                    .for_each(|it| self.submit(&desk, json!({"id": new_id(), "txs": [it]})));
                return;
            }
            Step::Correct => self.recover("--correct --folders current"),
            Step::Recover => self.recover("--folders current"),
            Step::NewLedger => {
                self.lose_every_machine();
                self.recover("--new-ledger");
            }
        }
        let settles = self.rng.random();
        self.trade(options, settles);
    }

    fn assert_has_a_way_back(mut self) {
        self.lose_every_machine();
        let newest = self.plan();
        self.plans.dedup_by_key(|plan| plan["secrets"]["root"].clone());
        for mut plan in
            self.plans.iter().filter(|it| it["secrets"]["root"] != newest["secrets"]["root"]).cloned()
        {
            // So it is once `init` has been told of the later store and mode.
            for field in ["store", "store_id", "publish", "publish_number"] {
                plan.as_object_mut().unwrap().remove(field);
                newest.get(field).into_iter().for_each(|value| plan[field] = value.clone());
            }
            fs::write(self.venue.path("plan.json"), plan.to_string()).unwrap();
            let said = failure(&mut recover_command(&self.venue.dir, " --new-ledger --confirm"));
            assert!(said.contains("from before a `keelhaul rotate`"), "{said}");
        }
        fs::write(self.venue.path("plan.json"), newest.to_string()).unwrap();
        self.recover("--new-ledger");
        let desk = self.trade(Options::default(), true);
        let bodies_begin = tip(&desk.cluster).origin();
        assert!(
            bodies_begin.start.offset == 0 && bodies_begin.after.seq.0 >= self.private_through,
            "{bodies_begin:?}"
        );
    }
}

fn run(seed: u64) {
    use Step::*;
    let seed = seed + std::env::var("KEELHAUL_SEED").map_or(0, |text| text.parse().unwrap());
    let mut run = Run::begin(seed);
    let mut steps = [
        Resize, Resize, Rotate, Rotate, MoveStore, ChangeMode, CloseDay, CloseDay, Correct, Recover,
        NewLedger,
    ];
    steps.shuffle(&mut run.rng);
    for &step in &steps[..7] {
        println!("seed {seed}: {step:?}");
        run.take(step);
    }
    run.assert_has_a_way_back();
}

macro_rules! seeds {
    ($($name:ident: $seed:literal),*) => {$(
        #[test]
        fn $name() {
            run($seed);
        }
    )*};
}

seeds!(
    every_machine_may_be_lost_after_the_steps_of_seed_0: 0,
    every_machine_may_be_lost_after_the_steps_of_seed_1: 1,
    every_machine_may_be_lost_after_the_steps_of_seed_2: 2
);
