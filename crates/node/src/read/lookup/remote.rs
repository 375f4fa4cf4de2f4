//! Probes of other nodes' keys. One call to each peer is in flight, and carries the probes of all connections.
//!
//! Calls take a link that is kept free of bulk data, so both a request and its reply are bounded.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayData, ArrayRef, make_array};
use arrow::buffer::Buffer;
use arrow::datatypes::DataType;
use bytes::Bytes;
use exchange::{Address, Call, Network};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sql::LookupTarget;
use trace::{Schema, Updates};

use super::MAX_WAIT;
use super::readers::Source;
use crate::batcher::Batcher;
use crate::read::Serving;

/// The reply may answer only the first probes, but answers at least one.
const PROBE: Call<Vec<Probe>, Vec<Found>> = Call::direct("node.probe");
/// A message takes nothing more once it has this much.
const FULL_MESSAGE_BYTES: usize = 64 << 10;
/// They are answered without a break, on a thread that serves the network.
const MAX_PROBES_A_CALL: usize = 128;

#[derive(Default)]
pub struct Peers(Mutex<BTreeMap<Address, Batcher<Probe, Found>>>);

#[derive(Debug, Serialize, Deserialize)]
struct Probe {
    source: Source,
    keys: Vec<Column>,
    columns: Vec<usize>,
}

/// `None` if the lookup must take the long path.
type Found = Option<Vec<Rows>>;

#[derive(Debug, Serialize, Deserialize)]
struct Rows {
    columns: Vec<Column>,
    counts: Vec<i64>,
}

/// An array without its type, which both ends know. For one row, Arrow's own format would be nearly all schema.
#[derive(Debug, Serialize, Deserialize)]
struct Column {
    rows: usize,
    offset: usize,
    is_valid: Option<Vec<bool>>,
    buffers: Vec<Bytes>,
}

impl Column {
    /// `None` if one is of a nested type.
    fn pack_all(arrays: &[ArrayRef]) -> Option<Vec<Self>> {
        let pack = |array: &ArrayRef| {
            let data = Some(array.to_data()).filter(|data| data.child_data().is_empty())?;
            Some(Self {
                rows: data.len(),
                offset: data.offset(),
                is_valid: data.nulls().map(|nulls| nulls.iter().collect()),
                buffers: data.buffers().iter().map(|buffer| Bytes::copy_from_slice(buffer)).collect(),
            })
        };
        arrays.iter().map(pack).collect()
    }

    /// `None` unless there is a valid one for each of `types`, and all are as long.
    fn unpack_all<'a>(columns: Vec<Self>, types: impl ExactSizeIterator<Item = &'a DataType>) -> Option<Vec<ArrayRef>> {
        if columns.len() != types.len() || columns.iter().any(|column| column.rows != columns[0].rows) {
            return None;
        }
        let unpack = |(column, data_type): (Self, &DataType)| {
            let data = ArrayData::builder(data_type.clone())
                .len(column.rows)
                .offset(column.offset)
                .nulls(column.is_valid.map(Into::into))
                .buffers(column.buffers.iter().map(|bytes| Buffer::from(&bytes[..])).collect());
            data.build().ok().map(make_array)
        };
        columns.into_iter().zip(types).map(unpack).collect()
    }

    fn size_bytes(&self) -> usize {
        self.rows + self.buffers.iter().map(Bytes::len).sum::<usize>()
    }
}

pub fn serve(serving: &Arc<Serving>) {
    let owner = serving.clone();
    serving.network.serve(PROBE, move |_, probes| owner.clone().answer_probes(probes));
}

impl Serving {
    /// As [`Self::probe`], on the node at `owner`. It is sent even before it is awaited.
    pub(super) fn probe_at<'a>(
        &self,
        owner: &Address,
        source: Source,
        keys: &[ArrayRef],
        target: &'a LookupTarget,
    ) -> Option<impl Future<Output = Option<Vec<Updates>>> + use<'a>> {
        let probe = Probe { source, keys: Column::pack_all(keys)?, columns: target.columns.clone() };
        let network = self.network.clone();
        let peer = owner.clone();
        let send = move |probes| send_probes(network.clone(), peer.clone(), probes);
        let found = self.lookups.peers.0.lock().entry(owner.clone()).or_default().submit(probe, send);
        let unpack = move |Rows { columns, counts }| {
            let types = target.columns.iter().map(|&column| &target.schema.columns()[column].data_type);
            let columns = Column::unpack_all(columns, types)?;
            columns
                .iter()
                .all(|column| column.len() == counts.len())
                .then(|| Updates::new(columns, source.time, counts))
        };
        Some(async move { found.await.ok()??.into_iter().map(unpack).collect() })
    }

    async fn answer_probes(self: Arc<Self>, probes: Vec<Probe>) -> Vec<Found> {
        let mut answers = Vec::with_capacity(probes.len());
        let mut reply_bytes = 0;
        for Probe { source, keys, columns } in probes {
            let keys = |schema: &Schema| match keys.is_empty() {
                true => Some(Vec::new()),
                false => Column::unpack_all(keys, schema.key().iter().map(|column| &column.data_type)),
            };
            let pack =
                |rows: &Updates| Some(Rows { columns: Column::pack_all(&rows.columns)?, counts: rows.diffs.to_vec() });
            let found: Found =
                self.probe(source, keys, &columns).await.and_then(|parts| parts.iter().map(pack).collect());
            reply_bytes += found.iter().flatten().flat_map(|rows| &rows.columns).map(Column::size_bytes).sum::<usize>();
            answers.push(found);
            if reply_bytes >= FULL_MESSAGE_BYTES {
                break;
            }
        }
        answers
    }
}

/// The answers to `probes`, up to the first call that fails.
async fn send_probes(network: Network, peer: Address, mut probes: Vec<Probe>) -> Vec<Found> {
    let mut answers = Vec::new();
    while !probes.is_empty() {
        let mut request_bytes = 0;
        let fitting = probes.iter().take(MAX_PROBES_A_CALL).take_while(|probe| {
            let has_room = request_bytes < FULL_MESSAGE_BYTES;
            request_bytes += probe.keys.iter().map(Column::size_bytes).sum::<usize>();
            has_room
        });
        let later = probes.split_off(fitting.count());
        match network.call(&peer, PROBE, &probes, MAX_WAIT).await {
            Ok(found) if (1..=probes.len()).contains(&found.len()) => {
                probes.drain(..found.len());
                probes.extend(later);
                answers.extend(found);
            }
            _ => break,
        }
    }
    answers
}

#[cfg(test)]
mod tests {
    use arrow::array::{BooleanArray, Decimal128Array, StringArray};

    use super::*;

    #[test]
    fn slices_with_nulls_arrive_as_they_were() {
        let arrays: [ArrayRef; 3] = [
            Arc::new(BooleanArray::from(vec![Some(true), Some(false), None, Some(true)])),
            Arc::new(StringArray::from(vec![Some("a"), None, Some("bc"), Some("")])),
            Arc::new(Decimal128Array::from(vec![1, 2, 3, 4])),
        ];
        let arrays = arrays.map(|array| array.slice(1, 3));
        let types = arrays.iter().map(|array| array.data_type());
        assert_eq!(Column::unpack_all(Column::pack_all(&arrays).unwrap(), types).unwrap(), arrays);
    }

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<Probe>("probe").of::<Found>("found").assert_unchanged("lookups");
    }
}
