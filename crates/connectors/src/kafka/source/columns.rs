//! A source's columns: those that it takes from a registry if it lists none, and whether it can fill those that an `ALTER` leaves.

use sql::{Catalog, Error, Result, SqlState, quote_identifier};

use super::settings::{METADATA, registry_of, rules_of};
use crate::kafka::decode::Syntax;
use crate::kafka::{Envelope, invalid};
use crate::options::Options;

/// The list for `CREATE TABLE`, by the latest schemas of the topic's values and keys.
pub async fn columns_from_registry(options: &Options) -> Result<String> {
    let Some(registry) = registry_of(options)? else {
        return Err(invalid("a Kafka source needs a list of columns")
            .with_hint("Only with format = 'avro' can it take them from the registry."));
    };
    let (topic, envelope) = (options.require("topic")?, Envelope::of(options)?);
    let fields_of = async |part: &str, is_event| {
        let subject = format!("{topic}-{part}");
        let fields = registry.latest(&subject).await?.and_then(|schema| schema.columns(is_event));
        fields.ok_or_else(|| {
            let what = if is_event { "one of Debezium's events" } else { "a record" };
            let message = format!("the registry has no schema of {what} under the subject \"{subject}\"");
            Error::new(SqlState::new(b"42704"), message).with_hint("Register one first, or list the source's columns.")
        })
    };
    let mut columns = fields_of("value", envelope == Envelope::Debezium).await?;
    let key = if envelope == Envelope::None { Vec::new() } else { fields_of("key", false).await? };
    let key_names = Vec::from_iter(key.iter().map(|(name, _)| quote_identifier(name))).join(", ");
    let lacking = Vec::from_iter(key.into_iter().filter(|(name, _)| columns.iter().all(|(other, _)| other != name)));
    columns.splice(0..0, lacking);
    // One that has the name of a field is refused as a duplicate.
    let metadata =
        METADATA.iter().filter_map(|(option, it)| Some((options.get(option)?.into(), it.usual_type().into())));
    columns.extend(metadata);
    let mut parts = Vec::from_iter(columns.iter().map(|(name, to)| format!("{} {to}", quote_identifier(name))));
    parts.extend((!key_names.is_empty()).then(|| format!("PRIMARY KEY ({key_names})")));
    Ok(format!("({})", parts.join(", ")))
}

/// A [`sql::SourceCheck`].
pub fn check_altered(before: &Catalog, after: &Catalog, source: u64) -> Result<()> {
    let parts_in = |catalog: &Catalog| {
        let gone = || Error::internal("a source's table is gone");
        let source = catalog.connector_by_id(source).ok_or_else(gone)?;
        let table = catalog.current(source.tables()[0]).ok_or_else(gone)?.clone();
        Ok::<_, Error>((rules_of(&Options::readable(&source.options, catalog)?, &table, source)?, table))
    };
    let (rules, new) = parts_in(after)?;
    // What an earlier release has accepted can be mended a step at a time.
    let Ok((old_rules, old)) = parts_in(before) else { return rules.check_columns(&new) };
    for (position, (id, name)) in old.columns().into_iter().enumerate() {
        let is_field = rules.syntax != Syntax::Json && old_rules.metadata.iter().all(|(_, at)| *at != position);
        if is_field && new.position_of(id).is_none() {
            return Err(Error::unsupported(format!("dropping column \"{name}\" of a source in CSV"))
                .with_hint("Fields go by their places, so later ones would be misread. Leave it out in a view."));
        }
    }
    if old_rules.check_columns(&old).is_ok() { rules.check_columns(&new) } else { Ok(()) }
}
