use std::time::Duration;

use logmerge_runtime::{ByteSize, ClusterConfig, ClusterId, Settings, StoreConfig};

/// Not a whole number of any unit.
const CAPACITY: ByteSize = ByteSize(1_234_567_891);

fn create_text() -> String {
    ClusterConfig::create_text(ClusterId(7), &["a:1".into()], &[StoreConfig::new("b:2".into(), CAPACITY)])
}

#[test]
fn file_loads_with_overrides_and_relative_credentials() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster.toml");
    std::fs::write(&path, create_text()).unwrap();
    let overrides =
        ["lease=1500ms", "dirty_limit=3MiB", "log_node_size=512", "mount_worker=false"].map(String::from);
    let config = ClusterConfig::load(&path, &overrides).unwrap();
    assert_eq!((config.cluster_id, config.stores[0].capacity), (ClusterId(7), CAPACITY));
    assert_eq!(config.credentials_directory, directory.path().join("credentials"));
    let expected = Settings {
        lease: Duration::from_millis(1500),
        dirty_limit: ByteSize::mib(3),
        log_node_size: ByteSize(512),
        mount_worker: false,
        ..Settings::default()
    };
    assert_eq!(config.settings, expected);
}

#[test]
fn invalid_override_names_the_mistake() {
    for (assignment, expected) in [
        ("lease", "expected KEY=VALUE"),
        ("leese=1s", "unknown field `leese`"),
        ("lease=10", "expected a duration"),
        ("lease=0s", "lease is out of range (value=0ns, minimum=500ms, maximum=3600s)"),
        ("dirty_limit=3Mib/s", "invalid setting \"dirty_limit=3Mib/s\""),
        ("backlog_hard_trees=-1", "invalid setting"),
        ("backlog_soft_trees=999999", "backlog_soft_trees is out of range"),
    ] {
        let error = ClusterConfig::override_settings(&create_text(), &[assignment.into()]).unwrap_err();
        assert!(error.0.contains(expected), "{error}");
    }
}

#[test]
fn invalid_file_names_the_mistake() {
    for (original, replacement, expected) in [
        ("capacity", "size", "unknown field `size`"),
        ("1234567891B", "1KiB", "store capacity is out of range"),
        ("b:2", "a:1", "two nodes have the same address"),
        ("b:2", "A.:01", "two nodes have the same address"),
        ("a:1", "a:1 c:1", "this is a list"),
        ("a:1", "a:1,c:1", "this is a list"),
        ("b:2", "b:2;c:2", "this is a list"),
        ("b:2", "b:2/c:2", "not one host name"),
        ("b:2", "b:2:c:2", "not one host name"),
        ("b:2", "b[1-3]:2", "not one host name"),
        ("b:2", "tcp://b:2", "not one host name"),
        ("b:2", "b:2-4", "the port is not a number"),
        ("capacity", "failure_domain = ' '\ncapacity", "failure_domain is out of range"),
        ("b:2", "b", "an address must be HOST:PORT"),
        ("\"a:1\"", "", "the number of servers is out of range"),
        ("0000000000000007", "7", "cluster_id must be 16 hexadecimal digits"),
    ] {
        let error = ClusterConfig::parse(&create_text().replace(original, replacement)).unwrap_err();
        assert!(error.0.contains(expected), "{error}");
    }
}

#[test]
fn invalid_value_in_a_file_names_its_key_and_an_example() {
    for (line, expected) in [
        ("lease = 10", "lease = \"10s\""),
        ("mount_worker = no", "mount_worker = true"),
        ("dirty_limit = 3 MiB", "dirty_limit = \"32.0 MiB\""),
    ] {
        let error = ClusterConfig::parse(&format!("{}{line}\n", create_text())).unwrap_err().to_string();
        let (_, example) = error.split_once("an example of a valid value: ").expect(&error);
        assert_eq!(example, expected);
        ClusterConfig::parse(&format!("{}{example}\n", create_text())).unwrap();
    }
}

#[test]
fn settings_of_a_later_version_are_ignored_and_those_of_a_supported_one_are_checked() {
    let parse = |tables: &str| ClusterConfig::parse(&(create_text() + tables));
    let config =
        parse("[settings.version_4]\nlease = '3s'\n[settings.version_200]\nlease = 1\nnew_key = 1\n");
    assert_eq!(config.unwrap().settings, Settings { lease: Duration::from_secs(3), ..Settings::default() });
    let error = parse("[settings.version_4]\nnew_key = 1\n").unwrap_err();
    assert!(error.to_string().contains("unknown field `new_key`"), "{error}");
}
