//! The usage of each user, group and project, and the list of projects.
//!
//! Invariant: unless a recount is needed, the table equals the sum over the committed inodes. A commit adds its deltas in the
//! command that publishes it, so they count once (I5).
//!
//! Inodes change without deltas before version 5, and when tree nodes are discarded. The table then keeps adding deltas, so it
//! is off by a constant. A **recount** measures that constant on one held view, and adds it. Each event that changes
//! the constant starts a new **epoch**, and a correction applies only in the epoch of its view.
//!
//! A table that has overflowed still takes each owner with a limit. Such an owner is **uncounted** until a recount of those alone.

use std::collections::BTreeMap;

use imbl::{OrdMap, OrdSet};
use logmerge_format::{FieldSince, InodeNumber, ProjectId, QuotaId, Usage, UsageDeltas, Version};
use logmerge_rpc::messages::Project;
use serde::{Deserialize, Serialize};

use crate::ClusterState;

/// The most users and groups in the table. It decides the effect of commands, so another value needs another version.
pub const MAX_OWNER_COUNT: usize = 1 << 18;
/// Like `MAX_OWNER_COUNT`. It leaves half of the ids for removed projects whose inodes still exist.
const MAX_PROJECT_COUNT: usize = ProjectId::MAX.0 as usize / 2;

/// Usage by id, for every project and for up to [`MAX_OWNER_COUNT`] users and groups.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UsageTotals {
    owners: OrdMap<QuotaId, Usage>,
    projects: OrdMap<QuotaId, Usage>,
    /// An owner did not fit. From then on none is removed, only those with a limit are added, and the usage of an absent one is unknown.
    has_overflowed: bool,
}

impl UsageTotals {
    /// Returns `None` for an owner that did not fit.
    pub fn get_usage(&self, id: QuotaId) -> Option<Usage> {
        match id {
            QuotaId::Project(_) => Some(self.projects.get(&id).copied().unwrap_or_default()),
            _ => self.owners.get(&id).copied().or((!self.has_overflowed).then_some(Usage::ZERO)),
        }
    }

    /// Ascending by id.
    pub fn iter(&self) -> impl Iterator<Item = (QuotaId, Usage)> {
        self.owners.iter().chain(&self.projects).map(|(id, usage)| (*id, *usage))
    }

    /// Ascending.
    pub fn iter_ids(&self, start: std::ops::Bound<QuotaId>) -> impl Iterator<Item = QuotaId> {
        let range = (start, std::ops::Bound::Unbounded);
        self.owners.range(range).chain(self.projects.range(range)).map(|(id, _)| *id)
    }

    pub fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    /// Whether the table has overflowed, and half of its owners have no inode any more.
    pub fn would_gain_from_recount(&self) -> bool {
        self.has_overflowed
            && self.owners.values().filter(|usage| **usage != Usage::ZERO).count() < MAX_OWNER_COUNT / 2
    }

    pub fn add_delta(&mut self, id: QuotaId, delta: Usage) {
        let is_owner = !matches!(id, QuotaId::Project(_));
        let entries = if is_owner { &mut self.owners } else { &mut self.projects };
        let is_closed = is_owner && self.has_overflowed;
        if let Some(usage) = entries.get_mut(&id) {
            *usage += delta;
            if *usage == Usage::ZERO && !is_closed {
                entries.remove(&id);
            }
        } else if delta != Usage::ZERO && !is_closed {
            if is_owner && entries.len() == MAX_OWNER_COUNT {
                self.has_overflowed = true;
            } else {
                entries.insert(id, delta);
            }
        }
    }
}

/// The result of a recount.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UsageCorrection {
    epoch: u64,
    /// The counted usage minus that of the table, for each id that is known in both.
    deltas: Vec<(QuotaId, Usage)>,
    /// The count has overflowed, so the owners that `deltas` omits stay unknown.
    is_partial: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum UsageCommand {
    /// Empties the table, apart from the estimates for ids with a limit. It then needs a recount.
    Reset,
    /// Has no effect in another epoch.
    Correct(UsageCorrection),
    /// Gives the directory a project id, unless it has one.
    AddProject(InodeNumber),
    SetProjectAssigned(ProjectId, bool),
    RemoveProject(ProjectId),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct UsageTable {
    totals: UsageTotals,
    needs_recount: bool,
    epoch: u64,
    projects: OrdMap<ProjectId, Project>,
    project_ids: OrdMap<InodeNumber, ProjectId>,
    last_project_id: ProjectId,
    /// Their totals have only the deltas since their addition.
    #[serde(with = "FieldSince::<6>")]
    uncounted_owners: OrdSet<QuotaId>,
}

impl UsageTable {
    /// Empty before version 5, and until the first change.
    pub fn list_digest_numbers(&self) -> Vec<u64> {
        let counts = [self.totals.owners.len(), self.totals.projects.len(), self.projects.len()];
        let numbers = counts.map(|count| count as u64).into_iter().chain([self.epoch]);
        numbers.filter(|number| *number != 0).collect()
    }

    fn apply_correction(&mut self, UsageCorrection { epoch, deltas, is_partial }: UsageCorrection) {
        if epoch != self.epoch {
            return;
        }
        let totals = &mut self.totals;
        deltas.iter().for_each(|(id, _)| _ = self.uncounted_owners.remove(id));
        if is_partial {
            self.uncounted_owners.clear();
            let known = deltas.iter().filter(|(id, _)| !matches!(id, QuotaId::Project(_)));
            let known = known.filter_map(|&(id, _)| Some((id, totals.get_usage(id)?)));
            totals.owners = known.take(MAX_OWNER_COUNT).collect();
            totals.has_overflowed = true;
        }
        deltas.into_iter().for_each(|(id, delta)| totals.add_delta(id, delta));
        self.needs_recount = false;
        self.epoch += 1;
    }

    fn add_project(&mut self, directory: InodeNumber) -> Result<(), String> {
        if self.project_ids.contains_key(&directory) {
            return Ok(());
        }
        let next_ids = (self.last_project_id.0 + 1..=ProjectId::MAX.0).chain(1..=self.last_project_id.0);
        let is_free = |id: &ProjectId| {
            !self.projects.contains_key(id) && !self.totals.projects.contains_key(&QuotaId::Project(*id))
        };
        let project_id = (self.projects.len() < MAX_PROJECT_COUNT)
            .then(|| next_ids.map(ProjectId).find(is_free))
            .flatten()
            .ok_or_else(|| format!("too many projects (limit={MAX_PROJECT_COUNT})"))?;
        self.last_project_id = project_id;
        self.projects.insert(project_id, Project { directory, is_assigned: false });
        self.project_ids.insert(directory, project_id);
        Ok(())
    }
}

impl ClusterState {
    /// Whether the table equals the sum over the committed inodes. It does not before version 5, or while a recount is needed.
    pub fn is_usage_exact(&self) -> bool {
        self.version >= Version::USAGE && !self.usage.needs_recount
    }

    /// Returns the committed usage, or `None` while it is unknown. A project's is known once it is assigned.
    pub fn get_usage(&self, id: QuotaId) -> Option<Usage> {
        match id {
            QuotaId::Project(project_id) if !self.get_project(project_id)?.is_assigned => None,
            _ if self.usage.uncounted_owners.contains(&id) => None,
            _ => self.get_usage_totals()?.get_usage(id),
        }
    }

    /// Like [`Self::get_usage`] for an id with a limit. While that is unknown, returns an earlier figure or zero, plus all later deltas.
    pub fn estimate_usage(&self, id: QuotaId) -> Usage {
        self.usage.totals.get_usage(id).unwrap_or_default()
    }

    /// The owners whose entries in [`Self::get_usage_totals`] are not their usage.
    pub fn uncounted_owners(&self) -> &OrdSet<QuotaId> {
        &self.usage.uncounted_owners
    }

    /// Returns the totals to which a recount adds the inodes. If only some owners are uncounted, they take no others.
    pub fn create_recount_totals(&self) -> UsageTotals {
        if !self.is_usage_exact() {
            return UsageTotals::default();
        }
        let owners = self.usage.uncounted_owners.iter().map(|id| (*id, Usage::ZERO)).collect();
        UsageTotals { owners, projects: OrdMap::new(), has_overflowed: true }
    }

    /// Adds `id` to the table if it has a limit and did not fit. `is_unused` says that the table has missed none of its deltas.
    pub(crate) fn add_limited_owner(&mut self, id: QuotaId, is_unused: bool) {
        if self.version >= Version::LIMITED_OWNERS
            && self.usage.totals.get_usage(id).is_none()
            && self.quotas.by_id().contains_key(&id)
        {
            self.usage.totals.owners.insert(id, Usage::ZERO);
            self.usage.uncounted_owners.extend((!is_unused).then_some(id));
        }
    }

    pub(crate) fn add_limited_owners(&mut self, is_unused: bool) {
        self.quotas.by_id().clone().keys().for_each(|id| self.add_limited_owner(*id, is_unused));
    }

    fn add_usage_delta(&mut self, id: QuotaId, delta: Usage) {
        let had_overflowed = self.usage.totals.has_overflowed;
        self.usage.totals.add_delta(id, delta);
        if !had_overflowed && self.usage.totals.has_overflowed {
            self.add_limited_owners(true);
            // The owner that did not fit may have a limit.
            self.usage.totals.add_delta(id, delta);
        }
    }

    /// Returns `None` unless [`Self::is_usage_exact`].
    pub fn get_usage_totals(&self) -> Option<&UsageTotals> {
        self.is_usage_exact().then_some(&self.usage.totals)
    }

    pub fn get_project(&self, project_id: ProjectId) -> Option<Project> {
        self.usage.projects.get(&project_id).copied()
    }

    /// Returns the project whose top directory is `directory`.
    pub fn find_project_id(&self, directory: InodeNumber) -> Option<ProjectId> {
        self.usage.project_ids.get(&directory).copied()
    }

    /// Ascending by id.
    pub fn iter_projects(&self) -> impl Iterator<Item = (ProjectId, Project)> {
        self.usage.projects.iter().map(|(project_id, project)| (*project_id, *project))
    }

    /// `counted` is the sum over the inodes of this state.
    pub fn compute_usage_correction(&self, counted: &UsageTotals) -> UsageCorrection {
        let table = &self.usage.totals;
        let deltas: BTreeMap<QuotaId, Usage> = (counted.iter().chain(table.iter()))
            .filter_map(|(id, _)| Some((id, counted.get_usage(id)? - table.get_usage(id)?)))
            .collect();
        let is_partial = counted.has_overflowed && self.usage.needs_recount;
        UsageCorrection { epoch: self.usage.epoch, deltas: deltas.into_iter().collect(), is_partial }
    }

    /// Changes whenever a correction that is computed now would no longer apply.
    pub fn usage_epoch(&self) -> u64 {
        self.usage.epoch
    }

    /// Adds the deltas of changes that are being published. They are `None` if their client has not known of version 5.
    pub(crate) fn add_usage_deltas(&mut self, deltas: Option<&UsageDeltas>) {
        match deltas {
            Some(deltas) if self.version >= Version::USAGE => {
                deltas.iter().for_each(|(id, delta)| self.add_usage_delta(id, delta))
            }
            _ => self.reset_usage(),
        }
    }

    /// Call it when inodes have changed without deltas.
    pub(crate) fn reset_usage(&mut self) {
        if self.version >= Version::USAGE {
            let previous_totals = std::mem::take(&mut self.usage.totals);
            if self.version >= Version::USAGE_ESTIMATES {
                for &id in self.quotas.by_id().clone().keys() {
                    self.add_usage_delta(id, previous_totals.get_usage(id).unwrap_or_default());
                }
            }
            self.usage.uncounted_owners.clear();
            self.usage.needs_recount = true;
            self.usage.epoch += 1;
        }
    }

    pub(crate) fn apply_usage_command(&mut self, command: UsageCommand) -> Result<(), String> {
        let table = &mut self.usage;
        match command {
            UsageCommand::Reset => self.reset_usage(),
            UsageCommand::Correct(correction) => {
                table.apply_correction(correction);
                self.add_limited_owners(false);
            }
            UsageCommand::AddProject(directory) => table.add_project(directory)?,
            UsageCommand::SetProjectAssigned(project_id, is_assigned) => {
                let project = table.projects.get_mut(&project_id);
                project
                    .ok_or_else(|| format!("no such project (project_id={})", project_id.0))?
                    .is_assigned = is_assigned;
            }
            UsageCommand::RemoveProject(project_id) => {
                if let Some(project) = table.projects.remove(&project_id) {
                    table.project_ids.remove(&project.directory);
                    self.quotas.remove_limit(QuotaId::Project(project_id));
                }
            }
        }
        Ok(())
    }
}
