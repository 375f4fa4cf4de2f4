//! The SQL of a PostgreSQL sink, for one connection and one table.
//!
//! Changes go to a temporary table, a row for each key: its kind, the old values `o0`, `o1`, ..., and the new `n0`, ....
//! They have the types of the user's table, so they compare equal to what was written before.

use node::Time;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use sql::Result;
use tokio_postgres::Client;

use crate::postgres::describe;
use crate::sink::{Columns, Delivered, Identity};

/// The kind of a change that deletes, updates or inserts.
pub const KINDS: [u8; 3] = *b"dui";

pub struct Statements {
    /// These three are quoted.
    table: String,
    progress: String,
    columns: Vec<String>,
    key: Vec<usize>,
    /// Names this connection, and no other.
    writer: String,
}

impl Statements {
    pub const COPY_CHANGES: &str = "COPY pg_temp.deltrie_changes FROM STDIN";

    /// Finds the table called `name`, and creates what else is needed.
    pub async fn prepare(client: &Client, name: &str, columns: &Columns, key: &[usize]) -> Result<Self> {
        let find = "SELECT format('%I.%I', nspname, relname), format('%I.deltrie_sinks', nspname),
                        to_regclass(format('%I.deltrie_sinks', nspname)) IS NULL
                    FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE pg_class.oid = to_regclass($1)";
        let found = client.query_opt(find, &[&name]).await.map_err(|error| describe(&error))?;
        let found = found.ok_or_else(|| super::no_such_table(name))?;
        let this = Self {
            table: found.get(0),
            progress: found.get(1),
            columns: columns.schema.fields().iter().map(|field| escape_identifier(field.name())).collect(),
            key: key.to_vec(),
            writer: format!("deltrie sink {:016x}", rand::random::<u64>()),
        };
        let Self { table, progress, writer, .. } = &this;
        // A domain's NOT NULL must not apply to the side that a change lacks. `coalesce` has the type beneath it.
        let typed = |side| this.each(", ", |index, column| format!("coalesce({column}, NULL) AS {side}{index}"));
        let [old, new] = ["o", "n"].map(typed);
        let mut setup = format!(
            "SET application_name = '{writer}'; SET TimeZone = 'UTC'; SET IntervalStyle = 'postgres'; SET jit = off;
             SET extra_float_digits = 3; SET default_transaction_isolation = 'read committed';
             CREATE TEMPORARY TABLE deltrie_changes ON COMMIT DELETE ROWS
                AS SELECT NULL::\"char\" AS kind, {old}, {new} FROM {table} WITH NO DATA;"
        );
        if found.get(2) {
            setup += &format!(
                "CREATE TABLE IF NOT EXISTS {progress} (destination regclass PRIMARY KEY, sink text NOT NULL,
                    id bigint NOT NULL, created bigint NOT NULL, writer text NOT NULL, time bigint)"
            );
        }
        client.batch_execute(&setup).await.map_err(|error| describe(&error))?;
        Ok(this)
    }

    /// Makes this the table's only writer, unless a newer sink has it. Gives what the table had been given.
    pub async fn take_over(&self, client: &Client, name: &str, sink: Identity) -> Result<Option<Delivered>> {
        let Self { progress, writer, .. } = self;
        let (mine, id, created) = (self.own_row(), sink.id.cast_signed(), sink.created.0);
        // A writer that hangs within a transaction would keep its locks.
        let statements = format!(
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity JOIN {progress} ON application_name = writer
                WHERE {mine} AND created <= {created} AND usename = current_user;
             INSERT INTO {progress} AS p VALUES ({}, {}, {id}, {created}, '{writer}', NULL) ON CONFLICT (destination)
                DO UPDATE SET sink = excluded.sink, id = excluded.id, created = excluded.created, writer = excluded.writer,
                    time = CASE WHEN (p.id, p.created) = (excluded.id, excluded.created) THEN p.time END
                WHERE p.created <= excluded.created",
            self.destination(),
            escape_literal(name),
        );
        client.batch_execute(&statements).await.map_err(|error| describe(&error))?;
        let row = client.query_one(&format!("SELECT id, created, time FROM {progress} WHERE {mine}"), &[]).await;
        let row = row.map_err(|error| describe(&error))?;
        let number = |column| row.get::<_, Option<i64>>(column).map(i64::cast_unsigned);
        let owner = Identity { id: number(0).unwrap_or_default(), created: Time(number(1).unwrap_or_default()) };
        let time = number(2).or((owner != sink).then_some(0));
        Ok(time.map(|time| Delivered { sink: owner, time: Time(time) }))
    }

    pub fn advance(&self, time: Time) -> String {
        format!(
            "UPDATE {} SET time = {} WHERE {} AND writer = '{}'",
            self.progress,
            time.0,
            self.own_row(),
            self.writer
        )
    }

    /// Needs the rights that [`Self::take_over`] needs, and changes nothing.
    pub fn try_progress(&self) -> String {
        let progress = &self.progress;
        format!("INSERT INTO {progress} SELECT * FROM {progress} WHERE false; {}", self.advance(Time::MIN))
    }

    /// Readers go on seeing the old rows, which `TRUNCATE` would not allow.
    pub fn clear(&self) -> String {
        format!("DELETE FROM {}", self.table)
    }

    pub fn copy_rows(&self) -> String {
        format!("COPY {} ({}) FROM STDIN", self.table, self.columns.join(", "))
    }

    /// The statements that delete, update and insert. If there are keys with a NULL, three more do so for those.
    pub fn apply(&self, has_null_keys: bool) -> String {
        let table = &self.table;
        let of_table = self.each(", ", |_, column| format!("t.{column}"));
        let [old, new] = ["o", "n"].map(|side| self.each(", ", |index, _| format!("c.{side}{index}")));
        let is_old = format!("ROW({of_table})::text = ROW({old})::text");
        let assignments = self.each(", ", |index, column| format!("{column} = c.n{index}"));
        let columns = self.columns.join(", ");
        let statements = |with_nulls| {
            let (is_chosen_old, has_old_key) = self.matching("o", with_nulls);
            let (is_chosen_new, has_new_key) = self.matching("n", with_nulls);
            let found = format!("{is_chosen_old} AND {has_old_key} AND {is_old}");
            format!(
                "DELETE FROM {table} t USING pg_temp.deltrie_changes c WHERE c.kind = 'd' AND {found};
                 UPDATE {table} t SET {assignments} FROM pg_temp.deltrie_changes c WHERE c.kind = 'u' AND {found};
                 INSERT INTO {table} ({columns}) SELECT {new} FROM pg_temp.deltrie_changes c
                    WHERE c.kind = 'i' AND {is_chosen_new} AND NOT EXISTS (SELECT FROM {table} t WHERE {has_new_key})"
            )
        };
        if has_null_keys { format!("{}; {}", statements(false), statements(true)) } else { statements(false) }
    }

    /// Conditions that a change's key on one `side` has a NULL, or has none, and that a row of the table has that key.
    /// `IS NOT DISTINCT FROM` would do for both, but can use neither an index nor a hash.
    fn matching(&self, side: &str, with_nulls: bool) -> (String, String) {
        let own = Vec::from_iter(self.key.iter().map(|&index| format!("t.{}", self.columns[index])));
        let changed = Vec::from_iter(self.key.iter().map(|index| format!("c.{side}{index}")));
        let [own_row, changed_row] = [&own, &changed].map(|columns| format!("ROW({})", columns.join(", ")));
        if !with_nulls {
            return (format!("{changed_row} IS NOT NULL"), format!("{own_row} = {changed_row}"));
        }
        let has_null = own.join(" IS NULL OR ") + " IS NULL";
        (format!("NOT {changed_row} IS NOT NULL"), format!("({has_null}) AND {own_row}::text = {changed_row}::text"))
    }

    fn each(&self, separator: &str, of_column: impl Fn(usize, &str) -> String) -> String {
        Vec::from_iter(self.columns.iter().enumerate().map(|(index, column)| of_column(index, column))).join(separator)
    }

    fn destination(&self) -> String {
        format!("{}::regclass", escape_literal(&self.table))
    }

    fn own_row(&self) -> String {
        format!("destination = {}", self.destination())
    }
}
