//! Reuses the allocation of each type of request future, which then stays in the processor's cache.

use std::any::{Any, TypeId};
use std::cell::RefCell;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use logmerge_runtime::HashMap;

/// A pinned future, or the space for one.
pub struct FutureSlot<F>(Pin<Box<Option<F>>>);

thread_local! {
    /// An empty `FutureSlot<F>` for each type `F`.
    static SLOTS: RefCell<HashMap<TypeId, Box<dyn Any>>> = RefCell::default();
}

impl<F: Future> Future for FutureSlot<F> {
    type Output = F::Output;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        self.0.as_mut().as_pin_mut().expect("the slot holds a future").poll(context)
    }
}

/// Creates a future and polls it once, without a waker. Returns its output, or else the future. Calls must not be nested.
pub fn poll_once<F: Future + 'static>(create_future: impl FnOnce() -> F) -> Result<F::Output, FutureSlot<F>> {
    let create_slot = || FutureSlot::<F>(Box::pin(None));
    SLOTS.with_borrow_mut(|slots| {
        let slot = slots.entry(TypeId::of::<F>()).or_insert_with(|| Box::new(create_slot()));
        let slot = slot.downcast_mut::<FutureSlot<F>>().expect("the key is the future's type");
        slot.0.set(Some(create_future()));
        let Poll::Ready(output) = Pin::new(&mut *slot).poll(&mut Context::from_waker(Waker::noop())) else {
            return Err(std::mem::replace(slot, create_slot()));
        };
        slot.0.set(None);
        Ok(output)
    })
}
