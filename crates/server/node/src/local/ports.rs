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

use crate::plan::Endpoint;

const HOST: &str = "127.0.0.1";
/// Above most services, and below the ports that systems hand to outgoing connections.
const DEFAULT_PORTS: Range<u16> = 10_000..20_000;

pub struct Ports {
    candidates: Box<dyn Iterator<Item = u16> + Send + Sync>,
    claims: Vec<UdpSocket>,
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
        Self { candidates, claims: Vec::new() }
    }

    /// Claims a node's ports: those that it had before if they are free, or else the next that are.
    pub fn claim(&mut self, before: Option<&Endpoint>) -> anyhow::Result<Endpoint> {
        let mut candidates = before.map(|place| place.port).into_iter().chain(&mut self.candidates);
        let found = candidates.find_map(|port| {
            let claim = UdpSocket::bind((HOST, port)).ok()?;
            (0..Endpoint::PORTS).all(|offset| is_free(port + offset)).then_some((port, claim))
        });
        let (port, claim) = found.context("there are too few free ports; try another --base-port")?;
        self.claims.push(claim);
        Ok(Endpoint { host: HOST.to_owned(), port })
    }
}

fn is_free(port: u16) -> bool {
    TcpListener::bind((HOST, port)).is_ok()
}
