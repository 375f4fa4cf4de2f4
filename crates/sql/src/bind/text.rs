//! The functions of text that are built from other operations.

use repr::SqlType;

use super::Binder;
use super::function::borrowed;
use crate::Result;
use crate::functions::Internal;
use crate::kernel::{Arithmetic, Fill, Kernel, Limit};
use crate::scalar::{Scalar, build};

impl Binder<'_> {
    pub(crate) fn text_function(&mut self, name: &str, args: &[Scalar]) -> Result<Option<Scalar>> {
        let result = match (name, args) {
            ("format", [template, values @ ..]) => self.format(template, values),
            ("substr" | "substring", [text, start, length @ ..]) if length.len() < 2 => {
                let start = self.implicit(start.clone(), &SqlType::Int64)?;
                let end = match length.first() {
                    Some(length) => self.arithmetic(start.clone(), Arithmetic::Add, length.clone())?,
                    None => build::literal(i64::MAX),
                };
                let args =
                    vec![start, self.implicit(end, &SqlType::Int64)?, self.implicit(text.clone(), &SqlType::Text)?];
                Ok(build::kernel(Kernel::Substring, args, SqlType::Text))
            }
            ("split_part", [text, delimiter, field]) => {
                let args = vec![
                    self.implicit(delimiter.clone(), &SqlType::Text)?,
                    self.implicit(field.clone(), &SqlType::Int64)?,
                    self.implicit(text.clone(), &SqlType::Text)?,
                ];
                Ok(build::kernel(Kernel::SplitPart, args, SqlType::Text))
            }
            ("position", [_, _]) => self.call("strpos", args.to_vec()),
            ("chr", [code]) => {
                let code = self.implicit(code.clone(), &SqlType::Int64)?;
                borrowed(name, vec![build::within(Limit::CharacterCode, code)])
            }
            ("replace", [text, old, new]) => {
                let texts = [old, new, text].map(|arg| self.implicit(arg.clone(), &SqlType::Text));
                Ok(build::kernel(Kernel::Substitute, texts.into_iter().collect::<Result<_>>()?, SqlType::Text))
            }
            ("repeat", [text, count]) => self.fill(Fill::Repeat, text, count, None),
            ("lpad" | "rpad", [text, count, filler @ ..]) if filler.len() < 2 => {
                self.fill(if name == "lpad" { Fill::Before } else { Fill::After }, text, count, filler.first())
            }
            ("concat" | "concat_ws", [_, ..]) => {
                let texts = args.iter().map(|arg| self.as_output(arg));
                borrowed(name, texts.collect::<Result<_>>()?)
            }
            _ => return Ok(None),
        };
        result.map(Some)
    }

    fn fill(&mut self, fill: Fill, text: &Scalar, count: &Scalar, filler: Option<&Scalar>) -> Result<Scalar> {
        let args = vec![
            self.implicit(filler.cloned().unwrap_or_else(|| build::literal(" ")), &SqlType::Text)?,
            self.implicit(count.clone(), &SqlType::Int64)?,
            self.implicit(text.clone(), &SqlType::Text)?,
        ];
        Ok(build::kernel(Kernel::Fill(fill), args, SqlType::Text))
    }

    fn format(&mut self, template: &Scalar, values: &[Scalar]) -> Result<Scalar> {
        if let Some(parts) = template.as_text().and_then(|template| plain_parts(template, values)) {
            return self.call("concat", parts);
        }
        let mut args = vec![self.implicit(template.clone(), &SqlType::Text)?];
        for value in values {
            args.push(self.as_output(value)?);
        }
        Ok(build::internal(Internal::Format, args, SqlType::Text))
    }

    /// A value as a client would see it, which for a boolean or an `INET` is not what a cast gives.
    fn as_output(&mut self, value: &Scalar) -> Result<Scalar> {
        let value = self.decide(value.clone(), &SqlType::Text)?;
        Ok(match value.data_type() {
            SqlType::Inet => build::kernel(Kernel::Cast, vec![value], SqlType::Text),
            SqlType::Boolean => {
                let arms = [(value.clone(), build::literal("t")), (build::not(value), build::literal("f"))];
                build::case(arms, build::null(&SqlType::Text))
            }
            _ => self.convert(value, &SqlType::Text),
        })
    }
}

/// What `format` joins, if the template has nothing but `%s` and `%%`.
fn plain_parts(template: &str, values: &[Scalar]) -> Option<Vec<Scalar>> {
    let (mut parts, mut values) = (Vec::new(), values.iter());
    for (index, stretch) in template.split("%%").enumerate() {
        parts.extend((index > 0).then(|| build::literal("%")));
        for (index, plain) in stretch.split("%s").enumerate() {
            if index > 0 {
                parts.push(values.next()?.clone());
            }
            parts.push(Some(build::literal(plain)).filter(|_| !plain.contains('%'))?);
        }
    }
    Some(parts)
}
