//! The types that statements name, among them those that users have created.

use super::Binder;
use crate::catalog::{Body, Domain};
use crate::statement::parse_type;
use crate::types::Declared;
use crate::{Error, Result, WrittenName, ast};

impl<'a> Binder<'a> {
    /// The type of a cast, which could not enforce a domain's constraints.
    pub(super) fn declared(&mut self, spelled: &ast::DataType) -> Result<Declared> {
        if let Some(own) = self.type_of_catalog(spelled) {
            return Ok(Declared::Exactly(own));
        }
        match self.declared_for_column(spelled)? {
            (_, Some(domain)) if domain.has_constraints() => {
                Err(Error::unsupported(format!("a cast to the domain {spelled}")))
            }
            (declared, _) => Ok(declared),
        }
    }

    /// Also gives the domain that it is, if it is one.
    pub fn declared_for_column(&mut self, spelled: &ast::DataType) -> Result<(Declared, Option<&'a Domain>)> {
        let mut domain = None;
        let declared = Declared::among(spelled, self.edition, &mut |name| {
            let name = WrittenName::of(name)?;
            let Ok(object) = self.object("type", &name).or_else(|_| self.object("domain", &name)) else {
                return Ok(None);
            };
            let Body::Domain(own) = &object.body else { return Ok(object.as_enum().map(Declared::Exactly)) };
            domain = Some(own);
            // Its base is named as on the default path.
            let path = std::mem::take(&mut self.names.path);
            let base = self.declared(&parse_type(&own.base)?);
            self.names.path = path;
            base.map(Some)
        })?;
        match (spelled, domain) {
            (ast::DataType::Array(_), Some(domain)) if domain.has_constraints() => {
                Err(Error::unsupported("an array of a domain that has constraints"))
            }
            (ast::DataType::Array(_), _) => Ok((declared, None)),
            _ => Ok((declared, domain)),
        }
    }
}
