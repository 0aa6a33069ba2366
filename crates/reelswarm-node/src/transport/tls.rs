//! TLS configuration with raw public keys (RFC 7250): a device's certificate is its Ed25519 key.
//!
//! The handshake proves that the peer holds the key that it presents. Whether that key is the
//! expected one, or a current one, is decided by the caller before any application data is sent.

use std::io;
use std::sync::Arc;

use reelswarm_crypto::{DeviceId, SigningKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, SignatureScheme};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use zeroize::Zeroizing;

use super::record_socket::RecordSocket;

pub type TlsStream = tokio_rustls::TlsStream<RecordSocket>;

/// The DER bytes that precede a 32-byte Ed25519 seed in PKCS #8 (RFC 8410, section 7).
const PRIVATE_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// The DER bytes that precede an Ed25519 public key in a SubjectPublicKeyInfo (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

pub struct TlsIdentity {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl TlsIdentity {
    pub fn new(signing_key: &SigningKey) -> Self {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384],
            kx_groups: vec![aws_lc_rs::kx_group::X25519],
            ..aws_lc_rs::default_provider()
        });
        let private_key = Zeroizing::new([PRIVATE_KEY_PREFIX, signing_key.expose_secret()].concat());
        let signer = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(private_key.as_slice()))
            .expect("every 32-byte seed is an Ed25519 key");
        let public_key = [PUBLIC_KEY_PREFIX, signing_key.device_id().as_bytes()].concat();
        let certified_key = Arc::new(CertifiedKey::new(vec![public_key.into()], signer));
        let verifier = Arc::new(DeviceKeyVerifier(provider.signature_verification_algorithms));

        let mut client = rustls::ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has a TLS 1.3 suite")
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(certified_key.clone())));
        client.resumption = Resumption::disabled();
        let mut server = rustls::ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has a TLS 1.3 suite")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(certified_key)));
        server.send_tls13_tickets = 0;
        Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() }
    }

    pub async fn connect(&self, socket: TcpStream, expected_peer: DeviceId) -> io::Result<TlsStream> {
        let address = socket.peer_addr()?;
        let stream = self.connector.connect(ServerName::from(address.ip()), RecordSocket::new(socket)).await?.into();
        match get_peer_id(&stream)? {
            peer if peer == expected_peer => Ok(stream),
            peer => Err(io::Error::other(format!("{address} is device {peer}, expected device {expected_peer}"))),
        }
    }

    pub async fn accept(&self, socket: TcpStream) -> io::Result<(TlsStream, DeviceId)> {
        let stream = self.acceptor.accept(RecordSocket::new(socket)).await?.into();
        let peer = get_peer_id(&stream)?;
        Ok((stream, peer))
    }
}

fn get_peer_id(stream: &TlsStream) -> io::Result<DeviceId> {
    let public_key = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    public_key.ok_or(Error::NoCertificatesPresented).and_then(parse_device_id).map_err(io::Error::other)
}

fn parse_device_id(public_key: &CertificateDer<'_>) -> Result<DeviceId, Error> {
    let bytes = public_key.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|bytes| bytes.try_into().ok());
    bytes.map(DeviceId::from_bytes).ok_or(CertificateError::BadEncoding.into())
}

#[derive(Debug)]
struct DeviceKeyVerifier(WebPkiSupportedAlgorithms);

/// The methods that rustls declares identically on its two verifier traits.
macro_rules! implement_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            public_key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let public_key = SubjectPublicKeyInfoDer::from(public_key.as_ref());
            verify_tls13_signature_with_raw_key(message, &public_key, signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for DeviceKeyVerifier {
    fn verify_server_cert(
        &self,
        public_key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_device_id(public_key).map(|_| ServerCertVerified::assertion())
    }

    implement_signature_verification!();
}

impl ClientCertVerifier for DeviceKeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        public_key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_device_id(public_key).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_verification!();
}
