//! What each client makes of a recovery that has lost payments.

use std::{fs, process::Command};

use keelhaul_protocol::Role;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn each_client_reports_a_recovery_renews_when_asked_and_resumes_no_feed_past_what_was_kept() {
    Language::all();
    let mut venue = Venue::start(1, false);
    let watcher =
        Client::new(Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) }).unwrap();
    while watcher.status().await.unwrap().backed_up < SET_UP {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let [store, away] = ["store", "away"].map(|name| venue.cluster.manifest_path().with_file_name(name));
    fs::rename(&store, &away).unwrap();
    let (clients, first) = (start_all(&venue.manifest), "0".repeat(32));
    let mut feeds = Vec::new();
    for client in &clients {
        seqs(&client.ask("submit - 1 2 1").await);
        assert_eq!(client.ask("generation").await, first);
    }
    let last = SET_UP + clients.len() as u64;
    for client in &clients {
        let mut feed = client.send(format!("feed {last}"));
        assert_eq!(feed.next().await, last.to_string());
        feeds.push(feed);
    }

    let holders =
        venue.manifest.nodes.iter().filter(|node| matches!(node.role, Role::Sequencer | Role::Archive));
    let recover = |program: &std::path::Path, dir: &std::path::Path| {
        fs::rename(away, store)?;
        holders.clone().try_for_each(|node| fs::remove_dir_all(&node.data_dir))?;
        let output =
            Command::new(program).args(["recover", "--confirm", "--take-over", "--dir"]).arg(dir).output()?;
        assert!(output.status.success(), "{output:?}");
        Ok(())
    };
    tokio::task::block_in_place(|| venue.cluster.stop_for(recover)).unwrap();
    let manifest = venue.cluster.manifest();
    let options = Options { on_refusal: OnRefusal::Retry, timeout: venue::TIMEOUT, ..Options::of(&manifest) };
    let own = Client::new(options).unwrap();
    let generation = own.status().await.unwrap().generation.unwrap();
    own.approve_keys(&generation).await.unwrap();

    let refusal = format!("refused recovered {generation} {SET_UP}");
    for (client, mut feed) in clients.iter().zip(feeds) {
        assert_eq!(feed.next().await, refusal, "{:?}", client.language);
        let key = client.ask(format!("renew {generation}")).await;
        for command in ["balance 1", "submit - 1 2 1"] {
            assert_eq!(client.ask(command).await, refusal, "{:?}", client.language);
        }
        assert_eq!(client.ask("generation").await, first);

        let client =
            Driver::patient(client.language, &Manifest { keys: [(1, key)].into(), ..manifest.clone() });
        seqs(&client.ask("submit - 1 2 1").await);
        assert_eq!(client.ask("generation").await, generation);
        assert_eq!(client.ask(format!("feed {} {first}", last + 1)).await, refusal, "{:?}", client.language);
        assert_eq!(client.ask(format!("feed {} {first}", SET_UP + 1)).await, (SET_UP + 1).to_string());
    }
}
