//! Updates as they are pushed: row by row, with nothing around them, so that those of any owners can be joined unread.
//!
//! An owner has a row or two each for hundreds of subscribers, and a chunk or an Arrow batch costs far more than that to make.
//! A row is its time, counted from the start of its span, its count, and its values. All numbers are as short as they can be. A
//! value begins with a number that is zero for NULL.

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, BooleanBufferBuilder, NullBufferBuilder, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, MutableBuffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::DataType;
use host::Bug;
use repr::Time;
use trace::Updates;

/// A value of fixed width is one signed number for each so many bytes.
const WORD_BYTES: usize = size_of::<i64>();

pub fn put_number(out: &mut Vec<u8>, mut number: u128) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

pub fn take_number(bytes: &mut &[u8]) -> Option<u128> {
    let mut number = 0;
    for shift in (0..u128::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        number |= u128::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

pub fn take_bytes<'a>(bytes: &mut &'a [u8], length: u128) -> Option<&'a [u8]> {
    bytes.split_off(..usize::try_from(length).ok()?)
}

/// Small if `number` is near zero.
fn fold(number: i64) -> u128 {
    ((number << 1) ^ (number >> 63)).cast_unsigned().into()
}

fn unfold(number: u128) -> i64 {
    (number as u64 >> 1).cast_signed() ^ -(number as i64 & 1)
}

fn fixed_width(data_type: &DataType) -> Option<usize> {
    if let DataType::FixedSizeBinary(width) = data_type { Some(*width as usize) } else { data_type.primitive_width() }
}

/// Writes rows of some updates.
pub struct Writer<'a> {
    updates: &'a Updates,
    after: Time,
    columns: Vec<(Option<NullBuffer>, Values)>,
}

enum Values {
    Bits(BooleanBuffer),
    Fixed(usize, Buffer),
    Bytes(OffsetBuffer<i32>, Buffer),
}

impl<'a> Writer<'a> {
    /// All `updates` are later than `after`. `None` for a type that no arrangement stores.
    pub fn new(updates: &'a Updates, after: Time) -> Option<Self> {
        let column = |column: &ArrayRef| {
            let values = match column.data_type() {
                DataType::Boolean => Values::Bits(column.as_boolean().values().clone()),
                DataType::Utf8 | DataType::Binary => {
                    let binary = column.as_binary_opt::<i32>().cloned();
                    let (offsets, bytes, _) = binary.unwrap_or_else(|| column.as_string().clone().into()).into_parts();
                    Values::Bytes(offsets, bytes)
                }
                other => {
                    let (width, data) = (fixed_width(other)?, column.to_data());
                    Values::Fixed(width, data.buffers()[0].slice(data.offset() * width))
                }
            };
            Some((column.nulls().cloned(), values))
        };
        Some(Self { updates, after, columns: updates.columns.iter().map(column).collect::<Option<_>>()? })
    }

    /// With the columns at these positions.
    pub fn put(&self, out: &mut Vec<u8>, row: usize, columns: &[usize]) {
        put_number(out, (self.updates.times.get(row).0 - self.after.0).into());
        put_number(out, fold(self.updates.diffs[row]));
        for (nulls, values) in columns.iter().map(|column| &self.columns[*column]) {
            match values {
                _ if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) => out.push(0),
                Values::Bits(bits) => out.push(1 + u8::from(bits.value(row))),
                Values::Fixed(width, bytes) => {
                    for word in bytes[row * width..][..*width].chunks(WORD_BYTES) {
                        let number = match *word {
                            [a, b] => i16::from_le_bytes([a, b]).into(),
                            [a, b, c, d] => i32::from_le_bytes([a, b, c, d]).into(),
                            _ => i64::from_le_bytes(word.try_into().expect("stored types have no other widths")),
                        };
                        put_number(out, 1 + fold(number));
                    }
                }
                Values::Bytes(offsets, bytes) => {
                    let value = &bytes[offsets[row] as usize..offsets[row + 1] as usize];
                    put_number(out, 1 + value.len() as u128);
                    out.extend_from_slice(value);
                }
            }
        }
    }
}

/// A column that is being read.
enum Builder {
    Bits(BooleanBufferBuilder),
    Fixed(usize, MutableBuffer),
    Bytes(Vec<i32>, Vec<u8>),
}

impl Builder {
    fn new(data_type: &DataType) -> Option<Self> {
        Some(match data_type {
            DataType::Boolean => Self::Bits(BooleanBufferBuilder::new(0)),
            DataType::Utf8 | DataType::Binary => Self::Bytes(vec![0], Vec::new()),
            other => Self::Fixed(fixed_width(other)?, MutableBuffer::new(0)),
        })
    }

    /// Takes a value off `bytes`, and says whether it is not NULL.
    fn take(&mut self, bytes: &mut &[u8]) -> Option<bool> {
        let first = take_number(bytes)?;
        match self {
            Self::Bits(bits) => bits.append(first == 2),
            Self::Fixed(width, values) if first == 0 => values.extend_zeros(*width),
            Self::Fixed(width, values) => {
                for word in 0..width.div_ceil(WORD_BYTES) {
                    let number = if word == 0 { first } else { take_number(bytes)? }.checked_sub(1)?;
                    values.extend_from_slice(&unfold(number).to_le_bytes()[..WORD_BYTES.min(*width)]);
                }
            }
            Self::Bytes(offsets, values) => {
                values.extend_from_slice(take_bytes(bytes, first.saturating_sub(1))?);
                offsets.push(values.len().try_into().ok()?);
            }
        }
        Some(first != 0)
    }

    fn into_buffers(self) -> Vec<Buffer> {
        match self {
            Self::Bits(mut bits) => vec![bits.finish().into_inner()],
            Self::Fixed(_, values) => vec![values.into()],
            Self::Bytes(offsets, values) => vec![Buffer::from_vec(offsets), Buffer::from_vec(values)],
        }
    }
}

/// The updates in `bytes`, whose span begins `after` a time. `None` unless they are rows of these `types`.
pub fn read(mut bytes: &[u8], types: &[DataType], after: Time) -> Option<Updates> {
    let column = |data_type| Some((NullBufferBuilder::new(0), Builder::new(data_type)?));
    let mut columns = types.iter().map(column).collect::<Option<Vec<_>>>()?;
    let (mut times, mut diffs) = (Vec::new(), Vec::new());
    while !bytes.is_empty() {
        times.push(after.0.checked_add(take_number(&mut bytes)?.try_into().ok()?)?);
        diffs.push(unfold(take_number(&mut bytes)?));
        for (nulls, values) in &mut columns {
            nulls.append(values.take(&mut bytes)?);
        }
    }
    let array = |((mut nulls, values), data_type): ((NullBufferBuilder, Builder), &DataType)| {
        let data = ArrayData::builder(data_type.clone()).len(diffs.len()).nulls(nulls.finish());
        data.buffers(values.into_buffers()).build().ok().map(make_array)
    };
    let columns = columns.into_iter().zip(types).map(array).collect::<Option<_>>()?;
    Some(match times[..] {
        [first, ref rest @ ..] if rest.iter().all(|time| *time == first) => Updates::new(columns, Time(first), diffs),
        _ => Updates::new(columns, times, diffs),
    })
}

/// Those of `updates` in `(after, through]`. Some owners read further than others, and a subscriber may be ahead of its feed.
pub fn within(updates: &Updates, after: Time, through: Time) -> trace::Result<Updates> {
    let through = if host::is_planted(Bug::EarlyRows) { Time::MAX } else { through };
    let are_within = (0..updates.len()).map(|row| updates.times.get(row)).map(|time| after < time && time <= through);
    if are_within.clone().all(|is| is) {
        Ok(updates.clone())
    } else {
        updates.filter(&Vec::from_iter(are_within).into())
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{BinaryArray, BooleanArray, StringArray};
    use arrow::datatypes::{IntervalUnit, TimeUnit};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const ROWS: usize = 200;

    /// Of every type that is stored, with NULLs, extreme values and an offset.
    fn updates(random: &mut StdRng) -> Updates {
        use DataType::*;
        let fixed = [Int16, Int32, Int64, UInt64, Float32, Float64, Date32, Decimal128(38, 2), Decimal256(76, 3)];
        let times = [Timestamp(TimeUnit::Microsecond, Some("UTC".into())), Time64(TimeUnit::Microsecond)];
        let fixed = fixed.into_iter().chain(times).chain([Interval(IntervalUnit::MonthDayNano), FixedSizeBinary(16)]);
        let mut columns = Vec::from_iter(fixed.map(|data_type| {
            assert!(trace::Column::supports(&data_type));
            let byte = |_| [0, 0, 0xff, 0xff, 0x80, 0x7f, random.random()][random.random_range(0..7)];
            let bytes = MutableBuffer::from_iter((0..ROWS * fixed_width(&data_type).unwrap()).map(byte));
            let nulls = NullBuffer::from_iter((0..ROWS).map(|_| random.random_bool(0.8)));
            let data = ArrayData::builder(data_type).len(ROWS).nulls(Some(nulls)).add_buffer(bytes.into());
            make_array(data.align_buffers(true).build().unwrap())
        }));
        let texts = Vec::from_iter((0..ROWS).map(|row| (row % 5 > 0).then(|| "é".repeat(row % 7 * 20))));
        columns.push(std::sync::Arc::new(StringArray::from(texts.clone())));
        columns.push(std::sync::Arc::new(BinaryArray::from(StringArray::from(texts))));
        columns.push(std::sync::Arc::new(BooleanArray::from_iter(
            (0..ROWS).map(|row| (row % 3 > 0).then_some(row % 4 == 1)),
        )));
        let diffs = Vec::from_iter((0..ROWS).map(|row| [1, -1, i64::MAX, i64::MIN, 300][row % 5]));
        Updates::new(columns, Vec::from_iter((0..ROWS as u64).map(|row| 1001 + row % 3 * 500)), diffs)
            .slice(3, ROWS - 3)
    }

    fn written(updates: &Updates) -> (Vec<u8>, Vec<DataType>) {
        let (writer, mut bytes) = (Writer::new(updates, Time(1000)).unwrap(), Vec::new());
        (0..updates.len()).for_each(|row| writer.put(&mut bytes, row, &Vec::from_iter(0..updates.columns.len())));
        (bytes, updates.columns.iter().map(|column| column.data_type().clone()).collect())
    }

    #[test]
    fn rows_of_every_stored_type_come_back_bit_for_bit() {
        let updates = updates(&mut StdRng::seed_from_u64(1));
        let (bytes, types) = written(&updates);
        assert_eq!(read(&bytes, &types, Time(1000)).unwrap(), updates);
        let no_columns = Updates { columns: Vec::new(), ..updates };
        assert_eq!(read(&written(&no_columns).0, &[], Time(1000)).unwrap(), no_columns);
    }

    #[test]
    fn damaged_rows_are_refused_or_valid() {
        let mut random = StdRng::seed_from_u64(2);
        let (bytes, types) = written(&updates(&mut random).slice(0, 4));
        for _ in 0..5000 {
            let mut bytes = bytes[..random.random_range(1..=bytes.len())].to_vec();
            let position = random.random_range(0..bytes.len());
            bytes[position] = random.random();
            let columns = read(&bytes, &types, Time(1000)).into_iter().flat_map(|updates| updates.columns);
            columns.for_each(|column| column.to_data().validate_full().unwrap());
        }
    }
}
