//! Spreads the periodic work of clients that have connected together, as after a failover.

use std::time::Duration;

use logmerge_format::ClientId;

/// Any this many consecutive client ids cover a period evenly. A few clients cause no burst, and keep almost the whole period.
const PHASE_COUNT: u32 = 256;

/// Returns the delay before the first of the actions that the client repeats every `period`.
pub(super) fn stagger_first_period(client_id: ClientId, period: Duration) -> Duration {
    period - period / PHASE_COUNT * (client_id.0 % u64::from(PHASE_COUNT)) as u32
}
