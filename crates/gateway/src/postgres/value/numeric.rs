//! NUMERIC's binary format, to and from its text. The format is digits in base 10,000, aligned on the point.

use std::fmt::Write;

use bytes::{BufMut, BytesMut};
use sql::{Error, Result, SqlState};

use crate::postgres::wire::Fields;

const NEGATIVE: i16 = 0x4000;

/// `text` is digits, perhaps with a minus and a point.
pub fn encode(text: &str, output: &mut BytesMut) {
    let unsigned = text.trim_start_matches('-');
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let value = |digits: &[u8]| digits.iter().fold(0, |value, digit| value * 10 + i16::from(digit - b'0'));
    let mut groups: Vec<i16> = whole.as_bytes().rchunks(4).rev().map(value).collect();
    let whole_groups = groups.len() as i16;
    groups.extend(fraction.as_bytes().chunks(4).map(|digits| value(digits) * 10i16.pow(4 - digits.len() as u32)));
    let end = groups.iter().rposition(|&group| group != 0).map_or(0, |last| last + 1);
    let start = groups[..end].iter().take_while(|&&group| group == 0).count();

    output.put_i16((end - start) as i16);
    output.put_i16(if end == 0 { 0 } else { whole_groups - 1 - start as i16 });
    output.put_i16(if text.starts_with('-') { NEGATIVE } else { 0 });
    output.put_i16(fraction.len() as i16);
    groups[start..end].iter().for_each(|&group| output.put_i16(group));
}

/// The most that [`decode`] makes of `bytes`, by their weight and their scale.
pub fn text_bytes(bytes: &[u8]) -> usize {
    let word =
        |at: usize| bytes.get(2 * at..2 * at + 2).map_or(0, |word| i16::from_be_bytes([word[0], word[1]]).max(0));
    4 * (word(1) as usize + 1) + word(3) as usize + "-.".len()
}

pub fn decode(mut fields: Fields) -> Result<String> {
    let (count, weight, sign, scale) = (fields.i16()?, i32::from(fields.i16()?), fields.i16()?, fields.i16()?);
    let groups = (0..count).map(|_| fields.i16()).collect::<Result<Vec<_>>>()?;
    let plausible =
        (0..=1000).contains(&scale) && weight < 250 && groups.iter().all(|group| (0..10_000).contains(group));
    if !plausible || sign & !NEGATIVE != 0 {
        return Err(Error::new(SqlState::NUMERIC_OUT_OF_RANGE, "a NUMERIC is not a finite number of a usable size"));
    }
    let group = |power: i32| usize::try_from(weight - power).ok().and_then(|index| groups.get(index)).unwrap_or(&0);
    let mut text = format!("{}{}", if sign == NEGATIVE { "-" } else { "" }, group(weight.max(0)));
    for power in (0..weight).rev() {
        write!(text, "{:04}", group(power)).ok();
    }
    if scale > 0 {
        let fraction: String = (1..=i32::from(scale + 3) / 4).map(|power| format!("{:04}", group(-power))).collect();
        write!(text, ".{}", &fraction[..scale as usize]).ok();
    }
    Ok(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_have_the_bytes_that_postgres_gives_them() {
        let cases: [(&str, &[i16]); 4] = [
            ("0.00", &[0, 0, 0, 2]),
            ("-12345.678", &[3, 1, NEGATIVE, 3, 1, 2345, 6780]),
            ("100000000", &[1, 2, 0, 0, 1]),
            ("0.000012", &[1, -2, 0, 6, 1200]),
        ];
        for (text, words) in cases {
            let mut bytes = BytesMut::new();
            encode(text, &mut bytes);
            assert_eq!(bytes, words.iter().flat_map(|word| word.to_be_bytes()).collect::<Vec<_>>(), "{text}");
            assert_eq!(decode(Fields(bytes.freeze())).unwrap(), text);
        }
    }
}
