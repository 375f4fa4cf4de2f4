//! Tells whether a writer that leaves a column out still gets what its earlier rows hold. If not, its retractions would miss them.

use repr::TimeZone;

use super::Draft;
use crate::bind::Binder;
use crate::catalog::TableColumn;
use crate::scalar::{Scalar, build};
use crate::statement::{ColumnAction, with_column_replaced};
use crate::{Result, SqlType, Zone};

/// What a column gets from a writer that leaves it out.
struct Omitted {
    data_type: SqlType,
    /// The default, or else `NULL`.
    sql: String,
    /// `None` if it varies or can't be computed. No retraction can then leave the column out in any case.
    constant: Option<Scalar>,
    is_refused: bool,
}

impl Draft<'_> {
    /// Whether the `action` that has made `new` of `old` may have parted the default from the rows that got it.
    pub(super) fn gives_other_default(&self, old: &TableColumn, new: &TableColumn, action: &ColumnAction) -> bool {
        let is_converted = matches!(action, ColumnAction::SetType { .. });
        if old.generated.is_some() || !is_converted && old.default == new.default {
            return false;
        }
        let (Ok(before), Ok(after)) = (self.omitted(old), self.omitted(new)) else { return true };
        let Some(default) = after.constant.as_ref().filter(|_| !before.is_refused) else { return false };
        let ColumnAction::SetType { using, .. } = action else { return before.constant.as_ref() != Some(default) };

        // The rows are converted in the zone of the statement, and the default in that of the table.
        let has_zone = |it: &Omitted| it.data_type == SqlType::Timestamp(TimeZone::With);
        if has_zone(&before) != has_zone(&after) && *default != build::null(&after.data_type) {
            return true;
        }
        let converted = |old_type: &str| {
            let value = format!("CAST(({}) AS {old_type})", before.sql);
            let sql = using.as_ref().map_or(value.clone(), |using| with_column_replaced(using, &old.name, &value));
            self.omitted(&TableColumn { default: Some(sql), ..new.clone() })
        };
        // Nothing can be cast to a domain that has constraints.
        let held = converted(&old.data_type).or_else(|_| converted(&self.catalog.type_in_full(&before.data_type)));
        !held.is_ok_and(|held| held.constant.as_ref() == Some(default))
    }

    /// Marks the columns whose defaults mean something else in the zone that the table has come to have. Those that the
    /// statement adds are filled in `own_zone`.
    pub(super) fn note_new_zone(&mut self, own_zone: &Zone) -> Result<()> {
        let zone = self.table.option("timezone").map_or_else(|| Ok(Zone::default()), Zone::parse)?;
        for at in (0..self.table.columns.len()).filter(|_| zone != self.old.zone) {
            let column = &self.table.columns[at];
            let former = if self.old.position_of(column.id).is_some() { &self.old.zone } else { own_zone };
            let [before, after] = [former, &zone].map(|zone| self.omitted_in(zone, column).ok()?.constant);
            self.table.columns[at].had_other_default |= before != after;
        }
        Ok(())
    }

    fn omitted(&self, column: &TableColumn) -> Result<Omitted> {
        self.omitted_in(&self.old.zone, column)
    }

    fn omitted_in(&self, zone: &Zone, column: &TableColumn) -> Result<Omitted> {
        let edition = self.catalog.definitions[&self.old.id].edition;
        let mut binder = Binder::new(&self.catalog, None).on_path(self.path).in_edition(edition).in_zone(zone);
        let (field, rule) = self.catalog.define_column(&mut binder, column)?;
        let data_type = SqlType::of_field(&field);
        let is_in_key = self.table.primary_key().is_some_and(|key| key.columns.contains(&column.name));
        let has_default = rule.default.is_some() || rule.default_error.is_some();
        let value = rule.default.unwrap_or_else(|| build::null(&data_type));
        let is_constant = rule.default_error.is_none() && !value.uses_now() && !value.is_volatile();
        let plain = |value: Scalar| match value.as_literal() {
            Some(literal) if literal.is_null() => build::null(&data_type),
            Some(literal) => Scalar::Literal(literal.clone(), data_type.clone()),
            None => value,
        };
        Ok(Omitted {
            sql: column.default.clone().or(rule.default_sql).unwrap_or_else(|| "NULL".to_owned()),
            constant: is_constant.then(|| plain(value)),
            is_refused: !has_default && (is_in_key || !field.is_nullable()),
            data_type,
        })
    }
}
