//! `deltrie init`: the only way to found a cluster, or to have one go on without most of its voters' disks.
//!
//! No node remembers the request, so it is repeated until the cluster is ready, and ends with this command.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use client::Login;
use node::{Init, InitStage};
use serde::Deserialize;

use crate::output::{remark, say};
use crate::remote::{self, Refused, Remote};

const POLL: Duration = Duration::from_millis(100);
/// Every start passes through several waits, so only one that lasts this long is told.
const LASTING_WAIT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    /// Found the cluster once this many nodes, and all the seeds, are running with empty folders
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    expect: u16,
    /// Also let a cluster go on that waits because most voters have lost their disks, without any writes that only
    /// those disks had
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    remote: Remote,
}

/// A node's answer to one request.
#[derive(Deserialize)]
pub struct Answer {
    pub stage: InitStage,
    pub ready: bool,
    waiting: Option<String>,
}

impl Answer {
    pub fn why_not_ready(&self) -> String {
        let waiting = self.waiting.as_deref().unwrap_or("shards are being loaded");
        match &self.stage {
            InitStage::Unfounded(what) => format!("the founding waits for {what}"),
            InitStage::Founding => "the first voters are electing a coordinator".into(),
            InitStage::Exists | InitStage::LacksDisks => format!("the cluster exists, but {waiting}"),
        }
    }
}

pub async fn ask(address: &str, login: Option<&Login>, request: Init) -> anyhow::Result<Answer> {
    let answer = remote::call(address, login, "/init", Some(&serde_json::to_value(request)?)).await?;
    serde_json::from_value(answer).with_context(|| format!("node {address} is of another release"))
}

pub async fn run(Arguments { expect, accept_loss, remote }: Arguments) -> anyhow::Result<()> {
    let login = remote.login()?;
    let request = Init { expect: expect.into(), accept_loss };
    let mut outcome = "The cluster already exists, so nothing was changed.";
    let mut wait = Wait::default();
    let mut exists = false;
    loop {
        let answer = match ask(&remote.at, login.as_ref(), request).await {
            Err(refusal) if refusal.is::<Refused>() => return Err(refusal),
            // The node might come back empty, and be taken for a new one.
            Err(error) if exists => return Err(error.context("the cluster exists, but its node stopped answering")),
            answer => answer,
        };
        let stage = answer.as_ref().ok().map(|answer| &answer.stage);
        exists |= matches!(stage, Some(InitStage::Exists | InitStage::LacksDisks));
        match stage {
            Some(InitStage::Founding) => outcome = "Founded a new cluster.",
            Some(InitStage::LacksDisks) if accept_loss => outcome = "The cluster has gone on without the lost disks.",
            _ => {}
        }
        if let Ok(Answer { ready: true, waiting, .. }) = &answer {
            match waiting {
                None => say!("{outcome} It is ready."),
                Some(why) => say!("{outcome} It is ready for reads, but {why}."),
            }
            return Ok(());
        }
        let reason = answer.as_ref().map_or_else(|error| format!("{error:#}"), Answer::why_not_ready);
        if let Some(reason) = wait.has_lasted(reason) {
            let is_stuck = stage == Some(&InitStage::LacksDisks) && !accept_loss;
            ensure!(!is_stuck, "nothing was changed: {reason}");
            remark!("Still trying: {reason}");
        }
        tokio::time::sleep(POLL).await;
    }
}

/// The latest reason for which a cluster is not ready.
#[derive(Default)]
pub struct Wait {
    reason: String,
    /// `None` once it has been told.
    since: Option<Instant>,
}

impl Wait {
    /// Gives the reason back once, when it has lasted long enough to be worth telling.
    pub fn has_lasted(&mut self, reason: String) -> Option<&str> {
        if reason != self.reason {
            *self = Self { reason, since: Some(Instant::now()) };
        }
        self.since.take_if(|since| since.elapsed() >= LASTING_WAIT).map(|_| self.reason.as_str())
    }
}
