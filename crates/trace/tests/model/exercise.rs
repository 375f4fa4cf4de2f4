//! Does everything with bytes that may be damaged. The fuzz target and the tests share this.

use arrow::datatypes::{DataType, IntervalUnit};
use repr::{HashRange, Time};
use trace::{Batch, Chunk, Column, Read, Schema, Snapshot};

/// Schemas that between them have every kind of lane in every layer.
pub fn schemas() -> [Schema; 4] {
    let columns =
        |types: &[DataType], nullable| Vec::from_iter(types.iter().map(|of| Column::new(of.clone(), nullable)));
    let wide = [DataType::Boolean, DataType::Decimal256(76, 0), DataType::Interval(IntervalUnit::MonthDayNano)];
    [
        Schema::new(columns(&[DataType::Int64], false), columns(&[DataType::Int16], false)),
        Schema::new(columns(&[DataType::Utf8], true), columns(&[DataType::Binary, DataType::Float64], true)),
        Schema::with_salt(columns(&[DataType::Decimal128(38, 2)], false), Vec::new()),
        Schema::new(Vec::new(), columns(&wide, true)),
    ]
    .map(|schema| schema.expect("the types are supported"))
}

/// Gives `bytes` a right checksum, so that it can't shield the parser, and reads them in every way if they decode.
/// Errors and nonsense are fine. Returns whether they decoded.
pub fn exercise(schema: &Schema, mut bytes: Vec<u8>) -> bool {
    if let Some((sum, rest)) = bytes.split_first_chunk_mut() {
        *sum = crc_fast::crc32_iscsi(rest).to_le_bytes();
    }
    let Ok(chunk) = Chunk::decode(schema, bytes.into()) else { return false };
    let middle = HashRange::new(1 << 62, 3 << 62);
    let updates = chunk.updates(None);
    let Ok(batch) = Batch::from_chunks(schema, vec![chunk]) else { return true };
    drop(batch.slice(middle));
    let mut batches = batch.split(HashRange::ALL.split(4).zip([0, 1, 0, 1]), 2);
    batches.push(batch);
    drop(Batch::merge(schema, &batches));
    let snapshot = Snapshot::of(schema, batches);
    snapshot.read(Read::contents(Time(5)).within(middle)).for_each(drop);
    snapshot.read(Read::history(Time(2), Time::MAX)).for_each(drop);
    drop(snapshot.batches(middle, Time(5)));
    if let Ok(updates) = updates {
        let some = updates.slice(0, updates.len().min(3));
        let probe = snapshot.probe(&some.columns[..schema.key().len()], some.len(), Read::all());
        probe.into_iter().flatten().for_each(drop);
        let latest = snapshot.probe_latest(&updates.columns[..schema.key().len()], updates.len(), Time(30));
        latest.into_iter().flatten().take(3).for_each(drop);
    }
    true
}
