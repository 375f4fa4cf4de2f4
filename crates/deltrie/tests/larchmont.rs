//! `deltrie bench` and `deltrie demo`, run as a user would. They check answers and never speed.

mod ports;

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use client::Cluster;
use serde_json::Value;

const SMALL: &str = "bench larchmont --parcels-per-worker 10k --rate 5k --check-every-s 1 --check-rows 1k";

fn start(dir: &Path, arguments: &str) -> Child {
    let mut command = Command::new(env!("CARGO_BIN_EXE_deltrie"));
    command.args(arguments.split(' ')).current_dir(dir).stdout(Stdio::piped()).stderr(Stdio::piped());
    command.spawn().unwrap()
}

/// Benchmarks that start at the same moment could find the same ports free, so these are told theirs.
fn start_small(dir: &Path, flags: &str) -> Child {
    start(dir, &format!("{SMALL} --port {} {flags}", ports::free()))
}

/// The standard output of a command that must succeed.
fn finish(child: Child) -> String {
    let output = child.wait_with_output().unwrap();
    let (stdout, stderr) = (String::from_utf8(output.stdout).unwrap(), String::from_utf8(output.stderr).unwrap());
    assert!(output.status.success(), "{stdout}\n{stderr}");
    stdout
}

fn report(dir: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(dir.join("report.json")).unwrap()).unwrap()
}

#[test]
fn a_benchmark_is_right_ends_with_its_stable_line_and_leaves_only_its_report() {
    let dir = tempfile::tempdir().unwrap();
    let output =
        finish(start(dir.path(), &format!("{SMALL} --nodes 3 --phases standard:3,steady:2 --json report.json")));
    let fields = output.lines().last().unwrap().split(' ').map(|field| field.split('=').next().unwrap());
    assert_eq!(
        fields.collect::<Vec<_>>().join(" "),
        "larchmont mix workers cores parcels rate rate_per_core p99_ms worst_ms fresh right"
    );
    let report = report(dir.path());
    assert_eq!(report["answers"]["right"], true);
    assert!(report["answers"]["subscribers_checked"].as_u64().unwrap() >= 24);
    assert_eq!(report["timeline"].as_array().unwrap().len(), 5);
    assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 1);
}

#[test]
fn the_hot_mix_is_right_with_text_decimals_and_nulls() {
    let dir = tempfile::tempdir().unwrap();
    let output = finish(start_small(dir.path(), "--nodes 2 --workers 2 --mix hot --format text --seconds 5"));
    assert!(output.ends_with("right=true\n"), "{output}");
}

#[test]
fn wide_rows_are_right_both_signed_and_as_upserts() {
    for form in ["--mix standard", "--mix hot --upserts"] {
        let dir = tempfile::tempdir().unwrap();
        let output = finish(start_small(dir.path(), &format!("--nodes 2 --format wide --seconds 3 {form}")));
        assert!(output.ends_with("right=true\n"), "{output}");
    }
}

#[test]
fn a_benchmark_stays_right_when_a_node_is_killed_under_its_load() {
    let dir = tempfile::tempdir().unwrap();
    let mut bench = start_small(dir.path(), "--nodes 3 --seconds 12 --json report.json");
    let mut progress = BufReader::new(bench.stderr.as_mut().unwrap()).lines();
    let first_node = progress.next().unwrap().unwrap();
    let pid = first_node.split_whitespace().skip_while(|&word| word != "pid").nth(1).expect(&first_node);
    assert!(progress.any(|line| line.unwrap().starts_with("standard")), "the load never started");
    assert!(Command::new("kill").args(["-9", pid]).status().unwrap().success());
    finish(bench);
    let report = report(dir.path());
    assert_eq!(report["answers"]["right"], true);
    assert_eq!(report["answers"]["times_missed"], serde_json::json!([]));
    assert!(!report["interruptions"].as_object().unwrap().is_empty());
}

#[tokio::test]
async fn one_stray_parcel_voids_the_run() {
    let dir = tempfile::tempdir().unwrap();
    let mut bench = start_small(dir.path(), "--nodes 1 --seconds 12");
    let mut progress = BufReader::new(bench.stderr.as_mut().unwrap()).lines();
    let address = progress.next().unwrap().unwrap().split_whitespace().nth(1).unwrap().to_owned();
    assert!(progress.any(|line| line.unwrap().starts_with("standard")), "the load never started");
    let intruder = Cluster::new(&[address], None).unwrap().client(0);
    intruder.execute("INSERT INTO parcels VALUES (999999999, 0, 0, 0, 0, 50, 300, 0)").await.unwrap();
    let output = bench.wait_with_output().unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    assert!(!output.status.success() && report.ends_with("right=false\n"), "{report}");
    for wrong in ["parcels", "depot_inventory", "late_parcels", "customer_totals", "WHERE depot_id = 0`"] {
        assert!(report.contains(&format!(" {wrong} accounts for")), "{wrong} is not blamed in:\n{report}");
    }
}

#[test]
fn two_load_machines_add_up_to_one_right_report() {
    let dir = tempfile::tempdir().unwrap();
    let port = ports::free();
    let mut up = start(dir.path(), &format!("up --nodes 3 --workers 1 --port {port}"));
    let mut welcome = BufReader::new(up.stdout.as_mut().unwrap()).lines();
    if !welcome.any(|line| line.unwrap().contains("ready")) {
        panic!("the cluster did not start: {}", String::from_utf8_lossy(&up.wait_with_output().unwrap().stderr));
    }
    let shared = format!("{SMALL} --at 127.0.0.1:{port} --seconds 3 --load-machines 2");
    let machines =
        [0, 1].map(|machine| start(dir.path(), &format!("{shared} --load-machine {machine} --record {machine}")));
    let outputs = machines.map(Child::wait_with_output);
    up.kill().and_then(|()| up.wait()).unwrap();
    for output in outputs.map(Result::unwrap) {
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    let output = finish(start(dir.path(), "bench report 0 1"));
    assert!(output.ends_with("right=true\n"), "{output}");
}

#[test]
fn the_demo_shows_three_views_and_how_to_connect() {
    let dir = tempfile::tempdir().unwrap();
    let output = finish(start(dir.path(), "demo --seconds 6 --parcels 20k --rate 2k"));
    for expected in ["depot_inventory:", "late_by", "charge_cents", "psql postgresql://", "right=true"] {
        assert!(output.contains(expected), "no {expected} in:\n{output}");
    }
}

#[test]
fn the_demo_stops_offering_the_pid_of_a_node_that_has_died() {
    let dir = tempfile::tempdir().unwrap();
    let mut demo = start(dir.path(), &format!("demo --seconds 60 --parcels 1k --rate 1k --port {}", ports::free()));
    let lines = BufReader::new(demo.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut footers = lines.filter(|line| line.starts_with("Watch"));
    let first = footers.next().unwrap();
    let (_, pid) = first.split_once("kill -9 ").expect(&first);
    assert!(Command::new("kill").args(["-9", pid]).status().unwrap().success());
    let later = footers.find(|footer| *footer != first).expect("the pid was offered to the end");
    assert!(later.ends_with("One node is down, and the others go on"), "{later}");
    // The demo ends once no one reads.
    drop(footers);
    finish(demo);
}

#[tokio::test]
async fn a_run_whose_subscriber_gives_up_fails_but_leaves_its_record_and_its_report() {
    let dir = tempfile::tempdir().unwrap();
    let mut bench = start_small(dir.path(), "--nodes 1 --seconds 600 --record record --json report.json");
    let mut progress = BufReader::new(bench.stderr.as_mut().unwrap()).lines();
    let address = progress.next().unwrap().unwrap().split_whitespace().nth(1).unwrap().to_owned();
    assert!(progress.map(Result::unwrap).filter(|line| line.starts_with("standard")).nth(1).is_some());
    let operator = Cluster::new(&[address], None).unwrap().client(0);
    operator.execute("DROP MATERIALIZED VIEW late_parcels").await.unwrap();
    assert!(!bench.wait_with_output().unwrap().status.success());

    let report = report(dir.path());
    assert_eq!(report["answers"]["right"], false);
    assert_eq!(report["phases"][0]["finished"], false);
    assert!(report["phases"][0]["freshness_ms"]["count"].as_u64().unwrap() > 0);
    let again = String::from_utf8(start(dir.path(), "bench report record").wait_with_output().unwrap().stdout).unwrap();
    assert!(again.contains("ABANDONED: ") && again.contains("late_parcels"), "{again}");
}
