//! A cluster's credentials: a folder with its own certificate authority, the certificate that its nodes share, and the
//! administrator's password.
//!
//! Clients need only `ca.pem`. Nodes need that, `node.pem`, `node.key` and `password.scram`. The authority's key and the
//! password itself stay with whoever runs the cluster. Secrets are written for their owner's eyes only.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;

use rand::distr::{Alphanumeric, SampleString};
use rcgen::{BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, Issuer, KeyPair, KeyUsagePurpose};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, WantsVerifier};
use session::access::SaltedPassword;
use tokio_rustls::TlsAcceptor;

const AUTHORITY: &str = "ca.pem";
const AUTHORITY_KEY: &str = "ca.key";
const CERTIFICATE: &str = "node.pem";
const KEY: &str = "node.key";
const PASSWORD: &str = "password";
const VERIFIER: &str = "password.scram";
/// That of the cluster's former credentials, if whoever runs it has put it there.
const FORMER_VERIFIER: &str = "former.scram";

const SECRET: u32 = 0o600;
const PUBLIC: u32 = 0o644;

/// Nodes and commands know a node by this name, so one can join from a host that the certificate does not list.
pub const NODE_NAME: &str = "node.deltrie.invalid";

/// What a node needs.
pub struct Credentials {
    for_clients: ServerConfig,
    for_peers: node::Tls,
    pub(crate) administrator: SaltedPassword,
    former_administrator: Option<SaltedPassword>,
}

impl Credentials {
    /// Fills `dir`, with a certificate good for `hosts` and for loopback. No key or password that is there is replaced, so
    /// running it again changes one file, the nodes' certificate, and does so wholly or not at all.
    pub fn create(dir: &Path, hosts: &[String]) -> io::Result<()> {
        std::fs::create_dir_all(dir).map_err(at(dir))?;
        let folder = File::open(dir).map_err(at(dir))?;
        // Runs take turns. Some file systems have no locks, which is no reason to refuse.
        _ = folder.lock();
        let has = |name: &str| dir.join(name).exists();
        let is_new = !has(AUTHORITY);
        if is_new && let Some(secret) = [AUTHORITY_KEY, PASSWORD, VERIFIER, KEY].into_iter().find(|name| has(name)) {
            let advice = "Put that back, or for new credentials give an empty folder";
            return Err(at(dir)(format!("it has {secret}, but no {AUTHORITY}. {advice}")));
        }
        let key = if is_new { KeyPair::generate() } else { KeyPair::from_pem(&read(dir, AUTHORITY_KEY)?) };
        let key = key.map_err(at(&dir.join(AUTHORITY_KEY)))?;
        let mut authority = certificate_for("Deltrie cluster authority", Vec::new())?;
        authority.is_ca = rcgen::IsCa::Ca(BasicConstraints::Constrained(0));
        authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let mut files = Vec::new();
        if is_new {
            let password = Alphanumeric.sample_string(&mut rand::rng(), 32);
            files.push((VERIFIER, SECRET, SaltedPassword::new(&password).to_string()));
            files.push((PASSWORD, SECRET, password));
            files.push((AUTHORITY_KEY, SECRET, key.serialize_pem()));
            files.push((AUTHORITY, PUBLIC, authority.self_signed(&key).map_err(at(dir))?.pem()));
        }

        let names = [NODE_NAME, "localhost", "127.0.0.1", "::1"].map(str::to_owned);
        let mut node = certificate_for("Deltrie node", [&names, hosts].concat())?;
        node.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        node.use_authority_key_identifier_extension = true;
        // It would otherwise be derived from the key, and some browsers refuse a second certificate with the same number.
        node.serial_number = Some(rand::random::<u128>().to_be_bytes().to_vec().into());
        let kept_key = if has(KEY) { KeyPair::from_pem(&read(dir, KEY)?).ok() } else { None };
        let node_key = match kept_key {
            Some(key) => key,
            None => {
                let key = KeyPair::generate().map_err(at(dir))?;
                files.push((KEY, SECRET, key.serialize_pem()));
                key
            }
        };
        let certificate = node.signed_by(&node_key, &Issuer::new(authority, key)).map_err(at(dir))?;
        if !is_new && !is_trusted(dir, certificate.der())? {
            let advice = "Put the right ones back, or for new credentials give an empty folder";
            return Err(at(dir)(format!("{AUTHORITY} is not the certificate of {AUTHORITY_KEY}. {advice}")));
        }
        files.push((CERTIFICATE, PUBLIC, certificate.pem()));

        // None gets its name until all are written, so a full disk leaves the folder as it was.
        let draft = |name: &str| dir.join(format!("{name}.partial"));
        if let Err(error) = files.iter().try_for_each(|(name, mode, text)| write(&draft(name), *mode, text)) {
            files.iter().for_each(|(name, ..)| _ = std::fs::remove_file(draft(name)));
            return Err(error);
        }
        files.iter().try_for_each(|(name, ..)| std::fs::rename(draft(name), dir.join(name))).map_err(at(dir))?;
        folder.sync_all().map_err(at(dir))
    }

    pub fn load(dir: &Path) -> io::Result<Self> {
        let roots = roots(dir)?;
        let chain = certificates(dir, CERTIFICATE)?;
        let key = PrivateKeyDer::from_pem_slice(read(dir, KEY)?.as_bytes()).map_err(at(&dir.join(KEY)))?;
        let administrator = verifier(dir, VERIFIER)?;
        let former_administrator =
            dir.join(FORMER_VERIFIER).exists().then(|| verifier(dir, FORMER_VERIFIER)).transpose()?;

        let members = WebPkiClientVerifier::builder_with_provider(roots.clone(), ciphers()).build().map_err(at(dir))?;
        let server = server_config()?.with_client_cert_verifier(members);
        let server = server.with_single_cert(chain.clone(), key.clone_key()).map_err(at(dir))?;
        let client = client_config()?.with_root_certificates(roots);
        let client = client.with_client_auth_cert(chain.clone(), key.clone_key()).map_err(at(dir))?;
        let for_peers = node::Tls { server: Arc::new(server), client: Arc::new(client), name: node_name() };
        let for_clients = server_config()?.with_no_client_auth().with_single_cert(chain, key).map_err(at(dir))?;
        Ok(Self { for_clients, for_peers, administrator, former_administrator })
    }

    /// The `secret` of `owner`, as a backup holds it for a cluster with these credentials.
    pub fn seal(&self, owner: &str, secret: &str) -> sql::Result<String> {
        self.administrator.sealing_key().seal(owner, secret)
    }

    /// They come from the password's verifier, which new certificates leave as it is.
    pub fn sealing_keys(&self) -> Arc<sql::SealingKeys> {
        let former = self.former_administrator.as_ref().map(SaltedPassword::sealing_key);
        Arc::new(sql::SealingKeys { current: Some(self.administrator.sealing_key()), former })
    }

    /// Mutual TLS, by which nodes prove to each other that they belong.
    pub fn for_peers(&self) -> node::Tls {
        self.for_peers.clone()
    }

    pub(crate) fn acceptor(&self, protocol: &str) -> TlsAcceptor {
        let mut config = self.for_clients.clone();
        config.alpn_protocols = vec![protocol.into()];
        Arc::new(config).into()
    }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds with a C compiler alone")]
fn ciphers() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn server_config() -> io::Result<ConfigBuilder<ServerConfig, WantsVerifier>> {
    ServerConfig::builder_with_provider(ciphers()).with_safe_default_protocol_versions().map_err(io::Error::other)
}

fn client_config() -> io::Result<ConfigBuilder<ClientConfig, WantsVerifier>> {
    ClientConfig::builder_with_provider(ciphers()).with_safe_default_protocol_versions().map_err(io::Error::other)
}

fn node_name() -> ServerName<'static> {
    ServerName::try_from(NODE_NAME).expect("the constant is a valid name")
}

fn certificate_for(subject: &str, names: Vec<String>) -> io::Result<CertificateParams> {
    let mut parameters = CertificateParams::new(names).map_err(|error| io::Error::other(format!("a host: {error}")))?;
    parameters.distinguished_name.push(DnType::CommonName, subject);
    // A machine that has lost the time of day starts from here.
    parameters.not_before = rcgen::date_time_ymd(1970, 1, 1);
    Ok(parameters)
}

fn roots(dir: &Path) -> io::Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(dir, AUTHORITY)? {
        roots.add(certificate).map_err(at(&dir.join(AUTHORITY)))?;
    }
    Ok(Arc::new(roots))
}

fn certificates(dir: &Path, name: &str) -> io::Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_slice_iter(read(dir, name)?.as_bytes()).collect::<Result<_, _>>().map_err(at(&dir.join(name)))
}

fn verifier(dir: &Path, name: &str) -> io::Result<SaltedPassword> {
    SaltedPassword::parse(&read(dir, name)?).ok_or("it is not a SCRAM verifier").map_err(at(&dir.join(name)))
}

fn read(dir: &Path, name: &str) -> io::Result<String> {
    std::fs::read_to_string(dir.join(name)).map_err(at(&dir.join(name)))
}

fn is_trusted(dir: &Path, certificate: &CertificateDer) -> io::Result<bool> {
    let members = WebPkiClientVerifier::builder_with_provider(roots(dir)?, ciphers()).build();
    Ok(members.is_ok_and(|members| members.verify_client_cert(certificate, &[], UnixTime::now()).is_ok()))
}

/// What an interrupted run has left at `path` is removed first.
fn write(path: &Path, mode: u32, text: &str) -> io::Result<()> {
    _ = std::fs::remove_file(path);
    let mut file = File::options().write(true).create_new(true).mode(mode).open(path).map_err(at(path))?;
    // Whoever renews a certificate may not be the nodes' user, and may have a umask that would keep them from reading it.
    _ = file.set_permissions(Permissions::from_mode(mode));
    file.write_all(text.as_bytes()).and_then(|()| file.sync_all()).map_err(at(path))
}

fn at<E: std::fmt::Display>(path: &Path) -> impl FnOnce(E) -> io::Error {
    move |error| io::Error::other(format!("{}: {error}", path.display()))
}
