//! Why a mount cannot serve, as `logmerge status PATH` prints it.

use std::fmt;

use serde::{Deserialize, Serialize};

/// If several apply, the first is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outage {
    /// The lease has expired.
    Disconnected,
    /// The client is repeating its changes after a fence, so its refusals are not known yet.
    Replaying,
    /// It reaches too few stores to commit, or a call has waited for unreachable stores for a lease.
    StoresUnreachable,
    /// A commit has been running for a lease.
    CommitsStalled,
    /// A request has had no answer for six leases.
    RequestsStalled,
}

impl Outage {
    pub const ALL: [Self; 5] = [
        Self::Disconnected,
        Self::Replaying,
        Self::StoresUnreachable,
        Self::CommitsStalled,
        Self::RequestsStalled,
    ];

    /// The cause, and what to check.
    pub fn describe_remedy(self) -> &'static str {
        match self {
            Self::Disconnected => {
                "Its lease has expired. Check that the cluster has a leader, and that this node reaches the servers and stores."
            }
            Self::Replaying => {
                "It has rejoined after a fence, and is repeating its uncommitted changes. Check again."
            }
            Self::StoresUnreachable => {
                "It reaches too few stores. Check the stores, the network and the firewalls."
            }
            Self::CommitsStalled => {
                "A commit has taken over a lease. Run `logmerge status` on the administrator's machine."
            }
            Self::RequestsStalled => {
                "A call has had no answer for six leases. Run `logmerge status` on the administrator's machine, and read the \
                 mount's log."
            }
        }
    }
}

impl fmt::Display for Outage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
