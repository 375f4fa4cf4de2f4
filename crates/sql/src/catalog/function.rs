//! Users' functions. Each is kept as a plain view is, and so has its dependencies, versions, owner and place in a dump.
//!
//! Its name there ends with its parameters' types, as `fee(BIGINT, TEXT)` does. So several can share what they are called.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use repr::RelationId;

use super::{Catalog, Definition, Kind, QualifiedName, Relation, SearchPath, WrittenName};
use crate::bind::{Binder, is_built_in, refuse};
use crate::budget::Planning;
use crate::scalar::listed;
use crate::statement::{Command, Function, Signature, parse_type};
use crate::{Alter, Error, Result, Spelling, SqlState, SqlType, ast};

impl QualifiedName {
    /// What the function that has this name is called.
    pub fn without_types(&self) -> Self {
        Self::new(&self.schema, self.name.split_once('(').map_or(&*self.name, |(called, _)| called))
    }
}

impl Relation {
    pub(crate) fn is_function(&self, called: &str) -> bool {
        self.kind == Kind::Function && self.qualified.without_types().name == called
    }
}

impl Catalog {
    /// `statement`, with the names that the catalog has for the functions in it.
    pub(super) fn with_signatures<'s>(&self, statement: &'s Alter) -> Result<Cow<'s, Alter>> {
        if !statement.tag.ends_with(" FUNCTION") {
            return Ok(Cow::Borrowed(statement));
        }
        let (mut command, path) = (Command::clone(&statement.command), &statement.path);
        match &mut command {
            Command::Create { name: Some(name), .. } => {
                refuse(&[(name.name.contains('('), "a parenthesis in a function's name")])?;
                // A later release may have more of its own. Its restores must still bring back what users had.
                if is_built_in(&name.name) && !statement.is_restored {
                    let message = format!("a built-in function is called {}", name.name);
                    return Err(Error::new(SqlState::new(b"42723"), message).with_hint("Choose another name."));
                }
                let function = Function::parse(&statement.text)?;
                if !statement.is_restored {
                    self.check_calls_stay_unique(name, &function, path)?;
                }
                let types = function.parameters.into_iter().map(|it| it.data_type.parsed);
                *name = self.with_types(name, types.collect(), path)?;
            }
            Command::OfFunctions { signatures, then } => {
                let found = signatures.iter().map(|it| self.name_of(it, path)).collect::<Result<Vec<_>>>()?;
                match &mut **then {
                    Command::Drop { names, .. } => *names = found,
                    Command::Alter { name, .. } => name.clone_from(&found[0]),
                    _ => return Err(Error::internal("a statement about functions is of no known kind")),
                }
                command = Command::clone(then);
            }
            _ => {}
        }
        let mut settled = statement.clone();
        settled.command = Arc::new(command);
        Ok(Cow::Owned(settled))
    }

    /// Fails if `new` would take the very arguments that an overload does which is in use. No text could then name that one, so a
    /// dump or a backup could not have its callers.
    fn check_calls_stay_unique(&self, called: &WrittenName, new: &Function, path: &SearchPath) -> Result<()> {
        let required = |function: &Function| function.parameters.iter().filter(|it| it.default.is_none()).count();
        let mut binder = Binder::new(self, None).on_path(path);
        let types = new.parameters.iter().map(|it| binder.function_type(&it.data_type.parsed));
        let types: Vec<_> = Planning::Statement.run(|| types.collect::<Result<_>>())?;
        for overload in self.overloads(called, path).into_iter().filter_map(|it| self.by_id(it.id)) {
            let Some(caller) = self.relations().find(|it| it.depends_on.contains(&overload.id)) else { continue };
            let (old, old_types) = self.function(overload, Spelling::InFull)?;
            let fewest = required(new).max(required(&old));
            if types != old_types && types.get(..fewest).is_some_and(|first| old_types.starts_with(first)) {
                let message = format!("the call of {} in \"{}\" would no longer be unique", overload.name, caller.name);
                return Err(Error::new(SqlState::new(b"42725"), message).with_hint("Choose another name."));
            }
        }
        Ok(())
    }

    fn with_types(&self, name: &WrittenName, types: Vec<ast::DataType>, path: &SearchPath) -> Result<WrittenName> {
        let mut binder = Binder::new(self, None).on_path(path);
        let types: Vec<_> = Planning::Statement.run(|| types.iter().map(|it| binder.function_type(it)).collect())?;
        Ok(WrittenName { name: format!("{}({})", name.name, listed(types, ", ")), ..name.clone() })
    }

    fn name_of(&self, Signature { name, types }: &Signature, path: &SearchPath) -> Result<WrittenName> {
        if let Some(types) = types {
            return self.with_types(name, types.iter().map(|it| parse_type(it)).collect::<Result<_>>()?, path);
        }
        match self.overloads(name, path)[..] {
            [] => self.with_types(name, Vec::new(), path),
            [only] => Ok((&only.name).into()),
            _ => Err(Error::new(SqlState::new(b"42725"), format!("function name \"{name}\" is not unique"))
                .with_hint("Write its parameters' types after it.")),
        }
    }

    /// The functions that are `called` so. One in an earlier schema of the path hides any with the same types.
    /// As in PostgreSQL, temporary ones are not looked at first, as temporary tables are.
    fn overloads(&self, called: &WrittenName, path: &SearchPath) -> Vec<&Arc<Definition>> {
        let (mut found, mut seen) = (Vec::new(), BTreeSet::new());
        for name in path.destinations(called) {
            let start: Arc<str> = format!("{name}(").into();
            let ids = self.ids.range(start.clone()..).take_while(|(other, _)| other.starts_with(&*start));
            let all = ids.map(|(_, id)| &self.definitions[id]);
            let own = all.filter(|it| it.kind == Kind::Function && it.name.schema == name.schema);
            found.extend(own.filter(|it| seen.insert(&it.name.name)));
        }
        found
    }

    /// Whether `id` is a function, and another in its schema is called the same.
    pub fn is_overloaded(&self, id: RelationId) -> bool {
        let function = self.definitions.get(&id).filter(|it| it.kind == Kind::Function);
        function.is_some_and(|it| self.overloads(&(&it.name.without_types()).into(), &SearchPath::DEFAULT).len() > 1)
    }

    pub(crate) fn functions_on(&self, called: &WrittenName, path: &SearchPath) -> Result<Vec<&Arc<Relation>>> {
        self.overloads(called, path).into_iter().map(|it| self.planned(it.id)).collect()
    }

    /// The parts of `function`, with the names that it uses as they are now, and the types of its parameters.
    pub fn function(&self, function: &Relation, spelling: Spelling) -> Result<(Function, Vec<SqlType>)> {
        Planning::Replay.run(|| {
            let (saved, mut binder) =
                (Function::parse(&function.sql)?, Binder::of_definition(self, function, &function.inputs));
            let types = saved.parameters.iter().map(|it| binder.function_type(&it.data_type.parsed));
            let types = types.collect::<Result<_>>()?;
            Ok((Function::parse(&self.view_statement(&self.definitions[&function.id], spelling)?)?, types))
        })
    }
}
