//! A cluster of 128 processes. It has a test program to itself, since it would starve the tests beside it.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::Value;

const BENCH: &str = "bench larchmont --nodes 128 --machines 16 --parcels-per-worker 2k --rate 10k --seconds 20 \
                     --producers 32 --subscribers 48 --batch-ms 200 --check-every-s 4 --json report.json";

#[test]
fn a_cluster_of_128_processes_stays_right_through_the_loss_of_a_machine() {
    let dir = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_deltrie"));
    command.args(BENCH.split_whitespace()).current_dir(&dir).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut bench = command.spawn().unwrap();

    let mut progress = BufReader::new(bench.stderr.take().unwrap()).lines().map(Result::unwrap);
    let pid = |line: String| line.split_whitespace().skip_while(|&word| word != "pid").nth(1).expect(&line).to_owned();
    let pids: Vec<_> = progress.by_ref().take(128).map(pid).collect();
    assert!(progress.any(|line| line.starts_with("standard")), "the load never started");
    // Nodes are dealt to machines in turn. The first machine has the founder of the cluster.
    assert!(Command::new("kill").arg("-9").args(pids.iter().step_by(16)).status().unwrap().success());
    let progress: Vec<_> = progress.collect();
    let output = bench.wait_with_output().unwrap();
    assert!(output.status.success(), "{}\n{}", progress.join("\n"), String::from_utf8_lossy(&output.stdout));

    let report: Value = serde_json::from_slice(&std::fs::read(dir.path().join("report.json")).unwrap()).unwrap();
    assert_eq!(report["answers"]["right"], true);
    let nodes = report["status_at_end"]["nodes"].as_array().unwrap();
    assert_eq!(nodes.iter().filter(|node| node["up"] == true).count(), 120);
}
