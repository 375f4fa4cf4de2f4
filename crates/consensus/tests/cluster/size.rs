use std::time::Duration;

use consensus::{Config, Init, Log, Machine, Node};
use exchange::{Network, NetworkConfig};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
struct TotalBytes(usize);

impl Machine for TotalBytes {
    type Command = String;
    type Reply = ();

    fn apply(&mut self, text: String) {
        self.0 += text.len();
    }
}

/// The file is rewritten from memory, so it is at least as large as the entries that are kept there.
#[tokio::test(flavor = "multi_thread")]
async fn a_few_large_commands_do_not_pile_up_in_the_log() {
    let dir = tempfile::tempdir().unwrap();
    let network = Network::bind(NetworkConfig::loopback()).await.unwrap();
    let config = Config {
        dir: dir.path().into(),
        me: Node { address: network.address().clone(), machine: "a".into(), zone: None },
        seeds: Vec::new(),
        bad_disks: 0,
        disk_never_goes_back: false,
        cluster: None,
    };
    let log = Log::<TotalBytes>::start(config, network).await.unwrap();
    tokio::spawn(crate::harness::keep_asking(log.clone(), Init { expect: 1, accept_loss: false }));
    let term = log.status().wait_for(|status| status.leading.is_some()).await.unwrap().leading.unwrap();
    for _ in 0..100 {
        log.propose(term, &"x".repeat(1 << 20)).await.unwrap();
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(log.read(term, |total| total.0).await, Ok(100 << 20));
    log.stop().await;
    assert!(dir.path().join("log").metadata().unwrap().len() < 50 << 20);
}
