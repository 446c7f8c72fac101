//! The calls of the two clients: protocols that an unsound replay breaks, with random calls among them.

use rand::prelude::*;

use super::oracle::Call::{self, *};
use super::oracle::{FILE_COUNT, MAPPED_INDEX};
use crate::Random;

const INPUT: usize = 0;
const QUEUE: usize = 1;
const COPY: usize = 2;
const LOCAL_FLAG: usize = 3;
const REMOTE_FLAG: usize = 4;
const INPUT_VALUE: u64 = 1;
pub(super) const INITIAL_VALUES: [Option<u64>; FILE_COUNT] =
    [Some(INPUT_VALUE), Some(2), None, None, None, Some(3)];

fn generate_call(random: &mut Random, is_local: bool) -> Call {
    let (index, value) = (random.random_range(0..MAPPED_INDEX), random.random_range(100..u64::MAX));
    match random.random_range(0..if is_local { 12 } else { 8 }) {
        0 | 1 => Read(index),
        2 => Create(index),
        3 => Write(index, value),
        4 => Remove(index),
        5 => Rename(index, (index + random.random_range(1..MAPPED_INDEX)) % MAPPED_INDEX),
        6 if !is_local => Read(MAPPED_INDEX),
        7 if !is_local => Write(MAPPED_INDEX, value),
        6..=8 => Store(value),
        9 => WriteBack,
        10 => Sync,
        _ => TestLock,
    }
}

/// Returns the calls of the client that is fenced, and those of the other. The calls do not depend on results.
pub(super) fn generate_programs(random: &mut Random) -> [Vec<Call>; 2] {
    let set_remote_flag = vec![Create(REMOTE_FLAG), Read(LOCAL_FLAG), Read(MAPPED_INDEX)];
    let update = if random.random() { Store(10) } else { Write(QUEUE, 10) };
    let mut programs = match random.random_range(0..8) {
        0 => [vec![Lock, update, Unlock], vec![Lock, Read(QUEUE), Read(MAPPED_INDEX)]],
        1 => [vec![Lock, update], vec![Lock, Read(QUEUE), Read(MAPPED_INDEX)]],
        2 => [vec![Create(LOCAL_FLAG), TestLock, Remove(INPUT)], vec![Lock, Read(LOCAL_FLAG), Read(INPUT)]],
        3 => {
            [vec![Store(INPUT_VALUE), Remove(INPUT), Read(QUEUE)], vec![Write(QUEUE, 20), Read(MAPPED_INDEX)]]
        }
        4 => {
            let copy = [Create(COPY), Write(COPY, INPUT_VALUE), Remove(INPUT)];
            [[&copy[..], &[Create(LOCAL_FLAG), Read(REMOTE_FLAG), Remove(COPY)]].concat(), set_remote_flag]
        }
        5 => [vec![Store(10), Read(REMOTE_FLAG), Remove(INPUT)], set_remote_flag],
        6 => [vec![Lock, Unlock, Write(QUEUE, 10), Remove(INPUT)], vec![Read(QUEUE)]],
        _ => [Vec::new(), Vec::new()],
    };
    for (program, is_local) in programs.iter_mut().zip([true, false]) {
        for _ in 0..random.random_range(0..if program.is_empty() { 10 } else { 3 }) {
            program.insert(random.random_range(0..=program.len()), generate_call(random, is_local));
        }
    }
    programs
}
