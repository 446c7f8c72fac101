use std::time::Duration;

use logmerge_format::{InodeNumber, Key, KeyRange};
use logmerge_fs::{CachePermit, CacheTtls, NameSource, PermitRequest};

use super::table::{CacheTable, Invalidation};
use super::ttl_policy::TtlPolicy;

const INODE: InodeNumber = InodeNumber(1 << 16);
const SECOND: Duration = Duration::from_secs(1);

fn build_key(name: &str) -> Key {
    Key::for_entry(InodeNumber::ROOT, name.as_bytes())
}

fn build_request(key: &Key, source: NameSource) -> PermitRequest<'_> {
    PermitRequest {
        inode: INODE,
        is_directory: false,
        has_attributes: true,
        name: Some((key, source)),
        age: Duration::ZERO,
    }
}

fn issue_permit(table: &CacheTable, request: PermitRequest<'_>) -> Option<CachePermit> {
    table.issue_permit(&request, CacheTtls { attributes: SECOND, name: SECOND }, SECOND, Duration::ZERO)
}

fn create_table(key: &Key, source: NameSource) -> (CacheTable, CachePermit) {
    let table = CacheTable::default();
    let permit = issue_permit(&table, build_request(key, source)).unwrap();
    (table, permit)
}

fn is_cached(table: &CacheTable, key: &Key, seconds: u32) -> bool {
    table.remove_expired(SECOND * seconds);
    table.contains_items(&KeyRange::for_key(key.clone()), SECOND * seconds)
}

#[test]
fn dropped_permit_leaves_nothing_cached() {
    let key = build_key("name");
    let (table, permit) = create_table(&key, NameSource::Lookup);
    assert!(is_cached(&table, &key, 100));
    drop(permit);
    assert_eq!(table.start_invalidation(&KeyRange::for_all_keys(), Duration::ZERO), Invalidation::default());
}

#[test]
fn unconfirmed_reply_follows_a_rename_and_does_not_expire() {
    let [old_key, new_key] = ["old", "new"].map(build_key);
    let (table, permit) = create_table(&old_key, NameSource::Lookup);
    table.record_rename(&old_key, &new_key, [INODE; 2]);
    assert!(is_cached(&table, &new_key, 100));
    permit.into_expiry().unwrap().set(SECOND * 102);
    table.record_rename(&new_key, &old_key, [INODE; 2]);
    assert!(is_cached(&table, &new_key, 101));
    assert!(!is_cached(&table, &new_key, 102));
    assert_eq!(table.remove_expired(SECOND * 103), 0);
}

#[test]
fn revocation_of_an_inode_invalidates_its_attributes_at_once_and_waits_for_its_names() {
    for range in [KeyRange::for_attributes(INODE), KeyRange::for_group(INODE.group())] {
        let key = build_key("name");
        let (table, permit) = create_table(&key, NameSource::Lookup);
        permit.into_expiry().unwrap().set(SECOND * 2);
        let expected = Invalidation { inodes: vec![INODE].into(), keys: vec![key.clone()], is_pending: true };
        assert_eq!(table.start_invalidation(&range, SECOND), expected);
        assert_eq!(
            table.start_invalidation(&range, SECOND),
            Invalidation { is_pending: true, ..Default::default() }
        );
        table.finish_invalidation(&key);
        assert!(!table.contains_items(&range, SECOND));
    }
}

#[test]
fn unconfirmed_attributes_are_not_invalidated_at_once() {
    let (table, _permit) = create_table(&build_key("name"), NameSource::Lookup);
    let invalidation = table.start_invalidation(&KeyRange::for_attributes(INODE), SECOND);
    assert!(invalidation.inodes.is_empty() && invalidation.keys.contains(&Key::for_inode(INODE)));
    assert!(table.get_expiry(&Key::for_inode(INODE)).is_err());
}

#[test]
fn name_that_returns_during_its_invalidation_is_invalidated_again() {
    let [key, other_key] = ["name", "other"].map(build_key);
    let (table, permit) = create_table(&key, NameSource::Lookup);
    permit.into_expiry().unwrap().set(SECOND * 2);
    table.record_rename(&key, &other_key, [INODE; 2]);
    let count_started_keys = || table.start_invalidation(&KeyRange::for_key(key.clone()), SECOND).keys.len();
    assert_eq!(count_started_keys(), 1);
    table.record_rename(&other_key, &key, [INODE; 2]);
    table.finish_invalidation(&key);
    assert_eq!(count_started_keys(), 1);
}

#[test]
fn local_write_invalidates_attributes_until_one_follows_the_confirmation() {
    let (table, permit) = create_table(&build_key("name"), NameSource::Creation);
    let record_writes = || [(); 3].map(|()| table.record_write(&Key::for_inode(INODE), SECOND));
    assert_eq!(record_writes(), [false, true, true]);
    permit.into_expiry().unwrap().set(SECOND * 2);
    assert_eq!(record_writes(), [true, false, false]);
}

#[test]
fn full_table_issues_no_permit() {
    let table = CacheTable::default();
    let issue =
        |index: u32| issue_permit(&table, build_request(&build_key(&index.to_string()), NameSource::Listing));
    assert_eq!(Vec::from_iter((0..).map_while(issue)).len(), 4096);
}

#[test]
fn ttl_grows_with_age_and_shrinks_after_revocations() {
    // The TTLs, in milliseconds, of the name of a directory, a file, a new file and a listed file.
    let list_ttls = |policy: &TtlPolicy, age_seconds: u32, now_seconds: u32| {
        use NameSource::*;
        [(Lookup, true), (Lookup, false), (Creation, false), (Listing, false)].map(
            |(source, is_directory)| {
                let (key, age) =
                    (build_key("name"), SECOND * if source == Creation { 0 } else { age_seconds });
                let request = PermitRequest { is_directory, age, ..build_request(&key, source) };
                policy.choose_ttls(&request, SECOND * now_seconds, || false).name.as_millis()
            },
        )
    };
    assert_eq!(list_ttls(&TtlPolicy::new(SECOND * 10, false), 100, 0), [50, 0, 50, 50]);
    let policy = TtlPolicy::new(SECOND * 10, true);
    assert_eq!(list_ttls(&policy, 0, 0), [50, 0, 50, 50]);
    assert_eq!(list_ttls(&policy, 5, 0), [500, 0, 50, 200]);
    assert_eq!(list_ttls(&policy, 100, 0), [1000, 1000, 50, 200]);
    policy.record_name_revocation();
    assert_eq!(list_ttls(&policy, 100, 0), [1000, 0, 0, 200]);
    policy.record_long_wait(Duration::ZERO);
    assert_eq!(list_ttls(&policy, 100, 30), [50, 0, 0, 50]);
    assert_eq!(list_ttls(&policy, 100, 300), [1000, 0, 0, 200]);
}

#[test]
fn revocations_limit_the_share_of_cached_file_names() {
    let (policy, key) = (TtlPolicy::new(SECOND * 10, true), build_key("name"));
    let is_cached =
        || !policy.choose_ttls(&build_request(&key, NameSource::Lookup), SECOND, || true).name.is_zero();
    let count_cached = |revoke: &dyn Fn()| (0..3200).filter(|_| is_cached()).inspect(|_| revoke()).count();
    assert_eq!(count_cached(&|| policy.record_name_revocation()), 100);
    assert_eq!(count_cached(&|| ()), 3200);
    assert_eq!(count_cached(&|| policy.record_expiry_wait()), 1);
}
