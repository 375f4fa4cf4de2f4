//! Long answers over a link that is slow, but works.

use std::time::Duration;

use bytes::Bytes;
use exchange::{Address, Call, Error, Network, NetworkConfig, Streaming};
use futures::{StreamExt, future, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const CALL: Call<(), Bytes> = Call::bulk("call");
const STREAM: Streaming<(), Bytes> = Streaming::new("stream");
const TIMEOUT: Duration = Duration::from_secs(3);
const PIECE_BYTES: usize = 16 << 10;
const PIECE_PERIOD: Duration = Duration::from_millis(20);
/// It takes nine seconds, which is longer than a link may be silent.
const ANSWER_BYTES: usize = 450 * PIECE_BYTES;

/// A caller, and the address of a server whose answers reach it slowly and stop after `max_bytes`.
async fn slow_link(max_bytes: usize) -> (Network, Address) {
    let server = Network::bind(NetworkConfig::loopback()).await.unwrap();
    let answer = || future::ready(Bytes::from(vec![7; ANSWER_BYTES]));
    server.serve(CALL, move |_, ()| answer());
    server.serve_stream(STREAM, move |_, ()| stream::once(answer()));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let offset = server.address().peer_port() - server.address().port();
    let address = Address::new("127.0.0.1", listener.local_addr().unwrap().port() - offset);
    tokio::spawn(async move {
        let (mut requests, mut to_caller) = listener.accept().await.unwrap().0.into_split();
        let far = TcpStream::connect(("127.0.0.1", server.address().peer_port())).await.unwrap();
        let (answers, mut to_server) = far.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut requests, &mut to_server).await });
        let mut answers = answers.take(max_bytes as u64);
        let mut piece = vec![0; PIECE_BYTES];
        while let Ok(bytes) = answers.read(&mut piece).await
            && to_caller.write_all(&piece[..bytes]).await.is_ok()
        {
            tokio::time::sleep(PIECE_PERIOD).await;
        }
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
