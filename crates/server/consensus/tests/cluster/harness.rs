//! Replicas in one process, on real sockets and real log files.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tempfile::TempDir;
use tokio::net::TcpListener;
use trunkline_consensus::{
    Config, Consensus, DiskLog, Member, MemoryWitness, Role, TcpTransport, create_cluster,
};

use crate::counter::Counter;

pub struct Replica {
    pub config: Config,
    pub machine: Counter,
    pub folder: PathBuf,
    /// Kept while the replica is down, so that no other test takes its port.
    transport: Arc<TcpTransport>,
    witness: Arc<MemoryWitness>,
    running: Option<Consensus>,
}

impl Replica {
    pub async fn start(&mut self) -> std::io::Result<()> {
        self.config.entropy = rand::random();
        let (machine, log) = (Arc::new(self.machine.clone()), Arc::new(DiskLog::new(&self.folder)));
        let (transport, witness) = (self.transport.clone(), self.witness.clone());
        self.running =
            Some(Consensus::start(self.config.clone(), machine, log, transport, witness).await?);
        Ok(())
    }

    pub async fn stop(&mut self) {
        self.running.take().unwrap().shutdown().await;
    }

    pub fn consensus(&self) -> &Consensus {
        self.running.as_ref().unwrap()
    }

    pub async fn ready(&self) {
        self.consensus().status().wait_for(|status| status.role.is_ready()).await.unwrap();
    }

    /// Retries until the command is answered, and returns how many have been applied.
    pub async fn commit(&self, command: Bytes) -> u64 {
        loop {
            match self.consensus().propose(command.clone()).await {
                Ok(reply) => return std::str::from_utf8(&reply).unwrap().parse().unwrap(),
                Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    }
}

pub struct Cluster {
    pub replicas: Vec<Replica>,
    _folder: TempDir,
}

impl Cluster {
    pub async fn start(count: usize, adjust: impl Fn(&mut Config)) -> Self {
        let folder = TempDir::new().unwrap();
        let (mut replicas, witness) = (Vec::new(), Arc::<MemoryWitness>::default());
        for number in 0..count {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap().to_string();
            let me = Member { name: format!("r{number}"), address };
            replicas.push(Replica {
                folder: folder.path().join(&me.name),
                config: Config::new("test", me, Vec::new()),
                machine: Counter::default(),
                transport: Arc::new(TcpTransport::new(listener)),
                witness: witness.clone(),
                running: None,
            });
        }
        let members: Vec<Member> =
            replicas.iter().map(|replica| replica.config.me.clone()).collect();
        for replica in &mut replicas {
            replica.config.seeds = members.iter().map(|member| member.address.clone()).collect();
            adjust(&mut replica.config);
            let (name, log) = (&replica.config.me.name, DiskLog::new(&replica.folder));
            create_cluster("test", &members, name, &log, &replica.machine).await.unwrap();
            replica.start().await.unwrap();
        }
        for replica in &replicas {
            replica.ready().await;
        }
        Self { replicas, _folder: folder }
    }

    pub async fn leader(&self) -> usize {
        let leads = |consensus: &Consensus| consensus.status().borrow().role == Role::Leader;
        loop {
            match self
                .replicas
                .iter()
                .position(|replica| replica.running.as_ref().is_some_and(leads))
            {
                Some(leader) => return leader,
                None => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    }
}
