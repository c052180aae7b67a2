//! Every client and the commands, behind proxies and with files as people save them.

use std::{fs, time::Duration};

use futures_util::{StreamExt, future::join_all};
use keelhaul_clearing::{BrokerId, Operation, Transaction};
use keelhaul_client::{Client, OnRefusal, Options};
use keelhaul_manifest::Manifest;
use tempfile::NamedTempFile;
use tokio::{io::AsyncWriteExt, net::TcpListener, process::Command};

use crate::{
    driver::{CLIENTS, Driver, Language},
    middlemen::{FAR_NAME, Front, forward},
    seqs, start_all,
    venue::{TIMEOUT, Venue},
};

/// The first of three, below those that the system hands out. Each front has an address of its own, so only a program that
/// listens on every address can be in its way.
fn free_ports() -> u16 {
    let is_free = |port| std::net::TcpListener::bind(("127.0.0.1", port)).is_ok();
    (8443..9000).find(|&first| (first..first + 3).all(is_free)).unwrap()
}

fn address_of(venue: &Venue) -> &str {
    venue.manifest.gateways[0].split_once("://").unwrap().1
}

/// As docs/operators/operations.md#behind-a-reverse-proxy has them.
fn locations(venue: &Venue) -> String {
    let (url, grpc) = (
        venue.manifest.gateways[0].replace("localhost", "127.0.0.1"),
        venue.manifest.gateways[0].replace("http", "grpc"),
    );
    format!(
        "location /venue/ {{ if ($request_uri ~ ^/venue(/.*)) {{ proxy_pass {url}$1; }} }}
         location /venue/keelhaul.v1. {{ rewrite ^/venue(.*) $1 break; grpc_pass {grpc}; }}"
    )
}

fn through(venue: &Venue, url: String, authority: Option<&str>) -> Manifest {
    Manifest { gateways: vec![url], gateway_ca: authority.map(Into::into), ..venue.manifest.clone() }
}

/// Pays with the command, which stands for the Rust client, and with each of these others.
async fn assert_each_pays(languages: &[Language], cluster_file: &[u8], variables: &[(&str, &str)]) {
    let file = NamedTempFile::new().unwrap();
    fs::write(&file, cluster_file).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_keelhaul"));
    command
        .args("transfer --from 1 --to 2 --asset 1 --amount 1 --as 1 --cluster".split(' '))
        .arg(file.path());
    let others = Language::all().iter().filter(|it| **it != Language::Rust && languages.contains(it));
    let clients =
        Vec::from_iter(others.map(|&language| Driver::in_process(language, cluster_file, variables)));
    for client in clients {
        assert_eq!(seqs(&client.ask("why submit - 1 2 1").await).len(), 1);
    }
    let output = command.envs(variables.iter().copied()).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// What a client says of a command that fails, once that holds one of these words. It gets ever longer, since on a busy
/// machine its time may be up before it has met the cause.
async fn cause(language: Language, manifest: &Manifest, command: &str, words: &str) -> String {
    let mut timeout = Duration::from_secs(2);
    loop {
        let said = Driver::start(language, manifest, timeout, true).ask(format!("why {command}")).await;
        if words.split('|').any(|word| said.to_lowercase().contains(word)) {
            assert!(!said.contains(&manifest.keys[&1]), "{language:?} shows its key: {said}");
            return said;
        }
        timeout *= 4;
        assert!(timeout < TIMEOUT, "{language:?} says nothing of `{words}` for `{command}`: {said}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_client_pays_and_follows_its_feed_through_nginx_haproxy_a_path_and_ipv6() {
    let port = free_ports();
    Language::all();
    let venue = Venue::start(1, true);
    let Some(nginx) = Front::new().nginx(&[(port, "good.pem", &locations(&venue))]).await else { return };
    let Some(haproxy) = Front::new().haproxy(port, address_of(&venue)).await else { return };
    let mut ways = vec![
        (format!("https://{}:{port}/venue/", nginx.host), &nginx),
        (format!("https://{}:{port}", haproxy.host), &haproxy),
    ];
    // Many containers have no IPv6.
    if let Ok(listener) = TcpListener::bind("[::1]:0").await {
        ways.push((
            format!("https://{}/venue", forward(listener, format!("{}:{port}", nginx.host), &[])),
            &nginx,
        ));
    }
    for (url, front) in ways {
        let clients = start_all(&through(&venue, url, Some(&front.authority)));
        join_all(clients.iter().map(async |client| {
            let seq = seqs(&client.ask("why submit - 1 2 1").await)[0];
            assert_eq!(client.ask(format!("why feed {seq}")).await, seq.to_string());
            assert_eq!(client.ask("balance 1000").await, "refused forbidden", "{:?}", client.language);
        }))
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_client_goes_by_its_machines_proxy_authorities_and_way_of_saving_files() {
    let port = free_ports();
    let (all, but_java) = (Language::all(), &[Language::Python, Language::Go]);
    let venue = Venue::start(1, false);
    let Some(nginx) = Front::new().nginx(&[(port, "good.pem", &locations(&venue))]).await else { return };
    let file = |host: &str, authority| {
        serde_json::to_vec(&through(&venue, format!("https://{host}/venue"), authority)).unwrap()
    };
    let near = format!("{}:{port}", nginx.host);

    let greeting = &["CONNECT gateway.test:443 ", "Basic dXNlcjpzZWNyZXQ="];
    let proxy = forward(TcpListener::bind("127.0.0.1:0").await.unwrap(), near.clone(), greeting);
    let variables =
        [("HTTPS_PROXY", &*format!("http://user:secret@{proxy}")), ("NO_PROXY", "way.test,10.0.0.0/8")];
    let variables =
        [variables[0], variables[1], ("https_proxy", variables[0].1), ("no_proxy", variables[1].1)];
    assert_each_pays(all, &file(FAR_NAME, Some(&nginx.authority)), &variables).await;
    // The proxy would refuse this one, which is on loopback.
    assert_each_pays(all, &file(&near, Some(&nginx.authority)), &variables).await;

    // Java has a store of authorities of its own.
    assert_each_pays(
        but_java,
        &file(&near, None),
        &[("SSL_CERT_FILE", nginx.path("authority.pem").to_str().unwrap())],
    )
    .await;

    let mut pasted = through(&venue, format!(" {}/ ", venue.manifest.gateways[0]), None);
    pasted.keys.values_mut().for_each(|key| *key = format!("\u{feff}{key} \r\n"));
    let text = format!("\u{feff}{}", serde_json::to_string_pretty(&pasted).unwrap().replace('\n', "\r\n"));
    assert_each_pays(all, text.as_bytes(), &[]).await;
    assert_each_pays(but_java, &Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes)), &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_client_names_what_is_wrong_with_tls_and_calls_the_payment_refused() {
    let port = free_ports();
    Language::all();
    let (venue, stranger) = (Venue::start(1, false), Front::new());
    let servers = [(port, "good.pem", ""), (port + 1, "expired.pem", ""), (port + 2, "misnamed.pem", "")];
    let Some(nginx) = Front::new().nginx(&servers).await else { return };
    let url = |port| format!("https://{}:{port}", nginx.host);
    for (url, authority, words) in [
        (url(port), &stranger, "issuer|unknown authority|certification path"),
        (url(port + 1), &nginx, "expired"),
        (url(port + 2), &nginx, "not valid for|is valid for|no subject alternative name"),
        (format!("https://{}", address_of(&venue)), &nginx, "speak tls|tls handshake|not an ssl"),
    ] {
        let manifest = through(&venue, url, Some(&authority.authority));
        let said = join_all(Language::all().iter().map(|&it| cause(it, &manifest, "submit - 1 2 1", words)));
        // The Rust client alone has another path for each kind of call.
        let reads =
            join_all(["balance 1", "feed 1"].map(|command| cause(Language::Rust, &manifest, command, words)));
        let said = tokio::join!(said, reads).0;
        assert!(said.iter().all(|it| !it.contains("outcome_unknown")), "{said:?}");
    }
    // Here a client may have sent its request before it can tell.
    let plain = through(&venue, format!("http://{}:{port}", nginx.host), None);
    join_all(Language::all().iter().map(|&it| cause(it, &plain, "balance 1", "expect tls|to https port")))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proxys_own_answer_is_named_and_is_never_taken_for_a_refusal_of_what_was_sent() {
    let port = free_ports();
    Language::all();
    let venue = Venue::start(1, false);
    let pages = "location /down/ { return 502; } location /login/ { return 307 /down/; }
                 location /portal/ { default_type text/html; return 200 <p>Welcome</p>; }";
    let Some(nginx) = Front::new().nginx(&[(port, "good.pem", pages)]).await else { return };
    let cases =
        [("down", "http 502|code 502|: 502"), ("login", "http 307|code 307|: 307"), ("portal", "text/html")];
    join_all(Language::all().iter().map(async |&language| {
        for (path, words) in cases {
            let manifest =
                through(&venue, format!("https://{}:{port}/{path}", nginx.host), Some(&nginx.authority));
            let said = cause(language, &manifest, "submit - 1 2 1", words).await;
            // The Rust client sends nothing until a gateway has opened a session.
            assert_eq!(said.contains("outcome_unknown"), language != Language::Rust, "{said}");
        }
    }))
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_whose_time_ends_in_a_handshake_that_fails_like_the_last_is_refused() {
    Language::all();
    let (venue, listener) = (Venue::start(1, false), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let manifest =
        through(&venue, format!("https://{}", listener.local_addr().unwrap()), Some(&Front::new().authority));
    // The first handshake fails within a client's 2 s, and the second beyond them.
    tokio::spawn(async move {
        while let Ok((mut connection, _)) = listener.accept().await {
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(1_400)).await;
                _ = connection.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n").await;
                _ = tokio::io::copy(&mut connection, &mut tokio::io::sink()).await;
            });
        }
    });
    let words = "speak tls|tls handshake|not an ssl";
    let said =
        join_all(Language::all().iter().map(|&it| cause(it, &manifest, "submit - 1 2 1", words))).await;
    assert!(said.iter().all(|it| !it.contains("outcome_unknown")), "{said:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_guides_nginx_finds_a_stream_whose_name_has_a_slash() {
    let (port, venue) = (free_ports(), Venue::start(1, false));
    let guide = include_str!("../../../../docs/operators/operations.md");
    let lines = &guide[guide.find("    location").unwrap()..guide.find("\n}\n").unwrap()];
    let lines = lines.replace("127.0.0.1:7400", address_of(&venue));
    let Some(nginx) = Front::new().nginx(&[(port, "good.pem", &lines)]).await else { return };
    let ask = "import keelhaul, sys; url, key, ca = sys.argv[1:]; \
               assert keelhaul.Client([url], key, ca=ca, timeout=120).stream('desk/7').next == 2";
    let options = Options { timeout: TIMEOUT, on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) };
    let line = Transaction { by: BrokerId::VENUE, operation: Operation::SetDateLimit { days: 9 } };
    Client::new(options)
        .unwrap()
        .fresh_stream("desk/7", 1)
        .submit([line].into_iter().collect())
        .await
        .unwrap();
    if Language::all().contains(&Language::Python) {
        let url = format!("https://{}:{port}/venue", nginx.host);
        let mut python = Command::new("python3");
        python.args(["-Bc", ask, &url, &venue.manifest.keys[&0], &nginx.authority]);
        assert!(python.env("PYTHONPATH", format!("{CLIENTS}/python/src")).status().await.unwrap().success());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_for_which_no_handshake_is_ever_answered_is_refused_and_names_each_gateway() {
    let (languages, venue) = (Language::all(), Venue::start(1, false));
    let silent = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let gateways = Vec::from_iter(silent.iter().map(|it| format!("https://{}", it.local_addr().unwrap())));
    let manifest = Manifest { gateways, gateway_ca: Some(Front::new().authority), ..venue.manifest.clone() };
    join_all(languages.iter().map(async |&language| {
        // On a busy machine a client's time may be up before it has tried both.
        for seconds in [9, 27, 81] {
            let client = Driver::start(language, &manifest, Duration::from_secs(seconds), true);
            let said = client.ask("why submit - 1 2 1").await;
            if manifest.gateways.iter().all(|url| said.contains(url)) && !said.contains("outcome_unknown") {
                return;
            }
            assert!(seconds < 81, "{language:?}: {said}");
        }
    }))
    .await;
}

/// Under TLS, nginx passes on the headers of a session's answer only with its first message.
#[tokio::test(flavor = "multi_thread")]
async fn the_rust_client_pings_a_session_before_its_answer_has_begun() {
    let (heard, mut pieces) = tokio::sync::mpsc::unbounded_channel();
    let silent = axum::Router::new().fallback(async move |request: axum::extract::Request| {
        _ = heard.send(request.into_body().into_data_stream().next().await);
        std::future::pending::<()>().await;
    });
    let (venue, listener) = (Venue::start(1, false), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let manifest = through(&venue, format!("http://{}", listener.local_addr().unwrap()), None);
    tokio::spawn(axum::serve(listener, silent).into_future());
    let client = Client::new(Options::of(&manifest)).unwrap();
    let line = Transaction { by: BrokerId::VENUE, operation: Operation::SetDateLimit { days: 1 } };
    let _unanswered = client.submit([line].iter().collect());
    let first = pieces.recv().await.flatten().and_then(Result::ok).expect("the client only waited");
    let message: keelhaul_client::rpc::Submissions = prost::Message::decode(&first[5..]).unwrap();
    assert!(message.ping && message.submissions.is_empty());
}
