//! The statement of a view. Where it would now see other columns of a relation, a subquery gives it those that it had.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use sqlparser::tokenizer::Span;

use super::{Spelling, is_on_default_path};
use crate::bind::{Binder, Mention, Names, RowsCall, Site};
use crate::budget::Planning;
use crate::catalog::{ColumnId, Definition, Input, labels};
use crate::scalar::Column;
use crate::statement::{Calls, parse_view, printable, query_in, span_of, spliced};
use crate::{Catalog, DIFF, EXTENSION_TYPES, Kind, PUBLIC, Relation, Result, WrittenName, quote_literal, spelled};

impl Catalog {
    /// The query of a view, which gives its columns their names.
    pub fn query_of(&self, view: &Relation, spelling: Spelling) -> Option<String> {
        let text = Planning::Replay.run(|| self.view_statement(&self.definitions[&view.id], spelling)).ok()?;
        let mut query = query_in(&text)?;
        if !parse_view(&text).ok()?.columns.is_empty() {
            let names = Vec::from_iter(view.schema.fields().iter().map(|field| spelled(field.name()))).join(", ");
            query = format!("SELECT * FROM ({query}) AS renamed ({names})");
        }
        // The parser's printer lays it out well, but does not always keep its meaning.
        let parse_query = |sql: &str| parse_view(&format!("CREATE VIEW v AS {sql}")).map(|view| view.query);
        let parsed = parse_query(&query).ok()?;
        let laid_out = format!("{:#}", printable(&parsed));
        let query = if parse_query(&laid_out).is_ok_and(|again| again == parsed) { laid_out } else { query };
        Some(if view.emission.is_some() { query + "\nEMIT ON WINDOW CLOSE" } else { query })
    }

    pub(in crate::catalog) fn view_statement(&self, definition: &Definition, spelling: Spelling) -> Result<String> {
        let statement = parse_view(&definition.sql)?;
        let mut edits = Vec::new();
        let name =
            if definition.kind == Kind::Function { definition.name.without_types() } else { definition.name.clone() };
        if !is_on_default_path(&WrittenName::of(&statement.name)?, &name) {
            edits.push((span_of(&statement.name), name.sql()));
        }
        let is_as_written = |input: &Input| match (self.by_id(input.id), self.object(input.id)) {
            (Some(it), _) => spelling.allows(&input.written, &it.qualified) && input.columns == it.columns(),
            (_, object) => object.is_none_or(|it| spelling.allows(&input.written, &it.name)),
        };
        let (calls, lower) = (Calls::of(&definition.sql), definition.sql.to_ascii_lowercase());
        let may_differ = !definition.inputs.iter().all(is_as_written)
            || definition.inputs.iter().any(|input| self.is_overloaded(input.id))
            || self.hidden_types().next().is_some()
            || matches!(spelling, Spelling::InFull) && EXTENSION_TYPES.iter().any(|name| lower.contains(name))
            || calls.has_long_name();
        // One that is set aside may be so because binding it has crashed nodes.
        if let Some(view) = self.by_id(definition.id).filter(|_| may_differ) {
            let (meaning, names) = self.meaning(view, &view.inputs)?;
            let as_it_is = |input: &Input| Input {
                columns: self.by_id(input.id).map(|relation| relation.columns()).unwrap_or_default(),
                ..input.clone()
            };
            let current: Arc<[Input]> = view.inputs.iter().map(as_it_is).collect();
            let sees_the_same = current == view.inputs || self.meaning(view, &current).is_ok_and(|it| it.0 == meaning);
            let aliases = aliases(&names, &definition.sql);
            edits.extend(names.qualifiers.iter().filter_map(|it| Some((it.span, aliases.get(&it.item)?.clone()))));
            edits.extend(self.edits_of_objects(&calls, &names, spelling));
            for Mention { site, input } in &names.mentions {
                let Some(relation) = self.by_id(input.id) else { continue };
                // A function that was created later may fit the arguments better.
                if let Site::Function(name, types) = site
                    && self.is_overloaded(input.id)
                {
                    let types = types.iter().map(|to| to.as_ref().map(|to| self.type_in_full(to)));
                    edits.extend(calls.casts(*name, &Vec::from_iter(types)));
                }
                let is_wrapped = !sees_the_same && input.columns != relation.columns();
                let new_alias = if let Site::From { name, .. } = site { aliases.get(name) } else { None };
                edits.extend(Read { input, relation, is_wrapped, new_alias, spelling }.edits(site, &calls, &names));
            }
        }
        Ok(spliced(&definition.sql, edits))
    }

    /// A text that is the same for two sets of `inputs` only if `view` computes the same from both, and what it names.
    pub(in crate::catalog) fn meaning(&self, view: &Relation, inputs: &Arc<[Input]>) -> Result<(String, Names)> {
        meaning_to(Binder::of_definition(self, view, inputs), view)
    }
}

/// As [`Catalog::meaning`], for any way to bind `view`.
pub(in crate::catalog) fn meaning_to(mut binder: Binder, view: &Relation) -> Result<(String, Names)> {
    let bound = binder.query(&parse_view(&view.sql)?.query)?;
    let used = Vec::from_iter(bound.tree.all_scalars().flat_map(|scalar| scalar.columns()));
    let columns = bound.outputs.iter().map(|(_, column)| column).chain(bound.order.iter().map(|(key, _)| key));
    let types = Vec::from_iter(columns.chain(&used).map(|it: &Column| it.data_type.to_string()));
    let names = Vec::from_iter(bound.outputs.iter().map(|(name, _)| name));
    Ok((format!("{types:?} {names:?} {}", labels::of(&bound)), binder.names))
}

/// A name that `sql` does not use, for each item of `FROM` that only its schema tells from another.
fn aliases(names: &Names, sql: &str) -> BTreeMap<Span, String> {
    let items = BTreeSet::from_iter(names.qualifiers.iter().filter(|it| it.needs_schema).map(|it| it.item));
    let free = (1..).map(|number| format!("outer_{number}")).filter(|name| !sql.to_ascii_lowercase().contains(name));
    items.into_iter().zip(free).collect()
}

/// A relation that a view reads.
struct Read<'a> {
    input: &'a Input,
    relation: &'a Relation,
    /// Whether a subquery must give it the columns that `input` knows.
    is_wrapped: bool,
    new_alias: Option<&'a String>,
    spelling: Spelling,
}

impl Read<'_> {
    fn edits(&self, site: &Site, calls: &Calls, names: &Names) -> Vec<(Span, String)> {
        let Self { input: Input { written, .. }, relation, is_wrapped, new_alias, spelling } = *self;
        if !is_wrapped && new_alias.is_none() && spelling.allows(written, &relation.qualified) {
            return Vec::new();
        }
        if let Site::Function(span, _) = site {
            return vec![(*span, spelling.of(&relation.qualified.without_types()))];
        }
        let own = &relation.qualified.name;
        let spelling = if names.queries.contains(own) { Spelling::InFull } else { spelling };
        let name = spelling.of(&relation.qualified);
        let rows = if is_wrapped { self.as_it_was(&name, None) } else { name };
        let alias = |table: &str| format!(" AS {}", spelled(table));
        let edits = match site {
            Site::From { name, .. } if let Some(new) = new_alias => [Some((*name, rows + &alias(new))), None],
            Site::From { name, has_alias } => {
                let needs_alias = !has_alias && (is_wrapped || *own != written.name);
                [Some((*name, if needs_alias { rows + &alias(&written.name) } else { rows })), None]
            }
            Site::Windowed(RowsCall { span, table, .. }) => {
                let table = table.as_ref().filter(|table| is_wrapped || own != *table || spelled(own) != *own);
                let end = calls.whole(*span).map(|call| Span::new(call.end, call.end));
                [calls.first_argument(*span).zip(Some(rows)), end.zip(table.map(|table| alias(table)))]
            }
            Site::Signed(RowsCall { function, span, table }) => {
                let name = quote_literal(&match self.spelling {
                    Spelling::InFull if relation.qualified.schema == PUBLIC => format!("{PUBLIC}.{own}"),
                    _ => relation.name.clone(),
                });
                let rows = self.as_it_was(&format!("{function}({name})"), Some(DIFF));
                let rows = rows + &table.as_deref().map(alias).unwrap_or_default();
                [
                    if is_wrapped {
                        calls.whole(*span).zip(Some(rows))
                    } else {
                        calls.first_argument(*span).zip(Some(name))
                    },
                    None,
                ]
            }
            Site::Type(_) | Site::Quoted(_) | Site::Computed(_) | Site::Domain | Site::Function(..) => [None, None],
        };
        edits.into_iter().flatten().collect()
    }

    /// A subquery of `rows`, with the columns that the view knows, and perhaps one `further`.
    fn as_it_was(&self, rows: &str, further: Option<&str>) -> String {
        let column = |(id, old): &(ColumnId, String)| {
            let new = self.relation.schema.field(self.relation.position_of(*id)?).name();
            Some(if new == old { spelled(new) } else { format!("{} AS {}", spelled(new), spelled(old)) })
        };
        let columns = Vec::from_iter(self.input.columns.iter().filter_map(column).chain(further.map(spelled)));
        format!("(SELECT {} FROM {rows})", columns.join(", "))
    }
}
