//! The context that every command's handler receives.

use std::process::ExitCode;
use std::sync::OnceLock;

use tokio::runtime::{Builder, Runtime};
use trunkline_client::Client;

use crate::error::Result;
use crate::settings::{Settings, SettingsFlags};
use crate::ui::Ui;

/// The terminal, the settings and the async runtime. The settings are read, and the runtime is
/// started, only on first use.
pub struct Context {
    /// All output goes through this.
    pub ui: Ui,
    flags: SettingsFlags,
    settings: OnceLock<Settings>,
    runtime: OnceLock<Runtime>,
}

impl Context {
    /// Reads no file and starts no thread.
    pub fn new(ui: Ui, flags: SettingsFlags) -> Self {
        Context { ui, flags, settings: OnceLock::new(), runtime: OnceLock::new() }
    }

    /// The settings from the flags, the environment and the configuration file, in that order.
    pub fn settings(&self) -> Result<&Settings> {
        if let Some(settings) = self.settings.get() {
            return Ok(settings);
        }
        let settings = Settings::resolve(&self.flags)?;
        Ok(self.settings.get_or_init(|| settings))
    }

    /// A client of the cluster that the settings name. It connects when it is first used.
    pub fn client(&self) -> Result<Client> {
        let settings = self.settings()?;
        let client = match &settings.daemon {
            Some(socket) => trunkline_daemon::proxied_client(socket, settings.token()?)?,
            None => Client::new(settings.client_config()?)?,
        };
        Ok(client.renewing(settings.login_in_use.clone()))
    }

    /// Runs a future to its end, on a runtime with a worker for each core.
    pub fn block_on<T>(&self, work: impl Future<Output = T>) -> T {
        self.block_on_runtime(Builder::new_multi_thread(), work)
    }

    /// The same with other settings for the runtime, unless it has started already.
    pub fn block_on_runtime<T>(&self, mut runtime: Builder, work: impl Future<Output = T>) -> T {
        let start =
            || runtime.enable_all().build().expect("the system can start threads and poll sockets");
        self.runtime.get_or_init(start).block_on(work)
    }

    /// Reports how the command ended, without waiting for tasks that it left running.
    pub fn finish(self, outcome: Result) -> ExitCode {
        // Shutting the runtime down would detach its threads while they exit, which can crash in glibc.
        std::mem::forget(self.runtime);
        self.ui.finish(outcome)
    }
}
