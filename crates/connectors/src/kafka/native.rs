//! The calls of librdkafka that its Rust wrapper lacks. Nothing that they give outlives what the library frees.

use std::collections::BTreeMap;
use std::ffi::{CStr, CString, c_char};
use std::ptr::{null, null_mut};
use std::time::Duration;

use rdkafka::bindings::{self as c, rd_kafka_admin_op_t as Operation, rd_kafka_resp_err_t as Code};
use rdkafka::client::Client;
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::message::BorrowedMessage;
use rdkafka::{Offset, TopicPartitionList};

use super::Context;

/// What one broker knows of a topic.
pub struct Description {
    /// Not every broker gives its topics one.
    pub id: Option<String>,
    pub partitions: usize,
    /// By partition, of those that have one.
    pub leaders: BTreeMap<i32, i32>,
}

/// An object of the library's, and the function that frees it.
struct Owned<T>(*mut T, unsafe extern "C" fn(*mut T));

impl<T> Drop for Owned<T> {
    fn drop(&mut self) {
        if !self.0.is_null() {
            // SAFETY: Nothing else frees it, and nothing that it holds outlives this.
            unsafe { self.1(self.0) }
        }
    }
}

/// The epoch of the leader that first took `message`.
pub fn leader_epoch(message: &BorrowedMessage) -> Option<u32> {
    // SAFETY: The message is alive.
    unsafe { c::rd_kafka_message_leader_epoch(message.ptr()) }.try_into().ok()
}

/// The wrapper's own way panics at a name that is not UTF-8.
pub fn has_header(message: &BorrowedMessage, name: &CStr) -> bool {
    let mut headers = null_mut();
    // SAFETY: The message is alive, and owns its headers.
    unsafe {
        succeeded(c::rd_kafka_message_headers(message.ptr(), &mut headers)).is_ok()
            && succeeded(c::rd_kafka_header_get_last(headers, name.as_ptr(), &mut null(), &mut 0)).is_ok()
    }
}

/// Each name with its value, in order.
pub fn headers<'a>(message: &'a BorrowedMessage) -> impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> {
    let mut headers = null_mut();
    // SAFETY: The message is alive.
    let has_any = succeeded(unsafe { c::rd_kafka_message_headers(message.ptr(), &mut headers) }).is_ok();
    (0..).take_while(move |_| has_any).map_while(move |index| {
        let (mut name, mut value, mut length) = (null(), null(), 0);
        // SAFETY: The message owns its headers, and outlives what is borrowed of them. A value has that length.
        unsafe {
            succeeded(c::rd_kafka_header_get_all(headers, index, &mut name, &mut value, &mut length)).ok()?;
            Some((
                CStr::from_ptr(name).to_bytes(),
                (!value.is_null()).then(|| std::slice::from_raw_parts(value.cast(), length)),
            ))
        }
    })
}

/// The broker from which `message` was fetched.
pub fn broker_of(message: &BorrowedMessage) -> i32 {
    // SAFETY: The message is alive.
    unsafe { c::rd_kafka_message_broker_id(message.ptr()) }
}

/// The one among `count` that Java's clients choose for `key`.
pub fn partition_of(key: &[u8], count: i32) -> i32 {
    let start = key.as_ptr().cast();
    // SAFETY: It reads only the key, and divides by the count.
    unsafe { c::rd_kafka_msg_partitioner_murmur2(null(), start, key.len(), count.max(1), null_mut(), null_mut()) }
}

/// The one that librdkafka's clients choose by default.
pub fn partition_by_crc(key: &[u8], count: i32) -> i32 {
    let start = key.as_ptr().cast();
    // SAFETY: It reads only the key, and divides by the count.
    unsafe { c::rd_kafka_msg_partitioner_consistent(null(), start, key.len(), count.max(1), null_mut(), null_mut()) }
}

/// Where a partition ended, by the broker that answered the last fetch.
pub fn fetched_end(client: &Client<Context>, topic: &str, partition: i32) -> KafkaResult<i64> {
    let (name, mut end) = (CString::new(topic)?, 0);
    // SAFETY: The client and the name are alive.
    succeeded(unsafe {
        c::rd_kafka_get_watermark_offsets(client.native_ptr(), name.as_ptr(), partition, &mut 0, &mut end)
    })?;
    Ok(end)
}

/// Where each of `partitions` has its `edge`, at the client's isolation level, and the epoch of the leader that says so.
pub fn edges(
    client: &Client<Context>,
    topic: &str,
    partitions: &[i32],
    edge: Offset,
    wait: Duration,
) -> KafkaResult<Vec<(i32, i64, Option<u32>)>> {
    if partitions.is_empty() {
        return Ok(Vec::new());
    }
    let mut list = TopicPartitionList::new();
    partitions.iter().try_for_each(|&partition| list.add_partition_offset(topic, partition, edge))?;
    // SAFETY: The client and the list are alive.
    succeeded(unsafe { c::rd_kafka_offsets_for_times(client.native_ptr(), list.ptr(), wait.as_millis() as i32) })?;
    let ends = list.elements().into_iter().enumerate().map(|(index, it)| {
        // SAFETY: The list has that element.
        let epoch = unsafe { c::rd_kafka_topic_partition_get_leader_epoch((*list.ptr()).elems.add(index)) };
        match it.error().map(|()| it.offset())? {
            Offset::Offset(offset) => Ok((it.partition(), offset, epoch.try_into().ok())),
            _ => Err(KafkaError::OffsetFetch(RDKafkaErrorCode::OffsetNotAvailable)),
        }
    });
    ends.collect()
}

/// A seek to this has the partition's leader confirm that its log of `epoch` reaches up to `offset`.
pub fn position_in_epoch(topic: &str, partition: i32, offset: i64, epoch: u32) -> KafkaResult<TopicPartitionList> {
    let mut list = TopicPartitionList::new();
    list.add_partition_offset(topic, partition, Offset::Offset(offset))?;
    // SAFETY: The list has one element.
    unsafe { c::rd_kafka_topic_partition_set_leader_epoch((*list.ptr()).elems, epoch.cast_signed()) };
    Ok(list)
}

pub fn describe(client: &Client<Context>, broker: i32, topic: &str, wait: Duration) -> KafkaResult<Description> {
    let name = CString::new(topic)?;
    // SAFETY: The library copies the name. All that is read is a part of `answer`, which has no error and so is of this kind.
    unsafe {
        let topics = c::rd_kafka_TopicCollection_of_topic_names(&mut name.as_ptr(), 1);
        let topics = Owned(topics, c::rd_kafka_TopicCollection_destroy);
        let answer = ask(client, broker, Operation::RD_KAFKA_ADMIN_OP_DESCRIBETOPICS, wait, |options, queue| {
            c::rd_kafka_DescribeTopics(client.native_ptr(), topics.0, options, queue);
        })?;
        let result = c::rd_kafka_event_DescribeTopics_result(answer.0);
        let topic = only(listed(|count| c::rd_kafka_DescribeTopics_result_topics(result, count)))?;
        succeeded(c::rd_kafka_error_code(c::rd_kafka_TopicDescription_error(topic)))?;
        let id = c::rd_kafka_TopicDescription_topic_id(topic);
        let has_id = c::rd_kafka_Uuid_most_significant_bits(id) | c::rd_kafka_Uuid_least_significant_bits(id) != 0;
        let mut leaders = BTreeMap::new();
        let partitions = listed(|count| c::rd_kafka_TopicDescription_partitions(topic, count));
        for &partition in &partitions {
            let leader = c::rd_kafka_TopicPartitionInfo_leader(partition);
            if !leader.is_null() {
                leaders.insert(c::rd_kafka_TopicPartitionInfo_partition(partition), c::rd_kafka_Node_id(leader));
            }
        }
        Ok(Description {
            id: has_id.then(|| text(c::rd_kafka_Uuid_base64str(id))),
            partitions: partitions.len(),
            leaders,
        })
    }
}

/// A topic's settings, such as `cleanup.policy`.
pub fn settings(
    client: &Client<Context>,
    broker: i32,
    topic: &str,
    wait: Duration,
) -> KafkaResult<BTreeMap<String, String>> {
    let name = CString::new(topic)?;
    // SAFETY: As in `describe`. A topic's name is not empty, so there is a resource.
    unsafe {
        let resource =
            c::rd_kafka_ConfigResource_new(c::rd_kafka_ResourceType_t::RD_KAFKA_RESOURCE_TOPIC, name.as_ptr());
        let mut resource = Owned(resource, c::rd_kafka_ConfigResource_destroy);
        let answer = ask(client, broker, Operation::RD_KAFKA_ADMIN_OP_DESCRIBECONFIGS, wait, |options, queue| {
            c::rd_kafka_DescribeConfigs(client.native_ptr(), &mut resource.0, 1, options, queue);
        })?;
        let result = c::rd_kafka_event_DescribeConfigs_result(answer.0);
        let topic = only(listed(|count| c::rd_kafka_DescribeConfigs_result_resources(result, count)))?;
        succeeded(c::rd_kafka_ConfigResource_error(topic))?;
        let entries = listed(|count| c::rd_kafka_ConfigResource_configs(topic, count)).into_iter();
        Ok(entries
            .map(|it| (text(c::rd_kafka_ConfigEntry_name(it)), text(c::rd_kafka_ConfigEntry_value(it))))
            .collect())
    }
}

/// Has `send` make one request of `broker`, and waits for its answer.
fn ask(
    client: &Client<Context>,
    broker: i32,
    operation: Operation,
    wait: Duration,
    send: impl FnOnce(*const c::rd_kafka_AdminOptions_t, *mut c::rd_kafka_queue_t),
) -> KafkaResult<Owned<c::rd_kafka_event_t>> {
    let wait_ms = wait.as_millis() as i32;
    let mut why = [0; 256];
    // SAFETY: The client is alive. A request copies its options, and counts its reference to the queue.
    unsafe {
        let options = c::rd_kafka_AdminOptions_new(client.native_ptr(), operation);
        let options = Owned(options, c::rd_kafka_AdminOptions_destroy);
        succeeded(c::rd_kafka_AdminOptions_set_request_timeout(options.0, wait_ms, why.as_mut_ptr(), why.len()))?;
        succeeded(c::rd_kafka_AdminOptions_set_broker(options.0, broker, why.as_mut_ptr(), why.len()))?;
        let queue = Owned(c::rd_kafka_queue_new(client.native_ptr()), c::rd_kafka_queue_destroy);
        send(options.0, queue.0);
        let answer = Owned(c::rd_kafka_queue_poll(queue.0, 2 * wait_ms), c::rd_kafka_event_destroy);
        if answer.0.is_null() {
            return Err(KafkaError::AdminOp(RDKafkaErrorCode::OperationTimedOut));
        }
        succeeded(c::rd_kafka_event_error(answer.0)).map(|()| answer)
    }
}

fn succeeded(code: Code) -> KafkaResult<()> {
    if code == Code::RD_KAFKA_RESP_ERR_NO_ERROR { Ok(()) } else { Err(KafkaError::AdminOp(code.into())) }
}

fn only<T: Copy>(answers: Vec<T>) -> KafkaResult<T> {
    if let [answer] = answers[..] { Ok(answer) } else { Err(KafkaError::AdminOp(RDKafkaErrorCode::BadMessage)) }
}

/// # Safety
///
/// `list` must give an array, and store its length.
unsafe fn listed<T>(list: impl FnOnce(*mut usize) -> *mut *const T) -> Vec<*const T> {
    let mut count = 0;
    let first = list(&mut count);
    // SAFETY: The array has so many.
    Vec::from_iter((0..count).map(|index| unsafe { *first.add(index) }))
}

/// # Safety
///
/// `start` must be null, or a string of C's.
unsafe fn text(start: *const c_char) -> String {
    // SAFETY: It is not null.
    if start.is_null() { String::new() } else { unsafe { CStr::from_ptr(start) }.to_string_lossy().into_owned() }
}
