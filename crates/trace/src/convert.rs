//! Turns Arrow arrays into lanes and back. This is the only key hash that knows the column types.
//!
//! Equal values give equal words: there is one NaN and one zero, and a NULL's other lanes are 0. Wide numbers are cut
//! into signed 64-bit digits, so that small ones of either sign leave the upper lanes constant. A string is two words
//! with its first sixteen bytes, their number, and a tail, so that short strings are handled as numbers are.

use crate::positions::{MASK_BITS, mark_zeros};
use crate::rows::{Rows, gather};
use crate::tails::{copy_tail, tail_bytes, word_for};
use crate::{Column, Error, Result, Schema, Times, Updates, hash};
use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, FixedSizeBinaryArray, GenericByteArray, PrimitiveArray};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer, ScalarBuffer};
use arrow::datatypes::*;
use std::borrow::Cow;
use std::mem::MaybeUninit;
use std::sync::Arc;

const INLINE_BYTES: usize = 16;

/// Appends `updates` to `rows`.
pub(crate) fn import(schema: &Schema, updates: &Updates, rows: &mut Rows) -> Result<()> {
    let start = import_columns(schema, schema.columns(), &updates.columns, updates.len(), rows)?;
    match &updates.times {
        Times::One(time) => rows.fill(schema.time_lane(), start, time.0),
        Times::Each(each) => rows.lane_mut(schema.time_lane())[start..].copy_from_slice(each),
    }
    rows.lane_mut(schema.diff_lane())[start..].copy_from_slice(bytemuck::cast_slice(&updates.diffs));
    Ok(())
}

/// Checks that the parts of `updates` are equally long.
pub(crate) fn check_lengths(updates: &Updates) -> Result<()> {
    let times_fit = !matches!(&updates.times, Times::Each(times) if times.len() != updates.len());
    if times_fit && updates.columns.iter().all(|column| column.len() == updates.len()) {
        return Ok(());
    }
    Err(Error::Mismatch(format!("not every column has {} rows, as the counts do", updates.len())))
}

/// `len` keys as rows that have only the key's lanes.
pub(crate) fn import_keys(schema: &Schema, keys: &[ArrayRef], len: usize) -> Result<Rows> {
    let mut rows = Rows::default();
    rows.reset(schema.key_lanes().len());
    import_columns(schema, schema.key(), keys, len, &mut rows)?;
    Ok(rows)
}

/// A hash of each of `rows` rows of any columns: the key hash that they would have as a key.
pub fn hash_rows(columns: &[ArrayRef], rows: usize) -> Result<Vec<u64>> {
    let key = columns.iter().map(|array| Column::new(stored_type(array.data_type()), array.is_nullable()));
    Schema::new(key.collect(), Vec::new())?.key_hashes(columns, rows)
}

impl Schema {
    /// The key hash of each of `rows` keys. It depends only on their values and types, and is part of the stored format.
    pub fn key_hashes(&self, keys: &[ArrayRef], rows: usize) -> Result<Vec<u64>> {
        let mut key_hashes = Vec::new();
        hash::key_hashes(self, &import_keys(self, keys, rows)?, &mut key_hashes);
        Ok(key_hashes)
    }
}

/// Appends `len` rows, fills the lanes of the leading `columns`, and returns the first new row.
pub(crate) fn import_columns(
    schema: &Schema,
    columns: &[Column],
    arrays: &[ArrayRef],
    len: usize,
    rows: &mut Rows,
) -> Result<usize> {
    if arrays.len() != columns.len() {
        return Err(Error::Mismatch(format!("there are {} columns, not {}", arrays.len(), columns.len())));
    }
    let start = rows.grow(len).start;
    for (index, (column, array)) in columns.iter().zip(arrays).enumerate() {
        let array = conform(column, array, len).map_err(|fault| Error::Mismatch(format!("column {index} {fault}")))?;
        let lanes = schema.column_lanes(index);
        let first = lanes.start + usize::from(column.nullable);
        import_values(array.as_ref(), Writer { rows, first, start });
        if i32::try_from(rows.all_tail_bytes()).is_err() {
            return Err(Error::Mismatch("a few thousand of them hold more than 2 GiB of strings".into()));
        }
        if column.nullable {
            rows.fill(lanes.start, start, 0);
        }
        if let Some(nulls) = array.nulls().filter(|nulls| nulls.null_count() > 0) {
            let null_rows = Vec::from_iter((!nulls.inner()).set_indices());
            for lane in lanes {
                if lane >= first && rows.constant(lane) == Some(0) {
                    continue;
                }
                let words = &mut rows.lane_mut(lane)[start..];
                null_rows.iter().for_each(|&row| words[row] = u64::from(lane < first));
            }
        }
    }
    Ok(start)
}

/// The type that holds the values of arrays of `data_type`, whatever their encoding.
fn stored_type(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Utf8View | DataType::LargeUtf8 => DataType::Utf8,
        DataType::BinaryView | DataType::LargeBinary => DataType::Binary,
        DataType::Dictionary(_, values) => stored_type(values),
        other => other.clone(),
    }
}

/// `array` in the encoding that `column` has, or what is wrong with it.
fn conform<'a>(column: &Column, array: &'a ArrayRef, len: usize) -> Result<Cow<'a, ArrayRef>, String> {
    use DataType::{Decimal128, Decimal256, Null, Timestamp};
    let array = match (array.data_type(), &column.data_type) {
        (given, wanted) if given == wanted => Cow::Borrowed(array),
        (Timestamp(given, _), Timestamp(wanted, _)) if given == wanted => Cow::Borrowed(array),
        (Decimal128(_, given), Decimal128(_, wanted)) | (Decimal256(_, given), Decimal256(_, wanted))
            if given == wanted =>
        {
            Cow::Borrowed(array)
        }
        (given, wanted) if *given == Null || stored_type(given) == *wanted => {
            Cow::Owned(arrow::compute::cast(array, wanted).map_err(|error| format!("can't be read: {error}"))?)
        }
        (given, wanted) => return Err(format!("is {given}, not {wanted}")),
    };
    if array.len() != len {
        return Err(format!("has {} rows, not {len}", array.len()));
    }
    if !column.nullable && array.null_count() > 0 {
        return Err("holds a NULL, but is not nullable".into());
    }
    Ok(array)
}

/// The new rows of one column's lanes.
struct Writer<'a> {
    rows: &'a mut Rows,
    first: usize,
    start: usize,
}

impl Writer<'_> {
    fn fill(&mut self, lane: usize, words: impl Iterator<Item = u64>) {
        self.rows.lane_mut(self.first + lane)[self.start..].iter_mut().zip(words).for_each(|(out, word)| *out = word);
    }

    fn primitive<T: ArrowPrimitiveType>(&mut self, array: &dyn Array, lane: usize, word: impl Fn(T::Native) -> u64) {
        let values = array.as_primitive::<T>().values();
        map(values, &mut self.rows.lane_mut(self.first + lane)[self.start..], word);
    }

    fn bytes<T: ByteArrayType<Offset = i32>>(&mut self, array: &GenericByteArray<T>) {
        let (data, offsets) = (array.value_data(), array.value_offsets());
        let (shortest, longest) = length_bounds(offsets);
        if longest <= 8 {
            map_spans(offsets, self.rows.writer(self.first, self.start).0, |start, len| leading_word(data, start, len));
            self.rows.fill(self.first + 1, self.start, 0);
        } else {
            leading_word_pairs(data, offsets, self.rows.lane_pair_mut(self.first, self.start));
        }
        if shortest >= longest.min(INLINE_BYTES) {
            self.rows.fill(self.first + 2, self.start, longest.min(INLINE_BYTES) as u64);
        } else {
            map_spans(offsets, self.rows.writer(self.first + 2, self.start).0, |_, len| len.min(INLINE_BYTES) as u64);
        }
        if longest <= INLINE_BYTES {
            return self.rows.fill(self.first + 3, self.start, 0);
        }
        let (words, tails) = self.rows.writer(self.first + 3, self.start);
        map_spans(offsets, words, |start, len| word_for(start + INLINE_BYTES, len.saturating_sub(INLINE_BYTES)));
        tails.push_each(data, &mut words[..array.len()]);
    }
}

/// Up to eight of the `len` bytes at `start`, the first uppermost, padded with zeros.
#[inline(always)]
pub(crate) fn leading_word(data: &[u8], start: usize, len: usize) -> u64 {
    const MASKS: [u64; 9] = [0, 0xff << 56, !0 << 48, !0 << 40, !0 << 32, !0 << 24, !0 << 16, !0 << 8, !0];
    let bytes = match data.get(start..start + 8) {
        Some(bytes) => bytes.as_chunks().0[0],
        None => padded(data.get(start..).unwrap_or_default()),
    };
    u64::from_be_bytes(bytes) & MASKS[len.min(8)]
}

#[cold]
fn padded<const BYTES: usize>(bytes: &[u8]) -> [u8; BYTES] {
    std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0))
}

fn import_values(array: &dyn Array, mut out: Writer) {
    match array.data_type() {
        DataType::Boolean => out.fill(0, array.as_boolean().values().iter().map(u64::from)),
        DataType::Int16 => out.primitive::<Int16Type>(array, 0, |value| value as u64),
        DataType::Int32 => out.primitive::<Int32Type>(array, 0, |value| value as u64),
        DataType::Int64 => out.primitive::<Int64Type>(array, 0, |value| value as u64),
        DataType::UInt64 => out.primitive::<UInt64Type>(array, 0, |value| value),
        DataType::Date32 => out.primitive::<Date32Type>(array, 0, |value| value as u64),
        DataType::Timestamp(..) => out.primitive::<TimestampMicrosecondType>(array, 0, |value| value as u64),
        DataType::Float64 => {
            out.primitive::<Float64Type>(
                array,
                0,
                |value| {
                    if value.is_nan() { 0x7ff8 << 48 } else { (value + 0.0).to_bits() }
                },
            )
        }
        DataType::Interval(_) => {
            out.primitive::<IntervalMonthDayNanoType>(array, 0, |value| value.months as u64);
            out.primitive::<IntervalMonthDayNanoType>(array, 1, |value| value.days as u64);
            out.primitive::<IntervalMonthDayNanoType>(array, 2, |value| value.nanoseconds as u64);
        }
        DataType::Decimal128(..) => {
            out.primitive::<Decimal128Type>(array, 0, |value| value as u64);
            out.primitive::<Decimal128Type>(array, 1, |value| (value.wrapping_sub((value as i64).into()) >> 64) as u64);
        }
        DataType::Decimal256(..) => {
            let upper = |value: i256, _| value.wrapping_sub((value.as_i128() as i64).into()) >> 64;
            for digit in 0..4 {
                out.primitive::<Decimal256Type>(array, digit, |value| (0..digit).fold(value, upper).as_i128() as u64);
            }
        }
        DataType::Time64(_) => out.primitive::<Time64MicrosecondType>(array, 0, |value| value as u64),
        DataType::Float32 => {
            let bits = |value: f32| if value.is_nan() { 0x7fc0 << 16 } else { (value + 0.0).to_bits() };
            out.primitive::<Float32Type>(array, 0, |value| bits(value).into());
        }
        DataType::FixedSizeBinary(_) => {
            let (values, _) = array.as_fixed_size_binary().value_data().as_chunks();
            out.fill(0, values.iter().map(|&bytes| (u128::from_be_bytes(bytes) >> 64) as u64));
            out.fill(1, values.iter().map(|&bytes| u128::from_be_bytes(bytes) as u64));
        }
        DataType::Utf8 => out.bytes(array.as_string::<i32>()),
        DataType::Binary => out.bytes(array.as_binary::<i32>()),
        other => unreachable!("a schema has no column of type {other}"),
    }
}

/// The rows at `order`, or all as they are, as updates, with `columns` or all of them.
pub(crate) fn export(
    schema: &Schema,
    rows: &Rows,
    order: Option<&[u32]>,
    columns: Option<&[usize]>,
) -> Result<Updates> {
    let column = |index: usize| export_column(schema, rows, order, index);
    let columns = match columns {
        Some(columns) => columns.iter().copied().map(column).collect::<Result<_>>()?,
        None => (0..schema.columns().len()).map(column).collect::<Result<_>>()?,
    };
    let reader = Reader { rows, order, first: schema.time_lane(), nulls: None };
    let times = match rows.lane(schema.time_lane()).first() {
        Some(&time) if !rows.varies(schema.time_lane()) => Times::One(repr::Time(time)),
        _ => Times::Each(reader.values(0, |[time]| time)),
    };
    Ok(Updates { columns, times, diffs: reader.values(1, |[diff]| diff as i64) })
}

/// Some rows of one column's lanes.
struct Reader<'a> {
    rows: &'a Rows,
    order: Option<&'a [u32]>,
    first: usize,
    nulls: Option<NullBuffer>,
}

impl Reader<'_> {
    fn len(&self) -> usize {
        self.order.map_or(self.rows.len(), <[u32]>::len)
    }

    #[inline]
    fn row(&self, at: usize) -> usize {
        self.order.map_or(at, |order| order[at] as usize)
    }

    fn bits(&self, set_if_zero: bool) -> BooleanBuffer {
        let words = self.rows.lane(self.first);
        if self.order.is_none() {
            let mut masks = Vec::with_capacity(words.len().div_ceil(MASK_BITS));
            mark_zeros(words, set_if_zero, &mut masks);
            masks.iter_mut().for_each(|mask| *mask = mask.to_le());
            return BooleanBuffer::new(masks.into(), 0, words.len());
        }
        BooleanBuffer::collect_bool(self.len(), |at| (words[self.row(at)] == 0) == set_if_zero)
    }

    fn primitive<T: ArrowPrimitiveType, const LANES: usize>(
        self,
        data_type: &DataType,
        value: impl Fn([u64; LANES]) -> T::Native,
    ) -> ArrayRef {
        Arc::new(PrimitiveArray::<T>::new(self.values(0, value), self.nulls).with_data_type(data_type.clone()))
    }

    fn values<T: ArrowNativeType, const LANES: usize>(
        &self,
        first: usize,
        value: impl Fn([u64; LANES]) -> T,
    ) -> ScalarBuffer<T> {
        let len = self.rows.len();
        let lanes: [&[u64]; LANES] = std::array::from_fn(|lane| &self.rows.lane(self.first + first + lane)[..len]);
        let Some(order) = self.order else { return zip_lanes(lanes, len, value).into() };
        let value = |row: usize| value(std::array::from_fn(|lane| lanes[lane][row]));
        let mut values = vec![T::default(); order.len()];
        gather(order, &mut values, value);
        values.into()
    }

    fn bytes<T: ByteArrayType<Offset = i32>>(self) -> Result<ArrayRef> {
        let [first, second, lens, tails] = std::array::from_fn(|lane| self.rows.lane(self.first + lane));
        let all_tails = if self.rows.has_tails() { 0..self.len() } else { 0..0 };
        let room = self.len() * INLINE_BYTES + all_tails.map(|at| tail_bytes(tails[self.row(at)])).sum::<usize>();
        if i32::try_from(room).is_err() {
            return Err(Error::Damaged("its strings are too long"));
        }
        let (mut data, mut ends) = (Vec::with_capacity(room), vec![0; self.len() + 1]);
        let lanes = [first, second, lens, tails];
        spell_out(lanes, self.rows.tails.as_bytes(), self.order, data.spare_capacity_mut(), &mut ends[1..]);
        // SAFETY: the strings have been written end to end, and the last ends there.
        unsafe { data.set_len(ends[self.len()] as usize) };
        let offsets = OffsetBuffer::new(ends.into());
        if is_ascii(&data) {
            // SAFETY: the offsets rise to the end of the bytes, the NULLs are of the same rows, and ASCII is UTF-8 wherever it is cut.
            return Ok(Arc::new(unsafe { GenericByteArray::<T>::new_unchecked(offsets, data.into(), self.nulls) }));
        }
        let array = GenericByteArray::<T>::try_new(offsets, data.into(), self.nulls);
        Ok(Arc::new(array.map_err(|_| Error::Damaged("its text is not UTF-8"))?))
    }
}

pub(crate) fn export_column(schema: &Schema, rows: &Rows, order: Option<&[u32]>, index: usize) -> Result<ArrayRef> {
    let Column { data_type, nullable } =
        schema.columns().get(index).ok_or_else(|| Error::Mismatch(format!("there is no column {index}")))?;
    let mut from = Reader { rows, order, first: schema.column_lanes(index).start, nulls: None };
    if *nullable {
        let has_nulls = rows.constant(from.first) != Some(0);
        from.nulls = has_nulls.then(|| NullBuffer::new(from.bits(true))).filter(|nulls| nulls.null_count() > 0);
        from.first += 1;
    }
    Ok(match data_type {
        DataType::Boolean => Arc::new(BooleanArray::new(from.bits(false), from.nulls)),
        DataType::Int16 => from.primitive::<Int16Type, 1>(data_type, |[word]| word as i16),
        DataType::Int32 => from.primitive::<Int32Type, 1>(data_type, |[word]| word as i32),
        DataType::Int64 => from.primitive::<Int64Type, 1>(data_type, |[word]| word as i64),
        DataType::UInt64 => from.primitive::<UInt64Type, 1>(data_type, |[word]| word),
        DataType::Date32 => from.primitive::<Date32Type, 1>(data_type, |[word]| word as i32),
        DataType::Timestamp(..) => from.primitive::<TimestampMicrosecondType, 1>(data_type, |[word]| word as i64),
        DataType::Float64 => from.primitive::<Float64Type, 1>(data_type, |[word]| f64::from_bits(word)),
        DataType::Interval(_) => from.primitive::<IntervalMonthDayNanoType, 3>(data_type, |[months, days, nanos]| {
            IntervalMonthDayNano::new(months as i32, days as i32, nanos as i64)
        }),
        DataType::Decimal128(..) => from.primitive::<Decimal128Type, 2>(data_type, |[low, high]| {
            (i128::from(high) << 64).wrapping_add((low as i64).into())
        }),
        DataType::Decimal256(..) => from.primitive::<Decimal256Type, 4>(data_type, |digits| {
            digits.iter().rfold(i256::ZERO, |upper, &digit| (upper << 64u8).wrapping_add((digit as i64).into()))
        }),
        DataType::Time64(_) => from.primitive::<Time64MicrosecondType, 1>(data_type, |[word]| word as i64),
        DataType::Float32 => from.primitive::<Float32Type, 1>(data_type, |[word]| f32::from_bits(word as u32)),
        DataType::FixedSizeBinary(width) => {
            let values = from.values(0, |[high, low]| (u128::from(high) << 64 | u128::from(low)).to_be());
            Arc::new(FixedSizeBinaryArray::new(*width, values.into_inner(), from.nulls))
        }
        DataType::Utf8 => from.bytes::<Utf8Type>()?,
        DataType::Binary => from.bytes::<BinaryType>()?,
        other => unreachable!("a schema has no column of type {other}"),
    })
}

vectorised! {
    fn map<T: Copy, F: Fn(T) -> u64>(values: &[T], words: &mut [u64], word: F) {
        for (out, &value) in words.iter_mut().zip(values) {
            *out = word(value);
        }
    }

    /// The first sixteen bytes of each string in `data`, as two of [`leading_word`].
    fn leading_word_pairs(data: &[u8], offsets: &[i32], words: [&mut [u64]; 2]) {
        const MASKS: [[u8; INLINE_BYTES]; 2] = [[0xff; INLINE_BYTES], [0; INLINE_BYTES]];
        let [firsts, seconds] = words;
        for ((first, second), &[start, end]) in firsts.iter_mut().zip(seconds).zip(offsets.array_windows()) {
            let (start, len) = (start as u32 as usize, ((end - start) as u32 as usize).min(INLINE_BYTES));
            let bytes: [u8; INLINE_BYTES] = match data.get(start..start + INLINE_BYTES) {
                Some(bytes) => bytes.as_chunks().0[0],
                None => padded(&data[start..]),
            };
            let mask = MASKS.as_flattened()[INLINE_BYTES - len..].as_chunks().0[0];
            let both = (u128::from_le_bytes(bytes) & u128::from_le_bytes(mask)).swap_bytes();
            *first = (both >> 64) as u64;
            *second = both as u64;
        }
    }

    /// Writes the strings of the rows at `order`, or of all, end to end, and sets `ends`. `out` has room for their tails,
    /// and for sixteen more bytes each.
    fn spell_out(
        lanes: [&[u64]; 4],
        source: &[u8],
        order: Option<&[u32]>,
        out: &mut [MaybeUninit<u8>],
        ends: &mut [i32],
    ) {
        const BLOCK_BYTES: usize = 96;
        let ([first, second, lens, tails], mut end) = (lanes, 0);
        for (at, stored_end) in ends.iter_mut().enumerate() {
            let row = match order {
                Some(order) => order[at] as usize,
                None => at,
            };
            out[end..end + INLINE_BYTES].write_copy_of_slice([first[row].to_be_bytes(), second[row].to_be_bytes()].as_flattened());
            end += lens[row].min(INLINE_BYTES as u64) as usize;
            if tails[row] != 0 {
                copy_tail::<BLOCK_BYTES>(source, tails[row], &mut out[end..]);
                end += tail_bytes(tails[row]);
            }
            *stored_end = end as i32;
        }
    }

    fn is_ascii(bytes: &[u8]) -> bool {
        let mut bits = 0;
        for &byte in bytes {
            bits |= byte;
        }
        bits.is_ascii()
    }

    /// Sets each of `words` from where a string starts, and its length.
    fn map_spans<F: Fn(usize, usize) -> u64>(offsets: &[i32], words: &mut [u64], word: F) {
        for (out, (&start, end)) in words.iter_mut().zip(offsets.iter().zip(&offsets[1..])) {
            *out = word(start as u32 as usize, end.wrapping_sub(start) as u32 as usize);
        }
    }

    fn length_bounds(offsets: &[i32]) -> (usize, usize) {
        let (mut shortest, mut longest) = (i32::MAX, 0);
        for (start, end) in offsets.iter().zip(&offsets[1..]) {
            (shortest, longest) = (shortest.min(end.wrapping_sub(*start)), longest.max(end.wrapping_sub(*start)));
        }
        (shortest as usize, longest as usize)
    }

    /// `value` of each of the first `len` rows of `lanes`.
    fn zip_lanes<T: ArrowNativeType, F: Fn([u64; LANES]) -> T, const LANES: usize>(
        lanes: [&[u64]; LANES],
        len: usize,
        value: F,
    ) -> Vec<T> {
        let mut values = Vec::with_capacity(len);
        for lane in lanes {
            assert_eq!(lane.len(), len);
        }
        for (row, out) in values.spare_capacity_mut()[..len].iter_mut().enumerate() {
            let mut words = [0; LANES];
            for lane in 0..LANES {
                words[lane] = lanes[lane][row];
            }
            out.write(value(words));
        }
        // SAFETY: the loop has written that many.
        unsafe { values.set_len(len) };
        values
    }

}
