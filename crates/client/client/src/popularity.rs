//! Telling the region's caches what is read, and asking them what is read most and by whom.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::timeout;
use trunkline_model::{FileEntry, RepoPath};
use trunkline_protocol::{
    CountedJobsCall, Error, FindPeersCall, PeerReferral, PopularFilesRequest, ReadReport, Result,
    Stream,
};

use crate::Client;
use crate::node::ConnectionKind;

/// A cache that takes longer to say what it has counted is asked last.
const COUNT_WAIT: Duration = Duration::from_secs(1);

/// One cache keeps the directory of peers for the machines of this many caches. In a burst of machines
/// that are all new, that takes about one of its cores.
const CACHES_FOR_EACH_DIRECTORY: usize = 4;

impl Client {
    /// Tells one cache of the region, in one attempt. The cache is drawn at random, so that each gets
    /// a fair sample, also after its restart. Without regional caches, this does nothing.
    pub async fn report_reads(&self, report: ReadReport) -> Result<()> {
        let urls = self.region_urls().await?;
        let Some(url) = urls.choose(&mut rand::rng()) else { return Ok(()) };
        // A client may be unable to reach the caches by the names that they use among themselves.
        let cache = self.only(url)?;
        if cache.is_cut_off() { self } else { &cache }.call_in_bulk(report).await
    }

    /// Offers a download to other node caches, and gives those that have offered the same objects.
    pub async fn find_peers(&self, call: FindPeersCall) -> Result<Vec<PeerReferral>> {
        // Each swarm fetches every popular file once from the caches, so there are few swarms.
        let mut urls = self.region_urls().await?.to_vec();
        urls.sort_unstable();
        let directories = urls.len().div_ceil(CACHES_FOR_EACH_DIRECTORY);
        let machine: usize = call.own.certificate.iter().map(|byte| usize::from(*byte)).sum();
        urls[..directories].rotate_left(machine % directories.max(1));
        self.asking_first(urls)?.call(call).await
    }

    /// The head's files that the region reads most, in pages, the most popular first.
    pub fn popular_files(&self) -> Stream<Vec<(RepoPath, FileEntry)>> {
        let client = self.clone();
        let start = async move {
            let client = client.asking_informed_caches_first().await?;
            Ok::<_, Error>(stream::try_unfold(Some(None), move |cursor| {
                let client = client.clone();
                async move {
                    let Some(after) = cursor else { return Ok(None) };
                    let page = client
                        .call_with_fallback_on(ConnectionKind::Bulk, PopularFilesRequest { after })
                        .await?;
                    let mut files = Vec::new();
                    for (folder, own) in page.items {
                        for (name, file) in own {
                            files.push((folder.join(&name)?, file));
                        }
                    }
                    Ok(Some((files, page.next.map(Some))))
                }
            }))
        };
        stream::once(start).try_flatten().boxed()
    }

    /// A cache that has just restarted has counted few jobs. Those that have counted at least half as
    /// many as any other share the load.
    async fn asking_informed_caches_first(&self) -> Result<Self> {
        let mut urls = self.region_urls().await?.to_vec();
        // A fallback's counts are those of another region.
        let configured = self.nodes.iter().filter(|node| !node.is_fallback);
        urls.extend(configured.map(|node| node.url().to_owned()));
        urls.sort_unstable();
        urls.dedup();
        urls.shuffle(&mut rand::rng());
        let ask = async |url: &String| {
            timeout(COUNT_WAIT, self.only(url).ok()?.call(CountedJobsCall)).await.ok()?.ok()
        };
        let counts = join_all(urls.iter().map(ask)).await;
        let enough = counts.iter().max().copied().flatten().map(|most| most.div_ceil(2));
        let mut ranked = Vec::from_iter(counts.into_iter().zip(urls));
        ranked.sort_by_key(|(count, _)| std::cmp::Reverse((*count).min(enough)));
        self.asking_first(ranked.into_iter().map(|(_, url)| url).collect())
    }

    /// A client that asks these nodes first, in their order, and then its others.
    fn asking_first(&self, urls: Vec<String>) -> Result<Self> {
        let others = self.nodes.iter().filter(|node| !urls.iter().any(|url| url == node.url()));
        let nodes = urls.iter().map(|url| self.shared.node(url)).chain(others.cloned().map(Ok));
        let mut client = self.clone();
        client.nodes = nodes.collect::<Result<_>>()?;
        Ok(client)
    }
}
