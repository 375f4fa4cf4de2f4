//! The catalog's way into a backup, and its users' way back. Both need `ADMINISTER`.
//!
//! A user's verifier is enough to test guesses against, so a backup holds it sealed under a key from the cluster's credentials.
//! A cluster with other credentials gets the user and its rights, but no password that works. One without credentials has no
//! key, so its backups hold no verifier at all.

mod connectors;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use backup::{Manifest, Proof, Report, Request, Unproved};
use futures::Stream;
use repr::{Parity, RelationId, Version};
use serde::Deserialize;
use sql::{Altered, Catalog, ConnectorObject, Error, Result, Rights, SealingKey, User};

use crate::access::{ADMINISTRATOR, Caller, Verifier};
use crate::{Frontend, introspection};

/// The users of a backup.
#[derive(Deserialize)]
pub struct SealedUsers {
    users: Vec<User>,
    /// The name of each relation that their grants may be on.
    relations: BTreeMap<RelationId, String>,
    /// The noun and the name of each other object.
    #[serde(default)]
    objects: BTreeMap<RelationId, (String, String)>,
}

/// What a backup says of its cluster.
#[derive(Deserialize)]
pub struct Original {
    cluster: Option<String>,
    parity: Option<Parity>,
}

/// What the command that takes a backup or a dump says of itself.
#[derive(Deserialize)]
pub struct Saver {
    /// The newest that its build has. Earlier releases don't say.
    version: Option<Version>,
}

impl Saver {
    /// The command writes the manifest, and one of an earlier release would leave out what it does not know.
    pub fn require_current(&self) -> Result<()> {
        match self.version >= Some(Version::OLDEST) {
            true => Ok(()),
            false => Err(Error::unsupported("a backup, a dump or a load with the command of an earlier release")
                .with_hint("Use the nodes' own release.")),
        }
    }
}

impl Frontend {
    /// Makes one attempt at a backup.
    pub fn back_up(self: Arc<Self>, caller: Caller, request: Request) -> impl Stream<Item = Result<Report>> {
        async_stream::try_stream! {
            self.access.require(&caller, Rights::Administer)?;
            tracing::info!(by = &*caller.name, to = request.address.to_string(), "taking a backup");
            self.leave_times_for_a_copy().await;
            let mut backup = node::Backup::begin(&self.node, request).await?;
            while let Some(progress) = backup.progress().await? {
                self.access.require(&caller, Rights::Administer)?;
                yield Report::Progress(progress);
            }
            let time = backup.time.0;
            let (catalog, cluster) = (backup.catalog.as_seen_on(&sql::SearchPath::DEFAULT), backup.cluster.clone());
            let (version, parity) = (Some(catalog.version()), catalog.parity());
            let event_times = Some(backup.catalog.event_times_at(backup.time)?).filter(|times| !times.is_empty());
            let event_times = event_times.map(|times| serde_json::json!(times));
            let mut relations = relations(&catalog);
            let users = self.sealed_users(&backup.catalog)?;
            let whole = backup.catalog.clone();
            let (pieces, (producers, positions)) = backup.finish().await?;
            let connectors = connectors::SealedConnectors::of(&whole, positions, &self)?;
            for (name, noun, unproved) in unproved(catalog).await? {
                let relation = relations.iter_mut().find(|it| it.name == name && it.noun == noun);
                relation.ok_or_else(|| Error::internal("a definition is not in its backup"))?.unproved = Some(unproved);
            }
            let format = Manifest::FORMAT;
            yield Report::Done(Box::new(Manifest {
                format, time, cluster, parity, version, relations, users, connectors, event_times, producers, pieces
            }));
        }
    }

    /// The backup matters more, so it goes on if the catalog can't be changed now.
    async fn leave_times_for_a_copy(&self) {
        let choose = |catalog: &Catalog| Ok(catalog.set_parity(catalog.parity().unwrap_or(Parity::ORIGINAL)));
        if self.node.known_catalog().parity().is_none()
            && let Err(error) = self.node.alter(choose).await
        {
            tracing::warn!(%error, "until the next backup, this cluster may share times with a restored copy");
        }
    }

    /// Has this cluster tick only in the milliseconds in which its `original` does not.
    pub async fn restore_times(&self, caller: &Caller, original: Original) -> Result<()> {
        self.access.require(caller, Rights::Administer)?;
        let id = original.cluster.and_then(|id| u128::from_str_radix(&id, 16).ok());
        if id != self.node.network().cluster().map(|own| own.0) {
            let parity = original.parity.unwrap_or(Parity::ORIGINAL).other();
            self.node.alter(|catalog| Ok(catalog.set_parity(parity))).await?;
        }
        Ok(())
    }

    /// What a dump of the cluster would not bring back.
    pub async fn prove_definitions(&self, caller: &Caller) -> Result<Proof> {
        self.access.require(caller, Rights::Read)?;
        let catalog = self.node.catalog().await?.as_seen_on(&sql::SearchPath::DEFAULT);
        let has = |object| catalog.connectors().any(|connector| connector.object() == object);
        let lacks = [
            (catalog.users().any(|user| user.name != ADMINISTRATOR), "users and their rights"),
            (has(ConnectorObject::Source), "sources, whose tables it has as ordinary ones"),
            (has(ConnectorObject::Sink), "sinks"),
            (catalog.has_secrets(), "secrets"),
        ];
        let lacks = lacks.iter().filter(|(has_any, _)| *has_any).map(|(_, what)| what.to_string()).collect();
        Ok(Proof { version: catalog.version(), unproved: unproved(catalog).await?, lacks })
    }

    /// Takes away every user's privileges on the relations with these `names`, which are to have just those of a backup.
    pub async fn revoke_for_restore(&self, caller: &Caller, names: Vec<String>) -> Result<()> {
        let revoke = |catalog: &Catalog| {
            self.access.require(caller, Rights::Administer)?;
            let lineages = BTreeSet::from_iter(names.iter().filter_map(|name| lineage_of(catalog, name)));
            let mut changed = None;
            for user in catalog.users().filter(|user| user.privileges.keys().any(|id| lineages.contains(id))) {
                let mut user = user.clone();
                user.privileges.retain(|id, _| !lineages.contains(id));
                changed = Some(changed.as_ref().unwrap_or(catalog).with_user(user));
            }
            Ok(Altered { catalog: changed, created: None, notices: Vec::new() })
        };
        self.node.alter(revoke).await.map(drop)
    }

    /// For each sequence by its oid, a number that rises whenever a user sets or alters it.
    pub async fn sequence_epochs(&self, caller: &Caller) -> Result<BTreeMap<i32, u64>> {
        self.access.require(caller, Rights::Read)?;
        let catalog = self.node.catalog().await?;
        Ok(catalog.objects().filter_map(|it| Some((introspection::oid_of(it.id), it.sequence()?.epoch))).collect())
    }

    /// Adds the users and the grants that the cluster lacks, all at once. A user who exists keeps their password. Names the
    /// others whose passwords it could not unseal.
    pub async fn restore_users(&self, caller: &Caller, sealed: SealedUsers) -> Result<Vec<String>> {
        self.access.require(caller, Rights::Administer)?;
        let SealedUsers { mut users, relations, objects } = sealed;
        let known = self.node.catalog().await?;
        users.retain(|user| user.name != ADMINISTRATOR);
        let mut locked_out = Vec::new();
        for user in &mut users {
            let saved = self.unseal(&user.name, &user.verifier).and_then(|text| Verifier::parse(&text));
            let verifier = saved.unwrap_or_else(|| {
                locked_out.extend(known.user(&user.name).is_none().then(|| user.name.clone()));
                Verifier::of_no_password()
            });
            user.verifier = verifier.to_string();
        }
        let add = |catalog: &Catalog| {
            self.access.require(caller, Rights::Administer)?;
            let new_id = |old: &RelationId| match objects.get(old) {
                // `a.b` and `"a.b"` are saved under one name, and told apart by the order of their creation.
                Some(saved @ (noun, name)) => {
                    let olds = Vec::from_iter(objects.iter().filter(|(_, other)| *other == saved).map(|(id, _)| id));
                    let news = catalog.objects().filter(|it| it.body.noun() == noun && it.name.to_string() == *name);
                    let news = Some(Vec::from_iter(news)).filter(|news| news.len() == olds.len())?;
                    Some(news[olds.iter().position(|id| *id == old)?].id)
                }
                None if catalog.schema_id(sql::PUBLIC).is_ok_and(|public| public == *old) => Some(*old),
                None => lineage_of(catalog, relations.get(old)?),
            };
            let mut changed = None;
            for saved in &users {
                let mut user = match catalog.user(&saved.name) {
                    Some(own) if own.rights >= saved.rights => User::clone(own),
                    Some(own) => own.with_rights_of(saved),
                    None => User { name: saved.name.clone(), verifier: saved.verifier.clone(), ..User::default() }
                        .with_rights_of(saved),
                };
                for (id, held) in saved.privileges.iter().filter_map(|(id, held)| Some((new_id(id)?, held))) {
                    user.privileges.entry(id).or_default().extend(held);
                }
                changed = Some(changed.as_ref().unwrap_or(catalog).with_user(user));
            }
            Ok(Altered { catalog: changed, created: None, notices: Vec::new() })
        };
        for user in &users {
            tracing::info!(by = &*caller.name, user = user.name, rights = ?user.rights, "restoring a user");
        }
        self.node.alter(add).await?;
        Ok(locked_out)
    }

    fn sealed_users(&self, catalog: &Catalog) -> Result<Vec<serde_json::Value>> {
        let sealed = |user: &User| {
            serde_json::to_value(User { verifier: self.seal(&user.name, &user.verifier)?, ..user.clone() })
                .map_err(Error::internal)
        };
        catalog.users().map(sealed).collect()
    }

    /// What a backup may hold of the `secret` of `owner`. That is an empty text if there are no credentials.
    pub fn seal(&self, owner: &str, secret: &str) -> Result<String> {
        self.node.known_catalog().keys().current.as_ref().map_or(Ok(String::new()), |key| key.seal(owner, secret))
    }

    /// `None` unless it was sealed under these credentials.
    pub fn unseal(&self, owner: &str, sealed: &str) -> Option<String> {
        let catalog = self.node.known_catalog();
        match catalog.keys().current {
            Some(_) => catalog.keys().open(owner, sealed),
            // Without credentials, the first backups were sealed under zeros.
            None => SealingKey::new(&[0; 32]).open(owner, sealed),
        }
    }
}

fn relations(catalog: &Catalog) -> Vec<backup::Relation> {
    let describe = |listed: sql::Listed| {
        let relation = catalog.by_id(listed.id);
        let id = relation.map_or(listed.id, |relation| relation.lineage);
        backup::Relation {
            id: id.0,
            oid: (relation.is_some() || listed.noun.is_some()).then(|| introspection::oid_of(id)),
            table: relation.filter(|it| it.is_table()).and_then(|table| Some(table.layout.as_ref()?.arrangement.0)),
            name: listed.name,
            sql: listed.sql,
            edition: listed.edition.number(),
            noun: listed.noun.map(str::to_owned),
            unproved: None,
        }
    };
    catalog.listed().map(describe).collect()
}

/// Of the relation with exactly this name. If `"public.a"` was not restored, its grants must not go to `a`.
fn lineage_of(catalog: &Catalog, name: &str) -> Option<RelationId> {
    catalog.relation(name).ok().filter(|relation| relation.name == name).map(|relation| relation.lineage)
}

/// It plans the whole catalog again, so it has a thread of its own.
async fn unproved(catalog: Arc<Catalog>) -> Result<Vec<(String, Option<String>, Unproved)>> {
    let all = host::spawn_blocking(move || catalog.unproved()).await.map_err(Error::internal)?.into_iter();
    Ok(all.map(|it| (it.name, it.noun.map(str::to_owned), Unproved { why: it.why, bare: it.bare })).collect())
}
