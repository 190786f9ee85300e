//! Sends a person's browser to the identity provider, and catches it when it comes back.

use std::net::Ipv4Addr;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, io, thread};

use axum::Router;
use axum::extract::RawQuery;
use axum::routing::get;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use trunkline_client::Client;
use trunkline_protocol::{SIGN_IN_CALLBACK_PATH, Session, SignInReply, SignInRequest};

use crate::error::{CommandError, Result};
use crate::ui::Ui;

const SIGN_IN_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// The time for the last page to reach the browser.
const PAGE_TIMEOUT: Duration = Duration::from_millis(500);

/// The query that the provider gave the browser, and the way to answer, unless the query was pasted.
type Callback = (String, Option<oneshot::Sender<String>>);

/// A `port` of 0 picks a free port.
pub async fn sign_in(ui: &Ui, client: &Client, port: u16) -> Result<Session> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await.map_err(|cause| {
        CommandError::failed(format!("cannot listen on port {port}: {cause}"))
            .hint("choose another with --port")
    })?;
    let redirect_uri = format!("http://{}{SIGN_IN_CALLBACK_PATH}", listener.local_addr()?);
    let begin = SignInRequest::Begin { redirect_uri, wants_renewal: true };
    let SignInReply::Begun { url, pending } = client.sign_in(begin).await? else {
        return Err(SignInReply::not_offered().into());
    };
    ui.note(format_args!(
        "Sign in at this address:\n\n  {url}\n\nIf your browser is on another machine, its last page \
         will not load. Paste that page's address here."
    ));
    open_browser(&url);

    let ((sender, mut callbacks), stop) = (mpsc::channel(1), CancellationToken::new());
    read_pasted_addresses(sender.clone());
    let server = axum::serve(listener, callback_route(sender));
    let server =
        tokio::spawn(server.with_graceful_shutdown(stop.clone().cancelled_owned()).into_future());
    let (query, page) = loop {
        let Ok(Some((query, page))) = timeout(SIGN_IN_TIMEOUT, callbacks.recv()).await else {
            return Err(CommandError::failed("nobody signed in within 15 minutes"));
        };
        // An old tab, or another user of this machine, must not end the sign-in.
        if state_in(&query) == state_in(&url) {
            break (query, page);
        }
        let stray = "That address belongs to another sign-in.";
        match page {
            Some(page) => _ = page.send(stray.into()),
            None => ui.note(stray),
        }
    };
    let reply = client.sign_in(SignInRequest::Finish { pending, query }).await;
    let session = reply.and_then(SignInReply::into_session).map_err(|error| {
        // A code works only once, so an outage ends in this refusal. The next `login` gets a new code.
        match error.message.contains(SignInReply::SPENT_CODE) {
            true => trunkline_protocol::Error::unavailable(error.message),
            false => error,
        }
    });
    let text = match &session {
        Ok(session) => {
            format!("Signed in to Trunkline as {}. You can close this page.", session.name)
        }
        Err(error) => format!("Error: {error}"),
    };
    if let Some(page) = page {
        page.send(text).ok();
    }
    stop.cancel();
    timeout(PAGE_TIMEOUT, server).await.ok();
    Ok(session?)
}

fn state_in(address: &str) -> Option<&str> {
    address.split(['?', '&']).find_map(|parameter| parameter.strip_prefix("state="))
}

/// The page is plain text, so nothing from the provider can become markup.
fn callback_route(callbacks: mpsc::Sender<Callback>) -> Router {
    let answer = async move |RawQuery(query): RawQuery| {
        let (page, text) = oneshot::channel();
        callbacks.send((query.unwrap_or_default(), Some(page))).await.ok();
        text.await.unwrap_or_default()
    };
    Router::new().route(SIGN_IN_CALLBACK_PATH, get(answer))
}

fn read_pasted_addresses(callbacks: mpsc::Sender<Callback>) {
    thread::spawn(move || {
        for line in io::stdin().lines().map_while(io::Result::ok) {
            if let Some(query) = line.trim().split(['?', '#']).nth(1) {
                callbacks.blocking_send((query.to_owned(), None)).ok();
            }
        }
    });
}

/// A machine without a browser is no error, because the address has been printed.
fn open_browser(url: &str) {
    let program = env::var_os("BROWSER").unwrap_or_else(|| "xdg-open".into());
    let mut browser = Command::new(program);
    browser.arg(url).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    // Such programs also open files and other applications.
    if url.starts_with("https://") || url.starts_with("http://") {
        thread::spawn(move || {
            trunkline_auth::withhold_descriptors().and_then(|()| browser.status())
        });
    }
}
