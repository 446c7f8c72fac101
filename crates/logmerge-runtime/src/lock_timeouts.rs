//! The durations of the lock protocol and of a client's session. Each comment gives the value at the default settings.

use std::time::Duration;

use crate::Settings;

#[derive(Clone, Copy, Debug)]
pub struct LockTimeouts {
    /// 8 ms: a client may keep changing a range for this long after its grant, although another waits.
    pub time_slice: Duration,
    /// 50 ms: a request stops waiting for an optional revocation.
    pub offer_timeout: Duration,
    /// 100 ms: a client counts as writing a directory for this long after a change.
    pub writer_window: Duration,
    /// 100 ms: a load counts as slow.
    pub slow_load_timeout: Duration,
    /// 250 ms: an older operation stops competing with a pending revocation.
    pub revocation_priority_timeout: Duration,
    /// 500 ms: the requests that wait for a revocation stop delaying other requests.
    pub stall_timeout: Duration,
    /// 2 s: what a client changed at the time of a release may be uncommitted for this long.
    pub uncommitted_window: Duration,
    /// 2.5 s: a client asks to extend the deadline of a revocation that waits for slow stores.
    pub extension_delay: Duration,
    /// 4 s: changes of a directory's writer add up if they are at most this far apart. A writer commits twice in it.
    pub contention_window: Duration,
    /// 5 s: a client logs a pending revocation.
    pub overdue_revocation_timeout: Duration,
    /// 7.5 s: a failed load shows for this long that the stores are unreachable. Such loads are retried more often.
    pub load_failure_window: Duration,
    /// 50 ms: the least time after which a commit competes with an intent record.
    pub slow_intent_timeout: Duration,
    /// 1 s: the first delay of a request for an intent segment, after a refusal or repeated failures.
    pub intent_retry_delay: Duration,
    /// 10 s: a client without a sync closes its intent segments.
    pub idle_intent_timeout: Duration,

    /// 1 s: between lease renewals, and between checks for stalled stores.
    pub renewal_period: Duration,
    /// 2 s: between the load reports of a mount, unless the leader asks for more.
    pub load_report_period: Duration,
    /// 1 s: a client stops waiting for one attempt to reach a relay or a shard host.
    pub connect_timeout: Duration,
    /// 1 s: the end of a stream that has lasted this long resets the backoff.
    pub stable_stream_duration: Duration,
    /// 5 s: a server must say whether it is the leader.
    pub ready_timeout: Duration,
    /// 100 ms: a client also tries a second relay.
    pub second_relay_delay: Duration,
    /// 2.5 s: clients spread their moves to relays over this time.
    pub relay_move_window: Duration,
    /// 156 ms: between checks for a silent relay.
    pub relay_check_period: Duration,
    /// 3 s: after two unanswered renewals, a client also opens a new connection to its leader.
    pub silent_leader_probe_delay: Duration,
    /// 5 s: the same for a server that has refused the client, has not answered its report, or has been replaced.
    pub server_probe_delay: Duration,
    /// 2.5 s: a rejoining client stops waiting for the first answers of the stores.
    pub store_probe_timeout: Duration,
    /// 5 s: between probes of the stores while one is unreachable.
    pub failed_store_probe_period: Duration,
    /// 1 s: during an invalidation, a refusal for lack of space is repeated without a request.
    pub space_refusal_window: Duration,
    /// 5 s: a client that waits for a file lock repeats its request.
    pub file_lock_retry_period: Duration,
    /// 500 ms: a granted part of a request stays pinned, for each earlier loss.
    pub part_pin_timeout: Duration,
    /// 6.7 s: a client that has not answered a move or change asks to extend its deadline.
    pub change_extension_delay: Duration,
    /// 30 s: it stops asking.
    pub change_extension_limit: Duration,
    /// 20 s: a move is accepted out of order. An older move waits at most this long for one faulty node.
    pub move_deferral_timeout: Duration,
    /// 200 ms: a retry lock that waits for a user gives up its position, once, if it delays others.
    pub move_requeue_timeout: Duration,
    /// 25 ms: two retry locks that need each other's acceptance stop waiting.
    pub move_exclusion_timeout: Duration,
    /// 2.5 s: a retry lock stops waiting when no earlier move has ended for this long.
    pub stalled_move_timeout: Duration,
}

impl Settings {
    pub fn compute_lock_timeouts(&self) -> LockTimeouts {
        let &Self { lease, commit_interval, .. } = self;
        LockTimeouts {
            time_slice: lease / 1250,
            offer_timeout: lease / 200,
            writer_window: lease / 100,
            slow_load_timeout: lease / 100,
            revocation_priority_timeout: lease / 40,
            stall_timeout: lease / 20,
            uncommitted_window: commit_interval,
            extension_delay: lease / 4,
            contention_window: commit_interval * 2,
            overdue_revocation_timeout: lease / 2,
            load_failure_window: lease * 3 / 4,
            slow_intent_timeout: lease / 200,
            intent_retry_delay: lease / 10,
            idle_intent_timeout: lease,

            renewal_period: lease / 10,
            load_report_period: lease / 5,
            connect_timeout: lease / 10,
            stable_stream_duration: lease / 10,
            ready_timeout: lease / 2,
            second_relay_delay: lease / 100,
            relay_move_window: lease / 4,
            relay_check_period: lease / 64,
            silent_leader_probe_delay: lease * 3 / 10,
            server_probe_delay: lease / 2,
            store_probe_timeout: lease / 4,
            failed_store_probe_period: lease / 2,
            space_refusal_window: lease / 10,
            file_lock_retry_period: lease / 2,
            part_pin_timeout: lease / 20,
            change_extension_delay: lease * 2 / 3,
            change_extension_limit: lease * 3,
            move_deferral_timeout: lease * 2,
            move_requeue_timeout: lease / 50,
            move_exclusion_timeout: lease / 400,
            stalled_move_timeout: lease / 4,
        }
    }
}
