//! Mutual TLS. Each node's certificate is signed by the cluster's own authority, and bears the node's name.

use std::{io, sync::Arc};

use keelhaul_protocol::NodeId;
use rustls::{
    ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig, ServerConnection,
    client::verify_server_name,
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{ParsedCertificate, WebPkiClientVerifier},
    version::TLS13,
};

use crate::frame::invalid;

/// One node's side of every kind of TLS connection.
#[derive(Clone)]
pub struct Tls {
    /// For connections that it makes to other nodes.
    pub dialing: Arc<ClientConfig>,
    /// For HTTP clients, which show no certificate.
    pub public: Arc<ServerConfig>,
    accepting: Arc<ServerConfig>,
}

impl Tls {
    /// Reads three PEM texts, and checks that they belong together and to the node `id`.
    /// The first may name several authorities.
    pub fn new(id: NodeId, authority: &str, certificate: &str, key: &str) -> io::Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(authority.as_bytes()).flatten());
        let roots = Arc::new(roots);
        let certificate: CertificateDer = decode(certificate, "the certificate")?;
        let key: PrivateKeyDer = decode(key, "the key")?;

        #[expect(
            deprecated,
            reason = "ring lacks post-quantum key exchange, but builds with only a C compiler"
        )]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let verifier = verifier.build().map_err(invalid)?;
        verifier.verify_client_cert(&certificate, &[], UnixTime::now()).map_err(invalid)?;
        check_name(&certificate, id)?;

        let server = |verifier| {
            ServerConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(&[&TLS13])?
                .with_client_cert_verifier(verifier)
                .with_single_cert(vec![certificate.clone()], key.clone_key())
        };
        let mut accepting = server(verifier).map_err(invalid)?;
        let mut public = server(WebPkiClientVerifier::no_client_auth()).map_err(invalid)?;
        accepting.send_tls13_tickets = 0;
        public.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        let dialing = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .and_then(|builder| {
                builder.with_root_certificates(roots).with_client_auth_cert(vec![certificate], key)
            })
            .map_err(invalid)?;
        Ok(Self { dialing: dialing.into(), public: public.into(), accepting: accepting.into() })
    }

    /// The name that a node's certificate bears. No real host can have it.
    pub fn subject(id: NodeId) -> ServerName<'static> {
        format!("{id}.keelhaul.invalid").try_into().expect("a node's name is a valid host name")
    }

    /// Starts a session with the peer that was dialed, or with whoever has called.
    pub(crate) fn session(&self, dialed: Option<NodeId>) -> io::Result<Connection> {
        match dialed {
            Some(peer) => {
                ClientConnection::new(self.dialing.clone(), Self::subject(peer)).map(Connection::from)
            }
            None => ServerConnection::new(self.accepting.clone()).map(Connection::from),
        }
        .map_err(invalid)
    }
}

/// Checks that a certificate was made for this node.
pub fn check_name(certificate: &CertificateDer, id: NodeId) -> io::Result<()> {
    let certificate = ParsedCertificate::try_from(certificate).map_err(invalid)?;
    verify_server_name(&certificate, &Tls::subject(id))
        .map_err(|_| invalid(format!("the certificate is not {id}'s")))
}

/// The parser's own errors quote their input, which may be a key, so they are left out.
fn decode<T: PemObject>(pem: &str, what: &str) -> io::Result<T> {
    T::from_pem_slice(pem.as_bytes()).map_err(|_| invalid(format!("{what} is not valid PEM")))
}
