//! The types that statements name, among them those that users have created.

use super::Binder;
use crate::statement::{parse_type, span_of};
use crate::types::Declared;
use crate::{Error, Object, Result, WrittenName, ast};

impl<'a> Binder<'a> {
    /// The type of a cast, which could not enforce a domain's constraints.
    pub(super) fn declared(&mut self, spelled: &ast::DataType) -> Result<Declared> {
        if let Some(own) = self.type_of_catalog(spelled) {
            return Ok(Declared::Exactly(own));
        }
        match self.declared_for_column(spelled)? {
            (_, Some(domain)) if has_constraints(domain) => {
                Err(Error::unsupported(format!("a cast to the domain {spelled}")))
            }
            (declared, _) => Ok(declared),
        }
    }

    /// Also gives the domain that it is, if it is one.
    pub fn declared_for_column(&mut self, spelled: &ast::DataType) -> Result<(Declared, Option<&'a Object>)> {
        let mut domain = None;
        let declared = Declared::among(spelled, self.edition, &mut |name| {
            let Some(object) = self.user_type(&WrittenName::of(name)?, span_of(name)) else { return Ok(None) };
            let Some(own) = object.domain() else { return Ok(object.as_enum().map(Declared::Exactly)) };
            domain = Some(&**object);
            self.in_domain(object, |binder| binder.declared(&parse_type(&own.base)?)).map(Some)
        })?;
        match (spelled, domain) {
            (ast::DataType::Array(_), Some(domain)) if has_constraints(domain) => {
                Err(Error::unsupported("an array of a domain that has constraints"))
            }
            (ast::DataType::Array(_), _) => Ok((declared, None)),
            _ => Ok((declared, domain)),
        }
    }
}

fn has_constraints(object: &Object) -> bool {
    object.domain().is_some_and(|domain| domain.not_null || !domain.checks.is_empty())
}
