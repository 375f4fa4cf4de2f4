//! Answers a prepared lookup whose Bind, Execute and Sync have arrived together, without opening a portal or a transaction.
//!
//! The client is sent the same bytes as if each message had been answered in turn. Nothing is sent or consumed until the
//! answer is at hand, so a lookup that gives up is left as it came.

use std::pin::pin;

use session::activity::State;
use sql::Result;

use crate::postgres::connection::Connection;
use crate::postgres::rows::{columns_of, describe, put_row};
use crate::postgres::wire::{Bind, Fields, Frame, Request, Wire};

/// Each is for the unnamed portal, and the `Execute` has no limit on rows.
const DESCRIBE: &[u8] = b"D\0\0\0\x06P\0";
const EXECUTE_AND_SYNC: &[u8] = b"E\0\0\0\x09\0\0\0\0\0S\0\0\0\x04";
/// Longer parameters may have to be charged for.
const MAX_BIND_BYTES: usize = 1 << 10;

/// What follows a `Bind`.
#[derive(Clone, Copy)]
struct Rest {
    describes: bool,
    size_bytes: usize,
}

impl Rest {
    fn of(frame: &Frame, wire: &Wire) -> Option<Self> {
        let is_short_bind =
            frame.tag == b'B' && frame.body.0.len() <= MAX_BIND_BYTES && frame.body.0.starts_with(b"\0");
        let describes = wire.unread().starts_with(DESCRIBE);
        let describe_bytes = if describes { DESCRIBE.len() } else { 0 };
        (is_short_bind && wire.unread()[describe_bytes..].starts_with(EXECUTE_AND_SYNC))
            .then_some(Self { describes, size_bytes: describe_bytes + EXECUTE_AND_SYNC.len() })
    }
}

impl Connection {
    /// Answers such lookups for as long as they come, starting at `frame`, which begins a request. Gives the first message of
    /// the first request that it has not answered.
    pub async fn answer_lookups(&mut self, mut frame: Frame) -> Result<Frame> {
        // Lookups change nothing that this depends on.
        if Rest::of(&frame, &self.wire).is_none() || !self.is_plain() {
            return Ok(frame);
        }
        self.apply_settings();
        while let Some(rest) = Rest::of(&frame, &self.wire)
            && let Ok(Request::Bind(bind)) = (Frame { tag: frame.tag, body: Fields(frame.body.0.clone()) }).decode()
            && pin!(self.answer_exchange(&bind, rest)).await.is_some()
        {
            self.wire.skip(rest.size_bytes);
            if self.wire.is_full() {
                self.wire.flush().await?;
            }
            frame = self.wire.frame().await?;
            self.begin_request();
        }
        Ok(frame)
    }

    /// Whether a query would be a transaction of its own that reads the latest time, with no clock to watch.
    fn is_plain(&self) -> bool {
        let has_limit =
            ["statement_timeout", "idle_session_timeout"].iter().any(|it| self.settings.limit(it).is_some());
        self.transaction.is_blank() && !self.default_mode().isolation.repeats_reads() && !has_limit
    }

    async fn answer_exchange(&mut self, bind: &Bind, rest: Rest) -> Option<()> {
        let parsed = self.statements.get(&bind.statement).filter(|parsed| parsed.was_lookup())?;
        let subject = parsed.statement.as_ref().filter(|it| matches!(it, sql::Statement::Query(_)))?;
        if bind.parameters.len() != parsed.parameter_types.len() {
            return None;
        }
        self.entry.begin(&parsed.listed_text);
        let parameters = parsed.decode_parameters(bind).ok()?;
        let (answer, _) =
            super::find(&self.frontend, &self.caller, &self.session, parsed, subject, &parameters, None).await?;
        parsed.check_unchanged(answer.schema_ref()).ok()?;
        let columns = columns_of(&answer, self.session.zone()).ok()?;

        let (wire, formats) = (&mut self.wire, &bind.result_formats);
        wire.put_with(b'2', |_| {});
        if rest.describes {
            let schema = parsed.schema.as_ref().expect("it is unchanged");
            match parsed.description.get() {
                Some((known, message)) if known == formats => wire.put_encoded(message),
                _ => _ = parsed.description.set((formats.clone(), wire.record(|wire| describe(wire, schema, formats)))),
            }
        }
        (0..answer.num_rows()).for_each(|row| put_row(wire, &columns, row, formats));
        wire.put_with(b'C', |output| {
            for part in ["SELECT ", itoa::Buffer::new().format(answer.num_rows()), "\0"] {
                output.extend_from_slice(part.as_bytes());
            }
        });
        wire.put_with(b'Z', |output| output.extend_from_slice(b"I"));
        self.entry.end(State::Idle);
        Some(())
    }
}
