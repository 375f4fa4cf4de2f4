//! Translates Avro in Confluent's framing to JSON, each message by the schema that it was written with.
//!
//! Nothing is lost on the way: a number keeps its digits, and bytes, dates and times are text as SQL writes them. A
//! registry that can't be reached is an error of the source. Only a schema that it does not know rejects a message.

use std::collections::{BTreeMap, HashMap};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Array, ArrayRef, AsArray, StringArray, UnionArray, make_array};
use arrow::datatypes::{DataType, FieldRef};
use arrow::error::ArrowError;
use arrow::json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};
use arrow_avro::reader::ReaderBuilder;
use arrow_avro::schema::{AvroSchema, Fingerprint, FingerprintAlgorithm, SchemaStore};
use reqwest::{StatusCode, Url};
use sql::{Error, Result, SqlState, SqlType};

use super::{Reason, computing};
use crate::kafka::messages::{Message, Messages};
use crate::kafka::{TIMEOUT, UNREACHABLE};

/// Bytes that are not Avro can name any number of schemas.
const MAX_REMEMBERED_SCHEMAS: usize = 10_000;
const SCHEMA_NOT_FOUND: u32 = 40403;

/// A client of a schema registry.
pub struct Registry {
    url: Url,
    /// A user and a password.
    login: Option<(String, Option<String>)>,
    client: reqwest::Client,
    schemas: HashMap<u32, Result<SchemaStore, Reason>>,
}

impl Registry {
    pub fn new(url: &str, login: Option<(&str, Option<&str>)>) -> Result<Self> {
        let url = Url::parse(url).ok().filter(|url| ["http", "https"].contains(&url.scheme())).ok_or_else(|| {
            Error::new(SqlState::INVALID_PARAMETER_VALUE, "the option registry is not a URL")
                .with_hint("It looks like https://host:8081.")
        })?;
        if url.password().is_some() {
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, "the option registry has a password")
                .with_hint("Give it as registry_user and registry_password, which keeps it secret."));
        }
        let login = login.map(|(user, password)| (user.to_owned(), password.map(str::to_owned)));
        let client = reqwest::Client::builder().timeout(TIMEOUT).pool_idle_timeout(Duration::from_secs(5));
        Ok(Self { url, login, client: client.build().map_err(failure)?, schemas: HashMap::new() })
    }

    /// Fails unless the registry answers, and lets us in.
    pub async fn check(&self) -> Result<()> {
        self.get("schemas/ids/1").await.map(drop)
    }

    /// `None` if the registry says that it has no such schema.
    async fn get(&self, path: &str) -> Result<Option<serde_json::Value>> {
        let mut url = self.url.clone();
        url.set_path(&format!("{}/{path}", self.url.path().trim_end_matches('/')));
        let mut request = self.client.get(url);
        if let Some((user, password)) = &self.login {
            request = request.basic_auth(user, password.as_ref());
        }
        let mut response = request.send().await.map_err(failure)?;
        let is_absent = response.status() == StatusCode::NOT_FOUND;
        if !is_absent {
            response = response.error_for_status().map_err(failure)?;
        }
        let body: serde_json::Value =
            serde_json::from_slice(&response.bytes().await.map_err(failure)?).unwrap_or_default();
        // A wrong path is not found either, and must not have every message rejected.
        match is_absent {
            true if body["error_code"] == SCHEMA_NOT_FOUND => Ok(None),
            false if body["schema"].is_string() => Ok(Some(body)),
            _ => Err(Error::new(UNREACHABLE, "what answers at the option registry is not a schema registry")
                .with_hint("Check its port and its path.")),
        }
    }

    async fn learn(&mut self, id: u32) -> Result<()> {
        if self.schemas.contains_key(&id) {
            return Ok(());
        }
        let store = match self.get(&format!("schemas/ids/{id}")).await? {
            Some(answer) => match (answer["schemaType"].as_str(), answer["schema"].as_str()) {
                (None | Some("AVRO"), Some(schema)) => store_of(id, schema).map_err(|error| error.to_string()),
                _ => Err(format!("its schema, number {id}, is not one of Avro's")),
            },
            None => Err(format!("the registry has no schema number {id}")),
        };
        if self.schemas.len() >= MAX_REMEMBERED_SCHEMAS {
            self.schemas.clear();
        }
        self.schemas.insert(id, store);
        Ok(())
    }

    /// The same messages in JSON, and those of them that are rejected. A key is left alone unless it `is_read`, and is Avro.
    pub async fn translate(
        &mut self,
        messages: &Messages,
        is_read: bool,
    ) -> Result<(Messages, BTreeMap<usize, Reason>)> {
        // A number that was unknown may have been given to a schema since.
        self.schemas.retain(|_, store| store.is_ok());
        let mut rejected = BTreeMap::new();
        let values = Vec::from_iter(messages.iter().map(|message| message.value.filter(|value| !value.is_empty())));
        for (index, value) in values.iter().enumerate() {
            if value.is_some_and(|value| schema_id(value).is_none()) {
                rejected.insert(index, "it does not start with a zero and the number of its schema".into());
            }
        }
        let values = self.translate_parts(&values, &mut rejected).await?;
        let keys = Vec::from_iter(messages.iter().map(|message| message.key.filter(|_| is_read)));
        let mut keys = self.translate_parts(&keys, &mut rejected).await?;
        // A key that is just a string is then as one that was sent as plain text.
        for key in keys.iter_mut().flatten().filter(|key| key.starts_with(b"\"")) {
            *key = serde_json::from_slice::<String>(key).map_err(Error::internal)?.into_bytes();
        }
        let mut translated = Messages::default();
        for ((message, key), value) in messages.iter().zip(&keys).zip(&values) {
            translated.push(Message { key: key.as_deref().or(message.key), value: value.as_deref(), ..message });
        }
        Ok((translated, rejected))
    }

    async fn translate_parts(
        &mut self,
        parts: &[Option<&[u8]>],
        rejected: &mut BTreeMap<usize, Reason>,
    ) -> Result<Vec<Option<Vec<u8>>>> {
        let mut by_schema = BTreeMap::<u32, Vec<(usize, &[u8])>>::new();
        for (index, part) in parts.iter().enumerate() {
            if let Some((id, bytes)) = part.and_then(|bytes| Some((schema_id(bytes)?, bytes))) {
                by_schema.entry(id).or_default().push((index, bytes));
            }
        }
        let mut translated = vec![None; parts.len()];
        for (id, group) in by_schema {
            self.learn(id).await?;
            match &self.schemas[&id] {
                Ok(store) => computing(group.len(), || translate_group(store, &group, &mut translated, rejected)),
                Err(reason) => rejected.extend(group.iter().map(|(index, _)| (*index, reason.clone()))),
            }
        }
        Ok(translated)
    }
}

fn failure(error: reqwest::Error) -> Error {
    let error = error.without_url();
    let cause = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source()).last();
    Error::new(UNREACHABLE, format!("the schema registry failed: {}", cause.unwrap_or(&error)))
        .with_hint("Check the options registry, registry_user and registry_password.")
}

fn schema_id(bytes: &[u8]) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.strip_prefix(&[0])?.first_chunk()?))
}

/// Only records can be decoded. One with a single field has the same bytes as that field, whatever its type.
fn store_of(id: u32, schema: &str) -> Result<SchemaStore, ArrowError> {
    let wrapped = format!(r#"{{"type":"record","name":"DeltrieWrapper","fields":[{{"name":"all","type":{schema}}}]}}"#);
    let mut store = SchemaStore::new_with_type(FingerprintAlgorithm::Id);
    store.set(Fingerprint::Id(id), AvroSchema::new(wrapped))?;
    Ok(store)
}

/// Halving finds the few among many that are damaged.
fn translate_group(
    store: &SchemaStore,
    group: &[(usize, &[u8])],
    translated: &mut [Option<Vec<u8>>],
    rejected: &mut BTreeMap<usize, Reason>,
) {
    let mut unfinished = vec![group];
    while let Some(some) = unfinished.pop() {
        // A message on which the library panics must not stop the source for ever.
        let outcome = catch_unwind(AssertUnwindSafe(|| to_json(store, some, translated)));
        match outcome.unwrap_or_else(|_| Err(ArrowError::ParseError("it is damaged".into()))) {
            Ok(()) => {}
            Err(error) if some.len() == 1 => {
                _ = rejected.insert(some[0].0, format!("it does not fit its schema: {error}"))
            }
            Err(_) => unfinished.extend(some.chunks(some.len().div_ceil(2))),
        }
    }
}

/// Puts each of `parts` at its index in `translated`. If one is damaged, the decoder is too, so all fail.
fn to_json(
    store: &SchemaStore,
    parts: &[(usize, &[u8])],
    translated: &mut [Option<Vec<u8>>],
) -> Result<(), ArrowError> {
    let builder = ReaderBuilder::new().with_batch_size(parts.len() + 1).with_writer_schema_store(store.clone());
    let mut decoder = builder.build_decoder()?;
    for (_, bytes) in parts {
        let capacity = decoder.capacity();
        if decoder.decode(bytes)? < bytes.len() || decoder.capacity() + 1 != capacity {
            return Err(ArrowError::ParseError("it is too short, or too long".into()));
        }
    }
    let Some(batch) = decoder.flush()? else { return Ok(()) };
    let options = EncoderOptions::default().with_explicit_nulls(true).with_encoder_factory(Arc::new(Lossless));
    let mut encoder = make_encoder(&batch.schema_ref().fields()[0], batch.column(0), &options)?;
    let mut last_bytes = 0;
    for (row, (index, _)) in parts.iter().enumerate() {
        if !encoder.is_null(row) {
            let json = translated[*index].insert(Vec::with_capacity(2 * last_bytes));
            encoder.encode(row, json);
            last_bytes = json.len();
        }
    }
    Ok(())
}

/// Takes over the types that Arrow's JSON would change, or refuse.
#[derive(Debug)]
struct Lossless;

impl EncoderFactory for Lossless {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        array: &'a dyn Array,
        options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        let encoder: Box<dyn Encoder> = match array.data_type() {
            DataType::Union(fields, _) => {
                let values = array.as_union();
                let variants =
                    fields.iter().map(|(id, field)| Ok((id, make_encoder(field, values.child(id), options)?)));
                Box::new(Variants { values, encoders: variants.collect::<Result<_, ArrowError>>()? })
            }
            DataType::FixedSizeBinary(_) if field.metadata().get("logicalType").is_some_and(|it| it == "uuid") => {
                Box::new(Printed::new(&make_array(array.to_data()), false)?)
            }
            DataType::FixedSizeBinary(_) => {
                Box::new(Printed::new(&arrow::compute::cast(array, &DataType::Binary)?, false)?)
            }
            other if *other == DataType::Binary || other.is_temporal() || other.is_floating() => {
                Box::new(Printed::new(&make_array(array.to_data()), other.is_floating())?)
            }
            _ => return Ok(None),
        };
        Ok(Some(NullableEncoder::new(encoder, array.logical_nulls())))
    }
}

struct Printed {
    texts: StringArray,
    are_numbers: bool,
}

impl Printed {
    fn new(values: &ArrayRef, are_numbers: bool) -> Result<Self, ArrowError> {
        let texts = sql::require_whole_microseconds(values).and_then(|()| sql::convert(values, &SqlType::Text));
        let texts = texts.map_err(|error| ArrowError::CastError(error.message))?;
        Ok(Self { texts: texts.as_string().clone(), are_numbers })
    }
}

impl Encoder for Printed {
    fn encode(&mut self, row: usize, json: &mut Vec<u8>) {
        let text = self.texts.value(row);
        if self.are_numbers && text.ends_with(|last: char| last.is_ascii_digit()) {
            json.extend_from_slice(text.as_bytes());
        } else {
            serde_json::to_writer(json, text).expect("a vector takes any text");
        }
    }
}

struct Variants<'a> {
    values: &'a UnionArray,
    encoders: BTreeMap<i8, NullableEncoder<'a>>,
}

impl Encoder for Variants<'_> {
    fn encode(&mut self, row: usize, json: &mut Vec<u8>) {
        let encoder = self.encoders.get_mut(&self.values.type_id(row)).expect("a union has each of its types");
        encoder.encode(self.values.value_offset(row), json);
    }
}
