//! `DROP`, of anything: what goes along, and what stands in the way.

mod sinks;

use std::collections::BTreeSet;

use repr::RelationId;

use super::object::UNDEFINED_OBJECT;
use super::{Altered, Catalog, Kind, Notice, PUBLIC, QualifiedName, Relation, SearchPath, WrittenName, wrong_kind};
use crate::{Error, Result, SqlState};

/// A relation or another object, as far as dropping goes.
struct Node<'a> {
    id: RelationId,
    /// That by which objects know it. A version that is staged or retired has none.
    lineage: Option<RelationId>,
    is_object: bool,
    noun: &'static str,
    name: &'a QualifiedName,
    depends_on: &'a [RelationId],
    owner: Option<RelationId>,
    /// Whether it goes with what it depends on even without `CASCADE`.
    follows: bool,
}

impl Catalog {
    pub(super) fn drop(
        &self,
        noun: &str,
        names: &[WrittenName],
        path: &SearchPath,
        if_exists: bool,
        cascade: bool,
    ) -> Result<Altered> {
        let (mut ids, mut notices) = (BTreeSet::new(), Vec::new());
        for name in names {
            match self.id_to_drop(noun, name, path) {
                Ok(id) => ids.extend([id]),
                Err(error) if error.sqlstate == SqlState::WRONG_OBJECT_TYPE || !if_exists => return Err(error),
                Err(missing) => notices.push(Notice::Info(format!("{missing}, skipping"))),
            }
        }
        let mut altered = self.drop_ids(ids, cascade)?;
        altered.notices.splice(..0, notices);
        Ok(altered)
    }

    pub(super) fn id_to_drop(&self, noun: &str, name: &WrittenName, path: &SearchPath) -> Result<RelationId> {
        if noun == "schema" && name.name == PUBLIC {
            return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, "the schema public can't be dropped"));
        }
        if !Kind::NOUNS.contains(&noun) {
            return self.object_named(noun, name, path).map(|object| object.id);
        }
        match self.definition_on(name, path) {
            Ok(relation) if relation.kind.noun() == noun => Ok(relation.id),
            Ok(relation) => Err(wrong_kind(&relation.name.to_string(), noun)
                .with_hint(format!("Use DROP {}.", relation.kind.noun().to_uppercase()))),
            Err(missing) if noun == "index" => Err(Error { sqlstate: UNDEFINED_OBJECT, ..missing }),
            Err(_) if noun == "function" => {
                Err(Error::new(SqlState::UNDEFINED_FUNCTION, format!("function {name} does not exist")))
            }
            Err(missing) => Err(missing),
        }
    }

    /// Drops `relation`, whose build has failed, unless that has been done. Fails if another has made a view of it.
    /// One that has been set aside stays, for the status to name it.
    pub fn undo(&self, relation: &Relation) -> Result<Altered> {
        // It has a successor if one of its tables has been altered. One with another query is somebody else's.
        let mut versions = self.versions_since(relation.lineage, repr::Time::MIN);
        let is_replaced = versions.any(|it| self.retirement(it.id).is_some_and(|end| end.has_other_query));
        let current = self.current(relation.lineage).filter(|_| !is_replaced);
        self.drop_ids(current.map(|current| current.id).into_iter().collect(), false)
    }

    /// Drops relations and objects, with their indexes and all that they own.
    pub fn drop_ids(&self, mut ids: BTreeSet<RelationId>, cascade: bool) -> Result<Altered> {
        let (nodes, are_replaced) = (self.nodes(), cascade && self.are_backups(&ids));
        let mut notices = Vec::new();
        loop {
            let (gone, left): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| ids.contains(&node.id));
            let is_needed_by = |gone: &Node, node: &Node| {
                node.depends_on.iter().any(|id| [Some(gone.id), gone.lineage].contains(&Some(*id)))
                    || gone.noun == "schema" && gone.name.name == node.name.schema
            };
            let mut lineages = BTreeSet::from_iter(gone.iter().filter_map(|node| node.lineage));
            let schemas = BTreeSet::from_iter(gone.iter().filter(|it| it.noun == "schema").map(|it| &it.name.name));
            let count_before = ids.len();
            let mut obstacle = None;
            for node in left {
                let is_owned = node.owner.is_some_and(|owner| lineages.contains(&owner));
                let loses_input =
                    node.depends_on.iter().any(|id| if node.is_object { &lineages } else { &ids }.contains(id))
                        || schemas.contains(&node.name.schema);
                if !is_owned && !loses_input {
                    continue;
                }
                if !is_owned && !node.follows {
                    // PostgreSQL would drop a default or a column, and never the rows.
                    if !cascade || node.noun == "table" && !schemas.contains(&node.name.schema) {
                        obstacle.get_or_insert(node);
                        continue;
                    }
                    notices.push(Notice::Info(format!("drop cascades to {} {}", node.noun, node.name)));
                }
                ids.insert(node.id);
                lineages.extend(node.lineage);
            }
            match obstacle {
                _ if ids.len() > count_before => {}
                None => break,
                Some(node) => {
                    let needed = gone.iter().find(|gone| is_needed_by(gone, node)).expect("it has lost an input");
                    let message = format!(
                        "cannot drop {} {} because {} {} depends on it",
                        needed.noun, needed.name, node.noun, node.name
                    );
                    let hint = match node.noun {
                        "table" if needed.noun != "schema" => "First alter or drop the table.",
                        _ => "Use DROP ... CASCADE to drop that too.",
                    };
                    return Err(Error::new(SqlState::DEPENDENT_OBJECTS, message).with_hint(hint));
                }
            }
        }
        let mut catalog = self.clone();
        let lineages = nodes
            .iter()
            .filter(|node| ids.contains(&node.id))
            .flat_map(|node| node.lineage.into_iter().flat_map(|lineage| [node.id, lineage]));
        let lineages = lineages.collect();
        catalog.spare_sinks(&lineages, are_replaced, &mut notices)?;
        catalog.drop_from_connectors(&lineages, cascade, &mut notices)?;
        ids.iter().for_each(|&id| catalog.remove(id));
        catalog.prune_plan();
        Ok(Altered { catalog: (!ids.is_empty()).then_some(catalog), created: None, notices })
    }

    /// In the order of their creation, so that most passes find all that must go.
    fn nodes(&self) -> Vec<Node<'_>> {
        let relations = self.definitions.values().map(|relation| Node {
            id: relation.id,
            lineage: relation.is_visible().then(|| relation.lineage()),
            is_object: false,
            noun: relation.kind.noun(),
            name: &relation.name,
            depends_on: &relation.depends_on,
            owner: match relation.is_visible() {
                true => relation.owner.or_else(|| Some(self.owner_of_companion(&relation.name)?.lineage())),
                false => relation.owner.or(Some(relation.lineage())),
            },
            follows: matches!(relation.kind, Kind::Index { .. }) || !relation.is_visible(),
        });
        let objects = self.objects().map(|object| Node {
            id: object.id,
            lineage: Some(object.id),
            is_object: true,
            noun: object.body.noun(),
            name: &object.name,
            depends_on: &object.depends_on,
            owner: object.owner,
            follows: false,
        });
        let mut nodes = Vec::from_iter(relations.chain(objects));
        nodes.sort_by_key(|node| node.id);
        nodes
    }
}
