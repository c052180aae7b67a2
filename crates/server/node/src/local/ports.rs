//! Finding ports on this machine.
//!
//! That a port is free now is not enough: several clusters may be starting at once, and a killed node must
//! find its ports again. So a cluster also binds the *UDP* port of the same number for as long as it runs.
//! That harms nobody, and tells other clusters to keep off.

use std::{
    net::{TcpListener, UdpSocket},
    ops::Range,
};

use anyhow::Context;

use crate::{files::retry_until_released, plan::Endpoint};

const HOST: &str = "127.0.0.1";
/// Above most services, and below the ports that systems hand to outgoing connections.
const DEFAULT_PORTS: Range<u16> = 10_000..20_000;

pub struct Ports {
    candidates: Box<dyn Iterator<Item = u16> + Send + Sync>,
    claims: Vec<UdpSocket>,
    /// Whether a node has waited in vain for its ports, so that whatever was letting go of any has done so.
    has_waited: bool,
}

impl Ports {
    /// Hands out ports from `base` on, or else from anywhere.
    pub fn new(base: Option<u16>) -> Self {
        let endpoints = |ports: Range<u16>| ports.step_by(Endpoint::PORTS.into());
        let start = rand::random_range(DEFAULT_PORTS) / Endpoint::PORTS * Endpoint::PORTS;
        let candidates: Box<dyn Iterator<Item = u16> + Send + Sync> = match base {
            Some(base) => Box::new(endpoints(base.max(1)..u16::MAX)),
            None => {
                Box::new(endpoints(start..DEFAULT_PORTS.end).chain(endpoints(DEFAULT_PORTS.start..start)))
            }
        };
        Self { candidates, claims: Vec::new(), has_waited: false }
    }

    /// Claims a node's ports: those that it had before if they soon are free, or else the next that are.
    pub fn claim(&mut self, before: Option<&Endpoint>) -> anyhow::Result<Endpoint> {
        let kept = before.and_then(|place| match self.has_waited {
            true => try_to_claim(place.port),
            false => retry_until_released(|| try_to_claim(place.port).ok_or(())).ok(),
        });
        self.has_waited |= before.is_some() && kept.is_none();
        let found = kept.or_else(|| self.candidates.find_map(try_to_claim));
        let (port, claim) = found.context("there are too few free ports; try another --base-port")?;
        self.claims.push(claim);
        Ok(Endpoint { host: HOST.to_owned(), port })
    }
}

fn try_to_claim(port: u16) -> Option<(u16, UdpSocket)> {
    let claim = UdpSocket::bind((HOST, port)).ok()?;
    (0..Endpoint::PORTS)
        .all(|offset| TcpListener::bind((HOST, port + offset)).is_ok())
        .then_some((port, claim))
}

/// A child holds a copy of every socket from its fork until its exec.
#[test]
fn a_node_keeps_its_ports_while_another_thread_starts_processes() {
    let starter = std::thread::spawn(|| {
        (0..100).for_each(|_| _ = std::process::Command::new("true").status().unwrap());
    });
    // No other test chooses a port this low.
    let claim = |before| Ports::new(Some(9_900)).claim(before).unwrap();
    let first = claim(None);
    while !starter.is_finished() {
        assert_eq!(claim(Some(&first)).port, first.port);
    }
}
