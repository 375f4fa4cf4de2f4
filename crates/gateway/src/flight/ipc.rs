//! Record batches to and from Flight's messages.
//!
//! Arrow's own stream helpers split batches, drop empty ones and lose their metadata, so messages are handled singly.
//! What a batch would take once decompressed and spelled out is checked before that memory is asked for.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::buffer::Buffer;
use arrow::datatypes::{DataType, Int64Type, Schema, SchemaRef};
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
/// Well under the 4 MiB that many gRPC clients accept.
const SENT_BATCH_BYTES: usize = 2 << 20;

#[derive(Default)]
pub struct Decoder {
    schema: Option<SchemaRef>,
    dictionaries: HashMap<i64, ArrayRef>,
}

impl Decoder {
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
        let message = ipc::root_as_message(&data.data_header).map_err(malformed)?;
        if let Some(schema) = message.header_as_schema() {
            (self.schema, self.dictionaries) = (Some(Arc::new(convert::fb_to_schema(schema))), HashMap::new());
            return Ok(None);
        }
        let (schema, version) =
            (self.schema.clone().ok_or_else(|| malformed("no schema came first"))?, message.version());
        if let Some(dictionary) = message.header_as_dictionary_batch() {
            let body = checked_body(dictionary.data(), &data.data_body)?;
            reader::read_dictionary(&body, dictionary, &schema, &mut self.dictionaries, &version).map_err(malformed)?;
            let kept_bytes: usize = self.dictionaries.values().map(|values| slice_bytes(values)).sum();
            return if kept_bytes > BATCH_LIMIT_BYTES { Err(too_large()) } else { Ok(None) };
        }
        let header = message.header_as_record_batch().ok_or_else(|| malformed("it is not a record batch"))?;
        let body = checked_body(Some(header), &data.data_body)?;
        let batch = reader::read_record_batch(&body, header, schema, &self.dictionaries, None, &version);
        let batch = batch.map_err(malformed)?;
        if batch.columns().iter().map(shared_text_bytes).sum::<usize>() > EXPANDED_LIMIT_BYTES {
            return Err(too_large());
        }
        Ok(Some(batch))
    }
}

fn checked_body(header: Option<ipc::RecordBatch>, body: &Bytes) -> Result<Buffer> {
    let header = header.ok_or_else(|| malformed("it has no data"))?;
    let mut total_bytes = 0usize;
    for buffer in header.buffers().into_iter().flatten() {
        let bytes = body.get(buffer.offset() as usize..).and_then(|rest| rest.get(..buffer.length() as usize));
        let bytes = bytes.ok_or_else(|| malformed("a buffer lies outside its body"))?;
        let declared = header.compression().and(bytes.first_chunk()).map(|prefix| i64::from_le_bytes(*prefix));
        let length = declared.and_then(|length| usize::try_from(length).ok()).unwrap_or(bytes.len());
        total_bytes = total_bytes.saturating_add(length);
    }
    // A column of NULLs, or of one long run, takes no bytes until it is converted.
    let values = (header.length() as usize).saturating_mul(header.nodes().map_or(0, |columns| columns.len()).max(1));
    if total_bytes > BATCH_LIMIT_BYTES || values > BATCH_LIMIT_BYTES {
        return Err(too_large());
    }
    Ok(Buffer::from(body.clone()))
}

/// The size of a column whose rows may share their text, once each has its own.
fn shared_text_bytes(column: &ArrayRef) -> usize {
    let lengths = |text: &ArrayRef| {
        let lengths = arrow::compute::kernels::length::length(text).ok()?;
        Some(arrow::compute::cast(&lengths, &DataType::Int64).ok()?.as_primitive::<Int64Type>().clone())
    };
    let bytes = match column.data_type() {
        DataType::Utf8View | DataType::BinaryView | DataType::Dictionary(..) | DataType::RunEndEncoded(..) => {
            lengths(column).and_then(|lengths| arrow::compute::sum(&lengths))
        }
        _ => None,
    };
    bytes.unwrap_or(0) as usize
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
}

impl Encoder {
    /// Also gives the stream's first message.
    pub fn new(schema: &Schema) -> (Self, FlightData) {
        let (mut dictionaries, options) = (DictionaryTracker::new(false), IpcWriteOptions::default());
        let first = IpcDataGenerator {}.schema_to_bytes_with_dictionary_tracker(schema, &mut dictionaries, &options);
        (Self { dictionaries, options }, first.into())
    }

    /// Gives at least one batch. `metadata` is told whether its batch is the last.
    pub fn encode(&mut self, batch: &RecordBatch, metadata: impl Fn(bool) -> String) -> Result<Vec<FlightData>> {
        let (rows, mut messages) = (batch.num_rows(), Vec::new());
        let bytes: usize = batch.columns().iter().map(|column| slice_bytes(column)).sum();
        let piece_rows = rows.div_ceil(bytes / SENT_BATCH_BYTES + 1).max(1);
        for start in (0..rows.max(1)).step_by(piece_rows) {
            let piece = batch.slice(start, piece_rows.min(rows - start));
            let (dictionaries, piece) = IpcDataGenerator {}.encode(
                &piece,
                &mut self.dictionaries,
                &self.options,
                &mut IpcWriteContext::default(),
            )?;
            messages.extend(dictionaries.into_iter().map(FlightData::from));
            messages.push(FlightData::from(piece).with_app_metadata(metadata(start + piece_rows >= rows)));
        }
        Ok(messages)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{DictionaryArray, Int32Array, Int64Array, StringArray};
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
    fn a_small_batch_that_spells_out_to_gigabytes_is_refused() {
        let text = Arc::new(StringArray::from(vec!["x".repeat(1 << 20)]));
        let column = DictionaryArray::new(Int32Array::from(vec![0; 2000]), text);
        assert_eq!(rows(&messages(column)), Err(too_large()));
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
