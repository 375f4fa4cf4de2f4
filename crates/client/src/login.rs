//! TLS and a password, for a secure cluster.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Certificate, ClientTlsConfig};

/// The Postgres protocol's request for TLS: its length, and its code.
const SSL_REQUEST: u64 = (8 << 32) | 80_877_103;

/// A user's way in. The nodes' certificate must name the hosts in their addresses.
pub struct Login {
    pub(super) user: String,
    pub(super) password: String,
    pub(super) authorization: AsciiMetadataValue,
    pub(super) for_flight: ClientTlsConfig,
    connector: TlsConnector,
}

impl Login {
    /// From the files `ca.pem` and `password` in `dir`.
    pub fn load(dir: &Path, user: &str) -> Result<Self> {
        let read = |name| {
            std::fs::read_to_string(dir.join(name)).with_context(|| format!("cannot read {name} in {}", dir.display()))
        };
        let (authority, password) = (read("ca.pem")?, read("password")?.trim().to_owned());
        let mut roots = RootCertStore::empty();
        let certificates = CertificateDer::pem_slice_iter(authority.as_bytes()).filter_map(Result::ok);
        let (added, _) = roots.add_parsable_certificates(certificates);
        ensure!(added > 0, "ca.pem in {} holds no certificate", dir.display());
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds with a C compiler alone")]
        let config = ClientConfig::builder_with_provider(Arc::new(crypto::ring::default_provider()));
        let config = config.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
        Ok(Self {
            authorization: format!("Basic {}", BASE64_STANDARD.encode(format!("{user}:{password}"))).parse()?,
            user: user.to_owned(),
            password,
            for_flight: ClientTlsConfig::new().ca_certificate(Certificate::from_pem(authority)),
            connector: TlsConnector::from(Arc::new(config)),
        })
    }

    pub(super) async fn secure_postgres(&self, mut socket: TcpStream, host: &str) -> Result<TlsStream<TcpStream>> {
        socket.write_u64(SSL_REQUEST).await?;
        ensure!(socket.read_u8().await? == b'S', "the node on {host} does not offer TLS");
        self.secure(socket, host).await
    }

    /// Starts TLS with a node whose certificate has `name`. An IPv6 address may have its brackets.
    pub async fn secure(&self, socket: TcpStream, name: &str) -> Result<TlsStream<TcpStream>> {
        let name = name.trim_matches(['[', ']']);
        Ok(self.connector.connect(name.to_owned().try_into()?, socket).await?)
    }

    /// The value of an HTTP request's `Authorization` header.
    pub fn authorization(&self) -> &str {
        self.authorization.to_str().expect("base64 is visible ASCII")
    }
}
