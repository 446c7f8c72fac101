//! `top`, and the metrics that the packaged alerts and dashboard use.

use serde_json::Value;

use crate::fixture::{Cluster, wait_until};

fn start_cluster_with_metrics(options: &str) -> Cluster {
    let cluster = Cluster::create_directory();
    let mut command = cluster.create_command(&format!("cluster up . {options}"));
    let output = command.env("LOGMERGE_METRICS_ADDRESS", "127.0.0.1:0").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    cluster
}

#[test]
fn top_names_the_mount_and_the_uid_that_cause_load() {
    let cluster = start_cluster_with_metrics("--workers 0");
    cluster.run_script(
        "chmod 777 mnt/0; head -c 100000 /dev/urandom >mnt/0/input; chmod 644 mnt/0/input; chmod 755 . mnt",
    );
    cluster.run_script("cat mnt/1/input >/dev/null");
    let has_metric = |node, line| cluster.get_metrics_page(node, "/metrics").contains(line);
    wait_until(|| has_metric("mount-0", "\nlogmerge_mount_written_bytes_total 100000\n"));
    // The kernel can read the last page twice.
    wait_until(|| {
        let page = cluster.get_metrics_page("mount-1", "/metrics");
        let value = page.lines().find_map(|line| line.strip_prefix("logmerge_mount_read_bytes_total "));
        value.is_some_and(|value| (100_000..200_000).contains(&value.parse::<u64>().unwrap()))
    });

    let run_job =
        || cluster.run_script("setpriv --reuid 1234 sh -c 'head -c 1000000 /dev/zero >mnt/1/output'");
    wait_until(|| {
        run_job();
        let report = cluster.run_command("top --once --json --interval 50ms --sort bytes --limit 1");
        let load = &serde_json::from_str::<Value>(&report).unwrap()["load"];
        let (client, uid) = (&load["clients"][0], &load["uids"][0]);
        client["name"].as_str().is_some_and(|name| name.ends_with("mnt/1"))
            && uid["uid"] == 1234
            && ["operations_per_second", "written_bytes_per_second", "p99_latency_seconds"]
                .iter()
                .all(|name| uid["rates"][name].as_f64() > Some(0.0))
    });
    wait_until(|| {
        run_job();
        let report = cluster.run_command("top --once --interval 50ms");
        report.lines().any(|line| line.trim_start().starts_with("1234 ") && line.ends_with("mnt/1"))
    });
}

#[test]
fn every_role_exports_metrics_and_the_alerts_and_dashboard_use_only_those() {
    let cluster = start_cluster_with_metrics("");
    assert!(cluster.get_metrics_page("server-0", "/").starts_with("HTTP/1.1 404"));
    wait_until(|| cluster.run_script("cat worker-0/log").contains("worker started"));
    let pages =
        ["server-0", "store-0", "mount-0", "worker-0"].map(|node| cluster.get_metrics_page(node, "/metrics"));
    assert!(pages.iter().all(|page| page.contains("\nlogmerge_") && page.ends_with("# EOF\n")), "{pages:?}");

    // Only a leader has some of them.
    let leader = format!("server-{}", cluster.get_status_number("leader"));
    let text = pages.concat() + &cluster.get_metrics_page(&leader, "/metrics");
    let exported_names = Vec::from_iter(text.lines().filter_map(|line| line.split([' ', '{']).next()));
    for file in [
        include_str!("../../../../packaging/alerts.yml"),
        include_str!("../../../../packaging/grafana-dashboard.json"),
    ] {
        let words = file.split(|c: char| !c.is_alphanumeric() && c != '_');
        let names: Vec<_> = words.filter(|word| word.starts_with("logmerge_")).collect();
        assert!(!names.is_empty());
        // These metrics exist only during a refusal, and with a limit. The tests of refusals and of quotas check them.
        let conditional_names = ["logmerge_refused_uids", "logmerge_quota_used_percent"];
        for name in names.into_iter().filter(|name| !conditional_names.contains(name)) {
            assert!(exported_names.contains(&name), "no role exports the metric (name={name})");
        }
    }
}
