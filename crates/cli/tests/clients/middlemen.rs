//! What people put between clients and gateways: nginx, HAProxy and a forward proxy.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, date_time_ymd};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    net::{TcpListener, TcpStream},
    process::{Child, Command},
};

use crate::{programs::find_or_skip, venue::TIMEOUT};

/// A name that only the forward proxy can reach.
pub const FAR_NAME: &str = "gateway.test";

/// A proxy's machine, which is an address on loopback of its own, with `good.pem`, `expired.pem` and `misnamed.pem`.
pub struct Front {
    pub host: String,
    pub authority: String,
    dir: TempDir,
    processes: Vec<Child>,
}

impl Front {
    pub fn new() -> Self {
        let [a, b, c] = [(); 3].map(|()| rand::random_range(1..255));
        let (host, dir) = (format!("127.{a}.{b}.{c}"), TempDir::new().unwrap());
        let mut root = CertificateParams::default();
        root.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        root.key_usages.push(rcgen::KeyUsagePurpose::KeyCertSign);
        root.distinguished_name.push(DnType::CommonName, &host);
        let root = CertifiedIssuer::self_signed(root, KeyPair::generate().unwrap()).unwrap();
        for (file, name, last_year) in
            [("good", &*host, 2200), ("expired", &host, 2001), ("misnamed", "other.test", 2200)]
        {
            let mut leaf = CertificateParams::new([name, "::1", FAR_NAME].map(String::from)).unwrap();
            (leaf.not_after, leaf.use_authority_key_identifier_extension) =
                (date_time_ymd(last_year, 1, 1), true);
            let key = KeyPair::generate().unwrap();
            let pem = leaf.signed_by(&key, &root).unwrap().pem() + &key.serialize_pem();
            fs::write(dir.path().join(format!("{file}.pem")), pem).unwrap();
        }
        fs::write(dir.path().join("authority.pem"), root.pem()).unwrap();
        Self { host, authority: root.pem(), dir, processes: Vec::new() }
    }

    pub fn path(&self, file: &str) -> PathBuf {
        self.dir.path().join(file)
    }

    /// Runs nginx with its defaults, and for each of these a server: its port, its certificate's file and its locations.
    pub async fn nginx(mut self, servers: &[(u16, &str, &str)]) -> Option<Self> {
        let program = find_or_skip(&["nginx", "/usr/sbin/nginx"], "clients behind nginx")?;
        let mut config =
            "daemon off; master_process off; pid pid; events {} http { access_log off;".to_owned();
        for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"] {
            config += &format!("{kind}_temp_path {kind};");
        }
        for (port, file, locations) in servers {
            let tls = format!("ssl http2; ssl_certificate {file}; ssl_certificate_key {file}");
            config += &format!("server {{ listen {}:{port} {tls}; {locations} }}", self.host);
        }
        let arguments = ["-e", "stderr", "-p", ".", "-c", "config"];
        self.start(&program, &arguments, config + "}", servers.last()?.0).await;
        Some(self)
    }

    /// Runs HAProxy with Debian's defaults, so it speaks HTTP/1.1 to the gateway, even for gRPC.
    pub async fn haproxy(mut self, port: u16, gateway: &str) -> Option<Self> {
        let program = find_or_skip(&["haproxy", "/usr/sbin/haproxy"], "clients behind HAProxy")?;
        let config = format!(
            "global\n maxconn 100\n nbthread 1\n\
             defaults\n mode http\n timeout connect 5s\n timeout client 50s\n timeout server 50s\n\
             listen venue\n bind {}:{port} ssl crt good.pem alpn h2,http/1.1\n server gateway {gateway} ssl verify none\n",
            self.host
        );
        self.start(&program, &["-db", "-f", "config"], config, port).await;
        Some(self)
    }

    async fn start(&mut self, program: &Path, arguments: &[&str], config: String, port: u16) {
        fs::write(self.path("config"), config).unwrap();
        let mut command = Command::new(program);
        command.args(arguments).current_dir(&self.dir).stdin(Stdio::null()).kill_on_drop(true);
        let mut process = command.stderr(fs::File::create(self.path("log")).unwrap()).spawn().unwrap();
        let listens = async {
            while TcpStream::connect((&*self.host, port)).await.is_err() {
                assert!(process.try_wait().unwrap().is_none(), "{:?}", fs::read_to_string(self.path("log")));
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, listens).await.unwrap();
        self.processes.push(process);
    }
}

/// Passes each connection on to `target`. With a `greeting`, it is a forward proxy whose clients must first say all that.
pub fn forward(listener: TcpListener, target: String, greeting: &'static [&str]) -> SocketAddr {
    let address = listener.local_addr().unwrap();
    let serve = async move |mut client: TcpStream, target: String| {
        if !greeting.is_empty() {
            let mut head = String::new();
            while !head.ends_with("\r\n\r\n") {
                head.push(client.read_u8().await?.into());
            }
            if !greeting.iter().all(|part| head.contains(part)) {
                return client
                    .write_all(b"HTTP/1.1 407 Proxy Authentication Required\r\nContent-Length: 0\r\n\r\n")
                    .await;
            }
            client.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
        }
        copy_bidirectional(&mut client, &mut TcpStream::connect(target).await?).await.map(drop)
    };
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let target = target.clone();
            tokio::spawn(async move { serve(client, target).await });
        }
    });
    address
}
