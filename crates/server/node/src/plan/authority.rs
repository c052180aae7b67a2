//! The cluster's own certificate authorities, which vouch for the nodes' HTTP ports.
//!
//! A certificate names a host and no port, so under one authority any node could pass for any other on its machine.
//! The gateways therefore have an authority to themselves, which is all that brokers trust, and so have the ledgers.
//! Every other node has one of its own, which ends when the node is taken off the list.
//!
//! On loopback, `ca` in `cluster.json` has every authority, so there the gateways also have a host's name to themselves.

use std::{
    collections::BTreeSet,
    time::{Duration, SystemTime},
};

use keelhaul_protocol::{NodeId, Role};
use keelhaul_runtime::{Tls, certificate_expiry};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::{
    client::verify_server_name,
    pki_types::{CertificateDer, ServerName, pem::PemObject},
    server::ParsedCertificate,
};
use serde::{Deserialize, Serialize};

/// Every client knows it, and a handshake with it is cheap enough for the thread that runs the role.
const ALGORITHM: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;

pub const DAY: Duration = Duration::from_secs(86_400);
/// A node's certificate lasts a year and a month, so that a yearly renewal comes before any warning.
pub const CERTIFICATE_DAYS: u32 = 397;
const AUTHORITY_DAYS: u32 = 3_653;
/// Once a certificate has less than this left, its node warns, and `init`, `up` and `rotate` renew it.
pub const RENEWAL_PERIOD: Duration = DAY.saturating_mul(30);

/// The name of the authority that signs for a node.
pub fn authority_of(id: NodeId) -> String {
    if matches!(id.role, Role::Gateway | Role::Ledger) { id.role.to_string() } else { id.to_string() }
}

/// The name under which clients with TLS reach a node on `host`. Of this machine's two, the gateways have one and the
/// rest the other. An operator's own certificate may be for `localhost`, and a gateway would show it under that name.
pub fn tls_host(id: NodeId, host: &str, has_public_certificate: bool) -> &str {
    match host {
        "localhost" | "127.0.0.1" if (id.role == Role::Gateway) != has_public_certificate => "localhost",
        "localhost" | "127.0.0.1" => "127.0.0.1",
        _ => host,
    }
}

/// A certificate and its private key, in PEM.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Credential {
    pub certificate: String,
    pub key: String,
}

impl Credential {
    /// A new authority for this node, and for any that share it.
    pub fn authority(id: NodeId) -> anyhow::Result<Self> {
        let key = KeyPair::generate_for(ALGORITHM)?;
        Ok(Self {
            certificate: valid_for(authority_params(id), AUTHORITY_DAYS).self_signed(&key)?.pem(),
            key: key.serialize_pem(),
        })
    }

    pub fn expires_within(&self, time: Duration) -> bool {
        !certificate_expiry(&self.certificate).is_ok_and(|expires| expires > SystemTime::now() + time)
    }

    /// Whether a client would take it for this host's.
    pub fn names(&self, host: &str) -> bool {
        let verify = || {
            let certificate = CertificateDer::from_pem_slice(self.certificate.as_bytes()).ok()?;
            let certificate = ParsedCertificate::try_from(&certificate).ok()?;
            verify_server_name(&certificate, &ServerName::try_from(host).ok()?).ok()
        };
        verify().is_some()
    }

    /// Signs, as its authority, for a node: under its name for the operator's commands, and under these hosts for clients.
    pub fn issue(&self, id: NodeId, hosts: &BTreeSet<&str>, days: u32) -> anyhow::Result<Self> {
        let mut names = vec![Tls::subject(id).to_str().into_owned()];
        names.extend(hosts.iter().map(|&host| host.to_owned()));
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, id.to_string());
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        params.use_authority_key_identifier_extension = true;
        let issuer = Issuer::new(authority_params(id), KeyPair::from_pem(&self.key)?);
        let key = KeyPair::generate_for(ALGORITHM)?;
        Ok(Self {
            certificate: valid_for(params, days).signed_by(&key, &issuer)?.pem(),
            key: key.serialize_pem(),
        })
    }
}

/// It is valid from yesterday, in case a machine's clock is behind this one's.
fn valid_for(mut params: CertificateParams, days: u32) -> CertificateParams {
    let now = SystemTime::now();
    params.not_before = (now - DAY).into();
    params.not_after = (now + DAY * days).into();
    params
}

fn authority_params(id: NodeId) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, format!("Keelhaul {} authority", authority_of(id)));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}
