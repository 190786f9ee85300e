//! A cluster on this machine that can be broken: set up with `trunkline init`, as on real machines.
//!
//! As root, each node has a network address of its own. Otherwise all share loopback.

mod command;
pub mod disk;
pub mod network;
mod node;

use std::fmt::Write;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use serde_json::Value;

use crate::api::{Access, Api};
pub(crate) use command::run;
pub use command::{Exit, trunkline, trunkline_in};
use network::{Host, Network};
pub use node::{Node, Role};

/// How long anything may take to recover, on a busy machine.
pub(crate) const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);

/// The folders of the first and the second store, each of which has three nodes.
const GARAGES: [&str; 2] = ["garage", "second-garage"];

/// Which cluster to make.
#[derive(Clone, Debug, clap::Args)]
pub struct Plan {
    /// The `trunkline` program
    #[arg(long, default_value = "target/release/trunkline")]
    pub trunkline: PathBuf,
    /// How many replicas
    #[arg(long, default_value_t = 3)]
    pub replicas: usize,
    /// Keep contents in three Garage nodes, started by this script (scripts/garage)
    #[arg(long, value_name = "SCRIPT")]
    pub garage: Option<PathBuf>,
    /// Add two caches in a second region
    #[arg(long)]
    pub far_region: bool,
    /// The length of the weeks by which drafts and staged contents expire [default: a real week]
    #[arg(long)]
    pub week_s: Option<u64>,
    /// A new folder for the nodes' data and logs, and the record [default: a temporary one]
    #[arg(long)]
    pub dir: Option<PathBuf>,
}

/// How the nodes are set up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Build {
    /// As shipped.
    Default,
    /// With 64 MiB of memory for each cache, so that a cache's growth is not that of its contents.
    SmallCaches,
    /// With small caches and a short log, so that disks are read and snapshots sent; and, as root, with
    /// disks that can be filled.
    Cramped,
    /// As shipped, with two Git gateways.
    GitGateways,
    /// With a second Garage, which the far region's caches read, and replicas that drop contents early.
    TwoStores,
}

/// The cluster. Dropping it kills its nodes.
pub struct Rig {
    /// Replicas, one more that is not a member, two caches a region, and Garage's nodes if there are any.
    pub nodes: Vec<Node>,
    /// How clients reach it.
    pub access: Access,
    /// The links between nodes, as root.
    pub network: Option<Network>,
    /// Holds everything.
    pub dir: PathBuf,
    /// A client that records nothing.
    pub api: Api,
}

impl Rig {
    /// Founds a cluster in `dir`, and waits until it serves. `is_confined` is from [`network::confine`].
    pub async fn start(plan: &Plan, dir: &Path, build: Build, is_confined: bool) -> Result<Self> {
        ensure!(is_confined || plan.garage.is_none(), "--garage needs root");
        let program = plan.trunkline.canonicalize().context("finding --trunkline")?;
        let mut nodes = lay_out(plan, &program, dir, build, is_confined)?;
        let network = if is_confined { Some(Network::create(nodes.len()).await?) } else { None };
        try_join_all(nodes.iter_mut().filter(|node| node.role == Role::Store).map(Node::start))
            .await?;

        let (description, admin) = (dir.join("cluster.toml"), dir.join("admin"));
        fs::write(&description, describe(&nodes, dir, build, plan.week_s)?)?;
        let trunkline = &*program.to_string_lossy();
        run(&[
            trunkline,
            "init",
            &description.to_string_lossy(),
            "--dir",
            &admin.to_string_lossy(),
        ])
        .await?;
        for node in nodes.iter().filter(|node| node.role != Role::Store) {
            fs::create_dir_all(node.data())?;
            if is_confined && build == Build::Cramped {
                disk::mount(&node.data()).await?;
            }
            if node.role == Role::Replica && node.is_member {
                let config = node.home.join("node.toml");
                run(&[trunkline, "cluster", "bootstrap", "--config", &config.to_string_lossy()])
                    .await?;
            }
        }

        let client: toml::Table = fs::read_to_string(admin.join("client.toml"))?.parse()?;
        let urls =
            |role| nodes.iter().filter(move |n| n.role == role && n.is_member).map(Node::url);
        let access = Access {
            replicas: urls(Role::Replica).collect(),
            caches: urls(Role::Cache).collect(),
            far_caches: urls(Role::FarCache).collect(),
            token: client["token"].as_str().context("client.toml has no token")?.to_owned(),
            ca: admin.join("keys/ca.pem"),
            trunkline: program.clone(),
        };
        let api = access.http1()?.impatient(Duration::from_secs(2));
        let mut rig = Self { nodes, access, network, dir: dir.to_owned(), api };
        rig.start_members().await?;
        rig.wait_until_whole().await?;
        Ok(rig)
    }

    /// Removes the folder of a rig that was dropped.
    pub async fn remove(dir: &Path) -> Result<()> {
        for node in fs::read_dir(dir.join("admin"))? {
            // Not every node has a disk of its own.
            let _ = run(&["umount", &node?.path().join("data").to_string_lossy()]).await;
        }
        fs::remove_dir_all(dir).with_context(|| format!("removing {}", dir.display()))
    }

    /// The indexes of the members of one role.
    pub fn members(&self, role: Role) -> Vec<usize> {
        let is_one =
            |index: &usize| self.nodes[*index].role == role && self.nodes[*index].is_member;
        (0..self.nodes.len()).filter(is_one).collect()
    }

    /// Starts the members that are not running.
    pub async fn start_members(&mut self) -> Result<()> {
        try_join_all(self.nodes.iter_mut().filter(|node| node.is_member).map(Node::start))
            .await
            .map(drop)
    }

    /// Heals the network, wakes what is paused, and starts what was killed.
    pub async fn reconnect_and_restart(&mut self) -> Result<()> {
        if let Some(network) = &mut self.network {
            network.heal().await?;
        }
        self.nodes.iter().for_each(|node| node.signal(rustix::process::Signal::CONT));
        self.start_members().await
    }

    /// The replica that says that it leads, if one does.
    pub async fn leader(&self) -> Option<usize> {
        let asked = self.members(Role::Replica).into_iter().map(|index| {
            Box::pin(async move {
                let status = self.api.status(&self.nodes[index].url()).await;
                status.is_ok_and(|status| status.role == "leader").then_some(index).ok_or(())
            })
        });
        futures::future::select_ok(asked).await.ok().map(|(index, _)| index)
    }

    /// Waits until a node is ready, and knows of every land so far. Gives the head.
    pub async fn wait_for(&mut self, index: usize) -> Result<u64> {
        let (node, began) = (&mut self.nodes[index], Instant::now());
        loop {
            ensure!(!node.has_exited(), "{} ended by itself", node.name);
            let head = self.api.head(&node.url(), 0, true).await;
            match (head, self.api.status(&node.url()).await) {
                (Ok(head), Ok(status)) if status.ready && status.head >= head => return Ok(head),
                last if began.elapsed() > RECOVERY_TIMEOUT => bail!("{} says {last:?}", node.name),
                _ => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    }

    /// Waits for every replica, cache and gateway. Gives a number that all of them know.
    pub async fn wait_until_whole(&mut self) -> Result<u64> {
        let mut known = u64::MAX;
        for index in [Role::Replica, Role::Cache, Role::FarCache, Role::Git]
            .map(|role| self.members(role))
            .concat()
        {
            known = known.min(self.wait_for(index).await?);
        }
        Ok(known)
    }

    /// Runs `trunkline` as the administrator.
    pub async fn admin(&self, arguments: &[&str]) -> Result<Value> {
        trunkline(&self.access, &self.dir.join("admin-cache"), arguments).await
    }
}

fn lay_out(
    plan: &Plan,
    program: &Path,
    dir: &Path,
    build: Build,
    is_confined: bool,
) -> Result<Vec<Node>> {
    let garages = if build == Build::TwoStores { 2 } else { 1 };
    let stores = if plan.garage.is_some() { 3 * garages } else { 0 };
    let far_caches = if plan.far_region { 2 } else { 0 };
    let counts = [
        (Role::Replica, plan.replicas + 1),
        (Role::Cache, 2),
        (Role::Store, stores),
        (Role::FarCache, far_caches),
        (Role::Git, if build == Build::GitGateways { 2 } else { 0 }),
    ];
    let names = counts.into_iter().flat_map(|(role, count)| (1..=count).map(move |n| (role, n)));
    // Below the ports that the kernel hands to outgoing connections.
    let mut ports = (rand::random_range(10_000..30_000)..32_000)
        .filter(|port| is_confined || TcpListener::bind(("127.0.0.1", *port)).is_ok());
    let mut nodes = Vec::new();
    for (role, n) in names {
        let host = if is_confined { Host(nodes.len() + 1) } else { Host::CLIENTS };
        let kind = format!("{role:?}").to_lowercase();
        let mut command: Vec<String> = host.prefix().split_whitespace().map(String::from).collect();
        let home = if let (Role::Store, Some(script)) = (role, &plan.garage) {
            let (garage, n) = (dir.join(GARAGES[(n - 1) / 3]), (n - 1) % 3 + 1);
            let script = script.display().to_string();
            command.extend(["env".into(), "GARAGE_SECRET=faults".into(), script, "node".into()]);
            command.extend([garage.display().to_string(), n.to_string()]);
            command.extend((1..=3).map(|other| Host(host.0 + other - n).address()));
            fs::create_dir_all(garage.join(format!("node-{n}")))?;
            garage.join(format!("node-{n}"))
        } else {
            let home = dir.join(format!("admin/{kind}-{n}"));
            let served = if role == Role::FarCache { "cache" } else { &kind };
            command.extend([program.display().to_string(), "serve".into(), served.into()]);
            command.push(format!("--config={}/node.toml", home.display()));
            home
        };
        let mut port = || ports.next().context("there is no free port");
        nodes.push(Node {
            name: format!("{kind}-{n}"),
            address: if is_confined { host.address() } else { "127.0.0.1".into() },
            ports: [port()?, port()?],
            is_member: role != Role::Replica || n <= plan.replicas,
            pid: None,
            role,
            host,
            home,
            command,
        });
    }
    Ok(nodes)
}

fn describe(nodes: &[Node], dir: &Path, build: Build, week_s: Option<u64>) -> Result<String> {
    let mut text = String::from("tls = true\n");
    for Node { name, role, address, ports: [port, peer_port], .. } in
        nodes.iter().filter(|n| n.is_member)
    {
        let place = format!("name = '{name}'\nhost = '{address}'\nport = {port}");
        match role {
            Role::Replica => writeln!(text, "[[replicas]]\n{place}\npeer_port = {peer_port}")?,
            Role::Cache => writeln!(text, "[[caches]]\n{place}\nregion = 'one'")?,
            Role::FarCache if build == Build::TwoStores => {
                writeln!(text, "[[caches]]\n{place}\nregion = 'two'")?
            }
            Role::FarCache => {
                writeln!(text, "[[caches]]\n{place}\nregion = 'two'\nreads_store = false")?
            }
            Role::Git => writeln!(text, "[[git_gateways]]\n{place}")?,
            Role::Store => {}
        }
        if matches!(role, Role::Cache | Role::FarCache) {
            text += match build {
                Build::Default | Build::GitGateways => "",
                Build::SmallCaches | Build::TwoStores => "memory_bytes = 67_108_864\n",
                Build::Cramped => "memory_bytes = 16_777_216\ndisk_bytes = 500_000_000\n",
            };
        }
    }
    text += "[limits]\n";
    if build == Build::Cramped {
        text += "log_keep_count = 500\n";
    }
    text.extend(week_s.map(|week_s| format!("week_s = {week_s}\n")));
    if build == Build::TwoStores {
        text += "stored_keep_s = 1\nbacklog_bytes_max = 100_000\n";
        let second = fs::read_to_string(dir.join(GARAGES[1]).join("store.toml"))?;
        text += &second.replace("[store.", "[second_store.");
    }
    let garage = fs::read_to_string(dir.join("garage/store.toml"));
    Ok(text + garage.as_deref().unwrap_or("[store]\nfolder = 'blobs'\n"))
}

/// Whether this process is root's.
pub fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

/// Whether this process can use FUSE.
pub fn has_fuse() -> bool {
    fs::File::options().read(true).write(true).open("/dev/fuse").is_ok()
}
