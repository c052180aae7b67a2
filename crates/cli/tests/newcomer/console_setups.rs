//! The console with mirrors, under TLS, behind a proxy, and with keys that it cannot use.

use std::{
    io::{self, BufRead, BufReader, Write},
    net::{Shutdown, TcpListener, TcpStream},
    path::Path,
    process::Command,
    thread,
};

use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::mirror::Publish;
use serde_json::Value;

use crate::{PROGRAM, console_answers::Desk};

/// Passes one request for a path under `/venue` on to a gateway.
fn pass_on(mut client: TcpStream, gateway: &str) -> io::Result<()> {
    let (mut request, mut line) = (BufReader::new(client.try_clone()?), String::new());
    request.read_line(&mut line)?;
    let Some((method, rest)) = line.split_once(" /venue/") else { return Ok(()) };
    let mut server = TcpStream::connect(gateway)?;
    server.write_all(format!("{method} /{rest}Connection: close\r\n").as_bytes())?;
    let mut answer = server.try_clone()?;
    thread::spawn(move || io::copy(&mut request, &mut server));
    io::copy(&mut answer, &mut client)?;
    client.shutdown(Shutdown::Both)
}

#[test]
fn the_console_works_under_a_proxys_path() {
    let Some(mut desk) = Desk::open() else { return };
    let (manifest, proxy) = (desk.cluster.manifest(), TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("http://{}/venue/#key={}", proxy.local_addr().unwrap(), manifest.keys[&1]);
    let gateway = &*manifest.gateways[0].replace("http://", "").leak();
    thread::spawn(move || {
        proxy.incoming().flatten().for_each(|it| _ = thread::spawn(move || pass_on(it, gateway)))
    });
    desk.browser.visit(&url);
    desk.browser.see_text("#broker", "Broker 1");
    desk.find("account 10");
    desk.browser.see_text("#found .statement", "+1,000,000,000");
    assert_eq!(desk.browser.complaints, Vec::<Value>::new());
}

#[test]
fn under_tls_a_certified_transaction_is_final_but_not_published() {
    let options =
        Options { tls: true, mirrors: Some(3), publish: Publish::Never.into(), ..Options::default() };
    let Some(mut desk) = Desk::open_on(options) else { return };
    assert_eq!(desk.browser.evaluate("location.protocol"), "https:");
    desk.browser.see("#stage-final", |text| text == "3");
    assert_eq!(desk.texts("#stage-certified, #stage-published"), ["3", "0"]);
    desk.find("tx 3");
    desk.browser.see_text("#found .reached:last-child", "final");
    assert_eq!(desk.texts("#found .reached"), ["sequenced", "executed", "anchored", "certified", "final"]);
}

#[test]
fn an_auditors_key_and_one_from_before_a_recovery_are_told_why_they_open_no_console() {
    let Some(mut desk) = Desk::open() else { return };
    desk.browser.see("#stage-final", |text| text == "3");
    let auditors = desk.command("keys add --auditor --cluster cluster.json");
    desk.browser.click("#sign-out");
    desk.browser.enter("#key", auditors.split_whitespace().last().unwrap());
    desk.browser.see_text("#sign-in-problem", "an auditor's key reads only");

    let Desk { mut browser, cluster, dir } = desk;
    let old = cluster.manifest().keys[&1].clone();
    drop(cluster);
    let mut recover = Command::new(PROGRAM);
    let done =
        recover.args("recover --dir . --confirm --take-over --folders old".split(' ')).current_dir(&dir);
    let done = done.output().unwrap();
    assert!(done.status.success(), "{done:?}");
    let cluster = LocalCluster::start(Path::new(PROGRAM), dir.path(), Options::default()).unwrap();
    let manifest = cluster.manifest();
    browser.visit(&format!("{}/#key={old}", manifest.gateways[1]));
    browser.see_text("#sign-in-problem", "kept the transactions up to 3");
    browser.enter("#key", &manifest.keys[&0]);
    browser.see_text("#recent", "issue");
}
