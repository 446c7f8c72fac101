//! Lock prediction. The rest of the client sees only [`LockPredictor`], and a predictor sees only a `LockView`.

mod footprints;
mod learning;
mod loans;
mod main_tree_names;
mod misses;
mod name_prefixes;
mod offers;
mod predictor;
mod random;
mod records;
mod regions;
mod scan;
mod usage;
mod volatile;

use logmerge_runtime::{Environment, LockPredictorKind};

use self::learning::LearningPredictor;
use self::predictor::NoPredictor;
pub(crate) use self::predictor::{LockPredictor, Offers, PeriodAction};
use self::random::RandomPredictor;

pub(crate) fn create_predictor(environment: &Environment) -> Box<dyn LockPredictor> {
    match environment.settings.lock_predictor {
        LockPredictorKind::Learning => Box::<LearningPredictor>::default(),
        LockPredictorKind::None => Box::new(NoPredictor),
        LockPredictorKind::Random => Box::new(RandomPredictor::new(environment.clone())),
    }
}
