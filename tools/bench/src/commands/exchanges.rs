use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use trunkline_bench::report::Latency;
use trunkline_client::Client;
use trunkline_protocol::SignInRequest;

/// Exchanges an identity token at a steady rate, as a burst of jobs does, at a running cluster.
///
/// Each exchange opens a connection of its own, and is timed from when it was due.
#[derive(clap::Args)]
pub struct Args {
    /// The regional caches, separated by commas.
    #[arg(long, env = "TRUNKLINE_URL", value_delimiter = ',', required = true)]
    url: Vec<String>,
    /// The cluster's certificate authority.
    #[arg(long, env = "TRUNKLINE_CA")]
    ca: Option<PathBuf>,
    /// A token that one of the cluster's trust rules accepts. The replicas check it anew each time.
    #[arg(long)]
    identity_token_file: PathBuf,
    /// Exchanges per second.
    #[arg(long, default_value_t = 1000)]
    rate: u32,
    /// How long to go on.
    #[arg(long, default_value_t = 10)]
    seconds: u32,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let request = SignInRequest::Exchange(std::fs::read_to_string(&self.identity_token_file)?);
        let (began, mut exchanges) = (Instant::now(), JoinSet::new());
        for index in 0..self.rate * self.seconds {
            let due = began + Duration::from_secs(index.into()) / self.rate;
            sleep_until(due).await;
            let (urls, ca, request) = (self.url.clone(), self.ca.clone(), request.clone());
            exchanges.spawn(async move {
                let session =
                    Client::without_token(urls, ca)?.sign_in(request).await?.into_session()?;
                anyhow::Ok((due.elapsed(), session))
            });
        }
        let mut outcomes = exchanges.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
        let latency: Latency =
            outcomes.iter().map(|(took, _)| Some(took.as_micros() as u64)).collect();
        println!("exchanges {latency}");

        outcomes.sort_by_key(|(_, session)| session.serial);
        outcomes.dedup_by_key(|(_, session)| session.serial);
        ensure!(outcomes.len() == latency.count, "two tokens have the same serial number");
        let client = Client::without_token(self.url, self.ca)?;
        for (_, session) in outcomes {
            client
                .with_token_of_any_trunk(&session.token)?
                .view(trunkline_model::Seq::ZERO)
                .await?;
        }
        println!("every token works");
        Ok(())
    }
}
