//! Nothing new goes by the text of a type that is only stored, where $9 is more than $100 and is not 9.
//!
//! A saved definition is bound as it was, so that its folder opens and its backup is restored. But a view that goes by such a
//! text can't be read, and nor can those that rest on it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use datafusion::common::ScalarValue;
use repr::SqlType;

use super::{Binder, Bound};
use crate::budget::Planning;
use crate::catalog::Relation;
use crate::scalar::{Scalar, build};
use crate::{Catalog, Error, Result, SearchPath, SqlState, ast};

/// What a statement gets for using a stored type.
const REFUSALS: [SqlState; 3] = [SqlState::UNDEFINED_FUNCTION, SqlState::DATATYPE_MISMATCH, SqlState::new(b"42846")];
/// These look for an array's items.
const SEARCHES: [&str; 7] = ["@>", "<@", "&&", "array_position", "array_positions", "array_remove", "array_replace"];

/// By the name of each of a relation's columns of text that stands for a stored type, that type.
type StandIns = BTreeMap<String, SqlType>;

/// A view's stand-ins, and the sources' notes that they follow from.
#[derive(Debug, Default)]
pub(crate) struct KnownStandIns(Mutex<Option<(Vec<Note>, Result<StandIns>)>>);

type Note = BTreeMap<String, BTreeMap<String, String>>;

impl Binder<'_> {
    /// A `value` whose order decides something.
    pub(super) fn with_order(&mut self, value: Scalar) -> Result<Scalar> {
        self.object_to_stored(&value.data_type(), "ordering").map(|()| value)
    }

    /// For a call of `function` with `args`, whose arrays have this `item`. A search for NULL compares nothing.
    pub(super) fn check_search(&mut self, function: &str, args: &[Scalar], item: &SqlType) -> Result<()> {
        let compares =
            SEARCHES.contains(&function) && !args.get(1).and_then(Scalar::as_literal).is_some_and(ScalarValue::is_null);
        if compares { self.object_to_stored(item, "equality") } else { Ok(()) }
    }

    fn object_to_stored(&mut self, own: &SqlType, operator: &str) -> Result<()> {
        if matches!(own.item().unwrap_or(own), SqlType::Opaque(_)) && self.is_in_own_text() {
            let message = format!("could not identify an {operator} operator for type {own}");
            let hint = "It is only stored. Cast it to text, and from there to a type that compares as you mean.";
            let refusal = Error::new(SqlState::UNDEFINED_FUNCTION, message).with_hint(hint);
            if self.is_one_off() {
                return Err(refusal);
            }
            self.objection = Some(refusal);
        }
        Ok(())
    }

    /// Whether it binds a statement's or a definition's own words, and not those of a view that it names.
    pub(super) fn is_in_own_text(&self) -> bool {
        !self.names.is_settled || self.names.stored.is_some()
    }

    /// What a saved view has given to `function` for a text. That is no wrong answer, unless the type has such a function.
    pub(super) fn as_saved(&self, function: &str, value: Scalar) -> Scalar {
        let SqlType::Opaque(own) = value.data_type() else { return value };
        let has_its_own = match function {
            "lower" | "upper" => own.ends_with("range"),
            _ => ["nullif", "length", "octet_length", "bit_length"].contains(&function),
        };
        if self.is_trial && self.names.is_settled && !has_its_own { build::cast(value, &SqlType::Text) } else { value }
    }

    /// The rows of `relation`. A statement sees a `TEXT` column that comes from a source as the stored type that it stands for.
    pub(super) fn relation_as_meant(&mut self, relation: &Arc<Relation>) -> Result<Bound> {
        let rows = self.relation_with_stand_ins(relation)?;
        self.note_spellings(relation, &rows);
        Ok(rows)
    }

    fn relation_with_stand_ins(&mut self, relation: &Arc<Relation>) -> Result<Bound> {
        let mut bound = self.relation(relation)?;
        if !self.is_in_own_text() || self.session.is_none() && !self.is_trial {
            return Ok(bound);
        }
        let types = self.catalog.stand_ins(relation)?;
        if types.is_empty() {
            return Ok(bound);
        }
        let mut casts = Vec::new();
        for (name, column) in &mut bound.outputs {
            if let Some(stored) = types.get(name).cloned() {
                let cast = build::cast(column.scalar(), &stored);
                *column = self.ids.column(name, stored);
                casts.push((column.clone(), cast));
            }
        }
        Ok(Bound { tree: bound.tree.map(casts), ..bound })
    }
}

/// Why `view` can't be read, if a new one like it would get `refusal`.
pub(crate) fn misreading(view: &Relation, refusal: &Error) -> Error {
    if refusal.sqlstate == SqlState::SYNTAX_ERROR {
        return Error {
            message: format!("view \"{}\" must be replaced: {}", view.name, refusal.message),
            ..refusal.clone()
        };
    }
    let message = format!("view \"{}\" goes by the text of a type that is only stored: {}", view.name, refusal.message);
    Error::new(refusal.sqlstate, message).with_hint(
        "Drop it and create it again. Write column::text where you mean the text, or cast that on, as in \
        translate(fee::text, '$,', '')::numeric.",
    )
}

impl Catalog {
    /// Fails if `relation` is a view that goes by the text of a stored type, or rests on one.
    pub(crate) fn stand_ins(&self, relation: &Relation) -> Result<StandIns> {
        relation.misreading.clone().map_or(Ok(()), Err)?;
        self.check_spellings(relation)?;
        let notes = || self.connectors().map(|source| &source.stored_as_text).filter(|note| !note.is_empty());
        if notes().next().is_none() {
            return Ok(StandIns::new());
        }
        if relation.is_table() {
            let note = self.source_of(relation.lineage).and_then(|it| it.stored_as_text.get(&relation.qualified.name));
            let stand_in = |(name, stored): (&String, &String)| {
                let is_text = SqlType::of_field(relation.schema.field_with_name(name).ok()?) == SqlType::Text;
                Some((name.clone(), SqlType::opaque(stored).filter(|_| is_text)?))
            };
            return Ok(note.into_iter().flatten().filter_map(stand_in).collect());
        }
        let known = || relation.stand_ins.0.lock().expect("nothing panics under this lock");
        if let Some((_, found)) = known().as_ref().filter(|(then, _)| then.iter().eq(notes())) {
            return found.clone();
        }
        let found = self.stand_ins_of_view(relation)?;
        *known() = Some((notes().cloned().collect(), found.clone()));
        found
    }

    /// The inner result follows from the definitions alone.
    fn stand_ins_of_view(&self, view: &Relation) -> Result<Result<StandIns>> {
        let mut reads_any = false;
        for input in view.depends_on.iter().filter_map(|id| self.by_id(*id)) {
            reads_any |= !self.stand_ins(input)?.is_empty();
        }
        Planning::Replay.run(|| {
            let Some(query) = reads_any.then(|| view.query()).transpose()?.flatten() else {
                return Ok(Ok(StandIns::new()));
            };
            let mut trial = Binder::for_planning(self, view, None);
            trial.is_trial = true;
            let meant = match trial.plan(&query).and_then(|meant| trial.objection.take().map_or(Ok(meant), Err)) {
                Err(refusal) if REFUSALS.contains(&refusal.sqlstate) => return Ok(Err(misreading(view, &refusal))),
                outcome => outcome?,
            };
            let columns = view.schema.fields().iter().zip(meant.outputs).map(|(field, (_, it))| (field, it.data_type));
            let differing = columns.filter(|(field, meant)| SqlType::of_field(field) != *meant);
            Ok(Ok(differing.map(|(field, meant)| (field.name().clone(), meant)).collect()))
        })
    }

    /// Why a new `view`, whose `query` gives `bound`, takes for text what stands for a stored type. It is planned with the text.
    pub(crate) fn objection_to_text(
        &self,
        view: &Relation,
        path: &SearchPath,
        query: &ast::Query,
        bound: &Bound,
    ) -> Option<Error> {
        self.connectors().find(|source| !source.stored_as_text.is_empty())?;
        let mut trial = Binder::for_planning(self, view, Some(path));
        trial.is_trial = true;
        let refusal = match trial.plan(query) {
            Err(refusal) => refusal,
            Ok(meant) => trial.objection.take().or_else(|| {
                let mut pairs = meant.outputs.iter().zip(&bound.outputs);
                let ((name, column), _) = pairs.find(|(meant, own)| meant.1.data_type != own.1.data_type)?;
                let message = format!("column \"{name}\" is of type {}, but would be kept as text", column.data_type);
                Some(Error::new(SqlState::DATATYPE_MISMATCH, message))
            })?,
        };
        Some(refusal.with_hint(
            "A source of an earlier release keeps types that are only stored as text. Write column::text where you mean \
            the text, or drop the source and create it again.",
        ))
    }
}
