//! An in-memory reference file system, and a seeded generator of operations to compare against it.
//!
//! [`ModelRun`] applies each generated [`Operation`] to the [`Model`] and to a [`Target`], and requires equal
//! results, errno included. [`LibraryTarget`] spreads the operations over library clients and [`PosixTarget`] over
//! mounts. Running the latter on a local directory checks the model itself against Linux.

mod generator;
mod library;
mod model;
mod operation;
mod posix;

pub use generator::Generator;
pub use library::LibraryTarget;
pub use model::Model;
pub use operation::*;
pub use posix::PosixTarget;

/// One directory tree, initially empty, that several clients share.
pub trait Target {
    fn client_count(&self) -> usize;

    /// An operation on an open file runs on the client that opened it, whatever `client_index` is.
    fn apply_operation(
        &mut self,
        client_index: usize,
        operation: &Operation,
    ) -> impl Future<Output = Outcome>;
}

/// The first result that differed from the model's.
#[derive(Debug)]
pub struct Mismatch {
    pub seed: u64,
    pub step_index: u64,
    pub client_index: usize,
    pub operation: Operation,
    pub expected: Outcome,
    pub actual: Outcome,
}

pub struct ModelRun {
    seed: u64,
    step_index: u64,
    generator: Generator,
    model: Model,
}

impl ModelRun {
    pub fn new(seed: u64) -> Self {
        Self { seed, step_index: 0, generator: Generator::new(seed), model: Model::default() }
    }

    /// Runs `step_count` generated operations, each on a random client.
    pub async fn run_steps(
        &mut self,
        target: &mut impl Target,
        step_count: u64,
    ) -> Result<(), Box<Mismatch>> {
        for _ in 0..step_count {
            let operation = self.generator.generate_operation(&self.model);
            self.run_operations(target, [operation]).await?;
        }
        Ok(())
    }

    /// Reads every name, attribute and byte of the tree.
    pub async fn verify_tree(&mut self, target: &mut impl Target) -> Result<(), Box<Mismatch>> {
        self.run_operations(target, self.model.list_verification_operations()).await
    }

    pub async fn close_files(&mut self, target: &mut impl Target) -> Result<(), Box<Mismatch>> {
        self.run_operations(target, (0..HANDLE_COUNT).map(Operation::Close)).await
    }

    /// Removes every name.
    pub async fn remove_tree(&mut self, target: &mut impl Target) -> Result<(), Box<Mismatch>> {
        self.run_operations(target, self.model.list_removal_operations()).await
    }

    async fn run_operations(
        &mut self,
        target: &mut impl Target,
        operations: impl IntoIterator<Item = Operation>,
    ) -> Result<(), Box<Mismatch>> {
        for operation in operations {
            let client_index = self.generator.choose_client(target.client_count());
            let expected = self.model.apply_operation(&operation);
            let actual = target.apply_operation(client_index, &operation).await;
            if actual != expected {
                let Self { seed, step_index, .. } = *self;
                return Err(Box::new(Mismatch {
                    seed,
                    step_index,
                    client_index,
                    operation,
                    expected,
                    actual,
                }));
            }
            self.step_index += 1;
        }
        Ok(())
    }
}
