//! The calls with which somebody who has no token gets one. None of these types has `Debug`,
//! because all of them hold secrets.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use trunkline_model::Timestamp;

/// The path to which a provider sends the browser back, on a node or on the command's loopback port.
pub const SIGN_IN_CALLBACK_PATH: &str = "/sign-in/callback";

/// One step of signing in or out. The web view's script sends these as JSON.
#[derive(Clone, Deserialize, Encode, Decode)]
#[serde(rename_all = "snake_case")]
pub enum SignInRequest {
    /// Exchanges a workload's identity token.
    #[n(0)]
    Exchange(#[n(0)] String),
    /// Begins a person's sign-in.
    #[n(1)]
    Begin {
        /// Where the provider is to send the browser back.
        #[n(0)]
        redirect_uri: String,
        /// Whether the caller can keep a [renewal](Session::renewal).
        #[n(1)]
        wants_renewal: bool,
    },
    /// Finishes a person's sign-in.
    #[n(2)]
    Finish {
        /// From [`SignInReply::Begun`].
        #[n(0)]
        pending: String,
        /// The query with which the browser came back.
        #[n(1)]
        query: String,
    },
    /// Gets a new token for a [renewal](Session::renewal).
    #[n(3)]
    Renew(#[n(0)] String),
    /// Makes a [renewal](Session::renewal) useless.
    #[n(4)]
    End(#[n(0)] String),
}

/// The answer to a [`SignInRequest`].
#[derive(Clone, Serialize, Encode, Decode)]
#[serde(rename_all = "snake_case")]
pub enum SignInReply {
    /// The caller has signed in.
    #[n(0)]
    Session(#[n(0)] Session),
    /// The sign-in goes on in a browser.
    #[n(1)]
    Begun {
        /// The provider's page.
        #[n(0)]
        url: String,
        /// Only its holder can finish this sign-in.
        #[n(1)]
        pending: String,
    },
    /// The cluster has no provider for people.
    #[n(2)]
    NotOffered,
    /// The renewal has been ended.
    #[n(3)]
    Ended,
}

impl SignInReply {
    /// The reason in the refusal of a code that the provider does not take any more.
    pub const SPENT_CODE: &str = "its code has expired, or a request that failed has used it up";

    /// The session, for a step that must give one.
    pub fn into_session(self) -> crate::Result<Session> {
        match self {
            SignInReply::Session(session) => Ok(session),
            _ => Err(Self::not_offered()),
        }
    }

    /// The error that [`Self::NotOffered`] stands for.
    pub fn not_offered() -> crate::Error {
        crate::Error::invalid(
            "people cannot sign in to this cluster, because its description names no `issuer` in \
             `[sign_in]`; ask an administrator for a token",
        )
    }
}

/// A new token.
#[derive(Clone, Serialize, Deserialize, utoipa::ToSchema, Encode, Decode)]
pub struct Session {
    /// Send it as `Authorization: Bearer TOKEN`.
    #[n(0)]
    pub token: String,
    /// The name on the token.
    #[n(1)]
    pub name: String,
    /// The number by which this one token is revoked.
    #[n(2)]
    pub serial: u64,
    /// The last second in which the token is good, counted from 1970.
    #[n(3)]
    #[schema(value_type = i64)]
    pub expires: Timestamp,
    /// The issuer's id for the workload or the person.
    #[n(4)]
    pub subject: String,
    /// Gets a person the next token, for as long as the provider agrees.
    #[n(5)]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(ignore)]
    pub renewal: Option<String>,
}
