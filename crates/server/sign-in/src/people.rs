//! OpenID Connect's code flow with PKCE, and the renewal of a sign-in.
//!
//! The caller carries the state between two steps, encrypted with a key that
//! only replicas have. So a caller never holds the provider's refresh token, with which it could
//! start a new sign-in after its own has been revoked.

use std::path::Path;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use oauth2::basic::{
    BasicErrorResponse, BasicRevocationErrorResponse, BasicTokenIntrospectionResponse,
    BasicTokenType,
};
use oauth2::url::form_urlencoded::byte_serialize;
use oauth2::{
    AuthUrl, AuthorizationCode, ClientId, ClientSecret, CsrfToken, EndpointNotSet, EndpointSet,
    ExtraTokenFields, HttpRequest, HttpResponse, PkceCodeChallenge, PkceCodeVerifier, RedirectUrl,
    RefreshToken, RequestTokenError, Scope, StandardRevocableToken, StandardTokenResponse,
    TokenResponse, TokenUrl,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use trunkline_auth::{TokenCipher, now};
use trunkline_model::Timestamp;
use trunkline_protocol::{Error, Result, Role, SignInReply};

use crate::config::ProviderSettings;
use crate::identity_token::{Claims, IdentityToken, refusal};
use crate::issuer::Issuer;
use crate::names::ClaimedName;

/// The time that a person has at the provider's pages.
const PENDING_LIFETIME_S: i64 = 15 * 60;
const PROFILE_RETRY_PAUSES: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(1)];

type Tokens = StandardTokenResponse<IdTokenField, BasicTokenType>;
type Client = oauth2::Client<
    BasicErrorResponse,
    Tokens,
    BasicTokenIntrospectionResponse,
    StandardRevocableToken,
    BasicRevocationErrorResponse,
    EndpointSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointSet,
>;

#[derive(Debug, Serialize, Deserialize)]
struct IdTokenField {
    id_token: Option<String>,
}

impl ExtraTokenFields for IdTokenField {}

/// A sign-in that has begun.
#[derive(Serialize, Deserialize)]
struct Pending {
    state: String,
    nonce: String,
    verifier: PkceCodeVerifier,
    redirect_uri: RedirectUrl,
    expires: Timestamp,
}

/// The query with which the provider sends the browser back.
#[derive(Deserialize)]
struct Callback {
    state: Option<String>,
    code: Option<AuthorizationCode>,
    error: Option<String>,
    error_description: Option<String>,
}

/// Somebody for whom the provider has just vouched.
pub struct Person {
    /// The provider's permanent id for the person.
    pub subject: String,
    /// The name that the provider gives now. Only a first sign-in needs one.
    pub name: Result<ClaimedName>,
    /// Set if the provider allows renewals.
    pub refresh_token: Option<RefreshToken>,
}

/// What it takes to renew a sign-in.
#[derive(Clone, Serialize, Deserialize)]
pub struct Renewal {
    /// The token that the sign-in gave. Each later token has its serials, so one revocation ends all.
    pub first_token: String,
    /// See [`Person::subject`].
    pub subject: String,
    /// The provider's newest refresh token.
    pub refresh_token: RefreshToken,
    /// How many renewals the caller has received.
    #[serde(default)]
    pub count: u64,
}

/// The provider at which people sign in.
pub struct People {
    settings: ProviderSettings,
    issuer: Issuer,
    client_secret: Option<ClientSecret>,
    cipher: TokenCipher,
}

impl People {
    pub(crate) fn new(settings: ProviderSettings, secret_file: &Path) -> Result<Self> {
        let read_secret = |file: &Path| match std::fs::read_to_string(file) {
            Ok(text) => Ok(ClientSecret::new(text.trim_start_matches('\u{feff}').trim().into())),
            Err(cause) => Err(Error::invalid(format!("cannot read {}: {cause}", file.display()))),
        };
        let client_secret = settings.client_secret_file.as_deref().map(read_secret).transpose()?;
        let cipher =
            TokenCipher::derive(secret_file).map_err(|cause| Error::invalid(cause.to_string()))?;
        let issuer = Issuer::new(&settings.issuer)?;
        Ok(People { settings, issuer, client_secret, cipher })
    }

    pub(crate) fn issuer(&self) -> &Issuer {
        &self.issuer
    }

    /// The provider's URL.
    pub fn issuer_url(&self) -> &str {
        &self.issuer.url
    }

    /// The role and the lifetime of each person's token.
    pub fn role_and_lifetime_s(&self) -> (Role, u64) {
        (self.settings.role, self.settings.lifetime_s)
    }

    /// Where to send the browser. The provider refuses a `redirect_uri` that is not registered with it.
    pub async fn begin(&self, redirect_uri: String, wants_renewal: bool) -> Result<SignInReply> {
        let redirect_uri = RedirectUrl::new(redirect_uri)
            .map_err(|cause| Error::invalid(format!("`redirect_uri` is no URL: {cause}")))?;
        let discovery = &self.issuer.published().await?.discovery;
        let client = self.client().await?.set_redirect_uri(redirect_uri.clone());
        let (challenge, verifier) = PkceCodeChallenge::new_random_sha256();
        let nonce = CsrfToken::new_random().into_secret();
        let offered = |scope: &str| {
            let mut lists = discovery.scopes_supported.iter();
            lists
                .all(|list| list.iter().any(|listed| listed == scope))
                .then(|| Scope::new(scope.into()))
        };
        let mut request = client
            .authorize_url(CsrfToken::new_random)
            .add_scope(Scope::new("openid".into()))
            .add_scopes(["profile", "email"].into_iter().filter_map(offered))
            .add_extra_param("nonce", &nonce)
            .set_pkce_challenge(challenge);
        if let Some(scope) = offered("offline_access").filter(|_| wants_renewal) {
            // The standard makes a provider ignore that scope unless the person is asked.
            request = request.add_scope(scope).add_extra_param("prompt", "consent");
        }
        let (url, state) = request.url();
        let (state, expires) = (state.into_secret(), Timestamp(now().0 + PENDING_LIFETIME_S));
        let pending = self.seal(&Pending { state, nonce, verifier, redirect_uri, expires });
        Ok(SignInReply::Begun { url: url.into(), pending })
    }

    /// Redeems the code in the `query` with which the provider has sent the browser back.
    pub async fn finish(&self, pending: &str, query: &str) -> Result<Person> {
        let pending: Pending = self.unseal(pending)?;
        let callback = serde_urlencoded::from_str(query).ok();
        let callback: Callback = callback
            .filter(|callback: &Callback| callback.state.as_ref() == Some(&pending.state))
            .ok_or_else(|| failed("the provider's answer belongs to another sign-in"))?;
        if now() > pending.expires {
            return Err(failed("it took too long"));
        }
        let Some(code) = callback.code else {
            let reason = callback.error_description.or(callback.error).unwrap_or_default();
            return Err(failed(format!("the provider said {reason:?}")));
        };
        let client = self.client().await?.set_redirect_uri(pending.redirect_uri);
        let request = client.exchange_code(code).set_pkce_verifier(pending.verifier);
        let tokens = request
            .request_async(self)
            .await
            .map_err(|error| self.token_error(error, SignInReply::SPENT_CODE))?;
        let id_token = tokens.extra_fields().id_token.as_deref().unwrap_or_default();
        let claims = IdentityToken::parse(id_token)?.verify(&self.issuer).await?;
        let (client_id, party) = (&self.settings.client_id, &claims.others["azp"]);
        let is_for_this_client =
            claims.is_for(client_id) && (party.is_null() || party == client_id);
        if !is_for_this_client || claims.others["nonce"] != pending.nonce {
            return Err(refusal("is meant for another client, or for another sign-in"));
        }
        Ok(Person {
            name: self.name_of(&claims, &tokens).await,
            refresh_token: tokens.refresh_token().cloned(),
            subject: claims.subject,
        })
    }

    /// The claims about the person. By the standard, the code flow gives them only at the endpoint
    /// `userinfo`, and an identity token may have an address without saying whether it is verified.
    async fn profile(&self, claims: &Claims, tokens: &Tokens) -> Result<Value> {
        let (claim, mut own) = (&self.settings.name_claim, claims.others.clone());
        own["sub"] = claims.subject.clone().into();
        let endpoint = &self.issuer.published().await?.discovery.userinfo_endpoint;
        let is_unsure = claim == "email" && own["email_verified"].is_null() && endpoint.is_some();
        if !own[claim].is_null() && !is_unsure {
            return Ok(own);
        }
        let url = self.issuer.endpoint(endpoint)?;
        let ask = || {
            let bearer = format!("Bearer {}", tokens.access_token().secret());
            self.issuer.get_json(http::Request::get(url.as_str()).header("authorization", bearer))
        };
        // The code is used up, so the caller cannot repeat this step.
        let mut answer: Result<serde_json::Map<_, _>> = ask().await;
        for pause in PROFILE_RETRY_PAUSES {
            if answer.is_err() {
                tokio::time::sleep(pause).await;
                answer = ask().await;
            }
        }
        let mut profile = answer?;
        profile.entry(claim).or_insert_with(|| own[claim].clone());
        Ok(profile.into())
    }

    async fn name_of(&self, claims: &Claims, tokens: &Tokens) -> Result<ClaimedName> {
        let (claim, profile) = (&self.settings.name_claim, self.profile(claims, tokens).await?);
        let verified = &profile["email_verified"];
        match &profile[claim] {
            _ if profile["sub"] != claims.subject => {
                Err(failed("the provider described somebody else"))
            }
            _ if claim == "email" && (verified == false || verified == "false") => {
                Err(failed("the provider has not verified your email address"))
            }
            Value::String(name) => Ok(ClaimedName {
                text: name.trim().to_owned(),
                is_verified: claim == "sub"
                    || claim == "email" && (verified == true || verified == "true"),
            }),
            _ => {
                Err(failed(format!("the provider gave no `{claim}`, which `name_claim` asks for")))
            }
        }
    }

    /// Whether this replica's last attempt to reach the provider has failed.
    pub fn seems_down(&self) -> bool {
        self.issuer.seems_down()
    }

    /// Fails unless this replica reaches the provider now.
    pub async fn probe(&self) -> Result<()> {
        self.issuer.refreshed().await.map(drop)
    }

    /// Asks the provider whether the person may go on. The provider may replace its refresh token.
    pub async fn refresh(&self, renewal: Renewal) -> Result<Renewal> {
        let client = self.client().await?;
        let request = client.exchange_refresh_token(&renewal.refresh_token);
        let tokens = request
            .request_async(self)
            .await
            .map_err(|error| self.token_error(error, "the provider does not accept it any more"))?;
        let refresh_token = tokens.refresh_token().cloned().unwrap_or(renewal.refresh_token);
        Ok(Renewal { refresh_token, ..renewal })
    }

    /// Asks the provider to allow no more renewals, so that a copy of this one is useless.
    pub async fn end(&self, renewal: Renewal) -> Result<()> {
        let endpoint = &self.issuer.published().await?.discovery.revocation_endpoint;
        // `oauth2` revokes only over HTTPS, even on loopback, so this request is written by hand.
        let mut form = vec![("token", renewal.refresh_token.secret())];
        let mut request = http::Request::post(self.issuer.endpoint(endpoint)?.as_str())
            .header("content-type", "application/x-www-form-urlencoded");
        // The client identifies itself as it has done at the token endpoint.
        match &self.client_secret {
            Some(secret) => {
                let [id, secret] = [&self.settings.client_id, secret.secret()]
                    .map(|text| String::from_iter(byte_serialize(text.as_bytes())));
                let credentials = BASE64_STANDARD.encode(format!("{id}:{secret}"));
                request = request.header("authorization", format!("Basic {credentials}"));
            }
            None => form.push(("client_id", &self.settings.client_id)),
        }
        let request = request
            .body(serde_urlencoded::to_string(form).expect("the form holds only texts").into());
        match self.issuer.send(request.map_err(|cause| self.issuer.failure(cause))?).await?.status()
        {
            status if status.is_success() => Ok(()),
            status => Err(self.issuer.failure(format!("it answered {status}"))),
        }
    }

    /// Encrypts a value for a caller to keep.
    pub fn seal(&self, value: &impl Serialize) -> String {
        // A refresh token must never go to another issuer that is configured later.
        self.cipher.encrypt(&serde_json::json!([self.issuer.url, value]).to_string())
    }

    /// The inverse of [`Self::seal`].
    pub fn unseal<T: DeserializeOwned>(&self, sealed: &str) -> Result<T> {
        match self.cipher.decrypt(sealed).map(|text| serde_json::from_str::<(String, T)>(&text)) {
            Some(Ok((issuer, value))) if issuer == self.issuer.url => Ok(value),
            _ => Err(failed("it began at another cluster or provider")),
        }
    }

    async fn client(&self) -> Result<Client> {
        let discovery = &self.issuer.published().await?.discovery;
        let client = oauth2::Client::new(ClientId::new(self.settings.client_id.clone()))
            .set_auth_uri(AuthUrl::from_url(
                self.issuer.endpoint(&discovery.authorization_endpoint)?,
            ))
            .set_token_uri(TokenUrl::from_url(self.issuer.endpoint(&discovery.token_endpoint)?));
        Ok(match self.client_secret.clone() {
            Some(secret) => client.set_client_secret(secret),
            None => client,
        })
    }

    /// Providers refuse a grant under many names, such as Dex's `invalid_request`. So each refusal is final,
    /// unless it blames the provider or this cluster's client, which can be mended and must end no sign-in.
    fn token_error(
        &self,
        error: RequestTokenError<Error, BasicErrorResponse>,
        if_invalid: &str,
    ) -> Error {
        match error {
            RequestTokenError::ServerResponse(answer) => match answer.error().as_ref() {
                "invalid_client"
                | "unauthorized_client"
                | "unsupported_grant_type"
                | "server_error"
                | "temporarily_unavailable"
                | "slow_down" => self.issuer.failure(answer),
                _ => failed(if_invalid),
            },
            RequestTokenError::Request(error) => error,
            RequestTokenError::Parse(cause, _) => {
                self.issuer.failure(format!("its answer is malformed at `{}`", cause.path()))
            }
            other => self.issuer.failure(other),
        }
    }
}

impl<'a> oauth2::AsyncHttpClient<'a> for People {
    type Error = Error;
    type Future = futures::future::BoxFuture<'a, Result<HttpResponse>>;

    fn call(&'a self, request: HttpRequest) -> Self::Future {
        Box::pin(async {
            let response = self.issuer.send(request).await?;
            // Any other status is no verdict on the grant, whatever error the body names.
            match response.status().as_u16() {
                200 | 400 | 401 | 403 => Ok(response.map(without_unused_fields)),
                _ => Err(self.issuer.failure(format!("it answered {}", response.status()))),
            }
        })
    }
}

/// Providers give these fields of an answer in forms that `oauth2` refuses, such as a number as text.
fn without_unused_fields(body: Vec<u8>) -> Vec<u8> {
    let Ok(Value::Object(mut fields)) = serde_json::from_slice(&body) else { return body };
    fields.retain(|name, _| name != "expires_in" && name != "scope");
    Value::from(fields).to_string().into()
}

fn failed(reason: impl std::fmt::Display) -> Error {
    Error::unauthenticated(format!("the sign-in is refused, because {reason}; sign in again"))
}
