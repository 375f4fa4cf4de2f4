//! `to_char` of a number. A template's field is either written as PostgreSQL writes it in the C locale, or refused.

use std::borrow::Cow;

use arrow::datatypes::{Float32Type, Float64Type};
use repr::{Numeric, Rounding, SqlType};

use super::Row;
use crate::{Error, Result};

const MAX_TEMPLATE_BYTES: usize = 1000;
/// How PostgreSQL's other fields start.
const UNSUPPORTED: [&str; 11] = ["B", "C", "EEEE", "L", "MI", "PL", "PR", "RN", "S", "TH", "V"];

#[derive(Clone, Copy, PartialEq)]
enum Field {
    /// One that is `0` shows a digit even if the number needs none there.
    Digit {
        is_forced: bool,
    },
    Point,
    Comma,
    Literal(char),
}

#[derive(Default)]
struct Template {
    fields: Vec<Field>,
    /// Whether each digit is forced, before the point and after it.
    whole: Vec<bool>,
    fraction: Vec<bool>,
    /// `FM` leaves out blanks, and zeros at the end.
    is_compact: bool,
}

pub(super) fn to_char(row: Row<'_>) -> Result<Option<Cow<'_, str>>> {
    let template = Template::parse(row.text(1))?;
    let places = template.fraction.len();
    let number = match row.data_type(0) {
        SqlType::Float32 => rounded_float(row.primitive::<Float32Type>(0).into(), f32::DIGITS, places)?,
        SqlType::Float64 => rounded_float(row.primitive::<Float64Type>(0), f64::DIGITS, places)?,
        _ => Numeric::stored(row.text(0)).rounded(places as i32, Rounding::Nearest).to_string(),
    };
    Ok(Some(template.write(&number).into()))
}

/// It gets fewer `places` if it would have more than `max_digits`.
fn rounded_float(number: f64, max_digits: u32, places: usize) -> Result<String> {
    if !number.is_finite() {
        return Err(Error::unsupported("to_char() of a NaN or an infinity"));
    }
    let places = places.min((max_digits as usize).saturating_sub(format!("{:.0}", number.abs()).len()));
    Ok(format!("{number:.places$}"))
}

impl Template {
    fn parse(written: &str) -> Result<Self> {
        let refusal = |what: &str| Err(Error::unsupported(format!("{what} in the template of a number")));
        if written.len() > MAX_TEMPLATE_BYTES {
            return refusal(&format!("more than {MAX_TEMPLATE_BYTES} bytes"));
        }
        let mut template = Self::default();
        let mut rest = written.chars();
        let mut has_point = false;
        let mut is_quoted = false;
        loop {
            let text = rest.as_str();
            let is_at = |name: &&str| text.starts_with(name) || text.starts_with(&name.to_lowercase());
            let Some(next) = rest.next() else { break };
            match next {
                '\\' => return refusal("a backslash"),
                '"' => is_quoted = !is_quoted,
                _ if is_quoted => template.fields.push(Field::Literal(next)),
                '0' | '9' => {
                    template.fields.push(Field::Digit { is_forced: next == '0' });
                    if has_point { &mut template.fraction } else { &mut template.whole }.push(next == '0');
                }
                '.' | 'D' | 'd' | ',' | 'G' | 'g' if has_point => return refusal("a separator after the point"),
                '.' | 'D' | 'd' => {
                    template.fields.push(Field::Point);
                    has_point = true;
                }
                ',' | 'G' | 'g' => template.fields.push(Field::Comma),
                _ if is_at(&"FM") => {
                    rest.next();
                    template.is_compact = true;
                }
                _ if let Some(name) = UNSUPPORTED.into_iter().find(is_at) => return refusal(name),
                _ => template.fields.push(Field::Literal(next)),
            }
        }
        if has_point && template.fraction.is_empty() { refusal("a point with no digit after it") } else { Ok(template) }
    }

    /// `number` has at most as many places as the template.
    fn write(&self, number: &str) -> String {
        let blank = (!self.is_compact).then_some(' ');
        let mut sign = if number.starts_with('-') { Some('-') } else { blank };
        let number = number.trim_start_matches('-');
        let (mut whole, mut fraction) = number.split_once('.').unwrap_or((number, ""));
        let overflow = ["#".repeat(self.whole.len()), "#".repeat(fraction.len())];
        let overflows = whole.len() > self.whole.len();
        if overflows {
            [whole, fraction] = overflow.each_ref().map(String::as_str);
        }
        let forced_places = self.fraction.iter().rposition(|&is_forced| is_forced).map_or(0, |last| last + 1);
        let places = match self.is_compact {
            true => fraction.trim_end_matches('0').len().max(forced_places).min(fraction.len()),
            false => fraction.len(),
        };
        let forced_width = self.whole.iter().skip_while(|&&is_forced| !is_forced).count();
        let whole = if whole == "0" && places > 0 { "" } else { whole };
        let zeros = forced_width.saturating_sub(whole.len());
        let mut blanks = self.whole.len() - whole.len() - zeros;
        let mut digits = std::iter::repeat_n('0', zeros).chain(whole.chars()).chain(fraction[..places].chars());

        let mut text = String::new();
        let mut has_digit = false;
        for &field in &self.fields {
            match field {
                Field::Literal(character) => text.push(character),
                Field::Comma => text.extend(if has_digit { Some(',') } else { blank }),
                Field::Digit { .. } if blanks > 0 => {
                    text.extend(blank);
                    blanks -= 1;
                }
                Field::Digit { .. } if let Some(digit) = digits.next() => {
                    text.extend(sign.take().into_iter().chain([digit]));
                    has_digit = true;
                }
                Field::Digit { is_forced: false } if self.is_compact => {}
                Field::Point if overflows || !fraction.is_empty() => text.extend(sign.take().into_iter().chain(['.'])),
                // PostgreSQL's text ends where a float's digits do.
                Field::Digit { .. } | Field::Point => break,
            }
        }
        text
    }
}
