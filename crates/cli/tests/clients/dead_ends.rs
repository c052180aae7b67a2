//! The one table of requests that can never be taken. All four clients must end each in a refusal, with nothing applied.

use std::time::Duration;

use futures_util::future::join_all;
use keelhaul_manifest::Manifest;
use serde_json::json;

use crate::{
    driver::{Driver, Language},
    seqs,
    venue::{FUNDS, SET_UP, Venue, id_aged},
};

struct Case {
    /// The feature level in force.
    level: u16,
    /// What follows a good payment in the request, and how often.
    rest: &'static [(&'static str, usize)],
    /// Whether its contents alone show that no copy was ever applied. Otherwise a resend is in doubt until its id expires.
    is_final: bool,
}

const CASES: &[Case] = &[
    Case { level: 1, rest: &[("0", 1)], is_final: true },
    Case { level: 1, rest: &[("cut", 1)], is_final: true },
    Case { level: 1, rest: &[("1", 10), ("cut", 1)], is_final: true },
    Case { level: 1, rest: &[("range", 1)], is_final: false },
    Case { level: 1, rest: &[("range", 33)], is_final: false },
    Case { level: 4, rest: &[("date", 1)], is_final: false },
    Case { level: 4, rest: &[("range", 33), ("date", 1)], is_final: false },
    Case { level: 4, rest: &[("range", 33), ("cut", 1)], is_final: true },
];

#[tokio::test(flavor = "multi_thread")]
async fn each_client_is_refused_what_can_never_be_taken_and_none_of_it_is_applied() {
    let (languages, venue) = (Language::all(), Venue::start(1, false));
    let keys = [(1, venue.manifest.keys[&0].clone())].into();
    let as_venue = Manifest { keys, ..venue.manifest.clone() };
    let clients = Vec::from_iter(languages.iter().map(|&language| Driver::patient(language, &as_venue)));
    let (mut level, mut age_hours, mut wrong) = (1, 1_000, Vec::new());
    for case in CASES {
        if std::mem::replace(&mut level, case.level) != case.level {
            venue.submit(&[json!({"op": "set_feature_level", "by": 0, "level": level})]);
        }
        let rest = String::from_iter(case.rest.iter().map(|(word, count)| format!(" {word}").repeat(*count)));
        for client in clients.iter().filter(|it| it.language != Language::Rust || !rest.contains("cut")) {
            // An id that expires may close older ones.
            age_hours -= 1;
            let (fresh, old) = (id_aged(Duration::ZERO), id_aged(Duration::from_secs(3_600 * age_hours)));
            let (malformed, expired) = ("refused malformed".to_owned(), "refused expired".to_owned());
            let steps = [
                ("submit", &fresh, malformed.clone()),
                (
                    "resend",
                    &fresh,
                    if case.is_final { malformed.clone() } else { format!("unknown {fresh}") },
                ),
                ("resend", &old, if case.is_final { malformed } else { expired }),
            ];
            for (verb, id, due) in steps {
                let answer = client.ask(format!("{verb} {id} 1 2 500{rest}")).await;
                if answer != due {
                    wrong.push(format!(
                        "{:?}: {verb} of {:?} got `{answer}`, not `{due}`",
                        client.language, case.rest
                    ));
                }
            }
        }
    }
    assert_eq!(wrong, [""; 0]);
    let reader = Driver::patient(Language::Rust, &venue.manifest);
    assert_eq!(seqs(&reader.ask("submit - 3 4 1").await), [SET_UP + 2], "only the level was sequenced");
    assert_eq!(reader.ask("balance 2").await, FUNDS.to_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn go_and_java_offer_every_call_that_changes_nothing() {
    let (languages, venue) = (Language::all(), Venue::start(1, false));
    let languages = languages.iter().filter(|it| matches!(it, Language::Go | Language::Java));
    join_all(languages.map(async |&language| {
        let unread = Driver::patient(language, &venue.manifest).ask("unread").await;
        assert_eq!(unread, "Submit SubmitEach AddKey RevokeKey RenewKey ApproveKeys", "{language:?}");
    }))
    .await;
}
