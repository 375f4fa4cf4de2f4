//! Calls, notices and streams, over real sockets.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use exchange::{Address, Call, ClusterId, Error, Network, NetworkConfig, Notice, Streaming};
use futures::{StreamExt, TryStreamExt, future, stream};
use tokio::io::AsyncWriteExt;
use tokio::sync::mpsc;

const TIME_LIMIT: Duration = Duration::from_secs(30);
const ECHO: Call<Bytes, Bytes> = Call::new("echo");
const HANG: Call<(), ()> = Call::new("hang");
const NUMBER: Notice<u32> = Notice::new("number");
const BLOCKS: Streaming<usize, Bytes> = Streaming::new("blocks");

async fn start(config: NetworkConfig) -> Network {
    let network = Network::bind(config).await.unwrap();
    network.serve(ECHO, |_, bytes| future::ready(bytes));
    network.serve(HANG, |_, ()| future::pending());
    network
}

async fn pair() -> (Network, Network) {
    (start(NetworkConfig::loopback()).await, start(NetworkConfig::loopback()).await)
}

async fn echo(from: &Network, to: &Network) -> Result<(), Error> {
    from.call(to.address(), ECHO, &Bytes::from("hello"), TIME_LIMIT).await.map(|reply| assert_eq!(reply, "hello"))
}

fn block(number: usize) -> Bytes {
    vec![number as u8; 100_000].into()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn each_of_many_concurrent_calls_gets_its_own_reply() {
    let (here, there) = pair().await;
    for to in [&there, &here] {
        let calls = (0..200).map(|number| {
            let (here, to) = (here.clone(), to.address().clone());
            tokio::spawn(async move {
                assert_eq!(here.call(&to, ECHO, &block(number), TIME_LIMIT).await.unwrap(), block(number));
            })
        });
        future::try_join_all(calls).await.unwrap();
    }
}

#[tokio::test]
async fn notices_arrive_in_order_and_name_their_sender() {
    let (here, there) = pair().await;
    let (sender, mut heard) = mpsc::unbounded_channel();
    there.serve_notice(NUMBER, move |from, number| sender.send((from, number)).unwrap());
    (0..5000).for_each(|number| here.notify(there.address(), NUMBER, &number));
    for number in 0..5000 {
        assert_eq!(heard.recv().await.unwrap(), (here.address().clone(), number));
    }
}

#[tokio::test]
async fn a_stalled_stream_stops_its_server_and_holds_up_nothing_else() {
    let (here, there) = pair().await;
    let made = Arc::new(AtomicUsize::new(0));
    let counter = made.clone();
    there.serve_stream(BLOCKS, move |_, count| {
        let counter = counter.clone();
        stream::iter(0..count).map(block).inspect(move |_| _ = counter.fetch_add(1, Ordering::Relaxed))
    });
    let stalled = here.stream(there.address(), BLOCKS, &1000, TIME_LIMIT).unwrap();
    let read: Vec<_> = here.stream(there.address(), BLOCKS, &300, TIME_LIMIT).unwrap().try_collect().await.unwrap();
    assert_eq!(read, (0..300).map(block).collect::<Vec<_>>());
    assert!(made.load(Ordering::Relaxed) < 320);
    assert_eq!(stalled.map(Result::unwrap).count().await, 1000);
}

#[tokio::test]
async fn dropping_a_stream_drops_it_on_the_server() {
    let (here, there) = pair().await;
    let (sender, mut opened) = mpsc::unbounded_channel();
    there.serve_stream(BLOCKS, move |_, _| {
        let (items, mut receiver) = mpsc::channel(1);
        sender.send(items).unwrap();
        stream::poll_fn(move |context| receiver.poll_recv(context))
    });
    let items = here.stream(there.address(), BLOCKS, &0, TIME_LIMIT).unwrap();
    let served = opened.recv().await.unwrap();
    drop(items);
    served.closed().await;
}

#[tokio::test]
async fn a_stream_that_is_cut_short_or_silent_ends_in_an_error() {
    let (here, there) = pair().await;
    there.serve_stream(BLOCKS, |_, count| stream::iter(0..count).map(block).chain(stream::pending()));
    let mut silent = here.stream(there.address(), BLOCKS, &0, Duration::from_millis(20)).unwrap();
    assert!(matches!(silent.next().await, Some(Err(Error::TimedOut { .. }))));
    let mut items = here.stream(there.address(), BLOCKS, &1, TIME_LIMIT).unwrap();
    items.next().await.unwrap().unwrap();
    there.close().await;
    assert!(matches!(items.next().await, Some(Err(Error::Broken { .. }))));
    assert!(items.next().await.is_none());
}

#[tokio::test]
async fn a_stopped_node_is_refused_at_once_and_reached_again_when_it_returns() {
    let (here, there) = pair().await;
    let hanging = here.call(there.address(), HANG, &(), TIME_LIMIT);
    echo(&here, &there).await.unwrap();
    there.close().await;
    assert!(matches!(hanging.await, Err(Error::Broken { .. })));
    assert!(matches!(echo(&here, &there).await, Err(Error::Unreachable { refused: true, .. })));
    let there = start(NetworkConfig::new(there.address().clone())).await;
    echo(&here, &there).await.unwrap();
}

#[tokio::test]
async fn a_cut_link_carries_nothing_either_way_until_it_is_mended() {
    let (here, there) = pair().await;
    echo(&there, &here).await.unwrap();
    here.cut(there.address());
    assert!(echo(&here, &there).await.is_err() && echo(&there, &here).await.is_err());
    here.mend(there.address());
    echo(&here, &there).await.unwrap();
    echo(&there, &here).await.unwrap();
}

#[tokio::test]
async fn a_node_talks_to_newcomers_but_not_to_another_cluster() {
    let (here, there) = pair().await;
    here.set_cluster(ClusterId(1));
    echo(&there, &here).await.unwrap();
    there.set_cluster(ClusterId(2));
    assert!(echo(&there, &here).await.is_err());
    assert!(matches!(echo(&here, &there).await, Err(Error::OtherCluster { .. })));
}

#[tokio::test]
async fn a_link_that_ends_at_a_node_of_another_name_carries_nothing() {
    let (here, there) = pair().await;
    // The second leads back to the caller.
    for node in [&there, &here] {
        let other_name = Address::new("localhost", node.address().port());
        let error = here.call(&other_name, ECHO, &Bytes::new(), TIME_LIMIT).await.unwrap_err();
        assert!(error.to_string().contains(&format!("leads to the node {}", node.address())), "{error}");
    }
}

#[tokio::test]
async fn unserved_mistyped_and_unanswered_calls_each_say_so() {
    let (here, there) = pair().await;
    let to = there.address();
    assert!(matches!(here.call(to, Call::<(), ()>::new("x"), &(), TIME_LIMIT).await, Err(Error::Unserved { .. })));
    assert!(matches!(here.call(to, Call::<u8, ()>::new("echo"), &9, TIME_LIMIT).await, Err(Error::BadMessage { .. })));
    assert!(matches!(here.call(to, HANG, &(), Duration::from_millis(20)).await, Err(Error::TimedOut { .. })));
}

#[tokio::test]
async fn a_port_in_use_is_named_and_noise_on_it_does_no_harm() {
    let (here, there) = pair().await;
    let taken = Network::bind(NetworkConfig::new(there.address().clone())).await;
    assert!(matches!(taken, Err(Error::PortInUse { port, .. }) if port == there.address().peer_port()));
    for byte in [0, 1, 0x47, 0xff] {
        let mut socket = tokio::net::TcpStream::connect(("127.0.0.1", there.address().peer_port())).await.unwrap();
        let _ = socket.write_all(&[byte; 10_000]).await;
    }
    echo(&here, &there).await.unwrap();
}

#[tokio::test]
async fn an_idle_link_is_closed_and_made_again_when_needed() {
    let (here, there) = pair().await;
    echo(&here, &there).await.unwrap();
    assert_eq!(here.traffic().links, 1);
    tokio::time::pause();
    tokio::time::sleep(Duration::from_secs(100)).await;
    tokio::time::resume();
    assert_eq!(here.traffic().links, 0);
    echo(&here, &there).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_link_that_is_open_but_answers_nothing_is_replaced_and_one_with_a_slow_handler_is_not() {
    let ((here, there), (_, slow)) = (pair().await, pair().await);
    let (release, released) = std::sync::mpsc::channel::<()>();
    let released = std::sync::Mutex::new(released);
    // A notice's handler runs on its link's own task, so this stops the link and nothing else.
    there.serve_notice(NUMBER, move |_, _| tokio::task::block_in_place(|| _ = released.lock().unwrap().recv()));
    here.notify(there.address(), NUMBER, &0);

    let hanging = here.call(slow.address(), HANG, &(), Duration::from_secs(9));
    let (stuck, hung) = tokio::join!(echo(&here, &there), hanging);
    assert!(stuck.unwrap_err().to_string().contains("stopped answering"));
    assert!(matches!(hung, Err(Error::TimedOut { .. })));
    echo(&here, &there).await.unwrap();
    drop(release);
}

#[tokio::test]
async fn a_link_whose_task_panics_is_replaced() {
    struct Panics;
    impl std::task::Wake for Panics {
        fn wake(self: Arc<Self>) {
            panic!("on the link's task, as it delivers an answer");
        }
    }
    let (here, there) = pair().await;
    echo(&here, &there).await.unwrap();
    let mut first = Box::pin(echo(&here, &there));
    let waker = std::task::Waker::from(Arc::new(Panics));
    assert!(first.as_mut().poll(&mut std::task::Context::from_waker(&waker)).is_pending());
    // This one's answer comes after the first's.
    let second = echo(&here, &there).await;
    assert!(matches!(second, Err(Error::Broken { .. })), "{second:?}");
    echo(&here, &there).await.unwrap();
}
