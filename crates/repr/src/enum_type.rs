//! Enums. A value is held as its label, so a new label changes no stored value, wherever it goes in the order.

use std::collections::HashMap;
use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EnumType {
    /// As SQL writes it.
    pub name: String,
    /// In their order. None has a NUL.
    pub labels: Vec<String>,
}

const NAME_KEY: &str = "enum_name";
const LABELS_KEY: &str = "enum_labels";

impl EnumType {
    pub fn position(&self, label: &str) -> Option<usize> {
        self.labels.iter().position(|own| own == label)
    }

    /// What a field says of it. Each label follows its length and a colon.
    pub fn metadata(&self) -> [(String, String); 2] {
        let labels = self.labels.iter().map(|label| format!("{}:{label}", label.len())).collect();
        [(NAME_KEY.to_owned(), self.name.clone()), (LABELS_KEY.to_owned(), labels)]
    }

    /// The size of the labels in a field's metadata.
    pub fn bytes_in(metadata: &HashMap<String, String>) -> usize {
        metadata.get(LABELS_KEY).map_or(0, String::len)
    }

    pub fn of_metadata(metadata: &HashMap<String, String>) -> Option<Self> {
        let mut rest = metadata.get(LABELS_KEY)?.as_str();
        let mut labels = Vec::new();
        while let Some((length, after)) = rest.split_once(':') {
            let label;
            (label, rest) = after.split_at_checked(length.parse().ok()?)?;
            labels.push(label.to_owned());
        }
        Some(Self { name: metadata.get(NAME_KEY)?.clone(), labels })
    }
}

/// Without its labels. Arrangements are named by what this writes, and most stay as they are when a label is added.
impl fmt::Debug for EnumType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)
    }
}
