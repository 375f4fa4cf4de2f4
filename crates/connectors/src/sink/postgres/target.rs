//! What PostgreSQL's catalog says of a sink's table, and whether its columns would keep the sink's values as they are.
//!
//! Unless a pair of types is known to keep them, each value must come back the same from the column's type.

use arrow::array::StringArray;
use arrow::datatypes::Field;
use sql::{Error, Result, SqlState, SqlType};
use tokio_postgres::Client;
use tokio_postgres::types::{Oid, Type};

use crate::postgres::describe;
use crate::postgres::source::OTHER_TYPE;
use crate::sink::Columns;

const FIND_TABLE: &str = "
    SELECT c.oid, format('%I.%I', nspname, relname), format('%I.deltrie_sinks', nspname),
        format('%s %s %s.%s', inet_server_addr(), inet_server_port(), current_database(), c.oid),
        current_setting('server_version_num')::int
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = to_regclass($1)";
/// It looks through domains and arrays.
const FIND_COLUMNS: &str = "
    WITH RECURSIVE beneath AS (
        SELECT attname::text, attgenerated <> '' AS is_generated, format_type(atttypid, atttypmod) AS declared,
            atttypid AS type, atttypmod AS modifier, false AS is_array, 0 AS depth
        FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped
      UNION ALL
        SELECT attname, is_generated, declared, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END,
            greatest(modifier, typtypmod), is_array OR typtype <> 'd', depth + 1
        FROM beneath JOIN pg_type ON oid = type WHERE typtype = 'd' OR typcategory = 'A')
    SELECT DISTINCT ON (attname) beneath.*, typname::text, typtype::text
    FROM beneath JOIN pg_type ON oid = type ORDER BY attname, depth DESC";
/// These take all of a text, or fail, but for what their modifiers and [`Column::keeps`] say.
const READ_WHOLE: &str = "text varchar bpchar citext json jsonb xml bool uuid bytea inet cidr macaddr macaddr8 bit varbit \
    int2 int4 int8 numeric float4 float8 money";
const MIN_VERSION: i32 = 120_000;
/// The upper half of the modifier of an interval that has all its fields.
const ALL_FIELDS: i32 = 0x7fff;
/// The digits of a second that our times have.
const MAX_PRECISION: i32 = 6;

pub struct Target {
    /// These two are quoted.
    pub table: String,
    pub progress: String,
    /// Tells it from another table of its name.
    pub identity: String,
    pub columns: Vec<Column>,
    /// The condition that it still has just these.
    pub has_same_columns: String,
    pub columns_digest: String,
}

pub struct Column {
    pub name: String,
    pub is_generated: bool,
    declared: String,
    /// `None` for a type that is not built in.
    base: Option<Type>,
    modifier: Option<i32>,
    is_array: bool,
    /// The name and the `typtype` of what is beneath its domains and arrays.
    type_name: String,
    kind: String,
}

impl Target {
    pub async fn find(client: &Client, name: &str) -> Result<Self> {
        let found = client.query_opt(FIND_TABLE, &[&name]).await.map_err(|error| describe(&error))?;
        let found = found.ok_or_else(|| {
            Error::new(SqlState::UNDEFINED_TABLE, format!("PostgreSQL has no table \"{name}\"")).with_hint(
                "Create it there first, with the columns of the sink's relation and a primary key on its key.",
            )
        })?;
        if found.get::<_, i32>(4) < MIN_VERSION {
            return Err(Error::unsupported("a sink into PostgreSQL 11 or earlier"));
        }
        let id: Oid = found.get(0);
        // It is taken first, so that a change while the columns are read shows later.
        let digest = format!(
            "(SELECT md5(coalesce(array_agg((attnum, attname, atttypid, atttypmod) ORDER BY attnum)::text, ''))
                FROM pg_attribute WHERE attrelid = {id} AND attnum > 0 AND NOT attisdropped)"
        );
        let now = client.query_one(&format!("SELECT {digest}"), &[]).await.map_err(|error| describe(&error))?;
        let has_same_columns = format!("{digest} = '{}'", now.get::<_, &str>(0));
        let columns = client.query(FIND_COLUMNS, &[&id]).await.map_err(|error| describe(&error))?;
        let columns = columns.iter().map(|row| Column {
            name: row.get(0),
            is_generated: row.get(1),
            declared: row.get(2),
            base: Type::from_oid(row.get(3)),
            modifier: Some(row.get(4)).filter(|modifier| *modifier >= 0),
            is_array: row.get(5),
            type_name: row.get(7),
            kind: row.get(8),
        });
        Ok(Self {
            table: found.get(1),
            progress: found.get(2),
            identity: found.get(3),
            columns: columns.collect(),
            has_same_columns,
            columns_digest: now.get(0),
        })
    }

    /// Fails if a column would round or cut a value in silence. One that is too small for a value says so by itself.
    pub fn check_types(&self, columns: &Columns) -> Result<()> {
        for (field, modifier) in columns.schema.fields().iter().zip(&columns.modifiers) {
            let ours = type_of(field);
            let theirs = self.columns.iter().find(|column| column.name == *field.name());
            if let Some(Column { name, declared, .. }) = theirs.filter(|it| !it.keeps(&ours, *modifier)) {
                let message =
                    format!("column \"{name}\" of {} is {declared}, and would round or cut {ours}", self.table);
                return Err(Error::new(SqlState::DATATYPE_MISMATCH, message)
                    .with_hint("Give it the type that it has here, or sink a view that casts the column."));
            }
        }
        Ok(())
    }

    /// Fails if one of the `texts` of our column `field` would be rounded or cut. Types are checked only when a sink gets its
    /// table, and not by the first release. Either side's may have been altered since.
    pub async fn check_values(&self, client: &Client, field: &Field, texts: &StringArray) -> Result<()> {
        let Some((Column { name, declared, .. }, is_changed)) = self.doubt(field, texts) else { return Ok(()) };
        let query = format!("SELECT v FROM unnest($1) v WHERE {is_changed} LIMIT 1");
        let changed = client.query_typed(&query, &[(&Vec::from_iter(texts.iter().flatten()), Type::TEXT_ARRAY)]).await;
        let Some(row) = changed.map_err(|error| describe(&error))?.pop() else { return Ok(()) };
        let (table, value) = (&self.table, row.get::<_, &str>(0));
        let message = format!("column \"{name}\" of {table} is {declared}, and would round or cut {value:.100}");
        Err(Error::new(SqlState::DATATYPE_MISMATCH, message).with_hint("Give it the type that it has here."))
    }

    /// The column for `field`, unless it surely keeps all the `texts`, and a condition for that it would change the text `v`.
    pub fn doubt(&self, field: &Field, texts: &StringArray) -> Option<(&Column, String)> {
        let column = self.columns.iter().find(|it| it.name == *field.name())?;
        Some((column, column.changes(&type_of(field), texts)?))
    }
}

impl Column {
    /// These have `=`, but no order and no hash.
    pub fn can_be_grouped(&self) -> bool {
        !["box", "circle", "line", "lseg", "path"].contains(&&*self.type_name)
    }

    /// One of its values, in a form that the usual changes to a wider type leave alone.
    pub fn widest(&self, value: &str) -> String {
        match self.base.as_ref().filter(|_| !self.is_array) {
            // PostgreSQL 12 has no `trim_scale`.
            Some(&Type::NUMERIC) => format!("rtrim(rtrim(({value} + 0.0)::text, '0'), '.')"),
            Some(&Type::TIMESTAMP) => format!("{value}::timestamptz"),
            _ => value.to_owned(),
        }
    }

    fn changes(&self, ours: &SqlType, texts: &StringArray) -> Option<String> {
        let (item, brackets) = (ours.item().unwrap_or(ours), if self.is_array { "[]" } else { "" });
        // Anything else is read as a text is. It may be spelled anew, but PostgreSQL also passes over the parts of a time that a type has no room for.
        let (widest, other_parts) = match &*self.type_name {
            "name" | "char" => return Some(self.differs_as("text")),
            "varchar" if self.modifier.is_some() => {
                // Only blanks are cut in silence.
                let has_blanks = texts.iter().flatten().any(|text| self.is_array || text.ends_with(' '));
                return has_blanks.then(|| self.differs_as(&format!("text{brackets}")));
            }
            _ if is_temporal(item) || self.base.is_none() => return self.changes_as_ours(ours),
            "date" | "timestamp" | "timestamptz" => ("timestamptz", ""),
            "time" | "timetz" => ("timetz", "|[0-9][-/][[:alnum:]]+[-/][0-9]"),
            "interval" => ("interval", "|[.][0-9]{6}0*[1-9][0-9]* *([sS,}\"]|$)"),
            "daterange" | "tsrange" | "tstzrange" if is_textual(item) => ("tstzrange", ""),
            "datemultirange" | "tsmultirange" | "tstzmultirange" if is_textual(item) => ("tstzmultirange", ""),
            _ => return self.changes_as_ours(ours),
        };
        let differs = match &*self.type_name {
            // PostgreSQL moves a bound by a day to include or exclude it, which cuts nothing if the text has only days.
            "daterange" | "datemultirange" => {
                format!("v ~* ':|[0-9][ t]+[0-9]' AND {}", self.differs_by_text(&format!("{widest}{brackets}")))
            }
            _ if widest.ends_with("range") => self.differs_by_text(&format!("{widest}{brackets}")),
            _ => self.differs_as(&format!("{widest}{brackets}")),
        };
        Some(format!("{differs} OR v ~ ':[0-9]+[.][0-9]{{6}}0*[1-9]{other_parts}'"))
    }

    /// A condition for that the text `v` would not come back as the same value of `ours`, unless it surely would.
    fn changes_as_ours(&self, ours: &SqlType) -> Option<String> {
        let (item, keeps) = (ours.item().unwrap_or(ours), self.keeps(ours, None));
        if keeps && self.is_known_to_take(item) {
            None
        } else if !keeps && !matches!(item, SqlType::Opaque(_)) {
            Some(self.differs_as(&ours.to_string()))
        } else if is_textual(item) {
            Some(format!(r#"translate(v::{}::text, E' "\\', '') <> translate(v, E' "\\', '')"#, self.declared))
        } else {
            Some(self.differs_by_text(&ours.to_string()))
        }
    }

    fn differs_as(&self, wider: &str) -> String {
        format!("v::{}::{wider} <> v::{wider}", self.declared)
    }

    /// The same for types that may have no cast between them, and no equality.
    fn differs_by_text(&self, wider: &str) -> String {
        format!("v::{}::text::{wider}::text <> v::{wider}::text", self.declared)
    }

    /// Whether it takes a value of `ours` whole or not at all, given that it [`Self::keeps`] them.
    fn is_known_to_take(&self, ours: &SqlType) -> bool {
        match (&*self.type_name, ours) {
            (name, _) if self.kind == "e" || READ_WHOLE.split(' ').any(|known| known == name) => true,
            (name, SqlType::Opaque(own)) => name == &**own,
            ("date" | "timestamp" | "timestamptz", SqlType::Date | SqlType::Timestamp(_)) => true,
            ("time" | "timetz", SqlType::Time) | ("interval", SqlType::Interval) => true,
            // A text means what such a type reads in it. A user's composite type or range may have parts that cut.
            _ => is_textual(ours) && (self.base.is_some() || self.kind == "b"),
        }
    }

    /// False if it has too little room for some values of `ours`, and would not say so.
    fn keeps(&self, ours: &SqlType, our_modifier: Option<i32>) -> bool {
        let ours = ours.item().unwrap_or(ours);
        let (digits, scale) = match *ours {
            SqlType::Int16 => (5, 0),
            SqlType::Int32 => (10, 0),
            SqlType::Int64 => (19, 0),
            SqlType::Decimal(digits, scale) | SqlType::WideDecimal(digits, scale) => (digits, scale.into()),
            SqlType::Numeric => (u8::MAX, our_modifier.map_or(i32::MAX, scale_in)),
            _ => (u8::MAX, i32::MAX),
        };
        let is_timestamp = matches!(ours, SqlType::Timestamp(_));
        let Some(base) = &self.base else { return true };
        match (base, self.modifier) {
            (&Type::FLOAT4, _) => *ours == SqlType::Float32 || digits <= 6,
            (&Type::FLOAT8, _) => matches!(ours, SqlType::Float32 | SqlType::Float64) || digits <= 15,
            (&Type::NUMERIC, Some(modifier)) => scale <= scale_in(modifier),
            (&Type::MONEY, _) => scale <= 2 || matches!(ours, SqlType::Opaque(name) if &**name == "money"),
            (&Type::INT2 | &Type::INT4 | &Type::INT8, _) => scale <= 0 || digits == u8::MAX,
            (&Type::DATE | &Type::TIME | &Type::TIMETZ, _) if is_timestamp => false,
            (&Type::TIME, _) if is_timetz(ours) => false,
            (&Type::TIMESTAMP | &Type::TIMESTAMPTZ | &Type::TIME | &Type::TIMETZ, Some(precision)) => {
                *ours == SqlType::Date || our_modifier.unwrap_or(MAX_PRECISION) <= precision
            }
            (&Type::INTERVAL, Some(modifier)) => {
                modifier >> 16 == ALL_FIELDS && our_modifier.unwrap_or(MAX_PRECISION) <= modifier & 0xffff
            }
            (&Type::NAME | &Type::CHAR, _) => false,
            (&Type::DATE_RANGE | &Type::DATEMULTI_RANGE, _) => {
                !matches!(ours, SqlType::Opaque(name) if name.starts_with("ts"))
            }
            _ => true,
        }
    }
}

/// As PostgreSQL knows it. Nothing is known of a value of our [`OTHER_TYPE`] but its text.
fn type_of(field: &Field) -> SqlType {
    let ours = SqlType::of_field(field);
    match ours.item().unwrap_or(&ours) {
        SqlType::Opaque(name) if &**name == OTHER_TYPE && ours.item().is_some() => SqlType::Text.array(),
        SqlType::Opaque(name) if &**name == OTHER_TYPE => SqlType::Text,
        _ => ours,
    }
}

fn is_temporal(ours: &SqlType) -> bool {
    matches!(ours, SqlType::Date | SqlType::Time | SqlType::Timestamp(_) | SqlType::Interval) || is_timetz(ours)
}

/// Whether its values say nothing of what another type should read in them.
fn is_textual(ours: &SqlType) -> bool {
    use SqlType::{Char, Citext, Enum, Json, Jsonb, Text, Varchar};
    matches!(ours, Text | Varchar | Char | Citext | Enum(_) | Json | Jsonb)
}

fn is_timetz(ours: &SqlType) -> bool {
    matches!(ours, SqlType::Opaque(name) if &**name == "timetz")
}

/// It is in the lowest eleven bits of a `NUMERIC`'s modifier, with a sign.
fn scale_in(modifier: i32) -> i32 {
    ((modifier - 4) << 21) >> 21
}
