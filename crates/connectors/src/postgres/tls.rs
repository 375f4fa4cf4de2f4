//! TLS to a PostgreSQL server, with the checks that libpq makes in each `sslmode`.
//!
//! OpenSSL makes them, as it does for libpq. Rules for the web would refuse the certificates that PostgreSQL's manual has people make.

use std::convert::Infallible;
use std::future::{Ready, ready};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::pin::Pin;

use bytes::BytesMut;
use openssl::hash::MessageDigest;
use openssl::nid::Nid;
use openssl::pkey::PKey;
use openssl::ssl::{Ssl, SslConnector, SslMethod, SslVerifyMode, SslVersion};
use openssl::x509::store::X509StoreBuilder;
use openssl::x509::{X509Ref, X509StoreContextRef, X509VerifyResult};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio_openssl::SslStream;
use tokio_postgres::tls::{ChannelBinding, TlsConnect, TlsStream};

/// OpenSSL's `X509_V_ERR_HOSTNAME_MISMATCH` and `X509_V_ERR_IP_ADDRESS_MISMATCH`.
const OTHER_NAME: [i32; 2] = [62, 64];

/// Each asks for all that the ones before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mode {
    Disable,
    Prefer,
    Require,
    VerifyCa,
    VerifyFull,
}

#[derive(Clone)]
pub struct Tls {
    /// `None` is `VerifyFull`, or `Prefer` within this host.
    pub mode: Option<Mode>,
    /// The authorities that are trusted. `None` means the system's.
    pub roots: Option<PathBuf>,
    /// Our certificate and its key.
    pub identity: Option<(PathBuf, PathBuf)>,
}

/// Why a connection has no TLS, and what to write instead.
pub struct Refusal {
    pub why: String,
    pub hint: Option<&'static str>,
}

impl<E: std::error::Error> From<E> for Refusal {
    fn from(error: E) -> Self {
        Self { why: error.to_string(), hint: None }
    }
}

pub trait Socket: AsyncRead + AsyncWrite + Unpin + Send + Sync {
    /// The digest of the server's certificate, by which SCRAM proves that nobody stands between us (RFC 5929).
    fn end_point(&self) -> Option<Vec<u8>> {
        None
    }
}

impl Socket for TcpStream {}
impl Socket for UnixStream {}

impl Socket for SslStream<TcpStream> {
    fn end_point(&self) -> Option<Vec<u8>> {
        let certificate = self.ssl().peer_certificate()?;
        let digest = match certificate.signature_algorithm().object().nid().signature_algorithms()?.digest {
            Nid::MD5 | Nid::SHA1 => MessageDigest::sha256(),
            other => MessageDigest::from_nid(other)?,
        };
        Some(certificate.digest(digest).ok()?.to_vec())
    }
}

impl Tls {
    /// Nothing but the request for TLS is sent until the server called `name` has passed the mode's checks.
    pub async fn secure(&self, mut socket: TcpStream, name: &str) -> Result<Box<dyn Socket>, Refusal> {
        let is_local = socket.peer_addr()?.ip().to_canonical().is_loopback();
        let mode = self.mode.unwrap_or(if is_local { Mode::Prefer } else { Mode::VerifyFull });
        if mode == Mode::Disable {
            return Ok(Box::new(socket));
        }
        let mut request = BytesMut::new();
        frontend::ssl_request(&mut request);
        socket.write_all(&request).await?;
        match socket.read_u8().await? {
            b'S' => {}
            b'N' if mode == Mode::Prefer => return Ok(Box::new(socket)),
            b'N' => {
                let hint = "Turn on TLS there. To send everything in the clear instead, add sslmode=disable to the connection string.";
                return Err(Refusal { why: "it does not support TLS".to_owned(), hint: Some(hint) });
            }
            _ => return Err(Refusal { why: "it has not answered the request for TLS".to_owned(), hint: None }),
        }
        // It reads files, and parses every authority of the system.
        let (tls, own_name) = (self.clone(), name.to_owned());
        let session = tokio::task::spawn_blocking(move || tls.session(mode, &own_name)).await??;
        let mut stream = SslStream::new(session, socket)?;
        match (Pin::new(&mut stream).connect().await, stream.ssl().verify_result()) {
            (Ok(()), _) => Ok(Box::new(stream)),
            (Err(_), verdict) if mode >= Mode::VerifyCa && verdict != X509VerifyResult::OK => Err(Refusal {
                why: format!("its TLS certificate does not prove that it is {name} ({verdict})"),
                hint: Some(
                    "Name the host as its certificate does, and add sslrootcert=/path/to/authority.pem, a file that every node has, \
                    to the connection string. With sslmode=verify-ca too, any name will do. sslmode=require without sslrootcert \
                    checks nothing, so an impostor would get the password and the rows.",
                ),
            }),
            (Err(error), _) => Err(Refusal { why: format!("TLS has failed: {error}"), hint: None }),
        }
    }

    fn session(&self, mode: Mode, name: &str) -> Result<Ssl, Refusal> {
        let mut builder = SslConnector::builder(SslMethod::tls_client())?;
        builder.set_min_proto_version(Some(SslVersion::TLS1_2))?;
        builder.set_read_ahead(true);
        // The builder comes with the system's authorities, which must not count beside a file's.
        builder.set_cert_store(X509StoreBuilder::new()?.build());
        match &self.roots {
            _ if mode < Mode::VerifyCa => builder.set_verify(SslVerifyMode::NONE),
            Some(file) => builder.set_ca_file(file).map_err(|_| unusable("sslrootcert", file))?,
            None => {
                for root in rustls_native_certs::load_native_certs().certs {
                    builder.cert_store_mut().add_cert(openssl::x509::X509::from_der(&root)?)?;
                }
            }
        }
        if let Some((certificate, key)) = &self.identity {
            builder.set_certificate_chain_file(certificate).map_err(|_| unusable("sslcert", certificate))?;
            // Without a passphrase, OpenSSL would ask the terminal for one.
            let read = std::fs::read(key).ok().and_then(|pem| PKey::private_key_from_pem_passphrase(&pem, b"").ok());
            read.and_then(|read| builder.set_private_key(&read).ok()).ok_or_else(|| unusable("sslkey", key))?;
        }
        let mut session = builder.build().configure()?.verify_hostname(mode == Mode::VerifyFull).into_ssl(name)?;
        if mode == Mode::VerifyFull {
            let name = name.to_owned();
            let verify = move |is_good, context: &mut X509StoreContextRef| {
                is_good
                    || OTHER_NAME.contains(&context.error().as_raw())
                        && context.current_cert().is_some_and(|it| names_the_old_way(it, &name))
            };
            session.set_verify_callback(SslVerifyMode::PEER, verify);
        }
        Ok(session)
    }
}

/// Whether it has `host` where libpq looks and OpenSSL does not: as its common name, if it has no other name of that kind, as
/// an address among its DNS names, or under a wildcard that OpenSSL finds too wide or keeps from a label with an underscore.
fn names_the_old_way(certificate: &X509Ref, host: &str) -> bool {
    let is_address = host.parse::<IpAddr>().is_ok();
    let wildcard = host.find('.').filter(|_| !is_address).map(|dot| format!("*{}", &host[dot..]));
    let fits =
        |name: &[u8]| wildcard.as_deref().into_iter().chain([host]).any(|it| name.eq_ignore_ascii_case(it.as_bytes()));
    let others = Vec::from_iter(certificate.subject_alt_names().into_iter().flatten());
    let has_its_kind =
        others.iter().any(|it| if is_address { it.ipaddress().is_some() } else { it.dnsname().is_some() });
    let common = certificate.subject_name().entries_by_nid(Nid::COMMONNAME).next().filter(|_| !has_its_kind);
    common.is_some_and(|it| fits(it.data().as_slice()))
        || others.iter().filter_map(|it| it.dnsname()).any(|name| fits(name.as_bytes()))
}

fn unusable(parameter: &str, file: &Path) -> Refusal {
    Refusal {
        why: format!("the file {} can't be used as {parameter}", file.display()),
        hint: Some(
            "Every node must be able to read it. It must be PEM, and a key must fit sslcert and have no passphrase.",
        ),
    }
}

/// Hands `tokio_postgres` a socket that is as secure as it will get, so that it binds SCRAM to it.
pub struct AsItIs;

impl<S: TlsStream + Unpin> TlsConnect<S> for AsItIs {
    type Stream = S;
    type Error = Infallible;
    type Future = Ready<Result<S, Infallible>>;

    fn connect(self, socket: S) -> Self::Future {
        ready(Ok(socket))
    }
}

impl TlsStream for Box<dyn Socket + '_> {
    fn channel_binding(&self) -> ChannelBinding {
        self.end_point().map_or_else(ChannelBinding::none, ChannelBinding::tls_server_end_point)
    }
}
