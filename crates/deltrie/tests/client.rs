//! The `client` crate against a real node, which is why these tests are here.

mod ports;

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::{ArrayRef, DictionaryArray, RecordBatch};
use arrow::datatypes::Int8Type;
use client::{Acknowledgements, Cluster, Failure, Producer, Superseded};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinHandle, JoinSet};

/// One node, with the table `t (word TEXT)`.
struct Node {
    up: Child,
    port: u16,
    cluster: Cluster,
    _dir: tempfile::TempDir,
}

impl Node {
    async fn start() -> Self {
        let (dir, port) = (tempfile::tempdir().unwrap(), ports::free());
        let mut command = Command::new(env!("CARGO_BIN_EXE_deltrie"));
        command.args(format!("up --nodes 1 --workers 1 --copies 1 --port {port}").split(' ')).current_dir(&dir);
        let cluster = Cluster::new(&[format!("127.0.0.1:{port}")], None).unwrap();
        let mut node = Self { up: command.stdout(Stdio::piped()).spawn().unwrap(), port, cluster, _dir: dir };
        let mut welcome = BufReader::new(node.up.stdout.take().unwrap()).lines();
        assert!(welcome.any(|line| line.unwrap().contains("ready")), "the node did not start");
        node.cluster.client(0).execute("CREATE TABLE t (word TEXT)").await.unwrap();
        node
    }

    fn producer(&self, saved: u64) -> Running {
        let producer = Producer::new(self.cluster.client(0), "p".into(), "t", &batch(&[]).schema(), Tell);
        let (batches, input) = mpsc::channel(1);
        Running { batches, outcome: tokio::spawn(producer.after(saved).run(input)) }
    }

    async fn words(&self) -> Vec<String> {
        self.cluster.client(0).execute("SELECT word FROM t ORDER BY word").await.unwrap().concat()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.up.kill().and_then(|()| self.up.wait()).unwrap();
    }
}

struct Running {
    batches: mpsc::Sender<(RecordBatch, oneshot::Sender<()>)>,
    outcome: JoinHandle<anyhow::Result<()>>,
}

impl Running {
    async fn write(&self, words: &[&str]) {
        let (tell, acknowledged) = oneshot::channel();
        self.batches.send((batch(words), tell)).await.unwrap();
        acknowledged.await.expect("the batch is acknowledged");
    }
}

struct Tell;

impl Acknowledgements for Tell {
    type Tag = oneshot::Sender<()>;

    fn acknowledged(&mut self, tell: Self::Tag, _time: u64) {
        tell.send(()).unwrap();
    }

    fn interrupted(&mut self, failure: &Failure) {
        panic!("nothing fails here, but: {failure}");
    }
}

fn batch(words: &[&str]) -> RecordBatch {
    let words: ArrayRef = Arc::new(DictionaryArray::<Int8Type>::from_iter(words.iter().copied()));
    RecordBatch::try_from_iter([("word", words)]).unwrap()
}

#[tokio::test]
async fn a_producer_sends_columns_that_have_dictionaries() {
    let node = Node::start().await;
    let producer = node.producer(0);
    producer.write(&["b", "a", "b"]).await;
    producer.write(&["c"]).await;
    assert_eq!(node.words().await, ["a", "b", "b", "c"]);
}

#[tokio::test]
async fn a_producer_that_is_taken_over_stops_and_leaves_its_successor_alone() {
    let node = Node::start().await;
    let old = node.producer(0);
    old.write(&["a"]).await;
    let new = node.producer(1);
    new.write(&["b"]).await;
    assert!(old.outcome.await.unwrap().unwrap_err().is::<Superseded>());
    new.write(&["c"]).await;
    assert_eq!(node.words().await, ["a", "b", "c"]);
}

/// Passes each connection to `port` on to the node's Flight port, and tells of each megabyte that it carries there.
async fn relay(port: u16, to: u16, megabytes: mpsc::UnboundedSender<()>) {
    let (listener, mut connections) = (TcpListener::bind(("127.0.0.1", port)).await.unwrap(), JoinSet::new());
    loop {
        let (mut from_client, mut to_client) = listener.accept().await.unwrap().0.into_split();
        let (mut from_node, mut to_node) = TcpStream::connect(("127.0.0.1", to)).await.unwrap().into_split();
        connections.spawn(async move { _ = tokio::io::copy(&mut from_node, &mut to_client).await });
        let megabytes = megabytes.clone();
        connections.spawn(async move {
            while let Ok(1_000_000) = tokio::io::copy(&mut (&mut from_client).take(1_000_000), &mut to_node).await {
                _ = megabytes.send(());
            }
        });
    }
}

#[tokio::test]
async fn a_producer_goes_back_to_its_own_node_and_sends_each_batch_once() {
    struct Count(Arc<AtomicUsize>);
    impl Acknowledgements for Count {
        type Tag = ();
        fn acknowledged(&mut self, (): (), _: u64) {
            self.0.fetch_add(1, Relaxed);
        }
        fn interrupted(&mut self, _: &Failure) {}
    }
    let (node, home, acknowledged) = (Node::start().await, ports::free(), Arc::new(AtomicUsize::new(0)));
    let cluster = Cluster::new(&[home, node.port].map(|port| format!("127.0.0.1:{port}")), None).unwrap();
    let producer = Producer::new(cluster.client(0), "p".into(), "t", &batch(&[]).schema(), Count(acknowledged.clone()));
    let (batches, input) = mpsc::channel(1);
    let producer = tokio::spawn(producer.run(input));
    let (carried, mut megabytes) = mpsc::unbounded_channel();
    let (mut carried, mut sent) = (Some(carried), 0);
    while megabytes.try_recv().is_err() {
        assert!(sent < 3000, "it stays away");
        batches.send((batch(&[&"x".repeat(20_000)]), ())).await.unwrap();
        sent += 1;
        if let Some(carried) = carried.take_if(|_| acknowledged.load(Relaxed) > 0) {
            tokio::spawn(relay(home + 1, node.port + 1, carried));
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    drop(batches);
    producer.await.unwrap().unwrap();
    assert_eq!((node.words().await.len(), acknowledged.load(Relaxed)), (sent, sent));
}

#[tokio::test]
async fn a_statement_gives_up_on_a_node_that_accepts_and_then_says_nothing() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Cluster::new(&[listener.local_addr().unwrap().to_string()], None).unwrap().client(0);
    let statement = tokio::spawn(async move { client.execute("SELECT 1").await });
    let (mut socket, _) = listener.accept().await.unwrap();
    socket.read_u8().await.unwrap();
    tokio::time::pause();
    assert_eq!(statement.await.unwrap().unwrap_err().to_string(), "a node went silent");
}
