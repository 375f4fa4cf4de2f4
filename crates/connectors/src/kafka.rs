//! Kafka, as a source and as a sink: the options and the errors that both have.

mod decode;
pub mod encode;
mod inquiry;
mod messages;
mod native;
mod peek;
mod progress;
pub mod sink;
pub mod source;
mod thread;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use openssl::x509::X509;
use parking_lot::Mutex;
use rdkafka::client::Client;
use rdkafka::config::{FromClientConfigAndContext, RDKafkaLogLevel};
use rdkafka::consumer::{BaseConsumer, ConsumerContext};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::metadata::Metadata;
use rdkafka::producer::{DeliveryResult, ProducerContext};
use rdkafka::{ClientConfig, ClientContext, Message};
use sql::{Error, Result, SqlState};

use crate::kinds::New;
use crate::options::{Options, invalid};

/// For one request.
const TIMEOUT: Duration = Duration::from_secs(10);
/// After this, brokers that have refused us are not waited for.
const FIRST_WAIT: Duration = Duration::from_secs(1);
const UNREACHABLE: SqlState = SqlState::new(b"08006");
const UNDEFINED_TOPIC: SqlState = SqlState::new(b"42704");
const MAX_TOPIC_BYTES: usize = 249;
/// Marks a message whose sender wants to know its offset.
const WATCHED: usize = 1;

/// The options of sources and sinks alike.
const OPTIONS: &str = "brokers check_crcs topic format envelope tls tls_ca tls_certificate tls_secret_key \
    tls_key_password sasl user password";

/// What a message says about its row.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Envelope {
    None,
    Upsert,
    Debezium,
}

impl Envelope {
    fn of(options: &Options) -> Result<Self> {
        Ok(match options.one_of("envelope", &["none", "upsert", "debezium"])? {
            Some("upsert") => Self::Upsert,
            Some("debezium") => Self::Debezium,
            _ => Self::None,
        })
    }
}

/// A topic, and how to reach its brokers.
#[derive(Clone)]
struct Topic {
    name: String,
    config: ClientConfig,
    trusts_system: bool,
    context: Context,
}

/// Keeps the library's last complaint. A call that fails mostly says only that it has timed out, and this says why.
#[derive(Clone, Default)]
struct Context {
    complaint: Arc<Mutex<Option<String>>>,
    /// Whether every broker has been tried in vain.
    are_all_down: Arc<AtomicBool>,
    reports: Arc<Mutex<Reports>>,
}

/// What has become of the messages that were sent.
#[derive(Default)]
struct Reports {
    failure: Option<KafkaError>,
    watched_offsets: Vec<i64>,
    /// Of the others, by partition.
    last_offsets: BTreeMap<i32, i64>,
}

impl Topic {
    fn of(options: &Options) -> Result<Self> {
        let name = options.require("topic")?;
        let is_legal = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        if !(1..=MAX_TOPIC_BYTES).contains(&name.len()) || !name.bytes().all(is_legal) {
            return Err(invalid(format!("\"{name:.300}\" is not the name of a topic")));
        }
        let mut config = ClientConfig::new();
        config.set_log_level(RDKafkaLogLevel::Emerg);
        config.set("bootstrap.servers", options.require("brokers")?).set("client.id", "deltrie");
        config.set("socket.keepalive.enable", "true").set("enable.metrics.push", "false");
        // The library's own default would let damage on a broker's disk through.
        config.set("check.crcs", options.one_of("check_crcs", &["true", "false"])?.unwrap_or("true"));
        let mut uses_tls = false;
        for (option, setting) in [
            ("tls_ca", "ssl.ca.pem"),
            ("tls_certificate", "ssl.certificate.pem"),
            ("tls_secret_key", "ssl.key.pem"),
            ("tls_key_password", "ssl.key.password"),
        ] {
            if let Some(value) = options.get(option) {
                config.set(setting, value);
                uses_tls = true;
            }
        }
        let mechanism = options.one_of("sasl", &["plain", "scram-sha-256", "scram-sha-512"])?;
        let uses_sasl = mechanism.or(options.get("user")).or(options.get("password")).is_some();
        if uses_sasl {
            config.set("sasl.mechanism", mechanism.unwrap_or("plain").to_uppercase());
            config.set("sasl.username", options.require("user")?).set("sasl.password", options.require("password")?);
        }
        // A password travels in the clear only if that is asked for.
        uses_tls = if options.get("tls").is_some() { options.flag("tls")? } else { uses_tls || uses_sasl };
        let protocol = match (uses_sasl, uses_tls) {
            (false, false) => "plaintext",
            (false, true) => "ssl",
            (true, false) => "sasl_plaintext",
            (true, true) => "sasl_ssl",
        };
        config.set("security.protocol", protocol);
        let trusts_system = uses_tls && options.get("tls_ca").is_none();
        Ok(Self { name: name.into(), config, trusts_system, context: Context::default() })
    }

    fn client<T: FromClientConfigAndContext<Context>>(&self, settings: &[(&str, &str)]) -> Result<T> {
        let mut config = self.config.clone();
        if let Some(authorities) = self.trusts_system.then(system_authorities).filter(|pem| !pem.is_empty()) {
            config.set("ssl.ca.pem", authorities);
        }
        settings.iter().for_each(|(setting, value)| _ = config.set(*setting, *value));
        config.create_with_context(self.context.clone()).map_err(|error| match error {
            // Its own text has the value, which may be secret.
            KafkaError::ClientConfig(_, _, setting, _) => invalid(format!("Kafka's setting {setting} is not valid")),
            other => invalid(format!("the options for Kafka are not valid: {other}")),
        })
    }

    /// One that reads committed messages at the offsets that it is given, and tells the brokers nothing of them.
    fn consumer(&self, settings: &[(&str, &str)]) -> Result<BaseConsumer<Context>> {
        let usual = [
            // The library wants one. It is never joined.
            ("group.id", "deltrie"),
            ("enable.auto.commit", "false"),
            ("enable.auto.offset.store", "false"),
            ("isolation.level", "read_committed"),
            ("auto.offset.reset", "error"),
            // Not every broker keeps to the size that is asked for.
            ("receive.message.max.bytes", "1000000000"),
            // Other requests wait behind a fetch.
            ("fetch.wait.max.ms", "100"),
        ];
        self.client(&[&usual, settings].concat())
    }

    /// How many partitions it has. `poll` lets the client hear the library's complaints.
    fn partitions(&self, client: &Client<Context>, poll: impl Fn()) -> Result<i32> {
        Ok(self.metadata(client, poll)?.topics()[0].partitions().len() as i32)
    }

    /// It has this topic, with at least one partition.
    fn metadata(&self, client: &Client<Context>, poll: impl Fn()) -> Result<Metadata> {
        let began = Instant::now();
        let metadata = loop {
            let wait = FIRST_WAIT.max(began.elapsed());
            let error = match client.fetch_metadata(Some(&self.name), wait) {
                Ok(metadata) => break metadata,
                Err(error) => error,
            };
            poll();
            if self.context.are_all_down.swap(false, Relaxed) || began.elapsed() + wait >= TIMEOUT {
                return Err(self.failure(error));
            }
            std::thread::sleep(FIRST_WAIT / 10);
        };
        let topic = metadata.topics().first();
        match topic.and_then(|topic| topic.error()).map(RDKafkaErrorCode::from) {
            None if topic.is_some_and(|topic| !topic.partitions().is_empty()) => Ok(metadata),
            None | Some(RDKafkaErrorCode::UnknownTopicOrPartition | RDKafkaErrorCode::UnknownTopic) => {
                Err(Error::new(UNDEFINED_TOPIC, format!("topic \"{}\" does not exist", self.name))
                    .with_hint("Create it first, or correct the option topic."))
            }
            Some(code) => Err(self.failure(KafkaError::MetadataFetch(code))),
        }
    }

    fn failure(&self, error: KafkaError) -> Error {
        let cause = self.context.complaint.lock().take().map_or_else(String::new, |cause| format!("; {cause}"));
        let hint = match error.rdkafka_error_code() {
            Some(RDKafkaErrorCode::MessageSizeTooLarge) => "Raise the topic's max.message.bytes.",
            Some(RDKafkaErrorCode::TopicAuthorizationFailed) => "Give the user the right to use this topic.",
            _ => {
                "Check the options brokers, tls, user and password, the user's rights, and that every node can reach the addresses that the brokers advertise."
            }
        };
        Error::new(UNREACHABLE, format!("Kafka failed, for topic \"{}\": {error}{cause}", self.name)).with_hint(hint)
    }
}

/// In PEM. OpenSSL is linked in, and would look for them where it was built.
fn system_authorities() -> String {
    let pem = |der: &[u8]| String::from_utf8(X509::from_der(der).ok()?.to_pem().ok()?).ok();
    rustls_native_certs::load_native_certs().certs.iter().filter_map(|root| pem(root)).collect()
}

/// The library connects again by itself, and some request fails if it can't. The group is not needed.
fn is_harmless(error: &KafkaError) -> bool {
    use RDKafkaErrorCode::{AllBrokersDown, BrokerTransportFailure, GroupAuthorizationFailed, Resolve};
    matches!(
        error,
        KafkaError::MessageConsumption(AllBrokersDown | BrokerTransportFailure | GroupAuthorizationFailed | Resolve)
    )
}

/// What the catalog is to keep of a new source's or sink's topic. Positions in one topic mean nothing in another.
fn topic_note(new: &New) -> Result<(String, String)> {
    let topic = new.options.require("topic")?;
    if new.existing.as_ref().is_some_and(|existing| existing.notes.get("topic").is_some_and(|old| old != topic)) {
        return Err(invalid("the topic can't be changed").with_hint(format!("Create another {}.", new.object.noun())));
    }
    Ok(("topic".into(), topic.into()))
}

impl ClientContext for Context {
    fn log(&self, _: RDKafkaLogLevel, _: &str, _: &str) {}

    fn error(&self, error: KafkaError, reason: &str) {
        match error.rdkafka_error_code() {
            Some(RDKafkaErrorCode::PartitionEOF) => {}
            Some(RDKafkaErrorCode::AllBrokersDown) => self.are_all_down.store(true, Relaxed),
            _ => *self.complaint.lock() = Some(reason.to_owned()),
        }
    }
}

impl ConsumerContext for Context {}

impl ProducerContext for Context {
    type DeliveryOpaque = usize;

    fn delivery(&self, outcome: &DeliveryResult, mark: usize) {
        match outcome {
            Ok(message) if mark == WATCHED => self.reports.lock().watched_offsets.push(message.offset()),
            Ok(message) => _ = self.reports.lock().last_offsets.insert(message.partition(), message.offset()),
            Err((error, _)) => _ = self.reports.lock().failure.get_or_insert_with(|| error.clone()),
        }
    }
}
