//! Translates the state machine's rows and refusals into the protocol's messages.

use trunkline_protocol::{Caller, Error, ErrorCode, Needs, Summary};

use crate::{InvalidProposal, LandRecord, Outcome, Refusal, TokenId};

/// How the log knows a caller's token.
pub fn token_id(caller: &Caller) -> TokenId {
    let issuer = caller.issuer.clone().map(|it| Box::new(TokenId::new(it.name, it.serial)));
    TokenId {
        name: caller.grant.name.clone(),
        serial: caller.serial,
        random_serial: caller.random_serial,
        issuer,
    }
}

/// A land as a list of lands shows it.
pub fn summary(record: LandRecord) -> Summary {
    let LandRecord { seq, id, header, change_count, .. } = record;
    Summary { seq, id, header, change_count }
}

/// The answer to a request that the log has refused.
pub fn refusal_error(refusal: Refusal) -> Error {
    let message = refusal.to_string();
    match refusal {
        Refusal::TokenRevoked => Error::unauthenticated(message),
        Refusal::ChangeIdReused(_, seq) => {
            Error::new(ErrorCode::ChangeIdReused, message).with_seq(seq)
        }
        // `change_id_reused` would invite the client to draw new ids and land the same work twice.
        Refusal::PartlyLanded(_, seq) => Error::invalid(message).with_seq(seq),
        Refusal::UnknownBase { .. } | Refusal::Misfit(..) => Error::invalid(message),
        Refusal::Conflict(conflicts) => {
            Error::conflict(conflicts.into_iter().map(|it| (it.path, it.touched_by)))
        }
        Refusal::Stale(paths) => {
            let (paths, touched_by) = paths.into_iter().map(|it| (it.path, it.touched_by)).unzip();
            Error { paths, touched_by, ..Error::new(ErrorCode::Stale, message) }
        }
        Refusal::DraftChanged => Error::new(ErrorCode::Stale, message),
        Refusal::PurgeOutdated => Error::new(ErrorCode::Stale, message),
        Refusal::PurgedMeanwhile => Error::unavailable(message),
        Refusal::DraftLanded(seq) => Error::new(ErrorCode::Landed, message).with_seq(seq),
        Refusal::NameTaken(_) => Error::new(ErrorCode::Conflict, message),
        Refusal::UnknownRelease => Error::not_found(message),
        Refusal::BranchClosed | Refusal::MisfitAtBase(_) | Refusal::BranchOfBranch => {
            Error::invalid(message)
        }
        Refusal::BranchFull | Refusal::TooManyBranches => Error::too_large(message),
        Refusal::DraftFull => Error::too_large(message),
        Refusal::ChangeIdOfDraft(_) | Refusal::NameHeld => Error::forbidden(message),
        Refusal::RefusedBefore => Error {
            needs: Some(Box::new(Needs(Vec::new()))),
            ..Error::new(ErrorCode::Policy, message)
        },
        Refusal::PolicyChanged => Error::unavailable(message),
        Refusal::StagingFull | Refusal::TurnTaken => Error::overloaded(message),
        // A late duplicate of the entry may still succeed, so these must not sound final.
        Refusal::FragmentsMissing | Refusal::UploadExpired | Refusal::FeatureNotEnabled(_) => {
            Error::unavailable(message)
        }
    }
}

/// The answer to a land that cannot be proposed.
pub fn proposal_error(cause: InvalidProposal) -> Error {
    let message = cause.to_string();
    match cause {
        InvalidProposal::EmptyStack | InvalidProposal::RepeatedChangeId(_) => {
            Error::invalid(message)
        }
        InvalidProposal::MessageTooLong | InvalidProposal::TooLarge(_) => Error::too_large(message),
    }
}

/// The answer of a replica that cannot read its tables.
pub fn disk_error(cause: std::io::Error) -> Error {
    Error::unavailable(format!("this replica cannot read its data ({cause}); try another node"))
}

/// The answer if the log's reply does not fit the command.
pub fn unexpected(outcome: Outcome) -> Error {
    Error::unavailable(format!("the log answered {outcome:?}; do all replicas run one version?"))
}

#[cfg(test)]
mod tests {
    use trunkline_model::{ChangeId, LandTooLarge, Seq};

    use super::*;

    /// A writer acts on the code: it retries, draws new change ids, or gives up.
    #[test]
    fn each_refusal_has_the_code_that_writers_rely_on() {
        let (id, seq) = (|| ChangeId::new("id").unwrap(), Seq(2));
        let misfit = crate::Misfit::DeletesNothing;
        for (refusal, code, seq) in [
            (Refusal::TokenRevoked, ErrorCode::Unauthenticated, None),
            (Refusal::ChangeIdReused(id(), seq), ErrorCode::ChangeIdReused, Some(seq)),
            (Refusal::PartlyLanded(id(), seq), ErrorCode::Invalid, Some(seq)),
            (Refusal::UnknownBase { base: seq, head: Seq::ZERO }, ErrorCode::Invalid, None),
            (Refusal::Misfit("a".parse().unwrap(), misfit), ErrorCode::Invalid, None),
        ] {
            let error = refusal_error(refusal);
            assert_eq!((error.code, error.seq, error.is_retryable()), (code, seq, false));
        }
        let passing = [Refusal::FragmentsMissing, Refusal::UploadExpired, Refusal::StagingFull];
        assert!(passing.into_iter().all(|refusal| refusal_error(refusal).is_retryable()));
        assert_eq!(proposal_error(InvalidProposal::EmptyStack).code, ErrorCode::Invalid);
        assert_eq!(proposal_error(LandTooLarge::Rows(1).into()).code, ErrorCode::TooLarge);
    }
}
