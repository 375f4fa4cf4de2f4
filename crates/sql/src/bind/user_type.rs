//! The types that statements name, among them those that users have created.

use super::Binder;
use crate::statement::{parse_type, span_of};
use crate::types::{Declared, DeclaredParameter};
use crate::{Error, Object, Result, SqlType, WrittenName, ast};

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

    /// A parameter has the type that a cast would give it.
    pub fn declared_parameter(&mut self, spelled: &ast::DataType) -> Result<DeclaredParameter> {
        let declared = self.declared(spelled)?;
        let Some(domain) = self.declared_for_column(spelled)?.1 else {
            // It is stored as a `VARCHAR`, but compared as a `TEXT`.
            let is_name = matches!(declared, Declared::Varchar(_)) && crate::types::short_name(spelled) == "name";
            let data_type = if is_name { SqlType::Text } else { declared.data_type() };
            return Ok(DeclaredParameter { data_type, rounded_to: None });
        };
        let base = &domain.domain().expect("it is a domain").base;
        let own = self.in_domain(domain, |binder| binder.declared_parameter(&parse_type(base)?))?;
        let is_rounded = declared.precision().is_some()
            || matches!(own.data_type.item().unwrap_or(&own.data_type), SqlType::Decimal(..));
        Ok(DeclaredParameter { rounded_to: own.rounded_to.or(is_rounded.then(|| base.clone())), ..own })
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
