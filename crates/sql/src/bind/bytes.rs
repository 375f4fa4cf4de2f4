//! The functions that take or give a `BYTEA`.

use repr::SqlType;

use super::Binder;
use super::function::borrowed;
use crate::kernel::{Arithmetic, Encoding, Kernel, OnBytes};
use crate::scalar::{Scalar, build};
use crate::{Error, Result};

impl Binder<'_> {
    /// Binds the call if `name` is such a function, for these arguments.
    pub(crate) fn bytes_function(&mut self, name: &str, args: &[Scalar]) -> Result<Option<Scalar>> {
        let is_of_bytes = args.first().is_some_and(|first| first.data_type() == SqlType::Bytea);
        let on_bytes = |function, value, result| build::kernel(Kernel::OnBytes(function), vec![value], result);
        Ok(Some(match (name, args) {
            ("length" | "octet_length", [bytes]) if is_of_bytes => {
                on_bytes(OnBytes::Length, bytes.clone(), SqlType::Int32)
            }
            ("bit_length", [_]) if is_of_bytes => {
                build::arithmetic(self.call("length", args.to_vec())?, Arithmetic::Multiply, build::literal(8))?
            }
            ("md5", [_]) if is_of_bytes => borrowed(name, args.to_vec())?,
            ("sha224" | "sha256" | "sha384" | "sha512", [bytes]) => {
                borrowed(name, vec![self.implicit(bytes.clone(), &SqlType::Bytea)?])?
            }
            ("encode" | "convert_from", [bytes, encoding]) => {
                let function = OnBytes::Encode(self.encoding(name, encoding)?);
                on_bytes(function, self.implicit(bytes.clone(), &SqlType::Bytea)?, SqlType::Text)
            }
            ("decode" | "convert_to", [text, encoding]) => {
                let function = OnBytes::Decode(self.encoding(name, encoding)?);
                on_bytes(function, self.implicit(text.clone(), &SqlType::Text)?, SqlType::Bytea)
            }
            _ => return Ok(None),
        }))
    }

    fn encoding(&mut self, function: &str, name: &Scalar) -> Result<Encoding> {
        let is_of_characters = function.starts_with("convert");
        let name = self.word(name, if is_of_characters { "utf8" } else { "hex" })?.to_lowercase();
        match (name.as_str(), is_of_characters) {
            ("hex", false) => Ok(Encoding::Hex),
            ("base64", false) => Ok(Encoding::Base64),
            ("escape", false) => Ok(Encoding::Escape),
            ("utf8" | "utf-8", true) => Ok(Encoding::Utf8),
            _ => Err(Error::unsupported(format!("the encoding \"{name:.100}\" in {function}()"))),
        }
    }
}
