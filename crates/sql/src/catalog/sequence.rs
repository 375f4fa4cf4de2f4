//! Sequences. The catalog keeps the first value that no node has been given.
//!
//! A node takes values only by committing a change that moves that mark past them, so none is given twice, whatever
//! fails. A dump has the mark, and so a restore gives none again either.

use std::sync::Arc;

use repr::RelationId;
use serde::{Deserialize, Serialize};

use super::{
    Altered, Body, Catalog, ColumnId, Form, Generator, Object, QualifiedName, Relation, SearchPath, Table, WrittenName,
};
use crate::statement::{parse_type, quote_literal};
use crate::types::Declared;
use crate::{Edition, Error, Result, SqlState, SqlType};

pub const SEQUENCE: &str = "sequence";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sequence {
    /// Those of its type.
    pub bits: u32,
    pub increment: i64,
    pub min: i64,
    pub max: i64,
    pub start: i64,
    pub cycles: bool,
    /// It is out of range once all values are used.
    pub next: i128,
    /// Whether `next` is a step past a value that was taken, and not where a user has put it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_called: bool,
    /// Rises whenever a user changes it, which voids the values that nodes have taken and not yet used.
    pub epoch: u64,
    /// How often `RESTART` has set it.
    #[serde(default)]
    pub restarts: u64,
    /// Whether a transaction that has locked its tables is about to restart it, so that draws should wait.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_restart: bool,
    /// That of its owner, if it has one.
    pub column: Option<ColumnId>,
}

/// What a statement says of a sequence. An inner `None` asks for the default.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SequenceOptions {
    pub name: Option<WrittenName>,
    pub data_type: Option<String>,
    pub increment: Option<i64>,
    pub min: Option<Option<i64>>,
    pub max: Option<Option<i64>>,
    pub start: Option<i64>,
    pub restart: Option<Option<i128>>,
    /// With `restart`. No statement can say it.
    pub is_called: bool,
    pub cycles: Option<bool>,
    /// A table and its column.
    pub owner: Option<Option<(WrittenName, String)>>,
}

impl Sequence {
    fn new(options: &SequenceOptions) -> Result<Self> {
        let blank = Self {
            bits: 64,
            increment: 1,
            min: 1,
            max: i64::MAX,
            start: 1,
            cycles: false,
            next: 1,
            is_called: false,
            epoch: 0,
            restarts: 0,
            awaits_restart: false,
            column: None,
        };
        let (min, max) = (options.min.or(Some(None)), options.max.or(Some(None)));
        let mut sequence = blank.with_bounds(&SequenceOptions { min, max, ..options.clone() })?;
        sequence.start = if sequence.increment > 0 { sequence.min } else { sequence.max };
        // A dump has the mark wherever it stood. Out of bounds, it means that all values are used.
        sequence = sequence.with_position(&SequenceOptions { restart: Some(None), ..options.clone() })?;
        Ok(Self { next: options.restart.flatten().unwrap_or(sequence.next), ..sequence })
    }

    fn with_bounds(mut self, options: &SequenceOptions) -> Result<Self> {
        let largest = |bits: u32| i64::MAX >> (64 - bits);
        let old_largest = largest(self.bits);
        if let Some(data_type) = &options.data_type {
            self.bits = match Declared::of(&parse_type(data_type)?, Edition::CURRENT).map(|it| it.data_type()) {
                Ok(SqlType::Int16) => 16,
                Ok(SqlType::Int32) => 32,
                Ok(SqlType::Int64) => 64,
                _ => return Err(invalid("a sequence's type must be smallint, integer or bigint".into())),
            };
        }
        let largest = largest(self.bits);
        let increment = options.increment.unwrap_or(self.increment);
        (self.next, self.increment) = (self.next_by(increment), increment);
        let (lowest, highest) = if self.increment > 0 { (1, largest) } else { (!largest, -1) };
        let kept = |bound| {
            if bound == old_largest {
                largest
            } else if bound == !old_largest {
                !largest
            } else {
                bound
            }
        };
        self.min = options.min.map_or(kept(self.min), |min| min.unwrap_or(lowest));
        self.max = options.max.map_or(kept(self.max), |max| max.unwrap_or(highest));
        self.cycles = options.cycles.unwrap_or(self.cycles);
        if self.increment == 0 || self.min >= self.max || self.min < !largest || self.max > largest {
            let rule =
                "a sequence needs an INCREMENT other than zero, and a MINVALUE below its MAXVALUE, both of its type";
            return Err(invalid(rule.into()));
        }
        Ok(self)
    }

    fn with_position(mut self, options: &SequenceOptions) -> Result<Self> {
        self.start = options.start.unwrap_or(self.start);
        self.next = options.restart.map_or(self.next, |value| value.unwrap_or(self.start.into()));
        self.is_called = options.restart.map_or(self.is_called, |_| options.is_called);
        // One step past the end is where a sequence that has run out stands.
        let is_reachable = self.has(self.next) || self.has(self.next - i128::from(self.increment));
        if !self.has(self.start.into()) || options.restart.is_some() && !is_reachable {
            return Err(invalid(format!("START and RESTART must be from {} to {}", self.min, self.max)));
        }
        // Beyond the end is no error, as the values before the mark may only have been taken, and not given.
        let is_before_all = if self.increment > 0 { self.next < self.min.into() } else { self.next > self.max.into() };
        if is_before_all && (options.min.is_some() || options.max.is_some()) {
            let message = format!("the next value, {}, would not be from {} to {}", self.next, self.min, self.max);
            return Err(invalid(message).with_hint("Add RESTART."));
        }
        Ok(self)
    }

    /// What it would give next if its step were `increment`.
    fn next_by(&self, increment: i64) -> i128 {
        self.next + if self.is_called { i128::from(increment) - i128::from(self.increment) } else { 0 }
    }

    /// This definition, going on from where `other` stands.
    pub fn continuing(&self, other: &Self) -> Self {
        Self { next: other.next_by(self.increment), is_called: other.is_called, epoch: other.epoch, ..self.clone() }
    }

    fn has(&self, value: i128) -> bool {
        (self.min.into()..=self.max.into()).contains(&value)
    }

    /// Takes at least one value and up to `wanted`. Gives the first, and how many.
    pub fn take(&mut self, wanted: u64, name: &QualifiedName) -> Result<(i64, u64)> {
        let (first, last) = if self.increment > 0 { (self.min, self.max) } else { (self.max, self.min) };
        if !self.has(self.next) {
            if !self.cycles {
                let message = format!("nextval: reached the end of sequence \"{name}\" ({last})");
                return Err(Error::new(SqlState::new(b"2200H"), message));
            }
            self.next = first.into();
        }
        let left = (i128::from(last) - self.next) / i128::from(self.increment) + 1;
        let (taken, count) = (self.next as i64, left.min(wanted.into()));
        self.next += count * i128::from(self.increment);
        self.is_called = true;
        Ok((taken, count as u64))
    }

    /// As `setval` does.
    pub fn set(&mut self, value: i64, is_called: bool, name: &QualifiedName) -> Result<()> {
        if !self.has(value.into()) {
            let message = format!("setval: value {value} is out of bounds for sequence \"{name}\"");
            return Err(Error::new(SqlState::NUMERIC_OUT_OF_RANGE, message));
        }
        self.next = i128::from(value) + if is_called { self.increment.into() } else { 0 };
        self.is_called = is_called;
        self.epoch += 1;
        Ok(())
    }

    /// What [`Self::set`] must be given for a sequence to go on as this one would.
    pub fn state(&self) -> (i64, bool) {
        let last = self.next - i128::from(self.increment);
        // One that a dump or the last release has left does not say whether it was called.
        let is_called = self.is_called || self.epoch == 0 && self.next != i128::from(self.start);
        if is_called && self.has(last) {
            (last as i64, true)
        } else if !self.has(self.next) {
            (if self.increment > 0 { self.max } else { self.min }, true)
        } else {
            (self.next as i64, false)
        }
    }

    pub fn type_name(&self) -> &'static str {
        match self.bits {
            16 => "smallint",
            32 => "integer",
            _ => "bigint",
        }
    }

    pub(super) fn statement(&self, name: &QualifiedName) -> String {
        let Self { increment, min, max, start, next, .. } = self;
        let (name, data_type, cycle) = (name.sql(), self.type_name(), if self.cycles { " CYCLE" } else { "" });
        format!(
            "CREATE SEQUENCE {name} AS {data_type} INCREMENT {increment} MINVALUE {min} MAXVALUE {max} START {start}{cycle} \
             RESTART {next}"
        )
    }
}

impl Object {
    pub fn sequence(&self) -> Option<&Sequence> {
        if let Body::Sequence(sequence) = &self.body { Some(sequence) } else { None }
    }

    pub fn with_sequence(&self, sequence: Sequence) -> Self {
        Self { body: Body::Sequence(sequence), ..self.clone() }
    }
}

impl Catalog {
    pub(super) fn create_sequence(
        &self,
        name: &WrittenName,
        options: &SequenceOptions,
        if_not_exists: bool,
        path: &SearchPath,
    ) -> Result<Altered> {
        let name = self.new_name(name, path)?;
        if self.is_taken(&name) {
            return Altered::skipped_if(if_not_exists, super::already_exists(&name));
        }
        let (mut catalog, id) = self.with_object(name, Vec::new(), Body::Sequence(Sequence::new(options)?))?;
        catalog.change_owner(id, options, path)?;
        Ok(Altered::creating(catalog, id))
    }

    /// Relations and sequences share their names.
    pub(super) fn is_taken(&self, name: &QualifiedName) -> bool {
        self.holder_of(name).is_some() || self.find_object(SEQUENCE, name).is_some()
    }

    pub(super) fn alter_sequence(&self, object: &Object, options: &SequenceOptions, path: &SearchPath) -> Result<Self> {
        let old = object.sequence().ok_or_else(|| Error::internal(&object.name))?;
        let mut new = old.clone().with_bounds(options)?.with_position(options)?;
        new.restarts += u64::from(options.restart.is_some());
        new.awaits_restart &= options.restart.is_none();
        new.epoch += u64::from(new != *old);
        let mut catalog = self.replace_object(object.with_sequence(new));
        catalog.change_owner(object.id, options, path).map(|()| catalog)
    }

    fn change_owner(&mut self, sequence: RelationId, options: &SequenceOptions, path: &SearchPath) -> Result<()> {
        let Some(owner) = &options.owner else { return Ok(()) };
        let is_identity = |object: &Arc<Object>| {
            let table = self.current(object.owner?)?;
            let Form::Table(form) = &table.form else { return None };
            let column = object.sequence()?.column?;
            let is_its_own = self.owned_sequence(table.lineage, column)?.id == object.id;
            form.columns[table.position_of(column)?].identity.filter(|_| is_its_own)
        };
        if self.object(sequence).and_then(is_identity).is_some() {
            return Err(Error::unsupported("OWNED BY for the sequence of an identity column")
                .with_hint("It goes with its column. Use a sequence of your own in a DEFAULT."));
        }
        let find = |(table, column): &(WrittenName, String)| {
            let table = self.table_on(table, path)?;
            Ok((table.lineage, table.column_ids[table.position(column)?]))
        };
        let owner: Result<_> = owner.as_ref().map(find).transpose();
        self.own_sequence(sequence, owner?);
        Ok(())
    }

    fn own_sequence(&mut self, sequence: RelationId, owner: Option<(RelationId, ColumnId)>) {
        if let Some(Object { owner: table, body: Body::Sequence(sequence), .. }) =
            self.objects.get_mut(&sequence).map(Arc::make_mut)
        {
            (*table, sequence.column) = owner.unzip();
        }
    }

    /// The sequences that go with a column of the table with this `lineage`.
    pub(super) fn owned_sequences(&self, lineage: RelationId, column: ColumnId) -> impl Iterator<Item = &Arc<Object>> {
        let is_its = move |object: &&Arc<Object>| object.sequence().is_some_and(|it| it.column == Some(column));
        self.objects().filter(move |object| object.owner == Some(lineage)).filter(is_its)
    }

    /// The one of those that the column draws from, or else the oldest.
    pub(super) fn owned_sequence(&self, lineage: RelationId, column: ColumnId) -> Option<&Arc<Object>> {
        let of_default = |table: &Arc<Relation>| Some(self.sequences_of_default(table, table.position_of(column)?));
        let is_used = |id| self.current(lineage).and_then(of_default).is_some_and(|used| used.contains(&id));
        self.owned_sequences(lineage, column).min_by_key(|sequence| !is_used(sequence.id))
    }

    /// As `pg_get_serial_sequence` finds it.
    pub fn sequence_of(&self, table: &Relation, column: &str) -> Result<Option<&Arc<Object>>> {
        Ok(self.owned_sequence(table.lineage, table.column_ids[table.position(column)?]))
    }

    /// Creates or takes over the sequence of each column of `table` that asks for one.
    pub(super) fn settle_generators(
        &mut self,
        table: &mut Table,
        name: &QualifiedName,
        lineage: RelationId,
        path: &SearchPath,
    ) -> Result<()> {
        for column in &mut table.columns {
            let sequences = match column.generator.take() {
                None | Some(Generator::Disowned) => continue,
                Some(Generator::Existing(names)) => {
                    names.iter().map(|name| Ok(self.object_named(SEQUENCE, name, path)?.id)).collect::<Result<_>>()?
                }
                Some(Generator::New(options)) => {
                    let in_schema = |own: &str| QualifiedName::new(&name.schema, own);
                    let stem = format!("{}_{}_seq", name.name, column.name);
                    let own = match &options.name {
                        Some(given) if given.schema.is_some() => given.clone(),
                        Some(given) => (&in_schema(&given.name)).into(),
                        None => {
                            (&in_schema(&super::table::free_name(&stem, |it| self.is_taken(&in_schema(it))))).into()
                        }
                    };
                    let options =
                        SequenceOptions { data_type: Some(column.data_type.clone()), owner: None, ..*options };
                    let id = self.next_id;
                    *self = self.create_sequence(&own, &options, false, path)?.catalog.expect("it is not skipped");
                    let in_sql = self.objects[&id].name.sql();
                    // With its schema, so that it means the same on any path.
                    let in_sql = if own.schema.as_deref() == Some(super::PUBLIC) && *path != SearchPath::DEFAULT {
                        format!("public.{in_sql}")
                    } else {
                        in_sql
                    };
                    column.default = Some(format!("nextval({}::regclass)", quote_literal(&in_sql)));
                    vec![id]
                }
            };
            for sequence in sequences {
                self.own_sequence(sequence, Some((lineage, column.id)));
            }
        }
        Ok(())
    }
}

fn invalid(message: String) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}
