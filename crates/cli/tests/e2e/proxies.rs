//! Nodes behind nginx with its default settings.

use crate::harness::{Cluster, Running, needs, wait_until};

/// Starts nginx on a socket in the sandbox, with these further directives for its server.
pub(crate) fn start_nginx(cluster: &Cluster, directives: &str) -> Running {
    let temporaries = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
    let temporaries = temporaries.map(|kind| format!("{kind}_temp_path temporary;")).concat();
    let socket = cluster.path("nginx.socket");
    let config = format!(
        "daemon off; master_process off; pid nginx.pid; error_log nginx.err; events {{}}
        http {{ access_log off; {temporaries}
            server {{ {directives} listen unix:{}; }}
        }}",
        socket.display()
    );
    cluster.write("nginx.conf", config);
    let mut command = cluster.command("nginx");
    let nginx = Running::start(command.arg("-p").arg(cluster.path("")).args(["-c", "nginx.conf"]));
    wait_until("nginx listens", || socket.exists());
    nginx
}

#[test]
fn a_watch_delivers_each_event_at_once() {
    if !needs::programs(&["nginx"]) {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("First", &[("a", "one")]);
    let cache = cluster.node("cache-1").url;
    let _nginx = start_nginx(&cluster, &format!("location / {{ proxy_pass {cache}; }}"));
    let mut curl = cluster.command("curl");
    curl.args(["-sN", "-m", "30", "--unix-socket", "nginx.socket", "--oauth2-bearer"]);
    let watch =
        Running::start(curl.args([&cluster.manifest().token, "http://node/v1/watch?from=1"]));
    while !watch.next_line().contains("\"seq\":1") {}
}
