//! Reads the usual parts of an object in a third of `serde_json`'s time: plain keys, plain strings, numbers and words.
//!
//! It accepts only what that library does, with the same outcome. Any other value is left to it, and so is the whole
//! object if a key has an escape or anything is wrong.

use std::borrow::Cow;

use super::{Key, Object, Raw, USUAL_ENTRIES};

/// `None` does not mean that `json` is invalid.
pub(super) fn object(json: &str) -> Option<Object<'_>> {
    let (mut scanner, mut entries) = (Scanner { json, at: 0 }, Vec::with_capacity(USUAL_ENTRIES));
    let mut separator = b'{';
    while scanner.takes(separator) {
        scanner.takes(b'"').then_some(())?;
        let start = scanner.at;
        scanner.end_plain_string()?;
        let key = Key(Cow::Borrowed(json.get(start..scanner.at - 1)?));
        scanner.takes(b':').then_some(())?;
        entries.push((key, scanner.value()?));
        separator = b',';
    }
    (!entries.is_empty() && scanner.takes(b'}') && scanner.next().is_none()).then_some(Object(entries))
}

struct Scanner<'a> {
    json: &'a str,
    at: usize,
}

impl<'a> Scanner<'a> {
    #[inline(always)]
    fn byte(&self) -> Option<u8> {
        self.json.as_bytes().get(self.at).copied()
    }

    /// Skips any white space, and gives the byte after it.
    #[inline(always)]
    fn next(&mut self) -> Option<u8> {
        while matches!(self.byte()?, b' ' | b'\n' | b'\r' | b'\t') {
            self.at += 1;
        }
        self.byte()
    }

    #[inline(always)]
    fn takes(&mut self, byte: u8) -> bool {
        let is_next = self.next() == Some(byte);
        self.at += usize::from(is_next);
        is_next
    }

    #[inline(always)]
    fn value(&mut self) -> Option<Raw<'a>> {
        let first = self.next()?;
        let start = self.at;
        self.at += usize::from(matches!(first, b'"' | b'-'));
        let ended = match first {
            b'"' => self.end_plain_string(),
            b'-' | b'0'..=b'9' => self.end_plain_number(),
            b'n' => self.end_word("null"),
            b't' => self.end_word("true"),
            b'f' => self.end_word("false"),
            _ => None,
        };
        if ended.is_none() {
            self.at = start + unusual_value(self.json.get(start..)?)?.get().len();
        }
        self.json.get(start..self.at).map(Raw)
    }

    /// Goes past the closing quote, unless an escape or a control character comes first.
    #[inline(always)]
    fn end_plain_string(&mut self) -> Option<()> {
        let is = |word: u64, byte: u8| are_below(word ^ each(byte), 1);
        self.skip_until(|word| is(word, b'"') | is(word, b'\\') | are_below(word, b' '));
        (self.byte()? == b'"').then(|| self.at += 1)
    }

    /// Goes past a number that has no exponent.
    #[inline(always)]
    fn end_plain_number(&mut self) -> Option<()> {
        let first = self.byte()?;
        let digits = self.skip_digits()?;
        if self.byte()? == b'.' {
            self.at += 1;
            self.skip_digits()?;
        }
        ((first != b'0' || digits == 1) && !matches!(self.byte()?, b'e' | b'E')).then_some(())
    }

    fn end_word(&mut self, word: &str) -> Option<()> {
        self.json.as_bytes()[self.at..].starts_with(word.as_bytes()).then(|| self.at += word.len())
    }

    /// Gives their number, unless there are none.
    #[inline(always)]
    fn skip_digits(&mut self) -> Option<usize> {
        let start = self.at;
        // A digit is then below ten, and anything else reaches the upper bit with that much added.
        self.skip_until(|word| ((word ^ each(b'0')).wrapping_add(each(0x80 - 10)) | word) & each(0x80));
        (self.at > start).then(|| self.at - start)
    }

    /// Looks at eight bytes at a time. `stops` sets the upper bit of the first at which to stop, and perhaps of later
    /// ones. It must stop at a zero, which is what follows the end.
    #[inline(always)]
    fn skip_until(&mut self, stops: impl Fn(u64) -> u64) {
        loop {
            let rest = &self.json.as_bytes()[self.at..];
            let word = match rest.first_chunk() {
                Some(bytes) => u64::from_le_bytes(*bytes),
                None => rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
            };
            match stops(word) {
                0 => self.at += 8,
                bits => return self.at += bits.trailing_zeros() as usize / 8,
            }
        }
    }
}

#[inline(never)]
fn unusual_value(rest: &str) -> Option<Raw<'_>> {
    serde_json::Deserializer::from_str(rest).into_iter().next()?.ok()
}

const fn each(byte: u8) -> u64 {
    u64::from_le_bytes([byte; 8])
}

/// Sets the upper bit of the first byte that is below `limit`, and perhaps of later ones.
#[inline(always)]
fn are_below(word: u64, limit: u8) -> u64 {
    word.wrapping_sub(each(limit)) & !word & each(0x80)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn whatever_it_reads_the_library_reads_alike() {
        const KEYS: [&str; 6] = ["a", "", "parcel_id", "größe", r"a\nb", "a rather long name, with: {marks}"];
        let values = r#"0 -0 7 -12345678901234567890 0.5 -10.250 1e5 2.5E-3 null true false "" "at_depot_é_17" "a\"b" "\u00e9"
            [1,"]"] {"a":{"b":[]}} 01 -01.5 1. .5 - 1e nul "\x" "1"#;
        let values = Vec::from_iter(values.split_whitespace());
        let marks = Vec::from_iter("{}[],:\"\\ \n\t\u{b}\0\u{1f}\u{7f}-+./09eEné¹\u{ff10}".chars());
        let (mut rng, mut read_count) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..100_000 {
            let space = *["", "", " ", "\r\n\t"].choose(&mut rng).unwrap();
            let entries = Vec::from_iter((0..rng.random_range(0..4)).map(|_| {
                let (key, value) = (KEYS.choose(&mut rng).unwrap(), values.choose(&mut rng).unwrap());
                format!("{space}\"{key}\"{space}:{space}{value}{space}")
            }));
            let mut json = Vec::from_iter(format!("{space}{{{}}}{space}", entries.join(",")).chars());
            let at = rng.random_range(0..json.len());
            match rng.random_range(0..5) {
                0 => json.insert(at, *marks.choose(&mut rng).unwrap()),
                1 => _ = json.remove(at),
                2 => json.truncate(at),
                _ => {}
            }
            let json = String::from_iter(json);
            let Some(ours) = object(&json) else { continue };
            let theirs: Object = serde_json::from_str(&json).unwrap_or_else(|error| panic!("{json:?}: {error}"));
            let texts = |it: &Object| Vec::from_iter(it.0.iter().map(|(key, it)| [&key.0, it.get()].map(String::from)));
            assert_eq!(texts(&ours), texts(&theirs), "{json:?}");
            read_count += 1;
        }
        assert!(read_count > 10_000, "{read_count}");
    }
}
