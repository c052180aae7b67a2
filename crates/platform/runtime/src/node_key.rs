//! Each node's own key, and the mutual TLS by which every link demands it.
//!
//! No authority, name or date plays a part here. The configuration lists a fingerprint of each node's public key, and
//! a key that is not listed gets no further than the TLS handshake.

use std::{collections::BTreeSet, io, sync::Arc};

use keelhaul_protocol::Hash;
use rcgen::{CertificateParams, KeyPair};
use rustls::{
    ClientConfig, ClientConnection, Connection, DigitallySignedStruct, DistinguishedName, Error,
    ServerConfig, ServerConnection, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        ParsedCertificate,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::{CertifiedKey, SingleCertAndKey},
    version::TLS13,
};

use crate::{frame::invalid, tls::cryptography};

/// What goes before an Ed25519 secret to make it a PKCS #8 document, as in RFC 8410.
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// A node's private key, in a certificate that it signed itself, since TLS carries keys in no other way.
#[derive(Clone)]
pub struct NodeKey(Arc<CertifiedKey>);

impl NodeKey {
    /// Any 32 bytes are a key.
    pub fn new(secret: &Hash) -> Self {
        let key = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, secret].concat());
        let certificate =
            KeyPair::try_from(&key).and_then(|pair| CertificateParams::default().self_signed(&pair));
        let chain = vec![certificate.expect("any secret can sign").into()];
        Self(CertifiedKey::from_der(chain, key.into(), &cryptography()).expect("the key is its own").into())
    }

    /// How other nodes' files list it.
    pub fn fingerprint(&self) -> Hash {
        fingerprint(&self.0.cert[0]).expect("its own certificate is sound")
    }
}

fn fingerprint(certificate: &CertificateDer) -> Result<Hash, Error> {
    Ok(blake3::hash(&ParsedCertificate::try_from(certificate)?.subject_public_key_info()).into())
}

/// The key that the other end of a session has proved to hold.
pub(crate) fn key_shown_in(session: &Connection) -> Option<Hash> {
    fingerprint(session.peer_certificates()?.first()?).ok().filter(|_| !session.is_handshaking())
}

/// Starts sessions that show one key, and accept only the listed ones.
pub(crate) struct Sessions {
    dialing: Arc<ClientConfig>,
    accepting: Arc<ServerConfig>,
}

impl Sessions {
    pub fn new(key: &NodeKey, listed: BTreeSet<Hash>) -> Self {
        let provider = Arc::new(cryptography());
        let verifier =
            Arc::new(Listed { keys: listed, algorithms: provider.signature_verification_algorithms });
        let own = Arc::new(SingleCertAndKey::from(key.0.clone()));
        let dialing = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(own.clone());
        let mut accepting = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(own);
        // A session that was resumed would show no key.
        accepting.send_tls13_tickets = 0;
        Self { dialing: dialing.into(), accepting: accepting.into() }
    }

    pub fn start(&self, has_dialed: bool) -> io::Result<Connection> {
        let name = ServerName::try_from("keelhaul.invalid").expect("it is a valid host name");
        match has_dialed {
            true => ClientConnection::new(self.dialing.clone(), name).map(Connection::from),
            false => ServerConnection::new(self.accepting.clone()).map(Connection::from),
        }
        .map_err(invalid)
    }
}

#[derive(Debug)]
struct Listed {
    keys: BTreeSet<Hash>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Listed {
    fn check(&self, certificate: &CertificateDer) -> Result<(), Error> {
        let reason =
            "its key is not listed, so it is a stranger or was replaced, or this node's file is out of date";
        self.keys
            .contains(&fingerprint(certificate)?)
            .then_some(())
            .ok_or_else(|| Error::General(reason.into()))
    }
}

/// The part of a verifier that is the same at both ends.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(Error::General("TLS 1.3 is required".into()))
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature(message, certificate, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
    };
}

impl ServerCertVerifier for Listed {
    verify_signatures!();

    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(certificate).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for Listed {
    verify_signatures!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(certificate).map(|()| ClientCertVerified::assertion())
    }
}
