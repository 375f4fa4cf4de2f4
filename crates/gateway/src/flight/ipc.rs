//! Record batches to and from Flight's messages.
//!
//! Arrow's own stream helpers split batches, drop empty ones and lose their metadata, so messages are handled singly.
//! What a batch would take once decompressed and spelled out is checked before that memory is asked for.

use std::collections::HashMap;
use std::io::{self, Read};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::buffer::Buffer;
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use arrow::ipc::writer::{DictionaryTracker, IpcDataGenerator, IpcWriteContext, IpcWriteOptions};
use arrow::ipc::{self, convert, reader};
use arrow_flight::FlightData;
use bytes::Bytes;
use sql::{Error, Result, SqlState};

use super::invalid;

/// 64 MiB, and room for the padding between columns.
const BATCH_LIMIT_BYTES: usize = (64 << 20) + (16 << 10);
/// A whole message, with its header and metadata.
pub const MESSAGE_LIMIT_BYTES: usize = BATCH_LIMIT_BYTES + (1 << 20);
/// How far text that a batch holds once and uses often may grow when it is spelled out.
const EXPANDED_LIMIT_BYTES: usize = 4 * BATCH_LIMIT_BYTES;
/// As many as fit a batch at one byte each.
const MAX_ROWS: usize = BATCH_LIMIT_BYTES;
/// A header's parts may point at the same bytes. This is with each counted every time, and ample for the widest table.
const MAX_HEADER_BYTES: usize = 4 << 20;
/// Well under the 4 MiB that many gRPC clients accept.
const SENT_BATCH_BYTES: usize = 2 << 20;

#[derive(Default)]
pub struct Decoder {
    schema: Option<SchemaRef>,
    dictionaries: HashMap<i64, ArrayRef>,
}

impl Decoder {
    /// What decoding `data` takes beside the message itself. To add to a dictionary is to copy it.
    pub fn decoding_bytes(&self, data: &FlightData) -> Result<usize> {
        let is_delta =
            || header_of(data).is_ok_and(|message| message.header_as_dictionary_batch().is_some_and(|d| d.isDelta()));
        let copied_bytes = if !self.dictionaries.is_empty() && is_delta() { self.dictionary_bytes() } else { 0 };
        Ok(decompressed_bytes(data)? + copied_bytes)
    }

    fn dictionary_bytes(&self) -> usize {
        self.dictionaries.values().map(|values| slice_bytes(values).max(values.len())).sum()
    }

    /// `None` for a message that holds a schema, a dictionary, or nothing.
    pub fn decode(&mut self, data: &FlightData) -> Result<Option<RecordBatch>> {
        if data.data_header.is_empty() {
            return Ok(None);
        }
        // Arrow's reader asserts, where it might refuse, when a header is well formed but makes no sense.
        let decoded = catch_unwind(AssertUnwindSafe(|| self.decode_message(data)));
        decoded.unwrap_or_else(|_| Err(malformed("its header contradicts itself")))
    }

    fn decode_message(&mut self, data: &FlightData) -> Result<Option<RecordBatch>> {
        let message = header_of(data)?;
        if let Some(schema) = message.header_as_schema() {
            let schema = convert::fb_to_schema(schema);
            check_types(&schema)?;
            *self = Self { schema: Some(Arc::new(schema)), dictionaries: HashMap::new() };
            return Ok(None);
        }
        let (schema, version) =
            (self.schema.clone().ok_or_else(|| malformed("no schema came first"))?, message.version());
        if let Some(dictionary) = message.header_as_dictionary_batch() {
            let body = checked_body(dictionary.data(), &data.data_body)?;
            reader::read_dictionary(&body, dictionary, &schema, &mut self.dictionaries, &version).map_err(malformed)?;
            return if self.dictionary_bytes() > BATCH_LIMIT_BYTES { Err(too_large()) } else { Ok(None) };
        }
        let header = message.header_as_record_batch().ok_or_else(|| malformed("it is not a record batch"))?;
        let body = checked_body(Some(header), &data.data_body)?;
        let batch = reader::read_record_batch(&body, header, schema, &self.dictionaries, None, &version);
        let batch = batch.map_err(malformed)?;
        let is_shared = |column: &&ArrayRef| !matches!(column.data_type(), DataType::Utf8 | DataType::Binary);
        let text_bytes = batch.columns().iter().filter(is_shared).map(|column| sql::spelled_out_bytes(column));
        if text_bytes.fold(0, usize::saturating_add) > EXPANDED_LIMIT_BYTES {
            return Err(too_large());
        }
        Ok(Some(batch))
    }
}

fn header_of(data: &FlightData) -> Result<ipc::Message<'_>> {
    let options = flatbuffers::VerifierOptions { max_apparent_size: MAX_HEADER_BYTES, ..Default::default() };
    ipc::root_as_message_with_opts(&options, &data.data_header).map_err(malformed)
}

/// Refuses encodings within encodings, and nested types but for a plain list. No table holds them, and their size would
/// be the product of their parts'.
fn check_types(schema: &Schema) -> Result<()> {
    let is_plain =
        |kind: &DataType| !kind.is_nested() && !matches!(kind, DataType::Dictionary(..) | DataType::RunEndEncoded(..));
    let is_served = |field: &&FieldRef| match field.data_type() {
        DataType::Dictionary(_, values) => is_plain(values),
        DataType::RunEndEncoded(_, items) | DataType::List(items) | DataType::LargeList(items) => {
            is_plain(items.data_type())
        }
        other => is_plain(other),
    };
    match schema.fields().iter().find(|field| !is_served(field)) {
        Some(field) => Err(invalid(format!("column \"{}\" is of the nested type {}", field.name(), field.data_type()))),
        None => Ok(()),
    }
}

/// Each buffer's bytes, with the length that it claims to have once decompressed, if it is compressed.
fn buffers<'a>(
    header: ipc::RecordBatch<'a>,
    body: &'a [u8],
) -> impl Iterator<Item = Result<(&'a [u8], Option<usize>)>> {
    header.buffers().into_iter().flatten().map(move |buffer| {
        let bytes = body.get(buffer.offset() as usize..).and_then(|rest| rest.get(..buffer.length() as usize));
        let bytes = bytes.ok_or_else(|| malformed("a buffer lies outside its body"))?;
        Ok(match header.compression().and(bytes.split_first_chunk()) {
            Some((prefix, rest)) => (rest, usize::try_from(i64::from_le_bytes(*prefix)).ok()),
            None => (bytes, None),
        })
    })
}

/// What the compressed buffers of a message claim to hold. [`Decoder::decode`] holds them to that.
pub fn decompressed_bytes(data: &FlightData) -> Result<usize> {
    if data.data_header.is_empty() {
        return Ok(0);
    }
    let message = header_of(data)?;
    let header = message.header_as_record_batch().or_else(|| message.header_as_dictionary_batch()?.data());
    let Some(header) = header.filter(|header| header.compression().is_some()) else { return Ok(0) };
    let mut total_bytes = 0usize;
    for buffer in buffers(header, &data.data_body) {
        total_bytes = total_bytes.saturating_add(buffer?.1.unwrap_or(0));
    }
    if total_bytes > BATCH_LIMIT_BYTES { Err(too_large()) } else { Ok(total_bytes) }
}

fn checked_body(header: Option<ipc::RecordBatch>, body: &Bytes) -> Result<Buffer> {
    let header = header.ok_or_else(|| malformed("it has no data"))?;
    let is_lz4 = header.compression().is_some_and(|compression| compression.codec() == ipc::CompressionType::LZ4_FRAME);
    let mut total_bytes = 0usize;
    for buffer in buffers(header, body) {
        let (bytes, claimed_bytes) = buffer?;
        total_bytes = total_bytes.saturating_add(claimed_bytes.unwrap_or(bytes.len()));
        if total_bytes > BATCH_LIMIT_BYTES {
            return Err(too_large());
        }
        if let Some(claimed_bytes) = claimed_bytes.filter(|&claimed_bytes| is_lz4 && claimed_bytes > 0) {
            check_lz4(bytes, claimed_bytes)?;
        }
    }
    // A column of NULLs, or of one long run, takes no bytes until it is converted.
    let lengths = header.nodes().into_iter().flatten().map(|node| node.length()).chain([header.length()]);
    if lengths.map(|length| length as usize).any(|length| length > MAX_ROWS) {
        return Err(too_large());
    }
    Ok(Buffer::from(body.clone()))
}

/// Arrow stops ZSTD at the claimed length, but lets LZ4 run on. So a frame is first decompressed into nothing.
fn check_lz4(frame: &[u8], claimed_bytes: usize) -> Result<()> {
    let mut decompressed = lz4_flex::frame::FrameDecoder::new(frame).take(claimed_bytes as u64 + 1);
    if io::copy(&mut decompressed, &mut io::sink()).map_err(malformed)? == claimed_bytes as u64 {
        return Ok(());
    }
    Err(malformed("a compressed buffer is not of the length that it claims"))
}

fn slice_bytes(array: &dyn Array) -> usize {
    array.to_data().get_slice_memory_size().unwrap_or_else(|_| array.get_buffer_memory_size())
}

pub fn too_large() -> Error {
    Error::new(SqlState::LIMIT_EXCEEDED, "the batch is too large: the limit is 64 MiB")
        .with_hint("Nothing in it was applied. Split it, and send the parts as batches of their own.")
}

fn malformed(why: impl std::fmt::Display) -> Error {
    invalid(format!("a message is not valid Arrow: {why}"))
}

pub struct Encoder {
    dictionaries: DictionaryTracker,
    options: IpcWriteOptions,
    /// A batch with no rows, once one has been encoded. Most that a subscriber gets are such.
    no_rows: Option<FlightData>,
}

impl Encoder {
    /// Also gives the stream's first message.
    pub fn new(schema: &Schema) -> (Self, FlightData) {
        let (mut dictionaries, options) = (DictionaryTracker::new(false), IpcWriteOptions::default());
        let schema = &sql::schema_for_arrow_clients(schema);
        let first = IpcDataGenerator {}.schema_to_bytes_with_dictionary_tracker(schema, &mut dictionaries, &options);
        (Self { dictionaries, options, no_rows: None }, first.into())
    }

    /// Gives at least one batch. `metadata` is told whether its batch is the last.
    pub fn encode(&mut self, batch: &RecordBatch, metadata: impl Fn(bool) -> String) -> Result<Vec<FlightData>> {
        if let Some(message) = self.no_rows.as_ref().filter(|_| batch.num_rows() == 0) {
            return Ok(vec![message.clone().with_app_metadata(metadata(true))]);
        }
        let mut messages = Vec::new();
        let mut pieces = cut_to_size(sql::for_arrow_clients(batch)?).into_iter().peekable();
        while let Some(piece) = pieces.next() {
            let (dictionaries, piece) = IpcDataGenerator {}.encode(
                &piece,
                &mut self.dictionaries,
                &self.options,
                &mut IpcWriteContext::default(),
            )?;
            messages.extend(dictionaries.into_iter().map(FlightData::from));
            messages.push(FlightData::from(piece).with_app_metadata(metadata(pieces.peek().is_none())));
        }
        if batch.num_rows() == 0 {
            self.no_rows = messages.last().cloned();
        }
        Ok(messages)
    }
}

/// Each piece fits [`SENT_BATCH_BYTES`], or is one row. Long rows may lie together, so each piece is measured again.
fn cut_to_size(batch: RecordBatch) -> Vec<RecordBatch> {
    let rows = batch.num_rows();
    let bytes: usize = batch.columns().iter().map(|column| sent_bytes(column)).sum();
    if rows <= 1 || bytes <= SENT_BATCH_BYTES {
        return vec![batch];
    }
    let piece_rows = rows.div_ceil(bytes.div_ceil(SENT_BATCH_BYTES));
    let pieces = (0..rows).step_by(piece_rows).map(|start| batch.slice(start, piece_rows.min(rows - start)));
    pieces.flat_map(cut_to_size).collect()
}

/// A slice of a list holds the items of other rows too, which are not sent. A dictionary is sent apart.
fn sent_bytes(array: &dyn Array) -> usize {
    if let Some(dictionary) = array.as_any_dictionary_opt() {
        return slice_bytes(dictionary.keys());
    }
    let Some(lists) = array.as_list_opt::<i32>() else { return slice_bytes(array) };
    let offsets = lists.value_offsets();
    let items = offsets[0] as usize..offsets[lists.len()] as usize;
    size_of_val(offsets) + sent_bytes(&lists.values().slice(items.start, items.len()))
}

#[cfg(test)]
mod tests {
    use arrow::array::{DictionaryArray, Int32Array, Int64Array, ListArray, StringArray};
    use arrow::buffer::OffsetBuffer;
    use arrow::datatypes::Field;
    use proptest::prelude::*;

    use super::*;

    fn messages(column: impl Array + 'static) -> Vec<FlightData> {
        let batch = RecordBatch::try_from_iter([("a", Arc::new(column) as ArrayRef)]).unwrap();
        let (mut encoder, schema) = Encoder::new(&batch.schema());
        [vec![schema], encoder.encode(&batch, |last| last.to_string()).unwrap()].concat()
    }

    fn rows(messages: &[FlightData]) -> Result<usize> {
        let mut decoder = Decoder::default();
        messages.iter().map(|data| Ok(decoder.decode(data)?.map_or(0, |batch| batch.num_rows()))).sum()
    }

    #[test]
    fn a_large_batch_goes_in_pieces_of_which_only_one_is_last() {
        let messages = messages(Int64Array::from_iter_values(0..600_000));
        let metadata: Vec<_> = messages[1..].iter().map(|data| data.app_metadata.clone()).collect();
        assert_eq!(metadata, ["false", "false", "true"]);
        assert_eq!(rows(&messages), Ok(600_000));
    }

    #[test]
    fn long_rows_that_lie_together_make_no_large_message() {
        let texts =
            StringArray::from_iter_values((0..5200).map(|row| "x".repeat(if row < 5000 { 5 } else { 100_000 })));
        let item = Arc::new(Field::new_list_field(DataType::Utf8, true));
        let lists = ListArray::new(item, OffsetBuffer::from_lengths([1; 5200]), Arc::new(texts.clone()), None);
        for messages in [messages(texts), messages(lists)] {
            assert!(messages.iter().all(|data| data.data_body.len() < SENT_BATCH_BYTES + 4096));
            assert!(messages.len() < 40, "{}", messages.len());
            assert_eq!(messages.iter().position(|data| data.app_metadata == "true"), Some(messages.len() - 1));
            assert_eq!(rows(&messages), Ok(5200));
        }
    }

    #[test]
    fn a_small_batch_that_spells_out_to_gigabytes_is_refused() {
        let text = Arc::new(StringArray::from(vec!["x".repeat(1 << 20)]));
        let column = DictionaryArray::new(Int32Array::from(vec![0; 2000]), text);
        assert_eq!(rows(&messages(column)), Err(too_large()));
    }

    #[test]
    fn a_compressed_buffer_is_held_to_the_length_that_it_claims() {
        for codec in [ipc::CompressionType::LZ4_FRAME, ipc::CompressionType::ZSTD] {
            let column: ArrayRef = Arc::new(Int64Array::from_value(7, 1000));
            let batch = RecordBatch::try_from_iter([("a", column)]).unwrap();
            let (mut encoder, schema) = Encoder::new(&batch.schema());
            encoder.options = IpcWriteOptions::default().try_with_compression(Some(codec)).unwrap();
            let mut messages = [vec![schema], encoder.encode(&batch, |_| String::new()).unwrap()].concat();
            assert_eq!(rows(&messages), Ok(1000));

            let mut body = messages[1].data_body.to_vec();
            let claim = body.windows(8).position(|bytes| bytes == 8000_i64.to_le_bytes()).unwrap();
            body[claim..][..8].copy_from_slice(&8_i64.to_le_bytes());
            messages[1].data_body = body.into();
            assert!(rows(&messages).is_err());
        }
    }

    proptest! {
        #[test]
        fn no_damage_to_a_header_escapes_as_a_panic(which in 0..2usize, place: prop::sample::Index, byte: u8) {
            let mut messages = messages(StringArray::from(vec![Some("depot"), None]));
            let mut header = messages[which].data_header.to_vec();
            *place.get_mut(&mut header) = byte;
            messages[which].data_header = header.into();
            rows(&messages).ok();
        }
    }
}
