//! Commands that begin while no gateway runs.

use std::{
    io::{BufRead, BufReader},
    process::Stdio,
};

use keelhaul_protocol::Role;

use crate::Venue;

#[tokio::test]
async fn submit_and_export_ride_out_an_outage_in_which_they_begin() {
    let mut venue = Venue::funded().await;
    let payment = r#"{"op":"transfer","by":1,"from":10,"to":11,"asset":1,"amount":5}"#;
    std::fs::write(venue.dir.path().join("file"), payment).unwrap();
    let gateways = Vec::from_iter(venue.cluster.topology().of(Role::Gateway));
    gateways.iter().for_each(|&id| venue.cluster.kill(id).unwrap());
    let mut commands = ["submit file --stream day --as 1", "export balances out"].map(|line| {
        venue.command(&format!("{line} --cluster cluster.json")).stderr(Stdio::piped()).spawn().unwrap()
    });
    for command in &mut commands {
        let said = BufReader::new(command.stderr.as_mut().unwrap()).lines().next().unwrap().unwrap();
        assert!(said.contains("trying again"), "{said}");
    }
    gateways.iter().for_each(|&id| venue.cluster.restart(id).unwrap());
    for output in commands.map(|command| command.wait_with_output().unwrap()) {
        assert!(output.status.success(), "{output:?}");
    }
}
