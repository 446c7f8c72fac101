//! Limits on the usage of users, groups and projects, and the credit that enforces them.
//!
//! A client **holds** the credit that it has not spent, and that of its uncommitted changes. Its messages state that total, so a
//! lost message leaves the leader's figure too high, never too low. No such message can cross a grant: a client has one
//! request outstanding for each id, and the leader grants nothing for an id while a revocation of it is unanswered.

use logmerge_format::{ClientId, InodeNumber, QuotaId, Usage};
use serde::{Deserialize, Serialize};

/// A limit, or an amount of usage or credit. Its arithmetic saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaAmount {
    pub bytes: u64,
    pub inodes: u64,
}

impl QuotaAmount {
    pub const ZERO: Self = Self { bytes: 0, inodes: 0 };
    /// As a limit, either field may have this value alone.
    pub const UNLIMITED: Self = Self { bytes: u64::MAX, inodes: u64::MAX };

    pub fn combine_fields(self, other: Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        Self { bytes: combine(self.bytes, other.bytes), inodes: combine(self.inodes, other.inodes) }
    }

    pub fn contains(self, other: Self) -> bool {
        self.bytes >= other.bytes && self.inodes >= other.inodes
    }
}

impl From<Usage> for QuotaAmount {
    /// A negative field becomes zero.
    fn from(Usage { bytes, inodes }: Usage) -> Self {
        Self { bytes: bytes.try_into().unwrap_or(0), inodes: inodes.try_into().unwrap_or(0) }
    }
}

impl std::ops::Add for QuotaAmount {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine_fields(other, u64::saturating_add)
    }
}

impl std::ops::Sub for QuotaAmount {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine_fields(other, u64::saturating_sub)
    }
}

impl std::ops::Div<u64> for QuotaAmount {
    type Output = Self;

    fn div(self, divisor: u64) -> Self {
        Self { bytes: self.bytes / divisor, inodes: self.inodes / divisor }
    }
}

impl std::iter::Sum for QuotaAmount {
    fn sum<Amounts: Iterator<Item = Self>>(amounts: Amounts) -> Self {
        amounts.fold(Self::ZERO, |total, amount| total + amount)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientQuotaMessage {
    /// Answered by `CreditAnswered`. A prefetch requires nothing, and so causes no revocation.
    RequestCredit { id: QuotaId, held: QuotaAmount, required: QuotaAmount, desired: QuotaAmount },
    /// Returns all credit of an idle client.
    ReturnCredit(QuotaId),
    /// Answers `RevokeCredit`.
    ConfirmRevocation { id: QuotaId, held: QuotaAmount },
    /// The process that had this id has committed its replay.
    FinishReplay(ClientId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ServerQuotaMessage {
    /// Precedes `Opened`, if there is any.
    LimitedIds(Vec<QuotaId>),
    CreditAnswered {
        id: QuotaId,
        answer: QuotaAnswer,
    },
    /// The id has a limit. The client gives up its unspent credit, and commits its changes of the id's usage.
    RevokeCredit {
        id: QuotaId,
        /// The client may have made such changes without credit, so it commits all changes.
        is_new_limit: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum QuotaAnswer {
    /// At least the required amount.
    Granted(QuotaAmount),
    /// The required amount exceeds the limit, even after a revocation of all credit.
    Refused,
    /// The limit has been removed.
    Unlimited,
}

/// `None` keeps that limit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LimitChange {
    pub bytes: Option<u64>,
    pub inodes: Option<u64>,
}

impl From<QuotaAmount> for LimitChange {
    fn from(limit: QuotaAmount) -> Self {
        Self { bytes: Some(limit.bytes), inodes: Some(limit.inodes) }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum QuotaRequest {
    /// Clients and administrators. Answered by one of `Quotas`.
    Get(QuotaId),
    /// Administrators. Answered by the next `Quotas` of the projects and of the ids with usage or a limit, which are none at the end.
    List { after_id: Option<QuotaId> },
    /// Administrators. Answered by `Done` once every client enforces the new limit.
    ChangeLimit { id: QuotaId, change: LimitChange },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct QuotaStatus {
    pub id: QuotaId,
    /// Of a project.
    pub directory: Option<InodeNumber>,
    /// Of the committed changes, or `None` while it is unknown.
    pub used: Option<QuotaAmount>,
    /// No id's usage is known until a recount has finished.
    pub is_recounting: bool,
    pub limit: QuotaAmount,
}
