//! What a node tells a service manager.

use std::os::unix::net::UnixDatagram;
use std::time::Duration;

use rustix::process::Signal;

use crate::fixture::Cluster;

#[test]
fn nodes_report_readiness_and_exit_with_the_refusal_status_only_if_no_restart_helps() {
    let cluster = Cluster::start("--mounts 0 --workers 0");
    let socket = UnixDatagram::bind(cluster.get_path("notify")).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let start_node = |arguments: &str| {
        let mut command = cluster.create_command(&format!("{arguments} --refusal-status 78"));
        let child = command.env("NOTIFY_SOCKET", cluster.get_path("notify")).spawn().unwrap();
        let mut message = [0; 4096];
        let length_bytes = socket.recv(&mut message).unwrap();
        (child, String::from_utf8_lossy(&message[..length_bytes]).into_owned())
    };
    let stop_node = |node: &str| {
        cluster.send_signal(node, Signal::KILL);
        cluster.run_script(&format!("flock {node}/pid flock {node}/data true"));
    };
    ["server-0", "server-1", "store-0", "store-1"].into_iter().for_each(stop_node);

    for (arguments, expected_status, expected_reason) in [
        ("server --index 0 --data-directory server-1/data", 78, "belongs to another server"),
        ("store --index 0 --data-directory store-1/data", 78, "belongs to another store"),
        ("store --index 9 --data-directory store-1/data", 78, "not in the configuration"),
        ("worker --set lease=10", 78, "lease = \"10s\""),
        ("store --index 2 --data-directory store-1/data", 1, "listen failed"),
    ] {
        let (mut child, message) = start_node(arguments);
        assert!(message.starts_with("STATUS=") && message.contains(expected_reason), "{message}");
        assert_eq!(child.wait().unwrap().code(), Some(expected_status), "{arguments}");
    }
    for arguments in [
        "server --index 0 --data-directory server-0/data",
        "store --index 0 --data-directory store-0/data",
        "worker",
    ] {
        let (mut child, message) = start_node(arguments);
        child.kill().unwrap();
        child.wait().unwrap();
        assert_eq!(message.trim_end(), "READY=1");
    }
}
