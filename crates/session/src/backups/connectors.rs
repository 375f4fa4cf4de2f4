//! Sources, sinks and secrets, on their way into a backup and back.
//!
//! What is secret is sealed under a key from the cluster's credentials, and is left out if it has none. Sources and sinks come
//! back paused, so a trial restore touches nothing that the original uses.

use std::collections::BTreeMap;

use node::Position;
use repr::RelationId;
use serde::{Deserialize, Serialize};
use sql::{Altered, Catalog, Connector, Notice, OptionValue, Result, Rights, Role, Unreadable, quote_identifier};

use crate::Frontend;
use crate::access::Caller;

/// One of these comes before the text of each option.
const SEALED: &str = "sealed:";
const PLAIN: &str = "plain:";

#[derive(Deserialize)]
pub struct ConnectorsToRestore {
    sealed: SealedConnectors,
    /// The name of each relation that they may use.
    relations: BTreeMap<RelationId, String>,
}

impl Frontend {
    /// Adds those that the cluster lacks, all at once. Gives what an administrator must do about them.
    pub async fn restore_connectors(&self, caller: &Caller, backed_up: ConnectorsToRestore) -> Result<Vec<String>> {
        self.access.require(caller, Rights::Administer)?;
        let restore_position = async |(name, position): (String, Position)| {
            // It is held back while some table's rows are missing, and then there will be another run.
            let record = format!("{name}{}", node::POSITION_SUFFIX);
            if self.node.last_number(&record).await? == Some((position.offset, true))
                && !self.node.is_being_restored(&record).await?
            {
                let writer = self.node.position_writer(&name, caller.permission(Rights::Administer)).await?;
                writer.restore_fingerprint(position).await?;
            }
            Result::<_>::Ok(())
        };
        futures::future::try_join_all(backed_up.sealed.positions.clone().into_iter().map(restore_position)).await?;
        let add = |catalog: &Catalog| {
            self.access.require(caller, Rights::Administer)?;
            let new_id = |old| super::lineage_of(catalog, backed_up.relations.get(&old)?);
            let mut changed = catalog.clone();
            let remarks = backed_up.sealed.restore(&mut changed, self, new_id)?;
            Ok(Altered {
                catalog: Some(changed),
                created: None,
                notices: remarks.into_iter().map(Notice::Info).collect(),
            })
        };
        let notices = self.node.alter(add).await?.notices;
        tracing::info!(by = &*caller.name, "restored sources, sinks and secrets");
        Ok(notices.into_iter().map(|(Notice::Info(text) | Notice::Warning(text))| text).collect())
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct SealedConnectors {
    secrets: BTreeMap<String, String>,
    connectors: Vec<Connector>,
    /// Their offsets are among the producers' numbers too. The first backups have only those.
    #[serde(default)]
    positions: BTreeMap<String, Position>,
}

impl SealedConnectors {
    /// `None` if there are none.
    pub(super) fn of(
        catalog: &Catalog,
        positions: BTreeMap<String, Position>,
        frontend: &Frontend,
    ) -> Result<Option<serde_json::Value>> {
        let mut sealed = Self { positions, ..Self::default() };
        for secret in catalog.sealed_secrets() {
            let (name, value) = secret?;
            sealed.secrets.insert(name.to_owned(), value);
        }
        for connector in catalog.connectors() {
            let mut connector = connector.for_backup(catalog)?;
            for (name, value) in &mut connector.options {
                *value = OptionValue::Text(match &*value {
                    OptionValue::Secret(_) => continue,
                    OptionValue::Sealed(text) => format!("{SEALED}{text}"),
                    OptionValue::Text(text) if sql::is_sensitive_option(name, text) => {
                        format!("{SEALED}{}", frontend.seal(name, text)?)
                    }
                    OptionValue::Text(text) => format!("{PLAIN}{text}"),
                });
            }
            sealed.connectors.push(connector);
        }
        let has_any = !sealed.secrets.is_empty() || !sealed.connectors.is_empty();
        has_any.then(|| serde_json::to_value(sealed).map_err(sql::Error::internal)).transpose()
    }

    /// Adds those that `catalog` lacks. Gives what an administrator must do about them.
    fn restore(
        &self,
        catalog: &mut Catalog,
        frontend: &Frontend,
        new_id: impl Fn(RelationId) -> Option<RelationId>,
    ) -> Result<Vec<String>> {
        let mut remarks = Vec::new();
        for (name, sealed) in &self.secrets {
            if catalog.check_secret(name).is_err() {
                let value = frontend.unseal(name, sealed);
                let statement = format!("ALTER SECRET {} AS '...'", quote_identifier(name));
                remarks.extend(value.is_none().then(|| format!("A secret needs its value again: {statement}")));
                *catalog = catalog.with_secret(name, Some(&value.unwrap_or_default()))?;
            }
        }
        for old in &self.connectors {
            let alter = format!("ALTER {} {}", old.object().noun().to_uppercase(), quote_identifier(&old.name));
            if catalog.connector(old.object(), &old.name).is_ok() {
                continue;
            }
            let Some(mut connector) = paused(old, &new_id) else {
                remarks.push(format!("The {} {} is left out, as its relation is", old.object().noun(), old.name));
                continue;
            };
            for (name, value) in &mut connector.options {
                let OptionValue::Text(text) = value else { continue };
                let plain = text.strip_prefix(PLAIN).map(str::to_owned);
                let plain = plain.or_else(|| frontend.unseal(name, text.strip_prefix(SEALED)?));
                remarks.extend(
                    plain.is_none().then(|| format!("An option needs its value again: {alter} SET ({name} = '...')")),
                );
                *text = plain.unwrap_or_default();
            }
            remarks.push(format!("The {} {} is paused: {alter} RESUME", old.object().noun(), old.name));
            *catalog = catalog.with_connector(connector)?;
        }
        Ok(remarks)
    }
}

/// `old` as it is in the restored cluster. `None` if that lacks one of its relations.
fn paused(old: &Connector, new_id: impl Fn(RelationId) -> Option<RelationId>) -> Option<Connector> {
    let role = match &old.role {
        Role::Source { tables } => Role::Source { tables: tables.iter().map(|id| new_id(*id)).collect::<Option<_>>()? },
        Role::Sink { .. } if old.awaits_relation() => old.role.clone(),
        Role::Sink { from } => Role::Sink { from: new_id(*from)? },
    };
    let unreadable = old.unreadable.iter().filter(|(_, why)| !matches!(why, Unreadable::Before(_)));
    let unreadable = unreadable.map(|(id, why)| Some((new_id(*id)?, why.clone()))).collect::<Option<_>>()?;
    let unsettled = old.unsettled.iter().map(|(id, why)| Some((new_id(*id)?, why.clone()))).collect::<Option<_>>()?;
    Some(Connector {
        role,
        unsettled,
        table_standstills: BTreeMap::new(),
        unreadable,
        is_paused: true,
        failure: None,
        is_from_backup: true,
        standstills: Vec::new(),
        created: None,
        ..old.clone()
    })
}
