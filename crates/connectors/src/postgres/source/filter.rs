//! Makes sure that the log's rows have passed their table's filter.
//!
//! PostgreSQL ignores a filter while the publication also has the table's schema, and that may come and go between two reviews.
//! The log then announces the table again. So the server is asked to judge the rows between an announcement and a later review.

use std::borrow::Cow;

use pgwire_replication::Lsn;
use serde::{Deserialize, Serialize};
use sql::{Connector, Error, Result};

use super::pgoutput::{Change, Value};
use super::shape::Shape;
use super::upstream::Upstream;

pub const NOTE_PREFIX: &str = "filter ";
const UNREVIEWED: Lsn = Lsn(u64::MAX);

#[derive(Serialize, Deserialize)]
pub struct Filter {
    /// Gives a row if the filter refuses any in its parameter, a JSON array with an array of texts for each.
    query: String,
    /// The positions of the columns that it needs.
    columns: Vec<usize>,
    /// Transactions that commit up to here are judged.
    #[serde(skip)]
    doubted_until: Option<Lsn>,
    /// Each row, after a comma.
    #[serde(skip)]
    unjudged: String,
}

impl Filter {
    /// What the source is to keep for a table with this `condition`. To print one takes a lock, so only a snapshot does that.
    pub async fn note(upstream: &Upstream, shape: &Shape, condition: &str) -> Result<(String, String)> {
        let used = format!(
            "SELECT attnum, concat(format_type(atttypid, atttypmod), ' COLLATE ' || nullif(attcollation, 0)::regcollation, \
                ' AS ', quote_ident(attname)) \
            FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid JOIN pg_attribute ON attrelid = prrelid \
            WHERE pubname = $1 AND prrelid = {} AND strpos(prqual::text, ':varattno ' || attnum || ' ') > 0",
            shape.oid
        );
        let used = upstream.ask(&used, &upstream.publication).await?;
        let values = used.iter().enumerate().map(|(index, row)| format!("(r ->> {index})::{}", row.get::<_, &str>(1)));
        let values = Vec::from_iter(values).join(", ");
        let query = format!(
            "SELECT FROM (SELECT {values} FROM json_array_elements($1::json) r) t WHERE ({condition}) IS NOT TRUE LIMIT 1"
        );
        // One that needs an unpublished column can't be judged.
        let columns = used.iter().map(|row| shape.columns.iter().position(|it| it.number == row.get::<_, i16>(0)));
        let filter = Option::from_iter(columns).map(|columns| Self {
            query,
            columns,
            doubted_until: None,
            unjudged: String::new(),
        });
        Ok((format!("{NOTE_PREFIX}{}", shape.oid), serde_json::to_string(&filter).map_err(Error::internal)?))
    }

    pub fn noted(source: &Connector, shape: &Shape) -> Option<Self> {
        serde_json::from_str(source.notes.get(&format!("{NOTE_PREFIX}{}", shape.oid))?).ok()
    }

    /// The log has announced the table, and the catalog has been reviewed since.
    pub fn doubt(&mut self) {
        self.doubted_until = Some(UNREVIEWED);
    }

    pub fn note_review(&mut self, log_end: Lsn) {
        self.doubted_until = self.doubted_until.min(Some(log_end));
    }

    /// `change` is of the first transaction that commits after `received`.
    pub fn push(&mut self, received: Lsn, change: &Change) {
        for row in change.old.iter().chain(&change.new).filter(|_| Some(received) < self.doubted_until) {
            let text = |&column: &usize| match row.get(column)? {
                Value::Text(text) => Some(Some(String::from_utf8_lossy(text))),
                Value::Null => Some(None),
                Value::Unchanged => None,
            };
            if let Some(texts) = self.columns.iter().map(text).collect::<Option<Vec<Option<Cow<str>>>>>() {
                self.unjudged.extend([",", &serde_json::json!(texts).to_string()]);
            }
        }
    }

    /// Whether it refuses any of the rows since the last call.
    pub async fn has_been_lifted(&mut self, upstream: &Upstream) -> Result<bool> {
        let unjudged = std::mem::take(&mut self.unjudged);
        let Some(rows) = unjudged.strip_prefix(',') else { return Ok(false) };
        Ok(!upstream.ask(&self.query, &format!("[{rows}]")).await?.is_empty())
    }
}
