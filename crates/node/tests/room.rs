//! This has a process to itself, since it goes by the process's resident size.
#![cfg(target_os = "linux")]

use std::hint::black_box;

use node::{Mark, Memory};

#[global_allocator]
static ALLOCATOR: heap::Allocator = heap::Allocator;

const MIB: usize = 1 << 20;

/// Stands for code that ran once. It is in the program's file, since it is not zero.
static CONSTANTS: [u8; 32 * MIB] = [1; 32 * MIB];

/// The limit of a node whose statements stop `above_bytes` above what the process has now.
fn limit_bytes(above_bytes: usize) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let resident_kib = status.split_once("VmRSS:").unwrap().1.split_whitespace().next().unwrap();
    let mark_bytes = (resident_kib.parse::<u64>().unwrap() << 10) + above_bytes as u64;
    mark_bytes * 100 / Mark::GreedyStatements as u64
}

#[test]
fn a_statement_is_refused_only_for_memory_that_is_in_use() {
    let fits = |memory: &Memory| memory.has_room(MIB, Mark::GreedyStatements);
    // These keep the node past the mark at which it tidies of its own accord, so that it has always just done so.
    let _rows = black_box(vec![1_u8; 128 * MIB]);

    let limit = limit_bytes(16 * MIB);
    let block = black_box(vec![1_u8; 128 * MIB]);
    let memory = Memory::new(limit);
    assert!(!fits(&memory));
    drop(block);
    assert!(fits(&memory), "freed memory counts");

    heap::give_back_all();
    let memory = Memory::new(limit_bytes(16 * MIB));
    std::thread::sleep(std::time::Duration::from_millis(10));
    assert!(fits(&memory));
    assert!(black_box(&CONSTANTS).iter().step_by(1 << 10).all(|byte| *byte == 1));
    std::thread::sleep(std::time::Duration::from_millis(100));
    assert!(fits(&memory), "the program's pages count");
}
