//! The table of functions and operators. To add one, add its entry and its body to a file in `functions/`.
//!
//! An entry says all that the binder, the planner and `docs/functions.md` need. Its results never change
//! once it is released. Other results take another entry, which is [`Builtin::since`] a new version.

mod array;
mod call;
mod choice;
mod for_tools;
#[cfg(test)]
mod frozen;
mod hstore;
mod internal;
mod json;
mod json_change;
mod json_containment;
mod network;
mod number;
mod number_template;
mod parts;
#[cfg(debug_assertions)]
mod rehearsal;
mod series;
mod text;
mod time;

use std::borrow::Cow;
use std::collections::HashMap;
use std::fmt;
use std::sync::LazyLock;

use arrow::array::ArrayRef;
pub use call::{Arguments, Invocation, Row};
pub use internal::Internal;
use repr::{SqlType, Version};

use crate::Result;
use crate::bind::Binder;
use crate::kernel::array::Item;
use crate::scalar::Scalar;

/// Each section of the documents, and its functions. Of those with one name, the first that fits a call is taken.
const SECTIONS: [(&str, &[Builtin]); 11] = [
    ("Choice", choice::FUNCTIONS),
    ("Numbers", number::FUNCTIONS),
    ("Patterns", text::PATTERNS),
    ("Text", text::FUNCTIONS),
    ("Bytes", text::BYTES),
    ("Time", time::FUNCTIONS),
    ("Reading JSON", json::FUNCTIONS),
    ("Making and changing JSON", json_change::FUNCTIONS),
    ("Arrays", array::FUNCTIONS),
    ("Series", series::FUNCTIONS),
    ("Network addresses", network::FUNCTIONS),
];

/// Those that a statement may call.
fn callable() -> impl Iterator<Item = &'static Builtin> {
    let documented = SECTIONS.iter().flat_map(|(_, functions)| *functions);
    let all = documented.chain(for_tools::FUNCTIONS);
    #[cfg(debug_assertions)]
    let all = rehearsal::FUNCTIONS.iter().chain(all);
    all
}

#[derive(Clone, Copy)]
pub struct Builtin {
    /// Or the symbol of an operator.
    pub name: &'static str,
    pub takes: &'static [Type],
    /// So many of the last parameters may be left out.
    pub optional: usize,
    /// Whether the last parameter takes any number of arguments.
    pub is_variadic: bool,
    pub gives: Type,
    /// For a function that returns rows, the names of their columns. All but the last are texts.
    pub columns: &'static [&'static str],
    pub nulls: Nulls,
    pub can_fail: bool,
    /// Whether its results depend on which labels an enum has, or on their order.
    reads_labels: bool,
    /// The cluster's version from which it is bound. It is part of the name of every arrangement that calls its kernel.
    pub since: Version,
    body: Body,
    #[cfg_attr(not(test), expect(dead_code, reason = "a test writes the documents"))]
    meaning: &'static str,
}

/// The type of a parameter or a result. A body is given, and gives, all but the first as text.
#[derive(Clone, Copy, PartialEq)]
pub enum Type {
    Is(&'static SqlType),
    ArrayOf(&'static SqlType),
    /// The one type that all of a call's items and arrays have in common.
    Item,
    Array,
    /// Any array, with its instants in the session's time zone.
    ShownArray,
    /// A value of any type, or a whole row, as JSON.
    AsJson,
    /// A value of any type.
    Any,
}

const BOOLEAN: Type = Type::Is(&SqlType::Boolean);
const INTEGER: Type = Type::Is(&SqlType::Int32);
const BIGINT: Type = Type::Is(&SqlType::Int64);
const FLOAT: Type = Type::Is(&SqlType::Float64);
const NUMERIC: Type = Type::Is(&SqlType::Numeric);
const TEXT: Type = Type::Is(&SqlType::Text);
const JSON: Type = Type::Is(&SqlType::Json);
const JSONB: Type = Type::Is(&SqlType::Jsonb);
const TEXTS: Type = Type::ArrayOf(&SqlType::Text);

#[derive(Clone, Copy, PartialEq)]
pub enum Nulls {
    /// It gives NULL just where an argument is NULL.
    Strict,
    /// There too, and maybe elsewhere.
    StrictAndMore,
    /// Its body is given NULLs.
    Lenient,
}

/// It gives `None` for arguments that it leaves to a later entry of the same name.
pub type Binding = fn(&mut Binder, &str, &[Scalar]) -> Result<Option<Scalar>>;

/// The first four are called for each row.
#[derive(Clone, Copy)]
enum Body {
    Text(for<'a> fn(Row<'a>) -> Result<Option<Cow<'a, str>>>),
    Test(fn(Row) -> Result<Option<bool>>),
    Number(fn(Row) -> Result<Option<i64>>),
    /// The values of one column of the rows that it returns.
    Rows(for<'a> fn(Row<'a>) -> Result<Vec<Item<'a>>>),
    Columns(fn(&Arguments) -> Result<ArrayRef>),
    /// It builds the call from other operations, which then say what it does with NULL and name its arrangements.
    Bound(Binding),
    /// DataFusion's function of that name, or our kernel for floats. It is tried after all others of its name.
    Library,
}

const fn function(name: &'static str, takes: &'static [Type], gives: Type, body: Body) -> Builtin {
    Builtin {
        name,
        takes,
        optional: 0,
        is_variadic: false,
        gives,
        columns: &[],
        nulls: Nulls::StrictAndMore,
        can_fail: true,
        reads_labels: false,
        since: Version::FIRST,
        body,
        meaning: "",
    }
}

impl Builtin {
    const fn means(self, meaning: &'static str) -> Self {
        Self { meaning, ..self }
    }

    /// Put it before the entry that it replaces, which stays for as long as an earlier version does.
    #[cfg_attr(not(debug_assertions), expect(dead_code))]
    const fn since(self, since: Version) -> Self {
        Self { since, ..self }
    }

    const fn optional(self, optional: usize) -> Self {
        Self { optional, ..self }
    }

    const fn variadic(self) -> Self {
        Self { is_variadic: true, ..self }
    }

    const fn columns(self, columns: &'static [&'static str]) -> Self {
        Self { columns, ..self }
    }

    const fn strict(self) -> Self {
        Self { nulls: Nulls::Strict, ..self }
    }

    const fn lenient(self) -> Self {
        Self { nulls: Nulls::Lenient, ..self }
    }

    const fn reads_labels(self) -> Self {
        Self { reads_labels: true, ..self }
    }

    const fn infallible(self) -> Self {
        Self { can_fail: false, ..self }
    }

    /// The functions that a statement may call by this name.
    pub fn named(name: &str) -> &'static [&'static Self] {
        static BY_NAME: LazyLock<HashMap<&str, Vec<&Builtin>>> = LazyLock::new(|| {
            let mut by_name = HashMap::<_, Vec<_>>::new();
            for function in callable() {
                by_name.entry(function.name).or_default().push(function);
            }
            by_name
        });
        BY_NAME.get(name).map_or(&[], Vec::as_slice)
    }

    pub fn binding(&self) -> Option<Binding> {
        if let Body::Bound(bind) = self.body { Some(bind) } else { None }
    }

    pub fn is_from_library(&self) -> bool {
        matches!(self.body, Body::Library)
    }

    pub fn has_kernel(&self) -> bool {
        self.binding().is_none() && !self.is_from_library()
    }

    pub fn returns_rows(&self) -> bool {
        matches!(self.body, Body::Rows(_))
    }

    pub fn takes_so_many(&self, arguments: usize) -> bool {
        arguments + self.optional >= self.takes.len() && (self.is_variadic || arguments <= self.takes.len())
    }

    pub fn parameter(&self, index: usize) -> Type {
        self.takes[index.min(self.takes.len() - 1)]
    }

    pub fn is_operator(&self) -> bool {
        !self.name.starts_with(char::is_alphabetic)
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Is(data_type) => f.write_str(&data_type.to_string().to_lowercase()),
            Self::ArrayOf(item) => write!(f, "{}[]", Self::Is(item)),
            Self::Item => f.write_str("item"),
            Self::Array | Self::ShownArray => f.write_str("array"),
            Self::AsJson | Self::Any => f.write_str("any"),
        }
    }
}

/// Its name and its parameters, which tell it from every other.
impl fmt::Display for Builtin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let (true, [left, right]) = (self.is_operator(), self.takes) {
            return write!(f, "{left} {} {right}", self.name);
        }
        write!(f, "{}(", self.name)?;
        for (index, parameter) in self.takes.iter().enumerate() {
            let is_optional = index + self.optional >= self.takes.len();
            let (open, close) = if is_optional { ("[", "]") } else { ("", "") };
            write!(f, "{open}{}{parameter}{close}", if index > 0 { ", " } else { "" })?;
        }
        f.write_str(if self.is_variadic { ", ...)" } else { ")" })
    }
}

#[cfg(test)]
mod tests {
    use std::fmt::Write;

    use super::*;

    #[test]
    fn the_documents_list_every_function_as_in_these_samples() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/functions.md");
        let written = std::fs::read_to_string(path).unwrap();
        let mut page = written.split("\n## ").next().unwrap().to_owned();
        for (title, functions) in SECTIONS {
            write!(page, "\n## {title}\n\n| Call | Result | Meaning |\n| --- | --- | --- |\n").unwrap();
            for function in functions {
                assert!(function.meaning.ends_with('.'), "{function} says what it means");
                let call = function.to_string().replace('|', "\\|");
                let rows = if function.returns_rows() { "rows of " } else { "" };
                let keys = "text, ".repeat(function.columns.len().saturating_sub(1));
                writeln!(page, "| `{call}` | {rows}`{keys}{}` | {} |", function.gives, function.meaning).unwrap();
            }
        }
        if std::env::var_os("DELTRIE_RENEW_SAMPLES").is_some() {
            return std::fs::write(path, page).unwrap();
        }
        assert!(written == page, "docs/functions.md is out of date: run this test with DELTRIE_RENEW_SAMPLES=1");
    }
}
