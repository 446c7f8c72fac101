//! A kernel that records what the adapter asks of it. A call that no test expects panics.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use futures::stream::BoxStream;
use logmerge_adapter::port::*;
use logmerge_fs::{Bytes, Caller, Credentials, InodeNumber};
use logmerge_runtime::{HashMap, HashSet};
use parking_lot::Mutex;
use tokio::sync::{RwLock, watch};

#[derive(Debug, PartialEq)]
pub enum Event {
    Notification(InodeNumber, PageNotification),
    Refresh(InodeNumber, RefreshedFields),
    Data(Vec<u8>),
}

#[derive(Default)]
pub struct State {
    pub events: Vec<Event>,
    /// The inodes of the replies that have been applied.
    pub inodes: HashSet<InodeNumber>,
    /// The sender of each thread's request, if its stack shows that.
    pub stacks: HashMap<u32, KernelPath>,
}

#[derive(Default)]
pub struct FakeKernel {
    pub state: Mutex<State>,
    /// While it is locked exclusively, page notifications, expiries and refreshes wait.
    pub gate: RwLock<()>,
    is_expired: watch::Sender<bool>,
}

impl FakeKernel {
    pub fn take_events(&self) -> Vec<Event> {
        std::mem::take(&mut self.state.lock().events)
    }

    async fn record_event(&self, event: Event) {
        self.state.lock().events.push(event);
        drop(self.gate.read().await);
    }
}

struct Stack(KernelPath);

impl KernelStack for Stack {
    fn is_in(&self, path: KernelPath) -> bool {
        self.0 == path
    }
}

struct UnwatchedFile;

impl WatchedFile for UnwatchedFile {
    fn mark_pages_cached(&self, _: bool) {}
}

/// Implements `$name` with the listed methods, each of which has one expression or panics.
macro_rules! implement_trait {
    ($name:ident; $($(@$async:tt)? fn $method:ident($($parameters:tt)*) $(-> $output:ty)? $(= $body:expr)?;)*) => {
        #[async_trait]
        impl $name for FakeKernel {
            $($($async)? fn $method($($parameters)*) $(-> $output)? {
                implement_trait!(@body $method $($body)?)
            })*
        }
    };
    (@body $method:ident) => { panic!("unexpected call (method={})", stringify!($method)) };
    (@body $method:ident $body:expr) => { $body };
}

implement_trait! {
    Notifier;
    fn invalidate_attributes(&self, inode: InodeNumber) -> bool = self.state.lock().inodes.contains(&inode);
    fn raise_size(&self, inode: InodeNumber, size_bytes: u64)
        = self.state.lock().events.push(Event::Notification(inode, PageNotification::RaiseSize { size_bytes }));
    @async fn notify_pages(&self, inode: InodeNumber, notification: PageNotification, _: NotificationWait, finish: Box<dyn FnOnce() + Send>) = {
        self.record_event(Event::Notification(inode, notification)).await;
        finish()
    };
    @async fn expire_entry(&self, _: Location) -> bool = {
        drop(self.gate.read().await);
        true
    };
    fn supports_expiry(&self) -> bool = true;
    fn supports_pruning(&self) -> bool = false;
    @async fn prune_inodes(&self, _: Vec<InodeNumber>);
}

implement_trait! {
    Watchdog;
    fn watch_file(&self, _: InodeNumber) -> Option<Arc<dyn WatchedFile>> = Some(Arc::new(UnwatchedFile));
    fn publish_ttl(&self, _: usize, _: Option<InodeNumber>) = ();
    fn get_phase(&self) -> u64 = 0;
    fn has_expired(&self) -> bool = false;
    fn subscribe_to_expiry(&self) -> watch::Receiver<bool> = self.is_expired.subscribe();
    fn is_connection_aborted(&self) -> bool = false;
    fn try_send_reply(&self, _: u64, _: RequestId, reply: CancellableReply<'_>) -> bool = {
        if let CancellableReply::Data(slices) = reply {
            self.state.lock().events.push(Event::Data(slices.concat()));
        }
        true
    };
}

implement_trait! {
    OwnMount;
    fn root(&self) -> InodeNumber = InodeNumber::ROOT;
    fn find_directory_path(&self, _: InodeNumber) -> Option<PathBuf>;
    fn is_own_thread(&self, _: u32) -> bool = false;
    fn get_use(&self, _: u32) -> Option<InodeUse> = None;
    fn is_refreshing(&self, _: InodeNumber) -> bool = false;
    @async fn refresh_inode(&self, inode: InodeNumber, _: u32, fields: RefreshedFields) -> io::Result<()> = {
        self.record_event(Event::Refresh(inode, fields)).await;
        Ok(())
    };
    @async fn run_page_command(&self, _: InodeNumber, _: PageCommand) -> io::Result<()> = Ok(());
    @async fn wait_for_queued_requests(&self);
    @async fn refresh_size(&self, _: InodeNumber, _: u32) -> io::Result<u64>;
    @async fn read_cached_size(&self, _: InodeNumber, _: u32) -> io::Result<u64>;
    @async fn request_assignment(&self, _: InodeNumber, _: u32) -> io::Result<()>;
    @async fn lock_and_unlock_inode(&self, _: InodeNumber) -> io::Result<()>;
    @async fn sync_pages(&self, _: InodeNumber, _: Duration) -> io::Result<()>;
    @async fn evict_pages(&self);
    fn cache_alias_directory(&self);
    @async fn wait_for_alias_walks(&self);
    @async fn drop_unused_dentries(&self) -> io::Result<()>;
    @async fn find_root_path(&self) -> io::Result<RootPath>;
    @async fn lookup_path(&self, _: RootPath, _: PathBuf, _: Duration);
    @async fn move_dentry(&self, _: RootPath, _: PathBuf, _: Duration) -> Result<InodeNumber, MoveError>;
    @async fn exchange_dentries(&self, _: [Location; 2]) -> io::Result<()>;
    @async fn list_working_directories(&self) -> HashSet<InodeNumber>;
    @async fn list_descriptor_inodes(&self) -> Option<HashSet<InodeNumber>>;
    fn list_submount_paths(&self) -> Option<Vec<PathBuf>>;
}

implement_trait! {
    Callers;
    fn read_status(&self, thread_id: u32) -> ThreadStatus = ThreadStatus { process_id: Some(thread_id), ..Default::default() };
    fn read_request_stack(&self, thread_id: u32) -> Option<Box<dyn KernelStack>>
        = Some(Box::new(Stack(*self.state.lock().stacks.get(&thread_id)?)));
    @async fn wait_for_request_stack(&self, thread_id: u32) -> Option<Box<dyn KernelStack>> = self.read_request_stack(thread_id);
    @async fn wait_for_lookup_stack(&self, thread_id: u32) -> Option<Box<dyn KernelStack>> = self.read_request_stack(thread_id);
    @async fn wait_for_threads(&self, _: Vec<u32>, _: Option<Duration>) = ();
    @async fn list_delayed_users(&self, _: Option<InodeNumber>, _: Instant) -> Vec<u32> = Vec::new();
    fn read_credentials(&self, _: Caller) -> Credentials;
    fn has_own_user_ids(&self, _: u32) -> bool;
    fn is_kernel_thread(&self, _: u32) -> bool;
    fn is_io_worker(&self, _: u32) -> bool;
    fn is_sleeping_uninterruptibly(&self, _: u32) -> bool;
    fn is_umount_program(&self, _: u32) -> bool;
    fn read_file_size_limit(&self, _: u32) -> Option<u64>;
    fn are_hard_links_protected(&self) -> bool;
    fn read_protection_level(&self) -> u8;
    fn send_signal(&self, _: u32, _: i32);
    @async fn is_calling(&self, _: u32, _: Call) -> Option<bool> = None;
    @async fn read_call_registers(&self, _: u32) -> Option<String>;
    @async fn read_lock_range(&self, _: u32) -> LockRange;
    @async fn is_in_unvectored_write(&self, _: u32) -> bool;
    @async fn identify_write(&self, _: u32, _: InodeNumber, _: i32) -> WriteOrigin;
    @async fn is_explicit_truncation(&self, _: u32, _: InodeNumber, _: u64) -> bool;
    @async fn copy_to_mapped_buffer(&self, _: u32, _: InodeNumber, _: u64, _: &[Bytes]) -> io::Result<()>;
    @async fn wait_for_progress(&self, _: u32, _: Progress, _: Duration, _: &(dyn Fn() -> bool + Sync));
    fn probe_walk(&self, _: u32, _: Option<String>) -> BoxStream<'static, ()>;
    @async fn wait_until_exiting(&self, _: u32, _: Duration);
    @async fn boost_delayed_threads(&self, _: Vec<u32>);
    fn list_own_threads(&self) -> Vec<u32>;
    @async fn list_all_threads(&self) -> Vec<u32>;
}
