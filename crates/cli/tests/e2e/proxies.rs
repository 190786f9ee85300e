//! Nodes behind nginx with its default settings.

use crate::harness::{Cluster, Running, needs, wait_until};

/// Starts nginx in front of the first cache, on a socket in the sandbox.
fn behind_nginx(cluster: &Cluster) -> Running {
    let temporaries = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
    let temporaries = temporaries.map(|kind| format!("{kind}_temp_path temporary;")).concat();
    let (socket, cache) = (cluster.path("nginx.socket"), cluster.node("cache-1").url);
    let config = format!(
        "daemon off; master_process off; pid nginx.pid; error_log nginx.err; events {{}}
        http {{ access_log off; {temporaries}
            server {{ listen unix:{}; location / {{ proxy_pass {cache}; }} }}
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
    let _nginx = behind_nginx(&cluster);
    let mut curl = cluster.command("curl");
    curl.args(["-sN", "-m", "30", "--unix-socket", "nginx.socket", "--oauth2-bearer"]);
    let watch =
        Running::start(curl.args([&cluster.manifest().token, "http://node/v1/watch?from=1"]));
    while !watch.next_line().contains("\"seq\":1") {}
}
