//! A local cluster that stops when its test ends, also if the test process is killed. Only a failed test leaves its directory.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
/// Ends a test that hangs in a system call, by stopping its cluster.
const TEST_TIMEOUT: Duration = Duration::from_secs(600);
const LOG_TAIL_LINES: usize = 15;
/// Arguments: the binary, the cluster's directory, and how many seconds to wait for the end of standard input.
const CLEANUP_SCRIPT: &str = r#"read -t "$2"; "$0" cluster down "$1"; cat"#;

/// `LOGMERGE_TEST_BINARY` selects another build, to show that a test fails there.
fn get_binary_path() -> String {
    std::env::var("LOGMERGE_TEST_BINARY").unwrap_or(env!("CARGO_BIN_EXE_logmerge").into())
}

pub struct Cluster {
    directory: PathBuf,
    /// The options of `cluster up`.
    options: String,
    cleanup_process: Child,
}

impl Cluster {
    /// Returns an empty directory. Its name has a space, which `/proc/self/mounts` escapes.
    pub fn create_directory() -> Self {
        Self::create_named_directory("cluster ")
    }

    pub fn create_named_directory(name_prefix: &str) -> Self {
        // Other users may be unable to reach Cargo's target directory.
        let parent = std::env::var("TMPDIR").unwrap_or("/var/tmp".into());
        let directory = tempfile::TempDir::with_prefix_in(name_prefix, parent).unwrap().keep();
        let cleanup_process = Command::new("bash")
            .args(["-c", CLEANUP_SCRIPT, &get_binary_path()])
            .arg(&directory)
            .arg(TEST_TIMEOUT.as_secs().to_string())
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .unwrap();
        Self { directory, options: String::new(), cleanup_process }
    }

    /// `options` are those of `cluster up`.
    pub fn start(options: &str) -> Self {
        Self::create_directory().start_nodes(options)
    }

    pub fn start_nodes(mut self, options: &str) -> Self {
        self.options = options.into();
        self.restart_nodes(&[]);
        self
    }

    /// Starts the nodes that are not running, with the environment `variables`.
    pub fn restart_nodes(&self, variables: &[(&str, &str)]) {
        run_successfully(
            self.create_command(&format!("cluster up . {}", self.options)).envs(variables.iter().copied()),
        );
    }

    pub fn get_path(&self, relative_path: impl AsRef<Path>) -> PathBuf {
        self.directory.join(relative_path)
    }

    /// Returns `logmerge ARGUMENTS` for this cluster, in its directory.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(get_binary_path());
        command
            .args(arguments.split_whitespace())
            .current_dir(&self.directory)
            .env("LOGMERGE_CONFIG", "cluster.toml");
        command
    }

    /// Returns the standard output of `logmerge ARGUMENTS`, which must succeed.
    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> String {
        run_successfully(&mut self.create_command(arguments))
    }

    /// Returns the standard output of `script`, which runs in the cluster's directory and must succeed.
    #[track_caller]
    pub fn run_script(&self, script: &str) -> String {
        run_successfully(
            Command::new("bash").args(["-euo", "pipefail", "-c", script]).current_dir(&self.directory),
        )
    }

    #[track_caller]
    pub fn assert_command_fails(&self, arguments: &str, expected_message: &str) {
        let output = self.create_command(arguments).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            matches!(output.status.code(), Some(1 | 2)) && message.contains(expected_message),
            "logmerge {arguments}: {} (expected={expected_message:?}, actual={message:?})",
            output.status
        );
    }

    pub fn get_status(&self) -> Value {
        serde_json::from_str(&self.run_command("status --json --timeout 2min")).unwrap()
    }

    /// `name` is a field of the status, such as `backlog.trees`.
    pub fn get_status_number(&self, name: &str) -> u64 {
        name.split('.').fold(&self.get_status(), |object, key| &object[key]).as_u64().expect(name)
    }

    /// The HTTP response of a node that was started with `LOGMERGE_METRICS_ADDRESS`.
    pub fn get_metrics_page(&self, node: &str, path: &str) -> String {
        let address = self.run_script(&format!(r#"grep -oP '"metrics_address":"\K[^"]+' {node}/log"#));
        let mut stream = std::net::TcpStream::connect(address.trim()).unwrap();
        let request = format!("GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n");
        std::io::Write::write_all(&mut stream, request.as_bytes()).unwrap();
        std::io::read_to_string(stream).unwrap()
    }

    /// Returns a function that evicts the mount at `relative_path`, so that it replays nothing. Call this before stopping the mount:
    /// a child that starts later would block in closing its copies of the mount's descriptors.
    pub fn prepare_eviction(&self, relative_path: &str) -> impl FnOnce() + use<> {
        let clients: Vec<Value> = serde_json::from_str(&self.run_command("clients list --json")).unwrap();
        let is_match = |client: &&Value| client["name"].as_str().unwrap().ends_with(relative_path);
        let client_id = clients.iter().find(is_match).unwrap()["id"].to_string();
        let mut shell = Command::new("sh")
            .args(["-c", r#"echo; read line; exec "$0" clients evict "$1" --config "$2" >&2"#])
            .args([env!("CARGO_BIN_EXE_logmerge"), &client_id])
            .arg(self.get_path("cluster.toml"))
            .stdin(std::process::Stdio::piped())
            .stdout(std::process::Stdio::piped())
            .spawn()
            .unwrap();
        std::io::Read::read_exact(shell.stdout.as_mut().unwrap(), &mut [0]).unwrap();
        // `wait` closes the standard input.
        move || assert!(shell.wait().unwrap().success())
    }

    /// Makes the mount at `relative_path` lose its uncommitted changes, and waits until it has rejoined.
    pub fn evict_mount(&self, relative_path: &str, process_id: Pid) {
        let evict_client = self.prepare_eviction(relative_path);
        send_signal(process_id, Signal::STOP);
        evict_client();
        send_signal(process_id, Signal::CONT);
        self.run_script(&format!("ls {relative_path}"));
    }

    /// `node` is `ROLE-INDEX`.
    pub fn get_process_id(&self, node: &str) -> Pid {
        let text = std::fs::read_to_string(self.get_path(node).join("pid")).unwrap();
        Pid::from_raw(text.trim().parse().unwrap()).unwrap()
    }

    pub fn send_signal(&self, node: &str, signal: Signal) {
        send_signal(self.get_process_id(node), signal);
    }

    /// Runs `logmerge umount` and waits for the mount's process to exit, whatever parallel tests have inherited.
    #[track_caller]
    pub fn stop_mount(&self, index: usize) {
        // Another test's child has copies of this process's descriptors until its `execve` returns.
        wait_until(|| {
            let output = self.create_command(&format!("umount mnt/{index}/")).output().unwrap();
            let message = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.success() || message.contains("busy"), "{message}");
            if message.contains("another mount namespace") {
                // Removing a mount point detaches its mounts in every namespace.
                self.run_script(&format!(
                    "rmdir mnt/{index}; mkdir mnt/{index}; flock mount-{index}/pid true"
                ));
            }
            output.status.success()
        });
    }

    pub fn list_nodes(&self) -> Vec<String> {
        let mut nodes: Vec<_> = (self.directory.read_dir().unwrap())
            .map(|entry| entry.unwrap().file_name().into_string().unwrap())
            .filter(|name| self.get_path(name).join("pid").exists())
            .collect();
        nodes.sort();
        nodes
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in self.list_nodes() {
                let log = std::fs::read_to_string(self.get_path(&node).join("log")).unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                eprintln!("--- {node}\n{}", lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n"));
            }
        }
        // `wait` closes the script's standard input.
        self.cleanup_process.wait().unwrap();
        if std::thread::panicking() {
            eprintln!("the cluster is kept (directory={:?})", self.directory);
        } else {
            Command::new("rm").args(["-rf", "--one-file-system"]).arg(&self.directory).status().unwrap();
        }
    }
}

/// Waits until SIGSTOP has taken effect: every thread runs on until one has been scheduled to handle that signal.
pub fn send_signal(process_id: Pid, signal: Signal) {
    kill_process(process_id, signal).unwrap();
    if signal == Signal::STOP {
        let status_path = format!("/proc/{process_id}/status");
        wait_until(|| std::fs::read_to_string(&status_path).unwrap().contains("State:\tT"));
    }
}

#[track_caller]
fn run_successfully(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{command:?}: {}\n{stdout}{stderr}", output.status);
    stdout.into_owned()
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let started_at = Instant::now();
    while !condition() {
        assert!(started_at.elapsed() < WAIT_TIMEOUT, "condition is still false (timeout={WAIT_TIMEOUT:?})");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn generate_contents(seed: u64, length_bytes: usize) -> Vec<u8> {
    let mut contents = vec![0; length_bytes];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut contents);
    contents
}
