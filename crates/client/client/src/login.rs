//! The file in which `trunkline login` keeps a token, and the renewal of that token.
//!
//! Commands, Git's credential helper and the node cache share the file. A provider may accept each
//! refresh token only once, so whoever renews holds a lock on the file's folder.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trunkline_auth::now;
use trunkline_model::Timestamp;
use trunkline_protocol::{Error, ErrorCode, Result, Session, SignInRequest};

use crate::Client;

/// While the provider is down and the token is still good, only one request in this time waits for it.
const RETRY_AFTER_S: i64 = 300;
/// Such a request starts new attempts for this long.
const EARLY_RENEWAL_DEADLINE: Duration = Duration::from_millis(500);
/// The replicas take a renewal of up to 16 KiB, and a token is shorter.
const FILE_BYTES_MAX: usize = 32 << 10;

/// What the file holds.
#[derive(Serialize, Deserialize)]
pub struct Login {
    /// The token, and what renews it.
    #[serde(flatten)]
    pub session: Session,
    urls: Vec<String>,
    ca_file: Option<PathBuf>,
    /// Halfway to the expiry, so that the provider may be down for the other half.
    renew_at: Timestamp,
}

impl Login {
    /// A session that these nodes have just given.
    pub fn new(session: Session, urls: Vec<String>, ca_file: Option<PathBuf>) -> Self {
        Login {
            renew_at: Timestamp(now().0.midpoint(session.expires.0 + 1)),
            session,
            urls,
            ca_file,
        }
    }

    /// A client, without a token, of the nodes that gave the session.
    pub fn client(&self) -> Result<Client> {
        Client::without_token(self.urls.clone(), self.ca_file.clone())
    }

    fn is_due(&self) -> bool {
        self.session.renewal.is_some() && now() >= self.renew_at
    }
}

/// Where a [`Login`] is kept.
pub struct LoginFile {
    path: PathBuf,
    /// The token, and the second in which it was read.
    last_read: Mutex<Option<(Timestamp, String)>>,
}

impl LoginFile {
    /// The file need not exist.
    pub fn new(path: PathBuf) -> Self {
        LoginFile { path, last_read: Mutex::default() }
    }

    /// The file's path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Replaces the login, or removes it, and returns the one before.
    pub fn replace(&self, login: Option<&Login>) -> Result<Option<Login>> {
        trunkline_auth::make_private_folder(self.folder()).map_err(|cause| self.unusable(cause))?;
        let _lock = self.lock()?;
        let earlier = self.read().ok();
        match login {
            Some(login) => self.write(login)?,
            None if self.path.exists() => {
                fs::remove_file(&self.path).map_err(|cause| self.unusable(cause))?
            }
            None => {}
        }
        Ok(earlier)
    }

    /// The session, after renewing it if that is due. This blocks, and may be called inside a runtime.
    pub fn session(&self) -> Result<Session> {
        let mut login = self.read()?;
        if login.is_due() {
            let renew = || {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
                runtime.map_err(|cause| self.unusable(cause))?.block_on(self.renew())
            };
            login = std::thread::scope(|scope| {
                scope.spawn(renew).join().expect("a renewal does not panic")
            })?;
        }
        if now() > login.session.expires {
            return Err(Error::unauthenticated("your sign-in has expired; run `trunkline login`"));
        }
        Ok(login.session)
    }

    /// The token as it was saved, even if it has expired.
    pub fn saved_token(&self) -> Result<String> {
        Ok(self.read()?.session.token)
    }

    /// The token for the next request. It looks at the file once a second.
    pub(crate) async fn token(&self) -> Result<String> {
        if let Some((_, token)) = self.last_read.lock().as_ref().filter(|(time, _)| *time == now())
        {
            return Ok(token.clone());
        }
        // A blocking task cannot be cancelled, so a new refresh token always reaches the file.
        let file = LoginFile::new(self.path.clone());
        let session = tokio::task::spawn_blocking(move || file.session()).await;
        let token = session.map_err(|cause| self.unusable(cause))??.token;
        *self.last_read.lock() = Some((now(), token.clone()));
        Ok(token)
    }

    async fn renew(&self) -> Result<Login> {
        let _lock = self.lock()?;
        // Another process may have renewed the token while this one waited for the lock.
        let mut login = self.read()?;
        let Some(renewal) = login.session.renewal.clone().filter(|_| login.is_due()) else {
            return Ok(login);
        };
        let (mut client, expires) = (login.client()?, login.session.expires);
        // The renewal may use up the refresh token, so it must be certain that the new one can be kept.
        if let Err(cause) = self.reserve_room() {
            return if now() > expires { Err(self.unusable(cause)) } else { Ok(login) };
        }
        if now() < expires {
            client = client.with_deadline(EARLY_RENEWAL_DEADLINE);
        }
        let reply = client.sign_in(SignInRequest::Renew(renewal)).await;
        match reply.and_then(|reply| reply.into_session()) {
            Ok(session) => login = Login::new(session, login.urls, login.ca_file),
            Err(error) if error.code == ErrorCode::Unauthenticated => login.session.renewal = None,
            Err(error) if now() > expires => return Err(error),
            Err(_) => login.renew_at = Timestamp(now().0 + RETRY_AFTER_S).min(expires),
        }
        self.write(&login).map(|()| login)
    }

    fn folder(&self) -> &Path {
        self.path.parent().unwrap_or(&self.path)
    }

    fn lock(&self) -> Result<File> {
        let lock = File::open(self.folder()).and_then(|folder| folder.lock().map(|()| folder));
        lock.map_err(|cause| self.unusable(cause))
    }

    fn read(&self) -> Result<Login> {
        let bytes = fs::read(&self.path).map_err(|cause| match cause.kind() {
            io::ErrorKind::NotFound => {
                Error::unauthenticated("you have signed out; run `trunkline login`")
            }
            _ => self.unusable(cause),
        })?;
        let damaged =
            |_| Error::unauthenticated("your saved sign-in is damaged; run `trunkline login`");
        serde_json::from_slice(&bytes).map_err(damaged)
    }

    fn write(&self, login: &Login) -> Result<()> {
        let write = || {
            let (bytes, mut file) = (serde_json::to_vec(login)?, self.open_temporary()?);
            // Overwriting uses the room that has been reserved.
            file.write_all(&bytes)?;
            file.set_len(bytes.len() as u64)?;
            file.sync_all()?;
            fs::rename(self.temporary(), &self.path)?;
            trunkline_durable::sync(self.folder())
        };
        write().map_err(|cause| self.unusable(cause))
    }

    fn reserve_room(&self) -> io::Result<()> {
        self.open_temporary()?.write_all(&[b' '; FILE_BYTES_MAX])
    }

    fn temporary(&self) -> PathBuf {
        self.path.with_extension("new")
    }

    fn open_temporary(&self) -> io::Result<File> {
        File::options().create(true).write(true).truncate(false).mode(0o600).open(self.temporary())
    }

    fn unusable(&self, cause: impl std::fmt::Display) -> Error {
        Error::unavailable(format!("cannot keep the sign-in in {}: {cause}", self.path.display()))
    }
}
