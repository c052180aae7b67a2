//! TLS on a node's HTTP port. Its certificate bears its host, for clients, and its name, for the operator's commands.

use std::{
    io,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use keelhaul_protocol::NodeId;
use rustls::{
    CipherSuite, ClientConfig, RootCertStore, ServerConfig,
    client::{WebPkiServerVerifier, danger::ServerCertVerifier, verify_server_name},
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{ClientHello, ParsedCertificate, ResolvesServerCert},
    sign::CertifiedKey,
    version::TLS13,
};

use crate::frame::invalid;

/// The algorithms of every TLS connection that a node takes.
///
/// The library would exchange keys over P-384, which takes over a millisecond at each end. A pool of connections that grows
/// during a delay would then prolong that delay without end. These curves are as strong as the certificates' own.
#[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds with only a C compiler")]
pub fn cryptography() -> CryptoProvider {
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    let mut provider = CryptoProvider { kx_groups, ..ring::default_provider() };
    // Processors have instructions for SHA-256, and none for SHA-384, which would be a fifth of a handshake.
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    provider
}

/// The same for dialing anybody. Under TLS 1.2, a server whose certificate is on P-384 refuses a client that lacks that curve.
pub fn client_cryptography() -> CryptoProvider {
    let mut provider = cryptography();
    provider.kx_groups.push(ring::kx_group::SECP384R1);
    provider
}

/// Both sides of the connections to one node's HTTP port.
#[derive(Clone)]
pub struct Tls {
    /// For the operator's commands, which trust only this node's authority.
    pub dialing: Arc<ClientConfig>,
    /// For HTTP clients, which show no certificate.
    pub public: Arc<ServerConfig>,
    /// When the first of the certificates that it shows, or the last of the authorities, expires.
    pub expires: SystemTime,
}

impl Tls {
    /// Reads three PEM texts, and checks that they belong together and to the node `id`.
    /// The first may name several authorities.
    pub fn new(id: NodeId, authority: &str, certificate: &str, key: &str) -> io::Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(authority.as_bytes()).flatten());
        let roots = Arc::new(roots);
        let expires = certificate_expiry(certificate)?.min(certificate_expiry(authority)?);
        if expires < SystemTime::now() {
            return Err(invalid(
                "the certificate or its authority has expired: renew it with `keelhaul rotate`",
            ));
        }
        let certificate: CertificateDer = decode(certificate, "the certificate")?;
        let key: PrivateKeyDer = decode(key, "the key")?;

        let provider = Arc::new(cryptography());
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone());
        let verifier = verifier.build().map_err(invalid)?;
        verify_server_name(&ParsedCertificate::try_from(&certificate).map_err(invalid)?, &Self::subject(id))
            .map_err(|_| invalid(format!("the certificate is not {id}'s")))?;
        verifier
            .verify_server_cert(&certificate, &[], &Self::subject(id), &[], UnixTime::now())
            .map_err(invalid)?;

        // Before 1.23.4, nginx offers the servers behind it no more than TLS 1.2.
        let mut public = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13, &rustls::version::TLS12])
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(vec![certificate], key))
            .map_err(invalid)?;
        // A pool that grows resumes its sessions, which spares both ends the signatures.
        (public.ticketer, public.ignore_client_order) = (ring::Ticketer::new().map_err(invalid)?, true);
        public.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        let dialing = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .map_err(invalid)?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self { dialing: dialing.into(), public: public.into(), expires })
    }

    /// Shows the operator's own chain of certificates to each HTTP client that asks for one of its names. Any other
    /// client, such as one that goes by `cluster.json`, is still shown the node's.
    pub fn with_public_certificate(self, chain: &str, key: &str) -> io::Result<Self> {
        let chain: Vec<_> = CertificateDer::pem_slice_iter(chain.as_bytes()).flatten().collect();
        let own = CertifiedKey::from_der(
            chain,
            decode(key, "the public certificate's key")?,
            self.public.crypto_provider(),
        );
        let operators = Arc::new(own.map_err(invalid)?);
        let expires = self.expires.min(expiry_of(operators.end_entity_cert().map_err(invalid)?)?);
        let mut public = ServerConfig::clone(&self.public);
        public.cert_resolver = Arc::new(ByName { operators, nodes: public.cert_resolver });
        Ok(Self { public: public.into(), expires, ..self })
    }

    /// The name that a node's certificate bears. No real host can have it.
    pub fn subject(id: NodeId) -> ServerName<'static> {
        format!("{id}.keelhaul.invalid").try_into().expect("a node's name is a valid host name")
    }
}

/// Chooses between two certificates by the name that the client asks for.
#[derive(Debug)]
struct ByName {
    operators: Arc<CertifiedKey>,
    nodes: Arc<dyn ResolvesServerCert>,
}

impl ResolvesServerCert for ByName {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let certificate = ParsedCertificate::try_from(self.operators.end_entity_cert().ok()?).ok()?;
        let name = hello.server_name().and_then(|name| ServerName::try_from(name).ok());
        if name.is_some_and(|name| verify_server_name(&certificate, &name).is_ok()) {
            Some(self.operators.clone())
        } else {
            self.nodes.resolve(hello)
        }
    }
}

/// When the last of the certificates in a PEM text expires.
pub fn certificate_expiry(pem: &str) -> io::Result<SystemTime> {
    let expiries = CertificateDer::pem_slice_iter(pem.as_bytes()).flatten().map(|der| expiry_of(&der));
    expiries
        .collect::<io::Result<Vec<_>>>()?
        .into_iter()
        .max()
        .ok_or_else(|| invalid("a certificate is not valid PEM"))
}

fn expiry_of(certificate: &CertificateDer) -> io::Result<SystemTime> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate).map_err(invalid)?;
    Ok(UNIX_EPOCH + Duration::from_secs(parsed.validity().not_after.timestamp().max(0) as u64))
}

/// The parser's own errors quote their input, which may be a key, so they are left out.
fn decode<T: PemObject>(pem: &str, what: &str) -> io::Result<T> {
    T::from_pem_slice(pem.as_bytes()).map_err(|_| invalid(format!("{what} is not valid PEM")))
}
