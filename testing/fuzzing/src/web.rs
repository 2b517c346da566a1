//! Bytes to the web page's port, on loopback, from a stranger or with an analyst's pass.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, LazyLock, mpsc};
use std::time::Duration;

use cofit_web::Listener;

use crate::consortium::{Consortium, PAST, folder_of};
use crate::fixture::{charter, identity};
use crate::wires::Wires;

/// For a request that is not whole, to which the page rightly says nothing.
const PATIENCE: Duration = Duration::from_secs(20);

/// The page's address, and a pass.
static PAGE: LazyLock<(SocketAddr, String)> = LazyLock::new(|| {
    let free = TcpListener::bind("127.0.0.1:0").and_then(|socket| socket.local_addr());
    let (address, (invite, invitation)) = (free.expect("a free port"), mpsc::channel());
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.expect("a runtime").block_on(serve(address, invite))
    });
    let link = invitation.recv().expect("the page starts");
    let ticket = link.rsplit('=').next().expect("a ticket");
    let answer = ask(address, "POST", b"/api/pass", ticket);
    (address, answer.rsplit('\n').next().expect("a pass").to_owned())
});

async fn serve(address: SocketAddr, invite: mpsc::Sender<String>) {
    let (folder, entries) = (folder_of(&PAST.files), PAST.entries.clone());
    let mut consortium = Consortium::start(folder, entries, Wires::default()).await;
    let listener = Listener::new(&address.to_string(), None, None).expect("it is on loopback");
    let coordinator = consortium.coordinator.clone();
    let page =
        tokio::spawn(cofit_web::serve(listener, coordinator, Arc::new(charter()), identity("hub")));
    loop {
        if let Ok(Some(link)) = consortium.analyst.web_login().await {
            invite.send(link).expect("it is awaited");
            return drop(page.await);
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// `path` may hold spaces and line ends, and so headers of its own.
fn ask(address: SocketAddr, method: &str, path: &[u8], bearer: &str) -> String {
    let rest = format!(" HTTP/1.1\r\nauthorization: Bearer {bearer}\r\nconnection: close\r\n\r\n");
    let mut stream = TcpStream::connect(address).expect("the page is still served");
    stream.set_read_timeout(Some(PATIENCE)).expect("it is not zero");
    let _ = stream.write_all(&[method.as_bytes(), b" ", path, rest.as_bytes()].concat());
    let mut answer = Vec::new();
    let _ = stream.read_to_end(&mut answer);
    String::from_utf8_lossy(&answer).into()
}

pub fn request(input: &[u8]) {
    let Some((&kind, rest)) = input.split_first() else { return };
    let (address, pass) = &*PAGE;
    let in_scan = [format!("/api/scans/{}", PAST.scan).as_bytes(), rest].concat();
    match kind % 4 {
        0 => ask(*address, "GET", &in_scan, pass),
        1 => ask(*address, "GET", rest, pass),
        2 => ask(*address, "POST", rest, pass),
        _ => ask(*address, "POST", b"/api/ticket", &String::from_utf8_lossy(rest)),
    };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pass_reaches_the_rows() {
        let path = format!("/api/scans/{}/search?query=1:2", PAST.scan);
        let is_found = |_| {
            std::thread::sleep(Duration::from_millis(20));
            ask(PAGE.0, "GET", path.as_bytes(), &PAGE.1).contains("\"position\":2")
        };
        assert!((0..3000).any(is_found));
    }
}
