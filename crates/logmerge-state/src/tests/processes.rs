//! The records of client processes across fences, repeated registrations and evictions.

use logmerge_rpc::messages::{ProcessIdentity, RejoinDecision};

use super::*;

const LEASE: Duration = Duration::from_secs(10);
const OPEN_INODE: InodeNumber = InodeNumber(7);

fn create_state() -> ClusterState {
    let mut state = ClusterState::with_stores(&[1 << 30; 3]);
    state.raise_version(Version::LATEST);
    state
}

impl ClusterState {
    fn apply_latest_command(&mut self, command: Command) -> Output {
        Version::LATEST.run_codec(|| self.apply_next_command(command))
    }

    fn apply_registration(&mut self, nonce: u64, previous_client_id: Option<ClientId>) -> ClientId {
        let identity =
            ProcessIdentity { previous_client_id, max_version: Version::LATEST, nonce: Some(nonce) };
        match self.apply_latest_command(Command::RegisterProcess {
            name: "host:/mnt".into(),
            lease: LEASE,
            identity,
        }) {
            Output::Registered(client_id) | Output::AlreadyRegistered(client_id) => client_id,
            output => panic!("registration failed (output={output:?})"),
        }
    }

    fn apply_expiry(&mut self, client_id: ClientId, inode: InodeNumber) {
        let inodes = Some(vec![inode.0..=inode.0]);
        let command = ProcessCommand::RecordHoldings { client_id, duration: LEASE, inodes };
        self.apply_latest_command(Command::Process(command));
        self.apply_latest_command(Command::FenceClient { client_id });
    }
}

#[test]
fn repeated_registration_leaves_one_record_with_the_holdings_of_every_fence() {
    let mut state = create_state();
    let fenced_id = state.apply_registration(1, None);
    assert_eq!(state.apply_registration(1, None), fenced_id);
    state.apply_expiry(fenced_id, OPEN_INODE);
    let unanswered_id = state.apply_registration(1, Some(fenced_id));
    assert_eq!(state.apply_registration(1, Some(fenced_id)), unanswered_id);
    state.apply_expiry(unanswered_id, InodeNumber::ROOT);
    let client_id = state.apply_registration(1, Some(fenced_id));

    let mut state = copy_through_checkpoint(&state);
    assert_eq!((state.get_clients().len(), state.list_fenced_processes().count()), (1, 0));
    assert_eq!(state.decide_rejoin(fenced_id), RejoinDecision::Replay);
    assert!(state.is_inode_protected(OPEN_INODE) && state.is_inode_protected(InodeNumber::ROOT));
    assert!(!state.is_inode_protected(InodeNumber(OPEN_INODE.0 + 1)));
    state.apply_latest_command(Command::Process(ProcessCommand::FinishRejoin(client_id)));
    assert!(state.fenced_holdings().is_empty() && !state.is_rejoining(client_id));
}

#[test]
fn delayed_end_of_a_rejoin_keeps_the_holdings_of_the_next_fence() {
    let mut state = create_state();
    let client_id = state.apply_registration(1, None);
    state.apply_expiry(client_id, OPEN_INODE);
    state.apply_latest_command(Command::Process(ProcessCommand::FinishRejoin(client_id)));
    assert!(state.is_inode_protected(OPEN_INODE));
}

#[test]
fn eviction_of_an_unanswered_registration_forbids_the_replay_and_keeps_the_open_files() {
    let mut state = create_state();
    let fenced_id = state.apply_registration(1, None);
    state.apply_expiry(fenced_id, OPEN_INODE);
    let unanswered_id = state.apply_registration(1, Some(fenced_id));
    state.apply_latest_command(Command::EvictClient(unanswered_id));
    assert_eq!(state.decide_rejoin(fenced_id), RejoinDecision::NoReplay);
    assert!(state.is_inode_protected(OPEN_INODE));
}

#[test]
fn rollback_or_discard_after_a_fence_applies_to_the_next_rejoin_only() {
    for is_rollback in [false, true] {
        let mut state = create_state();
        let fenced_id = state.apply_registration(1, None);
        state.apply_expiry(fenced_id, OPEN_INODE);
        match is_rollback {
            true => state.apply_rollback(1 << 50),
            false => _ = state.apply_latest_command(Command::EvictAllClients),
        }
        let expected = if is_rollback { RejoinDecision::Rollback } else { RejoinDecision::LostCommits };
        assert_eq!(state.decide_rejoin(fenced_id), expected);
        let later_id = state.apply_registration(1, Some(fenced_id));
        state.apply_expiry(later_id, OPEN_INODE);
        assert_eq!(state.decide_rejoin(later_id), RejoinDecision::Replay);
    }
}

#[test]
fn closed_clients_do_not_displace_the_record_of_a_fenced_process() {
    let mut state = create_state();
    state.apply_latest_command(Command::SetLimits(Limits { max_fenced_clients: 8, ..Limits::default() }));
    let fenced_id = state.apply_registration(0, None);
    state.apply_expiry(fenced_id, OPEN_INODE);
    let close_client = |nonce| {
        let client_id = state.apply_registration(nonce, None);
        state.apply_latest_command(Command::RemoveProcess(client_id));
        state.apply_latest_command(Command::FenceClient { client_id });
        client_id
    };
    let closed_ids = Vec::from_iter((1..=20).map(close_client));
    assert_eq!(state.decide_rejoin(fenced_id), RejoinDecision::Replay);
    assert_eq!(state.get_fence_record(closed_ids[0]), FenceRecord::Forgotten);
}
