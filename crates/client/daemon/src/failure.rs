//! Why a call failed.

use std::io;

use trunkline_checkout::Error as CheckoutError;

/// The result of a call.
pub type Result<T, E = Failure> = std::result::Result<T, E>;

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// The cluster refused or could not be reached, or the daemon is overloaded.
    #[error(transparent)]
    Trunk(#[from] trunkline_protocol::Error),
    /// The daemon ended before it answered. The call may have been carried out in part.
    #[error("the node cache stopped before it answered")]
    Lost,
    /// No overlay can be mounted for this checkout, for the reason given. Plain files may work.
    #[error("cannot mount an overlay: {0}")]
    NoOverlay(String),
    /// Something on this machine is in the way.
    #[error("{message}")]
    Local {
        /// What failed.
        message: String,
        /// What to do next.
        hint: Option<String>,
    },
}

impl Failure {
    pub(crate) fn local(message: impl ToString, hint: &str) -> Self {
        let hint = Some(hint.to_owned()).filter(|hint| !hint.is_empty());
        Failure::Local { message: message.to_string(), hint }
    }
}

impl From<io::Error> for Failure {
    fn from(cause: io::Error) -> Self {
        Failure::local(cause, "")
    }
}

impl From<CheckoutError> for Failure {
    fn from(error: CheckoutError) -> Self {
        use CheckoutError::*;
        let hint = match error {
            Trunk(error) => return error.into(),
            CannotMount(cause) => return Failure::NoOverlay(cause.to_string()),
            Supplier(cause) => {
                return cause.downcast().map_or_else(|other| Failure::local(other, ""), |it| *it);
            }
            State(trunkline_working_copy::Error::MountLost) => {
                return trunkline_protocol::Error::unavailable(error.to_string()).into();
            }
            InUse(_) => {
                let message = format!("{error}; try again once that has ended");
                return trunkline_protocol::Error::unavailable(message).into();
            }
            Kept(_) => {
                "move them elsewhere and run the command again; `trunkline release --force` deletes them"
            }
            WouldHide(_) => "move them elsewhere, run the command again, and then move them back",
            Occupied(_) => "name a new folder, or `trunkline release` the one that is there",
            NotAWorkingCopy(_) => "name the folder that was given to `checkout` or `mount`",
            HoldsMount(_) => "unmount or release that first",
            Dormant(_) => {
                "bring it back with `trunkline checkout --resume`, or `trunkline release --force` it"
            }
            State(_) => "`trunkline release --force` removes it regardless",
            Io { .. } => "",
        };
        Failure::local(error, hint)
    }
}

impl From<Failure> for CheckoutError {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::NoOverlay(reason) => CheckoutError::CannotMount(io::Error::other(reason)),
            other => CheckoutError::Supplier(Box::new(other)),
        }
    }
}
