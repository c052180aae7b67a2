//! The cluster's own certificate authority.

use keelhaul_protocol::NodeId;
use keelhaul_runtime::Tls;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use serde::{Deserialize, Serialize};

/// Every client knows it, and a handshake with it is cheap enough for the thread that runs the role.
const ALGORITHM: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;

/// A certificate and its private key, in PEM. Certificates do not expire, so no clock can stop a cluster.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credential {
    pub certificate: String,
    pub key: String,
}

impl Credential {
    /// A new authority.
    pub fn authority() -> anyhow::Result<Self> {
        let key = KeyPair::generate_for(ALGORITHM)?;
        Ok(Self { certificate: authority_params().self_signed(&key)?.pem(), key: key.serialize_pem() })
    }

    /// Signs, as the authority, for a node: under its name for other nodes, and under its host for clients.
    pub fn issue(&self, id: NodeId, host: &str) -> anyhow::Result<Self> {
        let mut params = CertificateParams::new([Tls::subject(id).to_str().into_owned(), host.to_owned()])?;
        params.distinguished_name.push(DnType::CommonName, id.to_string());
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let issuer = Issuer::new(authority_params(), KeyPair::from_pem(&self.key)?);
        let key = KeyPair::generate_for(ALGORITHM)?;
        Ok(Self { certificate: params.signed_by(&key, &issuer)?.pem(), key: key.serialize_pem() })
    }
}

fn authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Keelhaul cluster authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}
