//! `deltrie node`: one node and its four ports.

#[derive(clap::Args)]
pub struct Arguments {}

pub async fn run(_: Arguments) -> anyhow::Result<()> {
    todo!()
}
