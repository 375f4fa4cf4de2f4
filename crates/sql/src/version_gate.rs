//! The one way in which planning learns the cluster's version.
//!
//! The gate remembers what it was asked, so each plan knows the versions in which it would come out the same. That is how
//! an upgrade finds the views and subscriptions that it touches.

use repr::{Version, Versions};

/// Every rule that a version has brought, but for [functions](crate::functions). The code for the way before it stays
/// for as long as a folder, a dump or a backup may have a definition that is pinned to an earlier version.
#[derive(Clone, Copy)]
pub enum Rule {
    /// A `CITEXT` that is compared with a `TEXT` constant minds case.
    CitextBesideTextIsText,
    /// `regexp_matches` and `regexp_split_to_table` ignore case in a `CITEXT`.
    SearchesIgnoreCitextsCase,
    /// A text that is cast to an `INTERVAL` with fields is read as a literal with those fields.
    CastsHeedIntervalFields,
    /// `like_escape`, `similar_to_escape` and `OPERATOR()` with `ANY` are understood, so a `CHECK` with one is enforced.
    SpellingsOfPgDump,
    /// `schema.table.column` passes over a nearer table of that name in another schema.
    SchemasTellTablesApart,
    /// A column of a domain has that type, even if an enum in `public` has the same name.
    DomainsBeforeEnums,
    /// `time_bucket` counts a `DATE` on its zone's clocks, and so does `date_bin` from a `TIMESTAMP`.
    DatesOnClocks,
    /// The time between now and an infinite date or timestamp is an error in a view, as it is in its query.
    SpansFromNowAreFinite,
    /// An expression with a subquery is the key of `GROUP BY` that is written alike, and so NULL in the sets that lack that.
    SubqueriesCanBeKeys,
    /// Copies of a ranking, as in an as-of join, break ties by the order of each column's type, and not by its text.
    TiesBySortKeys,
    /// `'{a}'` beside a `CHAR(n)` is an array of that, and `ARRAY['a']`, or a list with a `TEXT`, is of `TEXT` beside a `CITEXT`.
    ListedTextsShareAType,
}

impl From<Rule> for Version {
    fn from(rule: Rule) -> Self {
        match rule {
            Rule::CitextBesideTextIsText
            | Rule::SearchesIgnoreCitextsCase
            | Rule::CastsHeedIntervalFields
            | Rule::SpellingsOfPgDump
            | Rule::SchemasTellTablesApart
            | Rule::DomainsBeforeEnums => Self::SECOND,
            Rule::DatesOnClocks => Self::THIRD,
            Rule::SpansFromNowAreFinite
            | Rule::SubqueriesCanBeKeys
            | Rule::TiesBySortKeys
            | Rule::ListedTextsShareAType => Self::FOURTH,
        }
    }
}

pub struct VersionGate {
    version: Version,
    /// Those that would have given the same answers so far.
    pub alike: Versions,
    /// Set whenever the answer is no.
    pub has_denied: bool,
}

impl VersionGate {
    pub fn new(version: Version) -> Self {
        Self { version, alike: Versions::ALL, has_denied: false }
    }

    /// Whether a [`Rule`], or all that a version has brought, is in force. Ask only where it makes a difference.
    pub fn has(&mut self, rule: impl Into<Version>) -> bool {
        let version = rule.into();
        let is_in_force = version <= self.version;
        if is_in_force {
            self.alike.oldest = self.alike.oldest.max(version);
        } else {
            self.has_denied = true;
            self.alike.newest = self.alike.newest.min(Version(version.0 - 1));
        }
        is_in_force
    }
}
