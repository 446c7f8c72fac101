//! What operations record for a replay, and what the rest of the client knows of one. `replay` runs it.

mod earlier_answers;
mod log;
mod replay_gate;
mod replay_report;
mod steps;
mod tentative_answers;
mod trace;

pub(crate) use self::earlier_answers::EarlierAnswers;
pub(crate) use self::log::{LogGrowth, OperationLog, Record};
pub(crate) use self::replay_gate::{ReplayGate, WrittenLock};
pub use self::replay_report::{DroppedOperation, RefusalReason, ReplayReport};
pub(crate) use self::steps::{Fingerprint, Role, Step, decode_inode};
pub(crate) use self::tentative_answers::TentativeAnswer;
pub(crate) use self::trace::{ReadScope, Trace};
