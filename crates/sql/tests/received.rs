//! What comes from other nodes goes through links that all requests share, so no allocation is ever refused to it.

use std::hint::black_box;
use std::task::Poll;

use futures::{StreamExt, stream};

#[global_allocator]
static ALLOCATOR: heap::Allocator = heap::Allocator;

#[test]
fn a_statement_with_no_memory_left_can_cancel_a_scan() {
    struct WritesToALink;
    impl Drop for WritesToALink {
        fn drop(&mut self) {
            black_box(vec![0_u8; 16]);
        }
    }
    let request = WritesToALink;
    let scan = stream::poll_fn(move |_| {
        black_box(&request);
        Poll::Pending
    });
    let scan = sql::budget::received(scan.boxed());
    assert_eq!(heap::limited(|_| None, || drop(scan)), Ok(()));
}
