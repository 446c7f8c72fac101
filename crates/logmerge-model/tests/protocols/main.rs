//! Exhaustive checks of protocol designs. Each model must hold with all of its rules, and fail without any one of them.

mod intent_log;
mod name_cache;
mod unpublished_release;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

/// Returns the name of a violated property and the shortest sequence of actions that violates it.
fn find_counterexample<M>(model: M) -> Option<(&'static str, Vec<M::Action>)>
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("state_count={}", checker.unique_state_count());
    let (property, path) = checker.discoveries().into_iter().next()?;
    Some((property, path.into_actions()))
}
