//! A statement as a connection keeps it, with its types and its latest plan.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use arrow::datatypes::{FieldRef, Schema, SchemaRef};
use datafusion::common::ScalarValue;
use datafusion::execution::memory_pool::MemoryReservation;
use parking_lot::Mutex;
use pgwire::api::Type;
use session::pg_types::{postgres_type, sql_type};
use sql::{Catalog, DeclaredParameter, Error, Prepared, Result, Session, SqlType, Statement};

use super::long_insert::LongUpsert;
use super::value::decode_parameter;
use super::wire::{Bind, Format, Formats};

pub struct Parsed {
    /// `None` if the text was empty.
    pub statement: Option<Statement>,
    /// If this is set, `statement` has only the first of its rows.
    pub long_upsert: Option<LongUpsert>,
    /// As the client declared them, or else as planning found them.
    pub parameter_types: Vec<Type>,
    /// The columns that the client has been told to expect.
    pub schema: Option<SchemaRef>,
    pub declared: Vec<Option<SqlType>>,
    /// The types that `EXECUTE` rounds its arguments to, in SQL.
    pub rounded_to: Vec<Option<String>>,
    /// What a long statement takes, for as long as it is kept.
    pub memory: Option<MemoryReservation>,
    pub size_bytes: usize,
    /// What `pg_stat_activity` shows.
    pub listed_text: Box<str>,
    /// The `RowDescription` of `schema`, in the first formats that a lookup was asked for in.
    pub description: OnceLock<(Formats, Box<[u8]>)>,
    /// What the client declared, which may be types that are not known here.
    declared_oids: Vec<u32>,
    /// The parameters' types in the first plan, of which the client has been told.
    described: Vec<SqlType>,
    /// How often the text names each parameter, by its number.
    uses: BTreeMap<u16, usize>,
    plan: Mutex<Option<(Arc<Catalog>, Arc<Prepared>)>>,
}

impl Parsed {
    pub fn new(statement: Option<Statement>, parameter_oids: &[u32]) -> Self {
        let known = |oid: &u32| Type::from_oid(*oid).filter(|postgres| sql_type(postgres).is_some());
        let parameter_types: Vec<_> = parameter_oids.iter().map(|oid| known(oid).unwrap_or(Type::UNKNOWN)).collect();
        let declared = parameter_types.iter().map(sql_type).collect();
        Self {
            statement,
            long_upsert: None,
            parameter_types,
            schema: None,
            declared,
            rounded_to: Vec::new(),
            declared_oids: parameter_oids.to_vec(),
            described: Vec::new(),
            memory: None,
            size_bytes: 0,
            listed_text: Box::default(),
            description: OnceLock::new(),
            uses: BTreeMap::new(),
            plan: Mutex::default(),
        }
    }

    /// One of `PREPARE`, which names its parameters' types.
    pub fn with_types(statement: Statement, types: Vec<DeclaredParameter>) -> Self {
        let oids = Vec::from_iter(types.iter().map(|it| postgres_type(&it.data_type).oid()));
        let mut parsed = Self::new(Some(statement), &oids);
        for (declared, DeclaredParameter { data_type, rounded_to }) in parsed.declared.iter_mut().zip(types) {
            // A type with no number of its own travels as a text.
            if postgres_type(data_type.item().unwrap_or(&data_type)) == Type::TEXT {
                *declared = Some(data_type);
            }
            parsed.rounded_to.push(rounded_to);
        }
        parsed
    }

    pub fn count_uses(&mut self, text: &str) {
        for after_dollar in text.split('$').skip(1) {
            let digits = after_dollar.bytes().take_while(u8::is_ascii_digit).count();
            if let Ok(number) = after_dollar[..digits].parse() {
                *self.uses.entry(number).or_default() += 1;
            }
        }
    }

    /// At least one, since even a parameter that is not used is decoded. `index` counts from 0.
    pub fn uses_of(&self, index: usize) -> usize {
        u16::try_from(index + 1).ok().and_then(|number| self.uses.get(&number)).copied().unwrap_or(1)
    }

    /// `bind` must have one for each.
    pub fn decode_parameters(&self, bind: &Bind) -> Result<Vec<ScalarValue>> {
        let parameters = bind.parameters.iter().zip(&self.parameter_types).enumerate();
        parameters
            .map(|(index, (bytes, postgres))| match bytes.clone() {
                None => Ok(ScalarValue::Null),
                bytes => {
                    decode_parameter(postgres, self.format_to_read(index, bind.parameter_formats.of(index))?, bytes)
                }
            })
            .collect()
    }

    /// A parameter of a type that is not known here can be read as text. Its binary form is not that of any other type.
    pub fn format_to_read(&self, index: usize, sent: Format) -> Result<Format> {
        let is_open = |oid: u32| oid == 0 || oid == Type::UNKNOWN.oid();
        match self.declared_oids.get(index) {
            Some(&oid) if sent == Format::Binary && !is_open(oid) && self.declared[index].is_none() => {
                let name = Type::from_oid(oid).map_or_else(|| oid.to_string(), |postgres| postgres.name().to_owned());
                Err(Error::unsupported(format!("a binary parameter of type {name}")).with_hint("Send it as text."))
            }
            _ => Ok(sent),
        }
    }

    /// Fills in the types of parameters that the client left open.
    pub fn resolve_parameters(&mut self, found: &[SqlType]) {
        self.described = found.to_vec();
        self.parameter_types.resize(self.parameter_types.len().max(found.len()), Type::UNKNOWN);
        for (index, postgres) in self.parameter_types.iter_mut().enumerate() {
            if *postgres == Type::UNKNOWN {
                *postgres = found.get(index).map_or(Type::TEXT, postgres_type);
            }
        }
    }

    /// Plans `subject`, which is this statement or the query within it, unless that was last done for this catalog, zone and path.
    pub fn plan(&self, session: &Session, catalog: &Arc<Catalog>, subject: &Statement) -> Result<Arc<Prepared>> {
        if let Some((_, plan)) =
            self.plan.lock().as_ref().filter(|(planned, plan)| Arc::ptr_eq(planned, catalog) && plan.suits(session))
        {
            return Ok(plan.clone());
        }
        let mut plan = session.prepare(catalog, subject, &self.declared)?;
        // A table may have been made again with other types, but the client goes on sending those that it was told.
        // Text stays open, as it can be read as any type.
        if self.described.iter().zip(plan.parameter_types()).any(|(told, now)| told != now) {
            let told = |(index, told): (usize, &SqlType)| {
                let declared = self.declared.get(index).cloned().flatten();
                let now = plan.parameter_types().get(index).filter(|now| now.is_same_but_for_labels(told));
                let told = now.unwrap_or(told);
                declared.or_else(|| (*told != SqlType::Text).then(|| told.clone()))
            };
            let declared = Vec::from_iter(self.described.iter().enumerate().map(told));
            plan = session.prepare(catalog, subject, &declared)?;
        }
        let plan = Arc::new(plan);
        *self.plan.lock() = Some((catalog.clone(), plan.clone()));
        Ok(plan)
    }

    /// This statement with the columns of the time that `values` give it, if those are others than it was described with.
    pub fn at_its_time(
        &self,
        session: &Session,
        catalog: impl Fn() -> Arc<Catalog>,
        values: &[ScalarValue],
    ) -> Option<Self> {
        let statement = self.statement.as_ref().filter(|statement| statement.time_parameter().is_some())?;
        let point = statement.past_point(values)?;
        let plan = catalog().prepare_at(point, |it| self.plan(session, it, statement)).ok()?;
        let schema = match statement {
            Statement::Subscribe(it) => super::rows::subscription_schema(&plan.schema(), it.options.token),
            _ => plan.schema(),
        };
        (self.schema.as_ref() != Some(&schema)).then(|| Self {
            schema: Some(schema),
            parameter_types: self.parameter_types.clone(),
            declared: self.declared.clone(),
            described: self.described.clone(),
            listed_text: self.listed_text.clone(),
            ..Self::new(Some(statement.clone()), &self.declared_oids)
        })
    }

    /// Whether its latest plan may be a lookup.
    pub fn was_lookup(&self) -> bool {
        let plan = self.plan.lock().as_ref().map(|(_, plan)| plan.clone());
        plan.is_some_and(|plan| plan.may_be_lookup())
    }

    pub fn planned_with(&self) -> Option<Weak<Catalog>> {
        self.plan.lock().as_ref().map(|(catalog, _)| Arc::downgrade(catalog))
    }

    pub fn plan_bytes(&self) -> usize {
        self.plan.lock().as_ref().map_or(0, |(_, plan)| plan.size_bytes())
    }

    /// A table may have been dropped, and made again with other columns, since the statement was described.
    pub fn check_unchanged(&self, now: &Schema) -> Result<()> {
        let column = |field: &FieldRef| (field.name().clone(), postgres_type(&SqlType::of_field(field)));
        let columns = |schema: &Schema| Vec::from_iter(schema.fields().iter().map(column));
        if self.schema.as_deref().is_some_and(|told| told == now || columns(told) == columns(now)) {
            return Ok(());
        }
        Err(Error::new(sql::SqlState::FEATURE_NOT_SUPPORTED, super::wire::RESULT_HAS_CHANGED))
    }
}
