//! Handoffs and barriers between the hosts of a run.
//!
//! Host 0 runs the coordinator, which alone decides which hosts take part and which are lost. Every host, host 0
//! included, has a two-way link to it, for barriers and progress reports. Handoffs travel between the hosts, as
//! `router` describes. Messages hold unit ids and statistics, never commands.

mod connection;
mod coordinator;
mod peers;
mod router;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use self::connection::{HostDescription, Message, connect_with_retries, exchange_messages, listen};
use self::coordinator::Coordinator;
pub(crate) use self::coordinator::{LostHost, RunRecord};
pub(crate) use self::router::{Route, Router};
use crate::args::HostArgs;
use crate::generator::Event;
use crate::progress::HostProgress;
use crate::statistics::Statistics;

pub(crate) struct Network {
    pub router: Arc<Router>,
    /// Chosen at random by the coordinator.
    pub run_id: u32,
    pub progress: Arc<HostProgress>,
    /// Empty except on host 0.
    pub record: Arc<Mutex<RunRecord>>,
    /// `Release` or `Abort`.
    barrier_messages: flume::Receiver<Message>,
    /// The coordinator on host 0, and the connection to it on other hosts.
    coordinator_task: JoinSet<()>,
    _tasks: JoinSet<()>,
}

impl Network {
    /// Returns when all hosts have joined, or the join timeout has passed on host 0. `signature` describes the
    /// arguments that must be equal on all hosts. `generators` is empty if the workload has no event loop.
    pub async fn join(
        hosts: &HostArgs,
        signature: String,
        generator_count: u32,
        generators: Vec<flume::Sender<Event>>,
    ) -> Result<Self> {
        let &HostArgs { host_index, host_count, .. } = hosts;
        ensure!(
            host_index < host_count,
            "--host-index must be below --host-count (host_index={host_index}, host_count={host_count})"
        );
        let coordinator = hosts.coordinator.as_deref().filter(|_| host_count > 1);
        ensure!(host_count == 1 || coordinator.is_some(), "--host-count above 1 requires --coordinator");
        let describe_failure = || format!("join failed (coordinator={})", coordinator.unwrap_or_default());

        let (inbound_sender, inbound) = flume::unbounded();
        let (outbound, outbound_receiver) = flume::unbounded();
        let (record, mut coordinator_task) = (Arc::<Mutex<RunRecord>>::default(), JoinSet::new());
        let mut peer_listener = None;
        match coordinator {
            Some(address) if host_index > 0 => {
                let stream = connect_with_retries(address, hosts).await.with_context(describe_failure)?;
                peer_listener = Some(listen(SocketAddr::new(stream.local_addr()?.ip(), 0)).await?);
                let timeout = hosts.get_coordinator_timeout();
                coordinator_task.spawn(async move {
                    let deliver_message = |message| _ = inbound_sender.send(message);
                    if let Err(error) =
                        exchange_messages(stream, outbound_receiver, timeout, deliver_message).await
                    {
                        deliver_message(Message::Abort(format!("lost host 0: {error:#}")));
                    }
                });
            }
            _ => {
                let listener = match coordinator {
                    Some(address) => Some(listen(address).await.with_context(describe_failure)?),
                    None => None,
                };
                let coordinator = Coordinator::new(hosts.clone(), signature.clone(), record.clone());
                coordinator_task.spawn(coordinator.serve_hosts(listener, inbound_sender, outbound_receiver));
            }
        }

        let address = peer_listener.as_ref().map(|listener| listener.local_addr()).transpose()?;
        let description = HostDescription { address, generator_count };
        _ = outbound.send(Message::Join { host_index, description, signature });
        let (run_id, descriptions) = match inbound.recv_async().await? {
            Message::Start { run_id, descriptions } => (run_id, descriptions),
            message => return Err(convert_to_error(message).context(describe_failure())),
        };

        let mut tasks = JoinSet::new();
        let start_link = |description: &HostDescription| {
            let (address, (sender, queue)) = (description.address?, flume::unbounded());
            tasks.spawn(peers::send_to_peer(address, queue, hosts.host_timeout));
            Some(sender)
        };
        let links = descriptions.iter().map(start_link).collect();
        let progress = Arc::new(HostProgress::default());
        let router = Arc::new(Router::new(host_index, &descriptions, links, outbound, generators));
        if let Some(listener) = peer_listener {
            tasks.spawn(peers::receive_from_peers(listener, router.clone()));
        }
        let (barrier_sender, barrier_messages) = flume::unbounded();
        tasks.spawn(dispatch_messages(inbound, router.clone(), barrier_sender));
        tasks.spawn(report_progress(progress.clone(), router.clone(), hosts.clone()));
        Ok(Self { router, run_id, progress, record, barrier_messages, coordinator_task, _tasks: tasks })
    }

    /// A barrier: waits for `local` and for the same call on every other host that is not lost. Host 0 gets the
    /// statistics of all hosts, and the others only [`Statistics::copy_shared_fields`] of them.
    pub async fn gather_statistics(
        &self,
        local: impl Future<Output = Result<Statistics>>,
    ) -> Result<Statistics> {
        let arrive = async {
            self.progress.add_statistics(local.await?);
            self.progress
                .send_statistics(|statistics| self.router.send_to_coordinator(Message::Arrive(statistics)));
            Ok(())
        };
        let release = async {
            match self.barrier_messages.recv_async().await? {
                Message::Release(statistics) => Ok(*statistics),
                message => bail!(convert_to_error(message)),
            }
        };
        Ok(tokio::try_join!(arrive, release)?.1)
    }

    /// Call after the last barrier. On host 0, waits until the other hosts have received its release.
    pub async fn close(&mut self) {
        self.router.send_to_coordinator(Message::Leave);
        self.coordinator_task.join_next().await;
    }
}

fn convert_to_error(message: Message) -> anyhow::Error {
    match message {
        Message::Abort(reason) => anyhow!(reason),
        message => anyhow!("unexpected message from host 0 (message={message:?})"),
    }
}

async fn dispatch_messages(
    inbound: flume::Receiver<Message>,
    router: Arc<Router>,
    barrier_messages: flume::Sender<Message>,
) {
    while let Ok(message) = inbound.recv_async().await {
        match message {
            Message::Handoff { generator_index, handoff, route } => {
                router.send_handoff(generator_index, handoff, route)
            }
            Message::ShortenLoad { duration } => router.set_duration_limit(duration),
            Message::HostLost { host_index } => router.mark_lost(host_index),
            message => _ = barrier_messages.send(message),
        }
    }
}

async fn report_progress(progress: Arc<HostProgress>, router: Arc<Router>, hosts: HostArgs) {
    // The offset spreads the reports of all hosts evenly over the period.
    let period = hosts.get_progress_interval();
    let start = tokio::time::Instant::now() + period * hosts.host_index / hosts.host_count;
    let mut interval = tokio::time::interval_at(start, period);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        interval.tick().await;
        let blocked_time = period * progress.poll_blocked_intervals();
        progress.send_statistics(|statistics| {
            router.send_to_coordinator(Message::Progress { statistics, blocked_time })
        });
    }
}
