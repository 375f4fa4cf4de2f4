//! Runs SQL for a client of another port, as a Postgres connection within the process.
//!
//! So a statement means the same there, with the same rights and limits, and none of that is written twice.

use std::sync::Arc;

use bytes::BufMut;
use futures::Stream;
use pgwire::api::Type;
use serde::Serialize;
use session::Frontend;
use session::access::Caller;
use sql::{Error, Result, SqlState};

use super::connection::Connection;
use super::settings::Settings;
use super::wire::{Fields, Wire};
use crate::listener::{Guest, Socket};

const PIPE_BYTES: usize = 64 << 10;

/// One part of an answer. Values are text, as psql would show them.
#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Reply {
    Columns(Vec<Column>),
    Row(Vec<Option<String>>),
    /// A statement has ended, with this tag.
    Done(String),
    Notice(String),
}

#[derive(Serialize)]
pub struct Column {
    name: String,
    r#type: String,
}

/// Runs the statements in `text` until one fails, or the stream is dropped. A transaction left open is rolled back.
pub fn ask(
    frontend: Arc<Frontend>,
    caller: Caller,
    guest: Arc<Guest>,
    text: String,
) -> impl Stream<Item = Result<Reply>> {
    let [mut client, server] = <[_; 2]>::from(tokio::io::duplex(PIPE_BYTES)).map(|end| {
        let mut wire = Wire::new(Socket::within(end, guest.clone()));
        wire.set_limit(u32::MAX as usize, None);
        wire.carries_copy = false;
        wire
    });
    // The conversation ends when its client does, and is never cut off inside a commit.
    frontend.sql_runtime.clone().spawn(async move {
        Connection::new(frontend, caller, server, Settings::default()).run().await.ok();
    });
    async_stream::try_stream! {
        if text.contains('\0') {
            Err(Error::new(SqlState::SYNTAX_ERROR, "a statement can't hold the character NUL"))?;
        }
        client.frame().await?;
        client.put_with(b'Q', |output| [text.as_bytes(), b"\0"].into_iter().for_each(|part| output.put_slice(part)));
        loop {
            let frame = client.frame().await?;
            let mut body = frame.body;
            yield match frame.tag {
                b'T' => Reply::Columns(body.list(column)?),
                b'D' => Reply::Row(body.list(|body| Ok(body.value()?.map(|text| String::from_utf8_lossy(&text).into())))?),
                b'C' => Reply::Done(body.text()?),
                b'N' => Reply::Notice(report(body)?.message),
                b'E' => Err(report(body)?)?,
                b'Z' => break,
                _ => continue,
            };
        }
    }
}

fn column(body: &mut Fields) -> Result<Column> {
    let (name, _table, _number, oid) = (body.text()?, body.i32()?, body.i16()?, body.i32()?);
    let (_size, _modifier, _format) = (body.i16()?, body.i32()?, body.i16()?);
    Ok(Column { name, r#type: Type::from_oid(oid as u32).unwrap_or(Type::TEXT).name().to_owned() })
}

/// An error or a notice.
fn report(mut body: Fields) -> Result<Error> {
    let mut error = Error::internal("");
    while let Some((code, text)) = body.text()?.split_at_checked(1) {
        match (code, text.as_bytes().first_chunk()) {
            ("C", Some(sqlstate)) => error.sqlstate = SqlState::new(sqlstate),
            ("M", _) => error.message = text.to_owned(),
            ("D", _) => error.detail = Some(text.to_owned()),
            ("H", _) => error.hint = Some(text.to_owned()),
            _ => {}
        }
    }
    Ok(error)
}
