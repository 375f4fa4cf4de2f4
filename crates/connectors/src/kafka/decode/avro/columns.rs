//! The columns that hold a schema's values exactly. None is `NOT NULL`, since a later schema may make any field optional.

use super::schema::{Content, Schema, Type};

impl Schema {
    /// The name and the type in SQL for each field of its record, or of the row in its event. `None` if it has no such record.
    pub fn columns(&self, is_event: bool) -> Option<Vec<(String, String)>> {
        let fields_of = |position| match &self.types[self.without_null(position)] {
            Type::Record(fields) => Some(fields),
            _ => None,
        };
        let mut fields = fields_of(self.root)?;
        if is_event {
            fields = fields_of(fields.iter().find(|(name, _)| name == "after")?.1)?;
        }
        let column = |(name, of_type): &(String, usize)| {
            let of_items = match self.types[self.without_null(*of_type)] {
                Type::Array(items) => self.plain_type(items).map(|item| format!("{item}[]")),
                _ => None,
            };
            (name.clone(), of_items.unwrap_or_else(|| self.plain_type(*of_type).unwrap_or("JSONB").into()))
        };
        Some(fields.iter().map(column).collect())
    }

    fn without_null(&self, position: usize) -> usize {
        let Type::Union(variants) = &self.types[position] else { return position };
        let mut others = variants.iter().filter(|&&it| !matches!(self.types[it], Type::Null));
        others.next().copied().filter(|_| others.next().is_none()).unwrap_or(position)
    }

    /// `None` for what has parts, or a choice of types.
    fn plain_type(&self, position: usize) -> Option<&'static str> {
        let position = self.without_null(position);
        let mark =
            self.marks.get(&position).and_then(|(name, _)| name.strip_prefix("io.debezium.")?.rsplit('.').next());
        Some(match (mark.unwrap_or_default(), &self.types[position]) {
            ("Date", _) | (_, Type::Date) => "DATE",
            ("Time" | "MicroTime" | "NanoTime", _) | (_, Type::Time(_)) => "TIME",
            ("Timestamp" | "MicroTimestamp" | "NanoTimestamp" | "IsoTimestamp", _) => "TIMESTAMP",
            (_, Type::Timestamp { is_local: true, .. }) => "TIMESTAMP",
            ("ZonedTimestamp", _) | (_, Type::Timestamp { .. }) => "TIMESTAMPTZ",
            ("Interval" | "MicroDuration", _) | (_, Type::Bytes(_, Content::Duration)) => "INTERVAL",
            ("VariableScaleDecimal", _) | (_, Type::Bytes(_, Content::Decimal { .. })) => "NUMERIC",
            ("Uuid", _) | (_, Type::Bytes(_, Content::Uuid)) => "UUID",
            ("Json", _) => "JSONB",
            (_, Type::Boolean) => "BOOLEAN",
            (_, Type::Integer("int64")) => "BIGINT",
            (_, Type::Integer(_)) => "INTEGER",
            (_, Type::Float) => "REAL",
            (_, Type::Double) => "DOUBLE PRECISION",
            (_, Type::String | Type::Enum(_)) => "TEXT",
            (_, Type::Bytes(_, Content::Plain)) => "BYTEA",
            (_, Type::Null | Type::Array(_) | Type::Map(_) | Type::Union(_) | Type::Record(_)) => return None,
        })
    }
}
