//! Sizes as people write and read them.

use std::fmt;
use std::str::FromStr;

/// A number of bytes, written like `2GiB`, `512MB` or `1.5G`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size {
    pub bytes: u64,
}

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let invalid = || format!("\"{text}\" is not a size; write one like 512MiB or 2GiB");
        let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
        let unit_bytes: u64 = match unit.to_ascii_lowercase().as_str() {
            "" | "b" => 1,
            "k" | "kib" => 1 << 10,
            "m" | "mib" => 1 << 20,
            "g" | "gib" => 1 << 30,
            "t" | "tib" => 1 << 40,
            "kb" => 1_000,
            "mb" => 1_000_000,
            "gb" => 1_000_000_000,
            "tb" => 1_000_000_000_000,
            _ => return Err(invalid()),
        };
        let number: f64 = number.trim().parse().map_err(|_| invalid())?;
        if number <= 0.0 {
            return Err(invalid());
        }
        Ok(Self { bytes: (number * unit_bytes as f64) as u64 })
    }
}

impl fmt::Display for Size {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let units = [("TiB", 40), ("GiB", 30), ("MiB", 20), ("KiB", 10)];
        match units.into_iter().find(|(_, shift)| self.bytes >> shift > 0) {
            Some((unit, shift)) => formatter.pad(&format!("{:.1} {unit}", self.bytes as f64 / (1u64 << shift) as f64)),
            None => formatter.pad(&format!("{} B", self.bytes)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn binary_and_decimal_units_are_told_apart() {
        let bytes = |text: &str| text.parse::<Size>().map(|size| size.bytes);
        assert_eq!(bytes("2GiB"), Ok(2_147_483_648));
        assert_eq!(bytes("1.5 mb"), Ok(1_500_000));
        assert_eq!(bytes("4096"), Ok(4096));
        for bad in ["", "GiB", "-1M", "2 parcels", "0"] {
            assert!(bytes(bad).is_err(), "{bad}");
        }
    }
}
