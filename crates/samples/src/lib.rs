//! Keeps a sample of every message in a file, so that no encoding changes unseen.
//!
//! A message's samples are made from its type, and between them have every variant of every enum in it. Each is kept as
//! its fields' names and values, and as its bytes. So a field that is added, removed, moved or retyped shows in the file.

mod maker;

use std::fmt::Write;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

use maker::Maker;

/// Each attempt takes the next variant of each enum that it meets. This is far more than nested enums need.
const ATTEMPTS: usize = 1000;
const MAX_SHOWN_LINES: usize = 5;

/// The text of one file of samples.
#[derive(Default)]
pub struct Samples(String);

impl Samples {
    /// Adds samples of `T` in the encoding of messages and records.
    pub fn of<T: Serialize + DeserializeOwned>(mut self, name: &str) -> Self {
        let mut maker = Maker::default();
        for attempt in 0..ATTEMPTS {
            let variants_before = maker.variants_made();
            let (value, fields) = maker.make::<T>().unwrap_or_else(|error| panic!("{name} has no sample: {error}"));
            if attempt == 0 || maker.variants_made() > variants_before {
                let bytes = postcard::to_stdvec(&value).expect("a message can be encoded");
                self = self.bytes(&format!("{name}:{fields}"), &bytes);
            }
        }
        self
    }

    pub fn bytes(mut self, description: &str, bytes: &[u8]) -> Self {
        let hex = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
        writeln!(self.0, "{description}\n  {hex}").expect("a string takes any text");
        self
    }

    pub fn lines(mut self, lines: impl IntoIterator<Item = String>) -> Self {
        self.0.extend(lines.into_iter().map(|line| line + "\n"));
        self
    }

    /// Panics unless `samples/NAME.txt` in the crate under test has just these samples.
    pub fn assert_unchanged(self, name: &str) {
        let path = Path::new("samples").join(name).with_extension("txt");
        if std::env::var_os("DELTRIE_RENEW_SAMPLES").is_some() {
            std::fs::create_dir_all("samples").expect("the crate's folder can be written");
            std::fs::write(&path, &self.0).expect("the crate's folder can be written");
        }
        let kept = std::fs::read_to_string(&path).unwrap_or_default();
        let new = Vec::from_iter(self.0.lines().filter(|line| !kept.contains(line)).take(MAX_SHOWN_LINES));
        assert!(
            kept == self.0,
            "this differs from {}:\n{}\nIf that is meant, see \"Changing a message, a plan or a function\" in \
             CONTRIBUTING.md, and run this again with DELTRIE_RENEW_SAMPLES=1",
            path.display(),
            new.join("\n")
        );
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[test]
    fn every_nested_variant_has_a_sample_with_its_fields_and_bytes() {
        #[derive(Serialize, Deserialize)]
        enum Inner {
            Left,
            Right(Option<u8>),
        }
        #[derive(Serialize, Deserialize)]
        enum Outer {
            Empty,
            Full { count: u32, items: Vec<Inner> },
        }
        let expected = [
            "outer: Empty",
            "  00",
            "outer: Full count= 1 items= Left",
            "  01010100",
            "outer: Full count= 1 items= Right 2",
            "  010101010102",
        ];
        assert_eq!(Vec::from_iter(Samples::default().of::<Outer>("outer").0.lines()), expected);
    }
}
