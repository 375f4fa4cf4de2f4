//! A connection to one node's Postgres port.

use std::future::poll_fn;
use std::sync::Arc;

use anyhow::{Result, bail};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Notify;
use tokio::time::timeout;
use tokio_postgres::{SimpleQueryMessage, SimpleQueryRow};

use crate::SILENCE;

pub struct Session {
    client: tokio_postgres::Client,
    notices: Arc<Notify>,
}

impl Session {
    pub(crate) async fn sign_in(
        socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        user: &str,
        password: &str,
    ) -> Result<Self> {
        let mut config = tokio_postgres::Config::new();
        config.user(user).dbname("deltrie").password(password);
        let (client, mut connection) = config.connect_raw(socket, tokio_postgres::NoTls).await.map_err(plainly)?;
        let notices = Arc::new(Notify::new());
        let heard = notices.clone();
        tokio::spawn(async move {
            while let Some(Ok(_)) = poll_fn(|context| connection.poll_message(context)).await {
                heard.notify_one();
            }
        });
        Ok(Self { client, notices })
    }

    /// Its rows come back as text, with NULL as empty text.
    pub async fn execute(&self, statement: &str) -> Result<Vec<Vec<String>>> {
        let text = |row: SimpleQueryRow| (0..row.len()).map(|at| row.get(at).unwrap_or("").to_owned()).collect();
        let row = |message| if let SimpleQueryMessage::Row(row) = message { Some(text(row)) } else { None };
        Ok(self.client.simple_query(statement).await.map_err(plainly)?.into_iter().filter_map(row).collect())
    }

    /// Fails if the node falls silent. So the statement must be quick, or report its progress as a `CREATE` does.
    pub async fn execute_unless_silent(&self, statement: &str) -> Result<Vec<Vec<String>>> {
        tokio::select! {
            biased;
            outcome = self.execute(statement) => outcome,
            () = async { while timeout(SILENCE, self.notices.notified()).await.is_ok() {} } => {
                bail!("the node has said nothing for {SILENCE:?}")
            }
        }
    }
}

/// What the node said, without the driver's wrapping.
fn plainly(error: tokio_postgres::Error) -> anyhow::Error {
    let Some(refusal) = error.as_db_error() else { return error.into() };
    let sentences = [Some(refusal.message()), refusal.detail(), refusal.hint()].into_iter().flatten();
    anyhow::Error::msg(Vec::from_iter(sentences.map(|sentence| sentence.trim_end_matches('.'))).join(". "))
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_statement_is_awaited_while_its_node_sends_notices_and_fails_once_it_is_silent() {
        let (socket, mut node) = tokio::io::duplex(4096);
        node.write_all(b"R\0\0\0\x08\0\0\0\0Z\0\0\0\x05I").await.unwrap();
        let session = Session::sign_in(socket, "user", "").await.unwrap();
        let started = Instant::now();
        let reporting = async {
            for _ in 0..6 {
                sleep(SILENCE / 2).await;
                node.write_all(b"N\0\0\0\x17SNOTICE\0C00000\0Mx\0\0").await.unwrap();
            }
        };
        let (outcome, ()) = tokio::join!(timeout(10 * SILENCE, session.execute_unless_silent("CREATE")), reporting);
        assert!(outcome.unwrap().unwrap_err().to_string().contains("said nothing"));
        assert!(started.elapsed() >= 4 * SILENCE);
    }
}
