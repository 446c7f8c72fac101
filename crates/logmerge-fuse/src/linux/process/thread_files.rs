//! Keeps one file of `/proc/TID` open for recent callers. Opening and closing it costs almost as much as reading it.
//!
//! Each read returns the current contents. A descriptor refers to a thread and not to its id, so it fails once that thread has exited.

use std::fs::File;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{USUAL_FILE_BYTES, format_thread_path, read_thread_file};

/// Bounds the descriptors (I12). Threads that share a slot replace each other's.
const SLOT_COUNT: usize = 61;

type Slot = Mutex<Option<(u32, Arc<File>)>>;

/// A thread that has given up its descriptors must not use it.
pub struct ThreadFiles {
    name: &'static str,
    slots: [Slot; SLOT_COUNT],
}

/// Returns `None` after an error, or if the contents may exceed the buffer.
fn read_from_start(file: &File) -> Option<String> {
    let mut buffer = [std::mem::MaybeUninit::uninit(); USUAL_FILE_BYTES];
    let (bytes, unused) = rustix::io::pread(file, &mut buffer, 0).ok()?;
    (!unused.is_empty()).then(|| String::from_utf8_lossy(bytes).into_owned())
}

impl ThreadFiles {
    /// The kernel must generate the whole file `name` for one read, as it does `stack` and `stat`.
    pub fn new(name: &'static str) -> Self {
        Self { name, slots: [const { Mutex::new(None) }; SLOT_COUNT] }
    }

    /// Returns the same as [`read_thread_file`].
    pub fn read_file(&self, thread_id: u32) -> String {
        let slot = &self.slots[thread_id as usize % SLOT_COUNT];
        let open_file = slot.lock().clone().filter(|(id, _)| *id == thread_id);
        let reopen_and_read = || {
            let file = Arc::new(File::open(format_thread_path(thread_id, self.name)).ok()?);
            *slot.lock() = Some((thread_id, file.clone()));
            read_from_start(&file)
        };
        (open_file.and_then(|(_, file)| read_from_start(&file)).or_else(reopen_and_read))
            .unwrap_or_else(|| read_thread_file(thread_id, self.name))
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::sync::mpsc;

    use super::*;

    fn get_thread_id() -> u32 {
        rustix::thread::gettid().as_raw_pid() as u32
    }

    #[test]
    fn open_file_shows_each_new_call_and_is_replaced_after_its_thread_has_exited() {
        let files = ThreadFiles::new("stack");
        let wait_for_function = |thread_id, name| {
            while !files.read_file(thread_id).contains(name) {
                std::thread::yield_now();
            }
        };
        let ((mut reader, mut writer), (sender, receiver)) =
            (std::io::pipe().unwrap(), mpsc::sync_channel(0));
        let thread = std::thread::spawn(move || {
            sender.send(get_thread_id()).unwrap();
            reader.read_exact(&mut [0]).unwrap();
            sender.send(0).unwrap();
        });
        let thread_id = receiver.recv().unwrap();
        wait_for_function(thread_id, "pipe_read");
        writer.write_all(&[0]).unwrap();
        wait_for_function(thread_id, "futex");
        receiver.recv().unwrap();
        thread.join().unwrap();

        // As if this thread had received the id of the one that has exited.
        let (_, old_file) = files.slots[thread_id as usize % SLOT_COUNT].lock().take().unwrap();
        while read_from_start(&old_file).is_some() {
            std::thread::yield_now();
        }
        let own_id = get_thread_id();
        *files.slots[own_id as usize % SLOT_COUNT].lock() = Some((own_id, old_file));
        assert!(files.read_file(own_id).contains("pread"), "thread_id={own_id}");
    }
}
