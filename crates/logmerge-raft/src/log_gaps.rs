//! The positions that a log skipped when it entered a new generation.
//!
//! An entry at such a position was never committed, or else it was lost. So the gaps tell whether a position that another
//! node remembers is still in the log, and if not, whether an administrator gave it up.

use serde::{Deserialize, Serialize};

use crate::restart_rule::LogPosition;

/// Each formation adds a gap. A node that was down for more formations than this is not checked.
pub(crate) const MAX_GAP_COUNT: usize = 256;

/// The positions after `last_kept` and before `next_generation`.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Gap<Position> {
    last_kept: Position,
    next_generation: u32,
    is_rolled_back: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogGaps<Position>(Vec<Gap<Position>>);

impl<Position: LogPosition> LogGaps<Position> {
    /// Records that the entry at `position` follows the one at `previous`. A rollback gives up the earlier gaps too.
    pub fn record_entry(&mut self, previous: Position, position: Position, is_rollback: bool) {
        let gaps = &mut self.0;
        if position.generation() > previous.generation() {
            if gaps.len() >= MAX_GAP_COUNT {
                gaps.remove(0);
            }
            gaps.push(Gap {
                last_kept: previous,
                next_generation: position.generation(),
                is_rolled_back: false,
            });
        }
        if is_rollback {
            gaps.iter_mut().for_each(|gap| gap.is_rolled_back = true);
        }
    }

    fn find_gap(&self, position: Position) -> Option<&Gap<Position>> {
        self.0.iter().find(|gap| gap.last_kept < position && position.generation() < gap.next_generation)
    }

    pub fn is_rolled_back(&self, position: Position) -> bool {
        self.find_gap(position).is_some_and(|gap| gap.is_rolled_back)
    }

    /// Whether the log that ends at `last_position` lacks the entry at `committed`, and no rollback accounts for it.
    pub fn lacks_entry(&self, last_position: Position, committed: Position) -> bool {
        committed > last_position || self.find_gap(committed).is_some_and(|gap| !gap.is_rolled_back)
    }
}
