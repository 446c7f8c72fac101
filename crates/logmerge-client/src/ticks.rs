//! A logical clock that orders cache use and provides unique ids.

#[derive(Default)]
pub(crate) struct Ticks(u64);

impl Ticks {
    pub fn current(&self) -> u64 {
        self.0
    }

    pub fn advance(&mut self) -> u64 {
        self.0 += 1;
        self.0
    }
}
