//! Long requests and answers over a link that is slow, but works.

use std::time::Duration;

use bytes::Bytes;
use exchange::{Address, Call, Error, Network, NetworkConfig, Streaming};
use futures::{StreamExt, future, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};

const CALL: Call<(), Bytes> = Call::bulk("call");
const SEND: Call<Bytes, usize> = Call::bulk("send");
const STREAM: Streaming<(), Bytes> = Streaming::new("stream");
const TIMEOUT: Duration = Duration::from_secs(3);
const PIECE_BYTES: usize = 16 << 10;
const PIECE_PERIOD: Duration = Duration::from_millis(20);
/// It takes nine seconds, which is longer than a link may be silent.
const ANSWER_BYTES: usize = 450 * PIECE_BYTES;

/// The two messages with which a node opens a connection: its version and its name.
async fn read_greeting(stream: &mut TcpStream) -> Vec<u8> {
    let mut greeting = Vec::new();
    for _ in 0..2 {
        let head_bytes = stream.read_u32_le().await.unwrap();
        let mut checksum_and_head = vec![0; 4 + head_bytes as usize];
        stream.read_exact(&mut checksum_and_head).await.unwrap();
        greeting.extend(head_bytes.to_le_bytes().into_iter().chain(checksum_and_head));
    }
    greeting
}

/// A free address, and the greeting of a node that has it. The host is random, so that nothing else takes the port.
async fn vacant_node() -> (Address, Vec<u8>) {
    let [a, b, c] = [(); 3].map(|()| rand::random_range(2..250u8));
    let node = Network::bind(NetworkConfig::new(Address::new(&format!("127.{a}.{b}.{c}"), 0))).await.unwrap();
    let address = node.address().clone();
    let greeting = read_greeting(&mut TcpStream::connect((address.host(), address.peer_port())).await.unwrap()).await;
    node.close().await;
    (address, greeting)
}

async fn trickle(from: &mut OwnedReadHalf, to: &mut OwnedWriteHalf, max_bytes: usize) {
    let mut from = from.take(max_bytes as u64);
    let mut piece = vec![0; PIECE_BYTES];
    while let Ok(bytes) = from.read(&mut piece).await
        && to.write_all(&piece[..bytes]).await.is_ok()
    {
        tokio::time::sleep(PIECE_PERIOD).await;
    }
}

/// A caller, and the address of a server. Bytes pass slowly between them, and stop after `max_bytes` either way.
async fn slow_link(max_bytes: usize) -> (Network, Address) {
    let server = Network::bind(NetworkConfig::loopback()).await.unwrap();
    let answer = || future::ready(Bytes::from(vec![7; ANSWER_BYTES]));
    server.serve(CALL, move |_, ()| answer());
    server.serve(SEND, |_, request| future::ready(request.len()));
    server.serve_stream(STREAM, move |_, ()| stream::once(answer()));
    let (address, greeting) = vacant_node().await;
    let listener = TcpListener::bind((address.host(), address.peer_port())).await.unwrap();
    tokio::spawn(async move {
        let (mut requests, mut to_caller) = listener.accept().await.unwrap().0.into_split();
        let mut far = TcpStream::connect(("127.0.0.1", server.address().peer_port())).await.unwrap();
        // The caller must hear the name that it dialled.
        read_greeting(&mut far).await;
        to_caller.write_all(&greeting).await.unwrap();
        let (mut answers, mut to_server) = far.into_split();
        let requests = trickle(&mut requests, &mut to_server, max_bytes);
        future::join(requests, trickle(&mut answers, &mut to_caller, max_bytes)).await;
    });
    (Network::bind(NetworkConfig::loopback()).await.unwrap(), address)
}

async fn call_and_stream(max_bytes: usize) -> [Result<Bytes, Error>; 2] {
    let call = async {
        let (caller, to) = slow_link(max_bytes).await;
        caller.call(&to, CALL, &(), TIMEOUT).await
    };
    let item = async {
        let (caller, to) = slow_link(max_bytes).await;
        caller.stream(&to, STREAM, &(), TIMEOUT)?.next().await.unwrap()
    };
    future::join(call, item).await.into()
}

#[tokio::test]
async fn an_answer_that_keeps_arriving_outlasts_its_timeout_and_keeps_its_link() {
    for answer in call_and_stream(usize::MAX).await {
        assert_eq!(answer.unwrap().len(), ANSWER_BYTES);
    }
}

#[tokio::test]
async fn an_answer_that_stops_halfway_ends_in_an_error() {
    for answer in call_and_stream(16 * PIECE_BYTES).await {
        assert!(matches!(answer, Err(Error::TimedOut { .. } | Error::Broken { .. })));
    }
}

async fn send(max_bytes: usize) -> Result<usize, Error> {
    let (caller, to) = slow_link(max_bytes).await;
    caller.call(&to, SEND, &Bytes::from(vec![7; ANSWER_BYTES]), TIMEOUT).await
}

#[tokio::test]
async fn a_request_that_keeps_arriving_outlasts_its_timeout_and_keeps_its_link() {
    assert_eq!(send(usize::MAX).await.unwrap(), ANSWER_BYTES);
}

#[tokio::test]
async fn a_request_that_stops_halfway_ends_in_an_error() {
    assert!(matches!(send(16 * PIECE_BYTES).await, Err(Error::TimedOut { .. } | Error::Broken { .. })));
}
